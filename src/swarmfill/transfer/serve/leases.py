"""A donor's decisions: which step to hold for whom, in which slot, and for how long.

Pure: tell the table what happened, then `settle` it with the time to get what to do.
"""

from __future__ import annotations

import enum
import itertools
from collections.abc import Hashable
from dataclasses import dataclass, field

from swarmfill.transfer.wire import SILENCE_S, Hint, Stripe, Terms

NEXT_STEP_WAIT_S = 0.5
"""How long a pin waits for a step that seemed imminent, before it takes the published one."""
HINT_S = 1.5
YOUNG_S = 0.5
"""Until this age a snapshot is shared by choice, as in a burst of joins."""
OPEN_S = 20.0
"""Until this age it is shared for want of a free slot. Then it closes, and so it drains."""
SLOT_WAIT_S = 0.2
"""Time for a member with a free slot to choose instead."""
VOTERS = 3
"""The first so many donors of a ring hash the whole step. The others hash only their stripes."""
MAX_HINTS = 256
MAX_SPARE_ROOTS = 8
_WHOLE = Stripe()


class Phase(enum.Enum):
    STEADY = enum.auto()
    EXPECTING = enum.auto()
    """The published step is still readable, but others may already have applied the next."""
    CHANGING = enum.auto()


@dataclass(eq=False)
class Snapshot:
    serial: int
    step: int
    slot: int | None
    """None if the step is only hashed."""
    stripe: Stripe = _WHOLE
    started_at: float | None = None
    audience: set[str] = field(default_factory=set)
    """The joiners' neighbors that were told to hold this step too."""
    ring: tuple[str, ...] = ()
    """The donors of the step's stripes, if this is one and a joiner has named them."""
    rooted: bool = True


@dataclass(eq=False)
class _Lease:
    terms: Terms
    step: int | None
    copy: bool
    since: float
    expires: float
    stripe: Stripe
    snapshot: Snapshot | None = None
    granted: bool = False
    offered: bool | None = None
    found_cold: bool = False
    """It has only the hashes, and gets a copy if a slot is ready before the step ends."""


@dataclass(frozen=True)
class Freeze:
    """Have the keeper take this snapshot, now or when it reaches the step."""

    snapshot: Snapshot
    join: bytes


@dataclass(frozen=True)
class Forget:
    snapshot: Snapshot


@dataclass(frozen=True)
class Announce:
    """Tell the other members that this holder's joiner needs them to hold the step."""

    holder: Hashable
    step: int


@dataclass(frozen=True)
class Offer:
    """No step is chosen until the holder names its ring. If not `ready`, it waits for its turn."""

    holder: Hashable
    ready: bool


@dataclass(frozen=True)
class Grant:
    holder: Hashable
    snapshot: Snapshot


@dataclass(frozen=True)
class Deny:
    holder: Hashable
    reason: str
    newest_step: int | None = None


Action = Freeze | Forget | Announce | Offer | Grant | Deny


def _slots_of(leases: list[_Lease]) -> set[int | None]:
    return {lease.snapshot.slot for lease in leases if lease.snapshot and lease.copy}


