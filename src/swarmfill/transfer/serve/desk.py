"""A donor's decisions: what it tells each joiner, and what it asks of its keeper. Pure."""

from __future__ import annotations

import itertools
import math
import statistics
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from swarmfill.bulk.flow import Steering
from swarmfill.transfer import wire
from swarmfill.transfer.division import runs_of
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.inquiries import Examined, Inquiries
from swarmfill.transfer.serve.membership import Membership
from swarmfill.transfer.serve.orders import Account, Orders, Outlet
from swarmfill.transfer.serve.pool import Pool
from swarmfill.transfer.serve.visit import Visit
from swarmfill.transfer.versions import UNVERSIONED

SHARED_S = 20.0
"""Until this age a copy of the whole state is offered to other joiners. Then it drains."""
_SHRINK_S = 0.5
_NEWS_S = 0.02
_FELLOWS = 32
_SHARERS = 8


@dataclass
class _Cadence:
    step: int | None = None
    began_at: float = 0.0
    lengths_s: deque[float] = field(default_factory=lambda: deque(maxlen=5))
    strides: deque[int] = field(default_factory=lambda: deque(maxlen=5))

    @property
    def stride(self) -> int:
        usual = statistics.mode(self.strides or [1])
        return usual if 2 * self.strides.count(usual) >= len(self.strides) else 0

    def observe(self, step: int, now: float) -> None:
        if step != self.step:
            if self.step is not None:
                self.lengths_s.append(now - self.began_at)
                self.strides.append(max(step - self.step, 0))
            self.step, self.began_at = step, now


