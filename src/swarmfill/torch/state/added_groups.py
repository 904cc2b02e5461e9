"""What a restore with new settings does to the parameter groups that `after_step` has added.

Nothing says whether such a group took a value from the optimizer or was given its own. So where
the two readings differ, the program must say whose value wins. The program holds no rate for
such a group, since `after_step` cannot be run again, so it can only name a group to follow.
"""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from swarmfill.errors import ConfigError
from swarmfill.state.restoring import Preferences
from swarmfill.torch.compat import stepping
from swarmfill.torch.state.tensors import same


class AddedGroups:
    """Made when the optimizer and its schedulers are new."""

    def __init__(self, optimizer: Optimizer, schedulers: Iterable[LRScheduler]) -> None:
        self._optimizer, self._first = optimizer, len(optimizer.param_groups)
        self._lists: list[tuple[object, str]] = [
            (phase, key)
            for scheduler in schedulers
            for phase in stepping.phases(scheduler)
            for key, value in vars(phase).items()
            if isinstance(value, list) and len(value) == self._first
        ]
        """The schedulers' attributes that have an item for each group."""

    def holding(
        self, saved: Sequence[Mapping[str, Any]], changed: Mapping[str, tuple[Any, Any]]
    ) -> dict[str, tuple[Any, Any]]:
        """The added groups' settings that have the old value of a `changed` one.

        Both map a path such as "0.eps" to the old value and the new.
        """
        found: dict[str, tuple[Any, Any]] = {}
        for path, (before, now) in changed.items():
            key = path.partition(".")[2]
            for number in self.numbers(saved):
                if key in saved[number] and same(saved[number][key], before):
                    found.setdefault(f"{number}.{key}", (before, now))
        return found

    def numbers(self, groups: Sequence[object]) -> range:
        return range(self._first, len(groups))

    def followed(self, title: str, prefer: Preferences) -> int | None:
        """The group whose new rate an added one takes, or None if it keeps the saved rate."""
        number = prefer.followed_group(title)
        if number is None and prefer.winner(title) != "checkpoint":
            raise ConfigError(
                f"Cannot restore: the program has a new rate or schedule, and {title!r} belongs to "
                "a group that was added during the run, for which the program holds no rate. "
                f"Nothing was loaded. Pass prefer={{{title!r}: 'checkpoint'}} to go on from the "
                "saved rate, or 'group 0' to take the rate and schedule of that group. For any "
                "other rate, set it and its entry in the scheduler's base_lrs before found."
            )
        if number is not None and number >= self._first:
            raise ConfigError(
                f"Cannot restore: {title!r} cannot follow group {number}, since the last group "
                f"that the optimizer is built with is group {self._first - 1}. Nothing was loaded."
            )
        return number

    @contextlib.contextmanager
    def set_aside(self, following: Mapping[int, int]) -> Iterator[None]:
        """While a schedule is played from step 0. Those `following` a group then take its items."""
        groups, first = self._optimizer.param_groups, self._first
        added = groups[first:]
        tails = [
            (holder, key, items[first:])
            for holder, key in self._lists
            if added and len(items := getattr(holder, key)) == len(groups)
        ]
        del groups[first:]
        for holder, key, _ in tails:
            del getattr(holder, key)[first:]
        try:
            yield
        finally:
            groups += added
            for holder, key, tail in tails:
                items = getattr(holder, key)
                items[first:] = tail
                for number, followed in following.items():
                    item = items[followed]
                    items[number] = item if callable(item) else copy.deepcopy(item)