class LeaseTable:
    def __init__(self) -> None:
        self.slots = 1
        self.striped = False
        """A slot may hold only a part of the state, so a pull needs several donors' at once."""
        self.cold: set[int] = set()
        """The slots whose memory is not ready."""
        self.published: int | None = None
        self.phase = Phase.CHANGING
        self.snapshots: dict[int, Snapshot] = {}
        self._pins: dict[Hashable, _Lease] = {}
        self._hints: dict[Hint, _Lease] = {}
        self._serials = itertools.count()
        self._actions: list[Action] = []
        self._seen: tuple[int, float] | None = None  # The last step published, and when.
        self._step_s = 0.0

    @property
    def idle(self) -> bool:
        return not self._pins and not self._hints

    @property
    def waiting(self) -> bool:
        """Whether a joiner waits for a slot."""
        return bool(self._queue()) or any(lease.found_cold for lease in self._pins.values())

    @property
    def places(self) -> int:
        """How many donors the joiner whose turn is next counts on. 0 if it has yet to say."""
        return next((lease.terms.places for lease in self._queue().values()), 0)

    def holds(self, slot: int) -> bool:
        return slot in _slots_of([*self._pins.values(), *self._hints.values()])

    # What the keeper says.

    def empty(self, slot: int) -> None:
        """Its bytes are about to go."""
        for old in list(self.snapshots.values()):
            if old.slot == slot:
                old.slot = None  # Its root can still be given.
                if old.started_at is None or not old.rooted:  # The keeper must not fill it later.
                    self._forget(old)

    def deny_waiting(self, reason: str) -> None:
        for holder in self._queue():
            self._deny(holder, reason)
        for lease in self._pins.values():
            lease.found_cold = False

    def publish(self, step: int) -> None:
        self.published, self.phase = step, Phase.STEADY

    def withdraw(self, reason: str) -> None:
        self.published, self.phase = None, Phase.CHANGING
        self._hints.clear()
        for holder in list(self._pins):
            self._deny(holder, reason)
        for snapshot in list(self.snapshots.values()):
            self._forget(snapshot)

    def started(self, serial: int, now: float) -> None:
        if snapshot := self.snapshots.get(serial):
            snapshot.started_at = now

    def missed(self, serial: int, failure: str | None = None) -> None:
        """The state had moved on before the keeper heard, or could not be read."""
        if snapshot := self.snapshots.get(serial):
            for holder, lease in list(self._pins.items()):
                if failure and lease.snapshot is snapshot:
                    self._deny(holder, failure)
            self._forget(snapshot)

    # What joiners and other members say.

    def pin(
        self,
        holder: Hashable,
        terms: Terms,
        step: int | None,
        copy: bool,
        now: float,
        stripe: Stripe = _WHOLE,
    ) -> None:
        if step is not None:  # The choice is made: other members' proposals are void.
            self._drop_hints(terms.join)
        self._pins[holder] = _Lease(terms, step, copy, now, now + SILENCE_S, stripe)

    def renew(self, holder: Hashable, now: float) -> None:
        if lease := self._pins.get(holder):
            lease.expires = now + SILENCE_S

    def release(self, holder: Hashable) -> None:
        if lease := self._pins.pop(holder, None):
            self._drop_hints(lease.terms.join)

    def hint(self, hint: Hint, now: float) -> None:
        if self.striped and hint.copy:  # The one slot may be held for this joiner's last attempt.
            self._drop_hints(hint.join)
        if len(self._hints) < MAX_HINTS and self.published is not None:
            terms, expires = Terms(hint.join), now + HINT_S
            self._hints[hint] = _Lease(terms, hint.step, hint.copy, now, expires, hint.stripe)

    def settle(self, now: float) -> list[Action]:
        """Call after every event, and now and then while the table is not idle."""
        if self.published is not None and (not self._seen or self._seen[0] != self.published):
            self._step_s = now - self._seen[1] if self._seen else 0.0
            self._seen = self.published, now
        self._hints = {hint: lease for hint, lease in self._hints.items() if lease.expires > now}
        for holder, lease in list(self._pins.items()):
            if lease.found_cold:
                self._copy_late(lease)
            if lease.expires <= now:
                self._deny(holder, "the lease ran out")
            elif not lease.granted:
                self._serve(holder, lease, now)
        for hint, lease in list(self._hints.items()):
            lease.snapshot = lease.snapshot or self._hold(hint.step, lease, self._free_slot())
            if not lease.snapshot:
                self._hints.pop(hint, None)
        self._tidy()
        actions, self._actions = self._actions, []
        return actions

    def _serve(self, holder: Hashable, lease: _Lease, now: float) -> None:
        if self.published is None:
            return
        if lease.step is None and self._must_queue(lease):
            self._wait_turn(holder, lease, now)
        elif lease.step is None:
            self._choose(holder, lease, self.published, now)
        elif not lease.snapshot:
            if self.striped and lease.terms.ring and lease.stripe[0] >= lease.stripe[1]:
                lease.snapshot = self._find(lease.step, lease.copy) or self._find(lease.step, False)
                lack = f"it holds no stripe of step {lease.step}"
            else:
                lease.snapshot = self._hold(lease.step, lease, self._free_slot(evict_hints=True))
                lack = f"it has moved past step {lease.step}"
                bare = lease.copy and lease.snapshot is not None and lease.snapshot.slot is None
                lease.found_cold = bare and bool(self.cold) and not self.striped
            if not lease.snapshot:
                self._deny(holder, lack, self.published)
        snapshot = lease.snapshot
        if (
            snapshot
            and self.striped
            and lease.terms.ring
            and snapshot.stripe[:2] == lease.stripe[:2]
        ):
            snapshot.ring = lease.terms.ring
        if snapshot and snapshot.started_at is not None:
            lease.granted = True
            self._actions.append(Grant(holder, snapshot))

    def _copy_late(self, lease: _Lease) -> None:
        if lease.step is None or lease.step < (self.published or 0):
            lease.found_cold = False
        elif (slot := self._free_slot()) is not None or self._find(lease.step, copy=True):
            copy, lease.found_cold = self._hold(lease.step, lease, slot), False
            if copy and copy.slot is not None:
                lease.snapshot, lease.granted = copy, False

    def _queue(self) -> dict[Hashable, _Lease]:
        """Every donor sorts its joiners alike, so the oldest is never kept from a whole ring.
        One that has yet to find enough donors keeps nobody waiting."""
        turns = {
            holder: (not lease.terms.places, lease.terms.since, lease.terms.join)
            for holder, lease in self._pins.items()
            if lease.copy and lease.step is None and not lease.snapshot
        }
        return {holder: self._pins[holder] for holder in sorted(turns, key=turns.__getitem__)}

    def _must_queue(self, lease: _Lease) -> bool:
        if not lease.copy or lease.snapshot:
            return False
        if self.striped:
            return not lease.terms.ring or self._free_slot(evict_hints=True) is None
        cold = self.cold.issuperset(range(self.slots))
        return cold or (bool(lease.terms.places) and not lease.terms.ring)

    def _wait_turn(self, holder: Hashable, lease: _Lease, now: float) -> None:
        """Stripes that another joiner is pulling are shared, for as long as they are open."""
        shared = self._newest(lease, now - OPEN_S)
        if not self.striped:
            return self._offer(holder, lease, bool(shared) or self._free_slot(True) is not None)
        if shared and shared.ring and self._is_pinned(shared):
            # Older stripes may be the very ones that keep failing it.
            patient = now - lease.since >= SLOT_WAIT_S and not lease.terms.retry
            if patient or (shared.started_at or 0.0) >= lease.since:
                lease.snapshot = shared
                return None
        first = next(iter(self._queue().values())) is lease
        return self._offer(holder, lease, first and self._free_slot() is not None)

    def _offer(self, holder: Hashable, lease: _Lease, ready: bool) -> None:
        if ready != lease.offered:
            lease.offered = ready
            self._actions.append(Offer(holder, ready))

    def _is_ending(self, now: float) -> bool:
        """Whether the next step is near enough to wait for, to have all of its time for a copy."""
        left_s = self._step_s - (now - self._seen[1]) if self._seen else 0.0
        return -self._step_s < left_s < 0.75 * min(self._step_s, NEXT_STEP_WAIT_S)

    def _choose(self, holder: Hashable, lease: _Lease, published: int, now: float) -> None:
        waited_s, terms = now - lease.since, lease.terms
        # Until we contribute to the next step, nobody can have applied it, so every member still
        # has ours or has yet to reach it. Afterwards only the next step is safe.
        steady = self.phase is Phase.STEADY and not (self.striped and self._is_ending(now))
        safe = steady or terms.panel == 1 or waited_s >= NEXT_STEP_WAIT_S
        step = max(terms.min_step, published + (not safe or self.phase is Phase.CHANGING))
        if lease.snapshot and (
            lease.snapshot.started_at is not None or lease.snapshot.step <= step
        ):
            return
        lease.snapshot = None
        hinted = [hint.step for hint in self._hints if hint.join == terms.join]
        shared = None if self.striped and lease.copy else self._shareable(lease, now, hinted)
        slot = self._free_slot(evict_hints=True)
        if not shared and lease.copy and slot is None and not self._find(step, copy=True):
            if waited_s < SLOT_WAIT_S:
                return
            shared = self._newest(lease, now - OPEN_S)
            if not shared:
                self._offer(holder, lease, False)
                return
        lease.snapshot = shared or self._hold(step, lease, slot)
        if lease.snapshot and terms.panel > 1:
            lease.snapshot.audience.update(terms.neighbors)
            self._actions.append(Announce(holder, lease.snapshot.step))

    def _shareable(self, lease: _Lease, now: float, hinted: list[int]) -> Snapshot | None:
        """A step that the joiner's other neighbors are known to hold as well."""
        for step in sorted(hinted):
            snapshot = self._find(step, lease.copy)
            if snapshot and self._suits(snapshot, lease, now - 2 * HINT_S):
                return snapshot
        young = self._newest(lease, now - YOUNG_S)
        if young and young.audience and young.audience.issuperset(lease.terms.neighbors):
            return young if lease.copy and self._is_pinned(young) else None
        return None

    def _suits(self, snapshot: Snapshot, lease: _Lease, started_after: float) -> bool:
        started_at = snapshot.started_at
        fresh = started_at is not None and started_at > started_after
        return fresh and snapshot.step >= lease.terms.min_step

    def _newest(self, lease: _Lease, started_after: float) -> Snapshot | None:
        fitting = [
            snapshot
            for snapshot in self.snapshots.values()
            if snapshot.slot is not None and self._suits(snapshot, lease, started_after)
        ]
        return max(fitting, key=lambda snapshot: snapshot.step, default=None)

    def _find(self, step: int, copy: bool) -> Snapshot | None:
        for snapshot in self.snapshots.values():
            if snapshot.step == step and (snapshot.slot is not None if copy else snapshot.rooted):
                return snapshot
        return None

    def _hold(self, step: int, lease: _Lease, slot: int | None) -> Snapshot | None:
        """The best that can be had of a step: a copy, or only its hashes, or nothing."""
        found = self._find(step, lease.copy)
        if self.published is None or step < self.published + (self.phase is Phase.CHANGING):
            return found or self._find(step, copy=False)
        if found and not (self.striped and lease.copy and found.stripe[:2] != lease.stripe[:2]):
            return found
        slot = slot if lease.copy else None
        if slot is None and (found := self._find(step, copy=False)):
            return self._find(step, lease.copy) or found
        if slot is not None:
            self.empty(slot)
        rooted = slot is None or not self.striped or lease.stripe[0] < VOTERS
        snapshot = Snapshot(next(self._serials), step, slot, lease.stripe, rooted=rooted)
        self.snapshots[snapshot.serial] = snapshot
        self._actions.append(Freeze(snapshot, lease.terms.join))
        return snapshot

    def _free_slot(self, evict_hints: bool = False) -> int | None:
        """The lowest, since it is the likeliest to have its memory ready."""

        def unused(leases: list[_Lease]) -> int | None:
            return min(set(range(self.slots)) - self.cold - _slots_of(leases), default=None)

        pins = list(self._pins.values())
        slot = unused([*pins, *self._hints.values()])
        return unused(pins) if slot is None and evict_hints else slot

    def _is_pinned(self, snapshot: Snapshot) -> bool:
        return any(lease.snapshot is snapshot and lease.copy for lease in self._pins.values())

    def _tidy(self) -> None:
        leased = {lease.snapshot for lease in (*self._pins.values(), *self._hints.values())}
        spare = [snapshot for snapshot in self.snapshots.values() if snapshot not in leased]
        roots = [snapshot for snapshot in spare if snapshot.slot is None]
        for snapshot in spare:
            if snapshot.started_at is None or snapshot in roots[:-MAX_SPARE_ROOTS]:
                self._forget(snapshot)

    def _drop_hints(self, join: bytes) -> None:
        self._hints = {hint: lease for hint, lease in self._hints.items() if hint.join != join}

    def _deny(self, holder: Hashable, reason: str, newest_step: int | None = None) -> None:
        del self._pins[holder]
        self._actions.append(Deny(holder, reason, newest_step))

    def _forget(self, snapshot: Snapshot) -> None:
        del self.snapshots[snapshot.serial]
        self._hints = {
            h: lease for h, lease in self._hints.items() if lease.snapshot is not snapshot
        }
        for lease in self._pins.values():
            if lease.snapshot is snapshot:
                lease.snapshot = None
        self._actions.append(Forget(snapshot))