class Desk:
    """Call `settle` after each event, and again after the time that it returns."""

    def __init__(self, membership: Membership, tell: Callable[[ipc.ToKeeper], None]) -> None:
        self._membership, self._tell = membership, tell
        serials = itertools.count()
        self.orders, self._inquiries = Orders(serials, tell), Inquiries(membership, serials, tell)
        self.visits: list[Visit] = []
        self.may_pack = True
        self.overtaxed = False
        """It is too slow for all its joiners, so they are to serve each other."""
        self.most_rate = math.inf
        """The highest pace that it grants a joiner."""
        self._kept_free_bytes = self._granted = self._affordable = self._next_size = 0
        """What a checkpoint leaves free, and the slots: allowed at first, allowed now, and next."""
        self.arriving = 0
        """Joiners that are still in their handshakes."""
        self._published: ipc.Published | None = None
        self._joiners: deque[str] = deque(maxlen=_FELLOWS)
        """The latest, by address. Those who are done have all of the state, and an idle link."""
        self._cadence = _Cadence()
        self._trouble = ""
        self._kept_since: dict[int, float] = {}
        self._stay: tuple[int, ...] = ()
        self._needed_at = self._told_at = 0.0

    @property
    def snapshots(self) -> tuple[int, ...]:
        """The steps of which some shards are held."""
        pool = self.orders.pool
        return tuple(sorted({step for _, step in pool.copies})) if pool else ()

    # The joiners.

    def open(self, visit: Visit, now: float) -> None:
        self.visits.append(visit)
        if visit.outlet and (address := visit.request.address) and address not in self._joiners:
            self._joiners.append(address)
        self._told_at = 0.0  # The others must hear of a crowd before they open their far streams.
        self._introduce([visit], now)

    def measured(self, free_bytes: int) -> None:
        """A slow checkpoint may take half of the memory that was free when it came.

        Other donors may share that memory, so the pool grows a little at each look.
        """
        if first := not any(each.request.salvage for each in self.visits):
            self._kept_free_bytes = free_bytes // 2
        if pool := self.orders.pool:
            slots = max(0, free_bytes - self._kept_free_bytes) // pool.made.slot_bytes
            self._granted = pool.ready + slots if first else self._granted
            self._affordable = min(self._granted, pool.ready + slots)
            self._next_size = min(self._granted, pool.ready + math.ceil(slots / _SHARERS))

    def refuse(self, visit: Visit, reason: str) -> None:
        visit.send(self._membership.refusal(visit.number, visit.name, reason[:500]))
        self.close(visit)

    def close(self, visit: Visit) -> None:
        if visit in self.visits:
            self.visits.remove(visit)
            if visit.account:
                self.orders.close(visit.account)
            self._inquiries.close(visit)

    def ask(self, visit: Visit, question: wire.Question, now: float) -> None:
        """Raises `ProtocolError`."""
        if visit not in self.visits:
            return  # It crossed our refusal.
        match question:
            case wire.Order() if visit.outlet:
                self._order(visit, visit.outlet, question, now)
            case wire.Describe() | wire.Watch():
                self._inquiries.ask(visit, question, self.visits)
                if isinstance(question, wire.Watch) and question.seconded:
                    self._membership.ask_seconds(question.step or 0)
            case wire.Reserve(shards=shards):
                visit.reserved = shards
            case wire.Stay(step=step) if visit.may_stay:
                visit.stay, visit.stay_until = step, now + wire.STAY_S
                self._tell_stay(now)  # Ahead of the reads that count on it.

    def examine(self, answer: Examined, min_step: int = 0) -> None:
        """The published step and its root as it is now, whatever was hashed before."""
        if self._published and self._membership.verified:
            self._inquiries.examine(max(self._published.step, min_step), answer)
        else:
            answer(None)

    def _order(self, visit: Visit, outlet: Outlet, order: wire.Order, now: float) -> None:
        account = visit.account
        if not account or account.sink != order.sink:
            if account:
                self.orders.close(account)
            account = visit.account = Account(visit.request.join, outlet, order.sink, order.layout)
        if order.steering:
            allowed_bytes, width, rate, pack = order.steering
            rate = min(rate, self.most_rate) * visit.tuned
            visit.steer(Steering(allowed_bytes, width, rate, pack and self.may_pack))
        self.orders.order(account, order, now)
        for take in order.takes:
            if take.kept:
                self._kept_since.setdefault(take.step, now)

    # The keeper.

    def hear(self, message: ipc.Message, memory: memoryview | None, now: float) -> None:
        match message:
            case ipc.Published(step=step, lacking=lacking):
                self._published, self.orders.step = message, step
                self.orders.versions = message.versions
                self._membership.verified, self._membership.step = lacking is None, step
                self._cadence.observe(step, message.at or now)
                self._trouble, self._told_at = "", 0.0
            case ipc.Withdrawn():
                self.withdraw("it has withdrawn its state")
            case ipc.PoolMade() if memory is not None:
                for visit in self.visits:
                    visit.drifted = bool(visit.opened)
                self.orders.pool, self._told_at = Pool(message, memory), 0.0
            case ipc.Resized() if (pool := self.orders.pool) and pool.made.pool == message.pool:
                pool.resized(message.slots)
            case ipc.Copied():
                self.orders.copied(message)
            case ipc.Unreadable():
                self._unreadable(message)
            case ipc.Rooted() | ipc.Described() | ipc.Missed():
                self._inquiries.hear(message, bytes(memory or b""))
                if isinstance(message, ipc.Missed):
                    self.orders.missed(message)

    def _unreadable(self, message: ipc.Unreadable) -> None:
        """Damage ends only the visits that need a whole state."""
        trouble = f"it cannot read its state: {message.reason}"
        self._trouble = "" if self.orders.pool else trouble
        if message.damaged is not None and self._published:
            self._published = msgspec.structs.replace(self._published, lacking=message.damaged)
            self._membership.verified, self._told_at = False, 0.0
        for visit in list(self.visits):
            if message.damaged is None or not visit.request.fellow:
                self.refuse(visit, trouble)

    def withdraw(self, reason: str) -> None:
        self._membership.verified, self._published, self.orders.step = False, None, None
        self._cadence, self._kept_since = _Cadence(), {}
        self._inquiries.withdraw()
        for visit in list(self.visits):
            self.refuse(visit, reason)
        if self.orders.pool:
            self.orders.pool.copies.clear()

    # What follows from it all.

    def settle(self, now: float) -> bool:
        """Whether it should be called again soon."""
        self.orders.settle(now)
        for visit in self.visits:
            if (account := visit.account) and account.answers:
                answers, account.answers = account.answers, {}
                if account.other_layout:
                    visit.send(wire.OtherLayout(visit.number, account.layout))
                visit.send(wire.Taken(visit.number, answers))
        self._tell_stay(now)
        if pool := self.orders.pool:
            self._resize(pool, now)
        if now - self._told_at > _NEWS_S:
            self._told_at = now
            for step in self._kept_since.keys() - {*self.snapshots}:
                del self._kept_since[step]
            self._introduce(list(self.visits), now)
        return bool(self.visits or self.orders.busy or (pool and pool.wanted > pool.made.usual))

    def _tell_stay(self, now: float) -> None:
        stays = {v.stay for v in self.visits if v.stay is not None and now < v.stay_until}
        if (stay := tuple(sorted(stays))) != self._stay:
            self._stay = stay
            self._tell(ipc.Stay(stay))

    def _objection(self, visit: Visit) -> str:
        request = visit.request
        if request.address and request.protocol != wire.GROUP_PROTOCOL:  # Only a worker has one.
            return wire.OTHER_RELEASE
        partly = request.fellow and bool(self._published) and not self._membership.verified
        following = request.salvage or request.fellow
        return self._membership.objection(request.run, following, partly) or self._trouble

    def _most(self, pool: Pool, visit: Visit) -> int:
        return pool.made.spare if visit.request.salvage else pool.made.most

    def _extra(self, pool: Pool, visit: Visit) -> int:
        return max(0, min(pool.made.most, self._affordable) - self._most(pool, visit))

    def _room(self, pool: Pool, visit: Visit) -> int:
        holds = visit.account.holds.values() if visit.account else ()
        return min(pool.ready, pool.free + sum(bool(each.copy) for each in holds))

    def _resize(self, pool: Pool, now: float) -> None:
        """The pool grows for those who have reserved room, and shrinks once they are done."""
        wanted = pool.wanted
        for visit in (each for each in self.visits if each.reserved):
            short = visit.reserved - self._room(pool, visit)
            most = max(self._most(pool, visit), min(pool.made.most, self._next_size))
            wanted = max(wanted, min(pool.ready + short, most))
            self._needed_at = now
        idle = wanted > pool.made.usual and now - self._needed_at > _SHRINK_S
        if wanted > pool.wanted or (idle and pool.shrink()):
            pool.wanted = pool.wanted if idle else wanted
            self._tell(ipc.Resize(pool.made.pool, pool.wanted))

    def _introduce(self, visits: list[Visit], now: float) -> None:
        """Tells them what is new of the step, the pool and the jury."""
        pool, published, cadence = self.orders.pool, self._published, self._cadence
        kept = self._kept(pool, now) if pool and visits else ()
        age_s, period_s = now - cadence.began_at, statistics.median(cadence.lengths_s or [0.0])
        for visit in visits:
            if objection := self._objection(visit):
                self.refuse(visit, objection)
            elif pool and published:
                position = published.step, age_s, period_s, self._room(pool, visit)
                more = kept, published.lacking, visit.throttle.is_deep, published.apply_s
                steps = cadence.stride, published.versions
                self._tell_reached(visit, wire.Reached(visit.number, *position, *more, *steps))
                if (opened := self._opened(pool, visit)) != visit.opened:
                    visit.opened = opened
                    visit.send(opened)

    def _tell_reached(self, visit: Visit, reached: wire.Reached) -> None:
        """The room changes many times in a step, and the versions do not."""
        if not (before := visit.reached) or _gist(before) != _gist(reached):
            visit.reached = reached
            repeats = before and before.versions == reached.versions != UNVERSIONED
            visit.send(msgspec.structs.replace(reached, versions=None) if repeats else reached)

    def _kept(self, pool: Pool, now: float) -> tuple[wire.Kept, ...]:
        return tuple(
            wire.Kept(step, now - since, runs_of(copies))
            for step, since in sorted(self._kept_since.items())[-8:]
            if now - since < SHARED_S and (copies := pool.copies.get((pool.made.layout, step)))
        )

    def _opened(self, pool: Pool, visit: Visit) -> wire.Opened:
        made, membership = pool.made, self._membership
        served = [each for each in self.visits if each.outlet]
        own, holds = visit.request.address, visit.account.holds.values() if visit.account else ()
        fellows = [each for each in self._joiners if each != own] if self.overtaxed and own else []
        return wire.Opened(
            visit.number,
            membership.run(following=True) or b"",
            membership.credit(visit.name),
            membership.others(),
            made.layout,
            made.state_bytes,
            made.usual,
            self._most(pool, visit),
            max(1, len(served) + self.arriving),
            made.obstacle,
            visit.tuned,
            tuple(fellows),
            self._extra(pool, visit),
            bool(self._stay) and visit.stay is None,
            bool(self._kept_since) and not any(each.take.terms.kept for each in holds),
            wire.GROUP_PROTOCOL,
        )


def _gist(reached: wire.Reached) -> object:
    """Without the ages, which the joiner can work out."""
    kept = [(each.step, each.shards) for each in reached.kept]
    return reached.step, reached.room, reached.lacking, reached.deep_queue, kept, reached.versions
