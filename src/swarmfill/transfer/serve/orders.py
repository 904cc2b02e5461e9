"""The shards on order: which are held, which wait for room, and which go out. Pure."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Protocol

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.errors import ProtocolError
from swarmfill.transfer import wire
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.pool import ShardCopy, ShardPool
from swarmfill.transfer.serve.stock import Stock
from swarmfill.transfer.versions import UNVERSIONED

_STARVED_S = 1.0
"""After waiting for so long, a take that needs much room lets no smaller one pass."""
_MOST_SENDS = 2
"""A joiner shuns a donor after four bad blocks, so a stocked shard is sent only so often."""
_BRIEF_BYTES = 32 << 20
"""A trainer may as well wait for so small a copy, which takes about a millisecond."""


class Outlet(Protocol):
    """What `_native.Outlet` is to orders."""

    def ship(
        self,
        serial: int,
        label: tuple[int, int, int, int],
        data: memoryview,
        hashes: bytes,
        theirs: bytes,
        /,
    ) -> None: ...
    def steer(self, window_bytes: int, width: int, rate: float, /) -> None: ...
    def recall(self, serial: int, /) -> None: ...
    def shipped(self) -> list[int]: ...


@dataclass(eq=False)
class SinkOrders:
    """One joiner's orders for one sink."""

    join: bytes
    outlet: Outlet
    sink: int
    layout: bytes
    holds: dict[int, HeldShard] = field(default_factory=dict)
    answers: dict[int, int | None] = field(default_factory=dict)
    """The answers that the joiner has yet to be sent, by ticket."""
    other_layout: bool = False
    doubts_stock: bool = False
    """It keeps asking for a stocked shard, which may have been damaged since it was packed."""


@dataclass(eq=False)
class HeldShard:
    take: _Take
    shard: int
    copy: ShardCopy | None = None
    wanted: tuple[int, bytes] | None = None
    """A version and the joiner's own hashes, until it can be shipped."""
    shipment: int | None = None
    sends: int = 0


@dataclass(eq=False)
class _Take:
    account: SinkOrders
    terms: wire.Take
    since: float
    reads: set[int] = field(default_factory=set)
    """The reads that this take needs, and that could still miss their step."""

    @property
    def holds(self) -> list[HeldShard]:
        found = map(self.account.holds.get, dict.fromkeys(self.terms.shards))
        return [each for each in found if each and each.take is self]

    def label(self, copy: ShardCopy) -> int | None:
        """The step that the joiner is told: the first from the one it named that has the copy."""
        return None if copy.step is None else max(copy.step, self.terms.step)

    def settle(self, read: int) -> None:
        """Stops waiting for this read. After the last one, the take is answered."""
        if self.reads == {read}:
            steps = (self.label(hold.copy) for hold in self.holds if hold.copy)
            self.account.answers[self.terms.ticket] = next(
                (n for n in steps if n is not None), None
            )
        self.reads -= {read}


@dataclass(eq=False)
class _Read:
    copies: dict[int, ShardCopy]
    """The copies that the state reader has yet to fill, by shard."""
    takes: list[_Take] = field(default_factory=list)
    dropped: bool = False


