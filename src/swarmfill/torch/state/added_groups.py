"""What a restore with new settings does to the parameter groups that `after_step` has added.

Nothing says whether such a group took a value from the optimizer or was given its own. So where
the two readings differ, the program must say whose value wins.
"""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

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

    @contextlib.contextmanager
    def set_aside(self, following: Collection[int]) -> Iterator[None]:
        """While a schedule is played from step 0. Those `following` then take the first group's."""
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
                for number in following:
                    items[number] = items[0] if callable(items[0]) else copy.deepcopy(items[0])
