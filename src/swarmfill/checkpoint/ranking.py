"""Compares checkpoints, whether they are files in a folder or objects in a bucket.

The current checkpoint is the one that a restore loads. It is the furthest state of its family of
runs that has neither gone bad nor been given up. A checkpoint becomes history, which may be thinned
out, only when one of its own run is at least as good in every way.
"""

from __future__ import annotations

import functools
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable

from swarmfill.checkpoint.file_format import Contents
from swarmfill.checkpoint.finite import Worst, seeded_state, worst, worst_values
from swarmfill.descent import are_related, is_later, succeeds

CONFIRMED = 2
"""This many witnesses rule out a fault in one of them."""
NAMED_S = 3600.0
"""For so long, other writers spare a name that a save has returned."""
EARLIER = "-earlier"
SUSPECT = "-suspect"
"""History that was doubted, or that holds an infinity which the current checkpoint lacks."""
ASIDE = "-aside"
"""History of a run that was not free to become the current one. Each such run has its own."""


class Checkpoint(ABC):
    """What the rules need to know of a checkpoint. Anything here may raise `OSError`."""

    def __init__(self, contents: Contents, saved_at_s: float) -> None:
        self.contents, self.saved_at_s = contents, saved_at_s
        self._whole: bool | None = None

    @property
    def whole(self) -> bool:
        """A `cached_property` has one lock for all in Python 3.11, which a bucket could stall."""
        if self._whole is None:
            self._whole = self._is_whole()
        return self._whole

    @property
    def confirmed(self) -> bool:
        """Version 1 does not say, and gets the benefit of the doubt."""
        return not 0 < len(set(self.contents.witnesses)) < CONFIRMED

    @property
    def doubted(self) -> bool:
        return self.contents.doubted

    @property
    def label(self) -> str:
        contents = self.contents
        label = f"{contents.run[:4].hex() or 'none'}-{contents.step}-{contents.root[:4].hex()}"
        return label if self.confirmed else f"{label}-unconfirmed"

    def spoiled(self, other: Checkpoint, least: Worst = Worst.INFINITE) -> str | None:
        """A tensor or value that is worse here than in `other`. Infinity all along is a mask."""
        for name in (*self._tensors, *self._numbers):
            if (found := self._scan(name)) < least:
                continue
            if found > other._scan(name) or self._scan(name, True) > other._scan(name, True):
                return name
        return None

    def ruined(self, other: Checkpoint) -> bool:
        """A tensor has gained NaN, which no program does on purpose."""
        return self.spoiled(other, Worst.NAN) in self._tensors

    def count_not_finite(self) -> tuple[int, int]:
        """How many tensors hold NaN, and how many others an infinity that is no mask's."""
        found = [self._scan(name, masks=True) for name in self._tensors]
        return found.count(Worst.NAN), found.count(Worst.INFINITE)

    @abstractmethod
    def _is_whole(self) -> bool: ...

    @abstractmethod
    def _worst_in(self, tensor: str, masks: bool) -> Worst:
        """With `masks`, minus infinity counts as finite."""

    @functools.cached_property
    def _seeded(self) -> tuple[bytes, dict[str, tuple[str, bytes]]]:
        return seeded_state(self.contents.description.seeded)

    @functools.cached_property
    def _tensors(self) -> dict[str, None]:
        """Their names in order, with the seeded ones last."""
        own = (each.name for each in self.contents.description.tensors)
        return dict.fromkeys((*own, *self._seeded_tensors))

    @functools.cached_property
    def _seeded_tensors(self) -> dict[str, tuple[str, bytes]]:
        return {f"seeded:{name}": each for name, each in self._seeded[1].items()}

    @functools.cached_property
    def _numbers(self) -> dict[str, Worst]:
        seeded = {f"seeded:{name}": each for name, each in worst_values(self._seeded[0]).items()}
        return worst_values(self.contents.description.values) | seeded

    def _scan(self, name: str, masks: bool = False) -> Worst:
        """What is new may be a mask, or a plain number such as the best loss so far."""
        if name not in self._tensors:
            return Worst.FINITE if masks else self._numbers.get(name, Worst.INFINITE)
        if name in self._seeded_tensors:
            dtype, data = self._seeded_tensors[name]
            return worst(dtype, memoryview(data), masks)
        return self._worst_in(name, masks)


def verdict(
    new: Checkpoint, old: Checkpoint | None, doubt: str, dispute: str, others: Iterable[Checkpoint]
) -> tuple[str, str]:
    """The dispute with another run, and why `new` does not become current. Both may be empty.

    If `old` is damaged, the last whole one of the `others` shows whether `new` has gone bad.
    """
    dispute = dispute or unrelated(new.contents.run, old)
    reason = dispute or (objection(new, old, doubt) if old else doubt)
    if not reason and (not old or new.spoiled(old)):
        related = (each for each in others if are_related(each.contents.run, new.contents.run))
        whole = (x for x in sorted(related, key=lambda each: -each.saved_at_s) if x.whole)
        if (last := next(whole, None)) and new.spoiled(last):
            reason = f"it is damaged, and this state has gone bad since step {last.contents.step}"
    return dispute, reason


def history_mark(
    old: Checkpoint, new: Checkpoint, current: Checkpoint | None, disputed: bool
) -> str | None:
    """The history that `old` joins once `new` supersedes it, or None if it is not worth keeping.

    `current` is given if that one has stayed the current checkpoint in spite of `new`.
    """
    if is_same(new, old) or (current and old.ruined(current)):
        return None
    is_suspect = old.doubted or (current and old.spoiled(current))
    return ASIDE if disputed else SUSPECT if is_suspect else EARLIER