class Orders:
    def __init__(self, serials: Iterator[int], tell: Callable[[ipc.ToReader], None]) -> None:
        self._serials, self._tell = serials, tell
        self.pool: ShardPool | None = None
        self.stock: Stock | None = None
        self.step: int | None = None
        """The last step that was published."""
        self.versions = UNVERSIONED
        self.past_steps: Collection[int] = ()
        """The earlier steps of which the state reader has snapshots."""
        self._waiting: list[_Take] = []
        self._reads: dict[int, _Read] = {}
        self._shipments: dict[Outlet, dict[int, ShardCopy]] = {}

    @property
    def busy(self) -> bool:
        return bool(self._waiting or self._shipments)

    @property
    def awaits_room(self) -> bool:
        return bool(self._waiting)

    def order(self, account: SinkOrders, order: wire.Order, now: float) -> None:
        replaced: list[HeldShard] = []
        for terms in order.takes:
            self._waiting.append(take := _Take(account, terms, now))
            for shard in terms.shards:
                replaced += filter(None, [account.holds.get(shard)])
                account.holds[shard] = HeldShard(take, shard)
        if len(self._waiting) > 8 * wire.MAX_SHARDS:
            raise ProtocolError("it orders faster than it is answered")
        self._release([*replaced, *filter(None, (account.holds.pop(s, None) for s in order.drops))])
        for hold in filter(None, map(account.holds.get, order.recalls)):
            self._recall(hold)
        for shard, version, theirs in order.sends:
            if found := account.holds.get(shard):
                self._recall(found)
                found.wanted, found.sends = (version, theirs), found.sends + 1
                if found.sends > _MOST_SENDS and self._is_stocked(found.copy):
                    account.doubts_stock = True
                self._ship(found)

    def close(self, account: SinkOrders) -> None:
        holds, account.holds = list(account.holds.values()), {}
        self._release(holds)

    def copied(self, copied: ipc.Copied) -> None:
        for serial, shard, size, hashes in copied.shards:
            read = self._reads[serial]
            copy = read.copies.pop(shard)
            copy.size, copy.hashes = size, hashes
            copy.pool.date(copy, copied.step)
            if self._is_stocked(copy):  # Maps its pages in this process, but none of its holes.
                bytes(copy.data[::BLOCK_BYTES])
            for take in read.takes:
                take.settle(serial)
                if (hold := take.account.holds.get(shard)) and hold.copy is copy:
                    self._ship(hold)
            copy.pool.release(copy)
            if not read.copies:
                del self._reads[serial]

    def missed(self, missed: ipc.Missed) -> None:
        if not (read := self._reads.pop(missed.serial, None)):
            return
        for take in read.takes:
            take.account.other_layout |= missed.other_layout
            if any(hold.copy is read.copies.get(hold.shard) for hold in take.holds):
                self._refuse(take)
            take.settle(missed.serial)
        if self.stock and self._is_stocked(first := next(iter(read.copies.values()))):
            self.stock.missed(first)
        for copy in read.copies.values():
            copy.pool.forget(copy)
            copy.pool.release(copy)

    def settle(self, now: float) -> None:
        """Takes back the slots that are sent, and gives room to those who wait for it."""
        for outlet, shipments in list(self._shipments.items()):
            for serial in outlet.shipped():
                copy = shipments.pop(serial)
                copy.pool.release(copy)
            if not shipments:
                del self._shipments[outlet]
        if not (pool := self.pool) or not self._waiting:
            return
        waiting, self._waiting, reads, starved = self._waiting, [], list[ipc.Copy](), False
        for take in waiting:
            terms, holds = take.terms, take.holds
            passed = terms.exact and terms.step < self._version(take)
            passed &= terms.step not in self.past_steps
            if not holds or (
                (terms.exact or not starved) and self._grant(pool, take, holds, reads)
            ):
                continue
            if terms.kept or passed or len(holds) > pool.wanted:
                self._refuse(take)
            else:
                self._waiting.append(take)
                starved |= now - take.since > _STARVED_S and len(holds) <= pool.ready
        for batch in ipc.batches(reads, (8 * len(each.shards) + 128 for each in reads)):
            self._tell(ipc.Reads(batch))

    def restock(self) -> None:
        """Has the next part packed that the stock lacks."""
        if not (self.stock and self.step is not None):
            return
        if found := self.stock.next_part(self.step, self.versions):
            (part_group, version, copies), serial = found, next(self._serials)
            read = self._reads[serial] = _Read({each.shard: each for each in copies})
            for copy in copies:
                copy.read, copy.users = serial, copy.users + 1
            slots = tuple(each.slot for each in copies)
            where = self.stock.pool.made.pool, copies[0].layout, tuple(read.copies), slots
            self._tell(ipc.Reads((ipc.Copy(serial, b"", version, True, *where, True, part_group),)))

    def _is_stocked(self, copy: ShardCopy | None) -> bool:
        return bool(copy and self.stock and copy.pool is self.stock.pool)

    def _version(self, take: _Take) -> int:
        return self.versions.of(take.account.layout, take.terms.part_group, self.step or 0)

    def _grant(
        self, pool: ShardPool, take: _Take, holds: list[HeldShard], reads: list[ipc.Copy]
    ) -> bool:
        terms, layout = take.terms, take.account.layout
        shards, step = [hold.shard for hold in holds], terms.step
        if step <= (self.step or 0):  # Copies of one version are shared, whatever their steps.
            step = min(step, self._version(take)) if terms.exact else self._version(take)
        if self.stock and terms.step <= (self.step or 0) and self.stock.has(layout, shards, step):
            pool = self.stock.pool
        shared = pool.copies.get((layout, step), {}).keys() >= set(shards)
        copies = pool.take(layout, shards, step if terms.exact or shared else None)
        if copies is None:
            return False
        if new := {each.shard: each for each in copies if each.read is None}:
            self._reads[serial := next(self._serials)] = _Read(new)
            where = pool.made.pool, layout, tuple(new), tuple(each.slot for each in new.values())
            yields = not terms.kept and len(new) * pool.made.slot_bytes > _BRIEF_BYTES
            fields = take.account.join, terms.step, terms.exact, *where, yields, terms.part_group
            reads.append(ipc.Copy(serial, *fields))
            for copy in new.values():
                copy.read, copy.users = serial, copy.users + 1
        take.reads = {each.read for each in copies if each.read is not None and not each.hashes}
        for serial in take.reads:
            self._reads[serial].takes.append(take)
        if not take.reads:
            take.account.answers[terms.ticket] = take.label(copies[0])
        for hold, copy in zip(holds, copies, strict=True):
            hold.copy = copy
            self._ship(hold)
        return True

    def _ship(self, hold: HeldShard) -> None:
        account, copy = hold.take.account, hold.copy
        if hold.wanted and copy and copy.hashes and (step := hold.take.label(copy)) is not None:
            (version, theirs), hold.wanted = hold.wanted, None
            hold.shipment = serial = next(self._serials)
            self._shipments.setdefault(account.outlet, {})[serial] = copy
            copy.users += 1
            label = account.sink, hold.shard, version, step
            account.outlet.ship(serial, label, copy.data, copy.hashes, theirs)

    def _recall(self, hold: HeldShard) -> None:
        outlet = hold.take.account.outlet
        if hold.shipment is not None and hold.shipment in self._shipments.get(outlet, ()):
            outlet.recall(hold.shipment)
        hold.wanted = hold.shipment = None

    def _refuse(self, take: _Take) -> None:
        account = take.account
        account.answers[take.terms.ticket], take.reads = None, set()
        self._release([account.holds.pop(hold.shard) for hold in take.holds])

    def _release(self, holds: Iterable[HeldShard]) -> None:
        unread = False
        for hold in holds:
            self._recall(hold)
            if copy := hold.copy:
                hold.copy, unread = None, unread or copy.hashes is None
                copy.pool.release(copy)
        for serial, read in self._reads.items() if unread else ():
            if not read.dropped and all(copy.users == 1 for copy in read.copies.values()):
                read.dropped = True
                for copy in read.copies.values():
                    copy.pool.forget(copy)
                self._tell(ipc.Drop(serial))
