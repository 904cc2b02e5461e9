"""How much memory each slot has, and when. Pure: it reads the lease table, and returns orders.

A slot is filled only once its pages are mapped, since a trainer may have to wait for that copy.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable

from swarmfill.transfer import blocks, stripes
from swarmfill.transfer.blocks import BLOCK_BYTES
from swarmfill.transfer.serve.leases import LeaseTable
from swarmfill.transfer.snapshot import ipc

MAX_SLOTS = 2
KEEP_S = 0.5
"""A slot that was made for one pull is given back once it has been idle for this long."""
TURN_S = 10.0
"""After a pull has had the pool's memory, the rolling joins that waited have it until they end. A
later pull waits for them at most this long, or as long as they have waited."""
SMALL_BYTES = 16 << 20
"""Mapping so little costs a trainer 15 ms at worst, so nobody waits for it."""
_STRIPE_SHARE, _STRIPE_BYTES = 16, 88 << 20
"""With the pool's twelfth, this keeps a state that rolls under 1.15 of its size and 300 MB."""
_HEADROOM_SHARE = 16
"""Addresses beyond a whole copy, so that a state that is always growing can still be copied."""


def plan_for(state_bytes: int, budget_bytes: int | None, pooled: bool) -> ipc.Slots:
    """`pooled`: joiners roll this state in, or its pool counts against the same budget."""
    count = MAX_SLOTS if budget_bytes is None or budget_bytes >= MAX_SLOTS * state_bytes else 1
    most = _whole_blocks(min(state_bytes, state_bytes if budget_bytes is None else budget_bytes))
    if not pooled:
        return ipc.Slots(state_bytes, count, most, most, False, budget_bytes)
    # Half of a generous budget buys overlap, and leaves the pool its room.
    usual = max(state_bytes // _STRIPE_SHARE + _STRIPE_BYTES, (budget_bytes or 0) // 2)
    return ipc.Slots(state_bytes, 1, min(most, _whole_blocks(usual)), most, True, budget_bytes)


def _whole_blocks(size_bytes: int) -> int:
    return blocks.block_count(size_bytes) * BLOCK_BYTES


class Provisions:
    """`confine` limits the pool of a state with parts, and says whether it is within the limit.
    `rollers` gives the joins that use that pool."""

    def __init__(
        self,
        table: LeaseTable,
        confine: Callable[[int | None], bool],
        rollers: Callable[[], set[Hashable]],
    ) -> None:
        self._table, self._confine, self._rollers = table, confine, rollers
        self.plan: ipc.Slots | None = None
        self.sizes = dict.fromkeys(range(MAX_SLOTS), 0)
        """As last ordered."""
        self.pool: ipc.PoolMade | None = None
        self._due: dict[int, int] = {}  # The orders yet to be answered, and the sizes before.
        self._failed: set[int] = set()
        self._hurried = False
        self._used_at = 0.0
        self._first_step: int | None = None
        self._lent_at: float | None = None
        self._lent_in_use = False
        self._owed: set[Hashable] = set()  # The rolling joins whose turn it is.
        self._owed_until = 0.0

    @property
    def idle(self) -> bool:
        return not (self.plan and self.plan.on_demand and any(self.sizes.values()))

    def sized(self, plan: ipc.Slots) -> None:
        self.plan, self._table.slots = plan, plan.count
        self._table.striped = plan.on_demand or plan.most_bytes < plan.state_bytes

    def provided(self, slot: int, failure: str | None) -> None:
        del self._due[slot]
        self._failed.discard(slot)
        if failure:
            self.sizes[slot] = 0
            self._failed.add(slot)
            self._table.deny_waiting(failure)

    def settle(self, now: float) -> list[ipc.Provide | ipc.Needed]:
        """Call before the table settles. It tells the table which slots are cold."""
        if not (plan := self.plan):
            return []
        table, orders = self._table, list[ipc.Provide | ipc.Needed]()
        if self._first_step is None and table.holds(0):
            self._first_step = table.published
        self._take_turns(now)
        wanted = {slot: self._wanted(plan, slot, now) for slot in self.sizes}
        # What is being given back still counts.
        taken = sum(max(wanted[at], size, self._due.get(at, 0)) for at, size in self.sizes.items())
        limit = self._pool_limit(plan, taken)
        confined = self._confine(limit)
        if (
            self.pool
            and limit is not None
            and limit < self.pool.most_bytes
            and any(wanted.values())
        ):
            self._lent_at = now if self._lent_at is None else self._lent_at
        else:
            self._lent_at = None
        for slot, size in wanted.items():
            if size != self.sizes[slot] and slot not in self._due and confined:
                self._due[slot] = self.sizes[slot]
                self.sizes[slot], self._hurried = size, False
                table.empty(slot)
                orders.append(self._order(plan, slot, size))
        table.cold = {
            slot
            for slot, size in wanted.items()
            if (size != self.sizes[slot] or (not size and plan.state_bytes))
            or (slot in self._due and (size > SMALL_BYTES or limit is not None))
        }
        if self._due and table.waiting and not self._hurried:
            self._hurried = True
            orders.append(ipc.Needed())
        return orders

    def _take_turns(self, now: float) -> None:
        in_use, self._lent_in_use = self._lent_in_use, self._table.holds(0)
        if (
            self._lent_at is not None
            and not self._lent_in_use
            and (in_use or not self._table.places)
        ):
            self._owed, self._owed_until = self._rollers(), now + max(TURN_S, now - self._lent_at)
        self._owed &= self._rollers() if now < self._owed_until else set()

    def _wanted(self, plan: ipc.Slots, slot: int, now: float) -> int:
        table, size = self._table, self.sizes[slot]
        if table.holds(slot):
            self._used_at = now
            return size
        if self._owed or slot >= plan.count or (slot in self._failed and not table.waiting):
            return 0
        if not plan.on_demand:  # Most members are never asked, and need no second slot.
            second = self._first_step not in (None, table.published)
            return plan.most_bytes if slot == 0 or second else size
        if places := table.places:
            self._used_at = now
            share = stripes.slot_bytes(plan.state_bytes, places, plan.usual_bytes, plan.most_bytes)
            return max(share, min(size, plan.most_bytes))
        return size if now - self._used_at < KEEP_S else 0

    def _pool_limit(self, plan: ipc.Slots, slot_bytes: int) -> int | None:
        if not (plan.on_demand and slot_bytes) or plan.budget_bytes is None:
            return None
        return max(0, plan.budget_bytes - slot_bytes) // BLOCK_BYTES * BLOCK_BYTES

    def _order(self, plan: ipc.Slots, slot: int, size_bytes: int) -> ipc.Provide:
        most = plan.most_bytes
        if not self._table.striped:
            share = most * 2 if plan.budget_bytes is None else plan.budget_bytes // plan.count
            most = max(most, min(share, most + most // _HEADROOM_SHARE))
        ready_bytes = self.pool.usual_bytes if self.pool and self.pool.ready else 0
        refill = ready_bytes if plan.budget_bytes is not None and not size_bytes else 0
        return ipc.Provide(slot, size_bytes, most, self._pool_limit(plan, size_bytes), refill)