def spares(new: Checkpoint, old: Checkpoint, age_s: float) -> bool:
    """Whether `old` keeps the name that its save returned, although `new` is a later step.

    A writer's own next save ends that, so each has one such name at most. All pulls are one writer.
    """
    is_own = new.contents.witnesses == old.contents.witnesses or (new.confirmed and old.confirmed)
    return not is_own and age_s < NAMED_S


def takes_over(new: Checkpoint, old: Checkpoint) -> bool:
    """Whether `new`, as the current checkpoint, shows that the run of `old` is a former one."""
    ours, theirs = new.contents, old.contents
    return ours.run != theirs.run and are_related(ours.run, theirs.run)


def last_keep(checkpoints: Iterable[Checkpoint]) -> int:
    """How many earlier checkpoints a writer was last told to keep, or 0."""
    told = ((each.saved_at_s, each.contents.keep) for each in checkpoints)
    return max(((at, keep) for at, keep in told if keep is not None), default=(0, 0))[1]


def unrelated(run: bytes, old: Checkpoint | None) -> str:
    """Why `old` stays current against any step of that run, if it does."""
    if not old or are_related(run, old.contents.run) or not old.whole:
        return ""
    return f"it holds step {old.contents.step} of a run that this one does not continue"


def objection(new: Checkpoint, old: Checkpoint, doubt: str) -> str:
    """Why `old` should stay the current checkpoint, if it should."""
    reason = outranked(new, old, doubt)
    return reason if not reason or old.whole else doubt


def outranked(new: Checkpoint, old: Checkpoint, doubt: str = "") -> str:
    """The `objection`, if `old` is taken to be whole."""
    ours, theirs = new.contents, old.contents
    if name := new.spoiled(old):
        reason = f"it is at step {theirs.step}, and {name!r} has gained NaN or infinity since"
    elif theirs.step > ours.step and not is_later(ours, theirs) and not old.spoiled(new, Worst.NAN):
        whose = "this" if theirs.run == ours.run else "another"
        reason = f"it holds a later step, {theirs.step}, of {whose} run"
    elif _is_edited_from(old, new) and not old.spoiled(new, Worst.NAN):
        reason = "it holds the same step of this run, after a declared edit"
    elif _is_edited_from(new, old):
        reason = doubt
    elif theirs.step == ours.step and theirs.root != ours.root and old.confirmed > new.confirmed:
        reason = "it holds other bytes for the same step, and more workers vouched for those"
    elif is_staler(new, old):
        reason = "it holds the same step, with the seeded state that a member had at that step"
    elif is_same(new, old) and not succeeds(theirs, ours):
        reason = ""
    elif _has_changed(new, old) and not old.spoiled(new, Worst.NAN):
        reason = (
            "it holds other bytes for the same step of this run, and no fewer vouched for those"
        )
    elif ours.descent.is_unknown and ours.run != theirs.run and not old.spoiled(new, Worst.NAN):
        reason = f"it holds step {theirs.step} of another run, and nobody told which came first"
    elif _is_former(new, old) and not old.spoiled(new, Worst.NAN):
        reason = f"it holds step {theirs.step} of a run that came after this one"
    else:
        reason = doubt
    return reason


def is_staler(new: Checkpoint, old: Checkpoint) -> bool:
    ours, theirs = new.contents, old.contents
    is_twin = ours.run == theirs.run and is_same(new, old) and ours.second_hand > theirs.second_hand
    return is_twin and ours.description.seeded != theirs.description.seeded and not old.spoiled(new)


def serves_for(saved: Contents, ours: Contents, or_anothers: bool) -> bool:
    """Whether its seeded state can stand for ours, at one step. Another member's is as valid."""
    is_anothers = saved.witnesses != ours.witnesses and not saved.second_hand
    is_equal = saved.description.seeded == ours.description.seeded
    return is_equal or ours.second_hand or (or_anothers and is_anothers)


def _is_edited_from(new: Checkpoint, old: Checkpoint) -> bool:
    ours, theirs = new.contents, old.contents
    same_step = (ours.run, ours.step) == (theirs.run, theirs.step)
    return same_step and ours.edits > theirs.edits and ours.root != theirs.root


def _has_changed(new: Checkpoint, old: Checkpoint) -> bool:
    """With no edit between them, a copy has gone wrong, and the later has had more time to."""
    ours, theirs = new.contents, old.contents
    same_step = (ours.run, ours.step) == (theirs.run, theirs.step)
    return same_step and len(set(ours.witnesses)) <= len(set(theirs.witnesses))


def _is_former(new: Checkpoint, old: Checkpoint) -> bool:
    """Clocks count only where no descent tells. A time in the future is of a wrong one."""
    ours, theirs = new.contents, old.contents
    if ours.run and ours.run == theirs.run:
        return False
    if (recorded := succeeds(theirs, ours)) is not None:
        return recorded
    return 0 < ours.time_ms < theirs.time_ms <= time.time() * 1000


def supersedes(new: Checkpoint, old: Checkpoint) -> bool:
    ours, theirs = new.contents, old.contents
    return (
        ours.run == theirs.run
        and (ours.step > theirs.step or is_same(new, old) or _is_edited_from(new, old))
        and new.confirmed >= old.confirmed
        and not new.spoiled(old)
    )


def is_same(new: Checkpoint, old: Checkpoint) -> bool:
    return (new.contents.step, new.contents.root) == (old.contents.step, old.contents.root)
