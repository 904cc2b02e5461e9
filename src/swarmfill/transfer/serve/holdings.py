"""The steps that a donor holds, each as a copy in a slot or only as hashes. Pure."""

from __future__ import annotations

import itertools
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field

from swarmfill.transfer.wire import Stripe

MAX_SPARE_ROOTS = 8


@dataclass(eq=False)
class Snapshot:
    serial: int
    step: int
    slot: int | None
    """None if the step is only hashed."""
    stripe: Stripe
    rooted: bool
    started_at: float | None = None
    audience: set[str] = field(default_factory=set)
    """The joiners' neighbors that were told to hold this step too."""
    ring: tuple[str, ...] = ()
    """The donors of the step's stripes, if this is one and a joiner has named them."""

    def suits(self, min_step: int, started_after: float) -> bool:
        fresh = self.started_at is not None and self.started_at > started_after
        return fresh and self.step >= min_step


class Holdings(dict[int, Snapshot]):
    """By serial number."""

    def __init__(self) -> None:
        self._serials = itertools.count()

    def add(self, step: int, slot: int | None, stripe: Stripe, rooted: bool) -> Snapshot:
        serial = next(self._serials)
        return self.setdefault(serial, Snapshot(serial, step, slot, stripe, rooted))

    def find(self, step: int, copy: bool) -> Snapshot | None:
        for snapshot in self.values():
            if snapshot.step == step and (snapshot.slot is not None if copy else snapshot.rooted):
                return snapshot
        return None

    def newest_copy(self, min_step: int, started_after: float) -> Snapshot | None:
        fitting = (
            s for s in self.values() if s.slot is not None and s.suits(min_step, started_after)
        )
        return max(fitting, key=lambda snapshot: snapshot.step, default=None)

    def vacate(self, slot: int) -> Iterator[Snapshot]:
        """Gives those that are of no use without the slot. The others still have their roots."""
        for old in [each for each in self.values() if each.slot == slot]:
            old.slot = None
            if old.started_at is None or not old.rooted:  # The keeper must not fill it later.
                yield old

    def surplus(self, leased: Collection[Snapshot | None]) -> list[Snapshot]:
        """Those that nobody waits for, and that are unbegun or among the oldest bare roots."""
        spare = [each for each in self.values() if each not in leased]
        roots = [each for each in spare if each.slot is None]
        return [s for s in spare if s.started_at is None or s in roots[:-MAX_SPARE_ROOTS]]
