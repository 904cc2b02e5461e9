"""A donor's decisions: which step to hold for whom, in which slot, and for how long.

Pure: tell the table what happened, then `settle` it with the time to get what to do.
"""

from __future__ import annotations

from collections.abc import Hashable
from dataclasses import dataclass

from msgspec import Struct

from swarmfill.transfer.serve.cadence import NEXT_STEP_WAIT_S, Cadence
from swarmfill.transfer.serve.cadence import Phase as Phase
from swarmfill.transfer.serve.holdings import Holdings
from swarmfill.transfer.serve.holdings import Snapshot as Snapshot
from swarmfill.transfer.wire import SILENCE_S, Hint, Stripe, Terms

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
_WHOLE = Stripe()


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


class Freeze(Struct, frozen=True):
    """Have the keeper take this snapshot, now or when it reaches the step."""

    snapshot: Snapshot
    join: bytes


class Forget(Struct, frozen=True):
    snapshot: Snapshot


class Announce(Struct, frozen=True):
    """Tell the other members that this holder's joiner needs them to hold the step."""

    holder: Hashable
    step: int


class Offer(Struct, frozen=True):
    """No step is chosen until the holder names its ring. If not `ready`, it waits for its turn."""

    holder: Hashable
    ready: bool


class Grant(Struct, frozen=True):
    holder: Hashable
    snapshot: Snapshot


class Deny(Struct, frozen=True):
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
        self.relayed = False
        """Its joiners are short of its rate and serve each other, so the next shares their step."""
        self.cold: set[int] = set()
        """The slots whose memory is not ready."""
        self.published: int | None = None
        self.phase = Phase.CHANGING
        self.snapshots = Holdings()
        self._pins: dict[Hashable, _Lease] = {}
        self._hints: dict[Hint, _Lease] = {}
        self._actions: list[Action] = []
        self._cadence = Cadence()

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

    @property
    def _leases(self) -> list[_Lease]:
        return [*self._pins.values(), *self._hints.values()]

    def holds(self, slot: int) -> bool:
        return slot in _slots_of(self._leases)

    # What the keeper says.

    def empty(self, slot: int) -> None:
        """Its bytes are about to go."""
        for old in self.snapshots.vacate(slot):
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
        self._cadence.observe(self.published, now)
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
        for snapshot in self.snapshots.surplus({each.snapshot for each in self._leases}):
            self._forget(snapshot)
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
                lease.snapshot = self.snapshots.find(lease.step, lease.copy) or self.snapshots.find(
                    lease.step, False
                )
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
        elif (slot := self._free_slot()) is not None or self.snapshots.find(lease.step, copy=True):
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
        shared = self.snapshots.newest_copy(lease.terms.min_step, now - OPEN_S)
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

    def _choose(self, holder: Hashable, lease: _Lease, published: int, now: float) -> None:
        waited_s, terms = now - lease.since, lease.terms
        # Until we contribute to the next step, nobody can have applied it, so every member still
        # has ours or has yet to reach it. Afterwards only the next step is safe.
        steady = self.phase is Phase.STEADY and not (self.striped and self._cadence.is_ending(now))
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
        if not shared and lease.copy and slot is None and not self.snapshots.find(step, copy=True):
            if waited_s < SLOT_WAIT_S:
                return
            shared = self.snapshots.newest_copy(lease.terms.min_step, now - OPEN_S)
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
            snapshot = self.snapshots.find(step, lease.copy)
            if snapshot and snapshot.suits(lease.terms.min_step, now - 2 * HINT_S):
                return snapshot
        since = now - (OPEN_S if self.relayed and not lease.terms.retry else YOUNG_S)
        young = self.snapshots.newest_copy(lease.terms.min_step, since)
        if young and young.audience and young.audience.issuperset(lease.terms.neighbors):
            return young if lease.copy and self._is_pinned(young) else None
        return None

    def _hold(self, step: int, lease: _Lease, slot: int | None) -> Snapshot | None:
        """The best that can be had of a step: a copy, or only its hashes, or nothing."""
        found = self.snapshots.find(step, lease.copy)
        if self.published is None or step < self.published + (self.phase is Phase.CHANGING):
            return found or self.snapshots.find(step, copy=False)
        if found and not (self.striped and lease.copy and found.stripe[:2] != lease.stripe[:2]):
            return found
        slot = slot if lease.copy else None
        if slot is None and (found := self.snapshots.find(step, copy=False)):
            return self.snapshots.find(step, lease.copy) or found
        if slot is not None:
            self.empty(slot)
        rooted = slot is None or not self.striped or lease.stripe[0] < VOTERS
        snapshot = self.snapshots.add(step, slot, lease.stripe, rooted)
        self._actions.append(Freeze(snapshot, lease.terms.join))
        return snapshot

    def _free_slot(self, evict_hints: bool = False) -> int | None:
        """The lowest, since it is the likeliest to have its memory ready."""

        def unused(leases: list[_Lease]) -> int | None:
            return min(set(range(self.slots)) - self.cold - _slots_of(leases), default=None)

        slot = unused(self._leases)
        return unused([*self._pins.values()]) if slot is None and evict_hints else slot

    def _is_pinned(self, snapshot: Snapshot) -> bool:
        return any(lease.snapshot is snapshot and lease.copy for lease in self._pins.values())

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
