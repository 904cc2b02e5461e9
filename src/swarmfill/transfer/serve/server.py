"""A donor's decisions: what it tells each joiner, and what it asks of its state reader. Pure."""

from __future__ import annotations

import functools
import itertools
import math
import statistics
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from swarmfill.bulk.flow import Steering
from swarmfill.transfer import wire
from swarmfill.transfer.division import runs_of
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.inquiries import Examined, Inquiries
from swarmfill.transfer.serve.membership import Membership
from swarmfill.transfer.serve.orders import Orders, Outlet, SinkOrders
from swarmfill.transfer.serve.pool import ShardPool
from swarmfill.transfer.serve.session import Session
from swarmfill.transfer.serve.stock import Stock
from swarmfill.transfer.serve.turns import Turns
from swarmfill.transfer.versions import UNVERSIONED

SHARED_S = 20.0
"""Until this age a copy of the whole state is offered to other joiners. Then it drains."""
SEATS = 64
"""The newcomers that it serves at once, which is as many as one swarm holds."""
FOUNDERS_SEATS = 192
"""Those of a run's only member, if its joiners can take turns. Nobody else could serve them."""
_SHRINK_S = 0.5
_NEWS_S, _NEWS_S_PER_SESSION, _PEER_NEWS_S = 0.02, 0.01, 0.5
"""How often it looks for news, such as of its pool's room. A step is told at once."""
_PARTS_S_PER_SESSION, _PARTS_S = 0.002, 0.05
"""A joiner's parts and claims change many times a second, and each change is news to every peer."""
_PEERS, _BESIDE = 64, 2
_FEW_JOINERS = 2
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


class _SharedNews(NamedTuple):
    """The parts of `Opened` that are the same for every session."""

    members: tuple[str, ...]
    peers: tuple[str, ...]
    crowd: int


class ShardServer:
    """Call `settle` after each event, and again after the time that it returns."""

    def __init__(
        self,
        membership: Membership,
        tell: Callable[[ipc.ToReader], None],
        source_bytes: int = wire.SOURCE_BYTES,
    ) -> None:
        self._membership, self._tell, self._source_bytes = membership, tell, source_bytes
        self._turns = Turns()
        serials = itertools.count()
        self.orders, self._inquiries = Orders(serials, tell), Inquiries(membership, serials, tell)
        self.sessions: list[Session] = []
        self.most_rate = math.inf
        """The highest pace that it grants a joiner."""
        self._kept_free_bytes = self._granted = self._affordable = self._next_size = 0
        """What a checkpoint leaves free, and the slots: allowed at first, allowed now, and next."""
        self.arriving = 0
        """Joiners that are still in their handshakes."""
        self._published: ipc.Published | None = None
        self._joiners: deque[str] = deque(maxlen=_PEERS)
        """The latest joiners' addresses. Those that are done have the state and an idle link."""
        self._claims: tuple[int, ...] = ()
        self._cadence = _Cadence()
        self._trouble, self._may_stock = "", False
        self._kept_since: dict[int, float] = {}
        self._stay = ipc.Stay(())
        self._needed_at = self._told_at = 0.0
        self._has_parts_news = False

    @property
    def snapshots(self) -> tuple[int, ...]:
        """The steps of which some shards are held."""
        pool = self.orders.pool
        return tuple(sorted({step for _, step in pool.copies})) if pool else ()

    @property
    def stocked_bytes(self) -> int:
        stock = self.orders.stock
        return stock.shard_count * stock.pool.made.slot_bytes if stock else 0

    @property
    def news_at(self) -> float:
        """When it next tells the joiners what has changed."""
        count = len(self.sessions)
        if self._has_parts_news:
            return self._told_at + min(_PARTS_S_PER_SESSION * (count - 1), _PARTS_S)
        return self._told_at + max(_NEWS_S, _NEWS_S_PER_SESSION * count)

    @property
    def has_news(self) -> bool:
        return self._has_parts_news

    # The joiners.

    def open(self, session: Session, now: float) -> None:
        if self._must_wait(session):
            session.send(self._membership.pass_on(session.number))
            return
        self.sessions.append(session)
        self._gather()
        if session.request.address and not (session.is_local or session.request.waits):
            session.beside = tuple(self._membership.beside(session.request.address)[:_BESIDE])
        if session.outlet and (address := session.request.address) and address not in self._joiners:
            self._joiners.append(address)
        if not session.request.waits and self._crowd() <= 2 * _FEW_JOINERS:
            self._told_at = 0.0  # The others must hear of a crowd before they open far streams.
        self._introduce([session], now)

    def _must_wait(self, session: Session) -> bool:
        """Only newcomers do. A repair or a checkpoint never waits behind a crowd."""
        if not _is_newcomer(session) or self._objection(session):
            return False
        seats = FOUNDERS_SEATS if self._is_only_source() else SEATS
        return sum(map(_is_newcomer, self.sessions)) >= seats

    def _is_only_source(self) -> bool:
        """Whether it is the only member, and its state is worth passing from joiner to joiner."""
        if not (pool := self.orders.pool) or pool.made.obstacle or self._membership.others():
            return False
        return pool.made.state_bytes >= wire.CROWDS_PEERS * self._source_bytes

    def _gather(self) -> None:
        newcomers = [each for each in self.sessions if each.outlet and _is_newcomer(each)]
        self._turns.gather(newcomers, self._is_only_source())

    def measured(self, free_bytes: int) -> None:
        """A slow checkpoint may take half of the memory that was free when it came.

        Other donors may share that memory, so the pool grows a little at each look.
        """
        if first := not any(each.request.salvage for each in self.sessions):
            self._kept_free_bytes = free_bytes // 2
        if pool := self.orders.pool:
            slots = max(0, free_bytes - self._kept_free_bytes) // pool.made.slot_bytes
            self._granted = pool.ready + slots if first else self._granted
            self._affordable = min(self._granted, pool.ready + slots)
            self._next_size = min(self._granted, pool.ready + math.ceil(slots / _SHARERS))

    def refuse(self, session: Session, reason: str) -> None:
        session.send(self._membership.refusal(session.number, session.name, reason[:500]))
        self.close(session)

    def close(self, session: Session) -> None:
        if session in self.sessions:
            self.sessions.remove(session)
            if session.account:
                self.orders.close(session.account)
            self._inquiries.close(session)
            self._turns.close(session)
            self._gather()

    def ask(self, session: Session, question: wire.Question, now: float) -> None:
        """Handles one of a joiner's questions. Raises `ProtocolError` if it sends too many."""
        if session not in self.sessions:
            return  # It crossed our refusal.
        match question:
            case wire.Order() if session.outlet:
                self._order(session, session.outlet, question, now)
            case wire.Describe() | wire.Watch():
                self._inquiries.ask(session, question, self.sessions)
                if isinstance(question, wire.Watch) and question.seconded:
                    self._membership.ask_seconds(question.step or 0)
            case wire.Queue(is_wanted=is_wanted):
                self._turns.wants(session, is_wanted)
            case wire.Reserve(shards=shards):
                session.reserved = shards
            case wire.Stay(step=step) if session.may_stay:
                session.stay, session.stay_until = step, now + wire.STAY_S
                session.wanted = question.wanted
                self._tell_stay(now)  # Ahead of the reads that count on it.

    def examine(self, answer: Examined, min_step: int = 0) -> None:
        """The published step and its root as it is now, whatever was hashed before."""
        if self._published and self._membership.verified:
            self._inquiries.examine(max(self._published.step, min_step), answer)
        else:
            answer(None)

    def _order(self, session: Session, outlet: Outlet, order: wire.Order, now: float) -> None:
        account = session.account
        if not account or account.sink != order.sink:
            if account:
                self.orders.close(account)
            account = session.account = SinkOrders(
                session.request.join, outlet, order.sink, order.layout
            )
        if order.steering:
            window_bytes, width, rate = order.steering
            rate = min(rate, self.most_rate) * session.tuned
            if order.blind and (session.beside or self._crowd() > _FEW_JOINERS):
                window_bytes = 0  # It will most likely get these shards from somebody nearer.
            session.steer(Steering(window_bytes, width, rate))
        self._turns.ordered(session, order, now)
        self.orders.order(account, order, now)
        for take in order.takes:
            if take.kept:
                self._kept_since.setdefault(take.step, now)
        if account.doubts_stock:  # It dials again, and then gets fresh copies.
            self._clear_stock()
            self.refuse(session, "its packed copy may be damaged")

    # The state reader.

    def hear(self, message: ipc.Message, memory: memoryview | None, now: float) -> None:
        match message:
            case ipc.Published(step=step, lacking=lacking):
                is_joining = bool(self._published and self._published.lacking is not None)
                self._published, self.orders.step, self._may_stock = message, step, True
                self.orders.versions = message.versions
                self.orders.past_steps = message.snapshots or ()
                self._membership.verified, self._membership.step = lacking is None, step
                self._cadence.observe(step, message.at or now)
                self._trouble = ""
                self._has_parts_news = is_joining and lacking is not None
                self._told_at *= self._has_parts_news
                if lacking is not None:
                    self._clear_stock()
                elif self.orders.stock:
                    self.orders.stock.follow(step, message.versions)
            case ipc.Claimed(part_groups=claims):
                self._claims, self._has_parts_news = claims, True
            case ipc.Withdrawn():
                self.withdraw("it has withdrawn its state")
            case ipc.Rewritten():
                self._clear_stock()
                self._may_stock = False
            case ipc.PoolMade():
                self._take_pool(message, memory)
            case ipc.Resized() if (pool := self.orders.pool) and pool.made.pool == message.pool:
                pool.resized(message.slots)
            case ipc.Copied():
                self.orders.copied(message)
            case ipc.Unreadable():
                self._unreadable(message)
            case ipc.Rooted() | ipc.Described() | ipc.Missed():
                # A joiner ignores a description that comes before `Opened`, and asks only once.
                self._introduce([each for each in self.sessions if not each.opened], now)
                self._inquiries.hear(message, bytes(memory or b""))
                if isinstance(message, ipc.Missed):
                    self.orders.missed(message)

    def _take_pool(self, made: ipc.PoolMade, memory: memoryview | None) -> None:
        """With no memory, the last layout's pool goes on."""
        for session in self.sessions:
            session.drifted = bool(session.opened)
        self._clear_stock()
        self.orders.stock = Stock(made, memory) if memory is not None and made.stocked else None
        if memory is not None:
            self.orders.pool = ShardPool(made, memory)
        elif self.orders.pool:
            self.orders.pool.made = made
        self._told_at = 0.0
        self._gather()

    def _clear_stock(self) -> None:
        if self.orders.stock:
            self.orders.stock.clear()

    def _unreadable(self, message: ipc.Unreadable) -> None:
        """Damage ends only the sessions that need a whole state."""
        trouble = f"it cannot read its state: {message.reason}"
        self._trouble = "" if self.orders.pool else trouble
        if message.damaged is not None and self._published:
            self._published = msgspec.structs.replace(self._published, lacking=message.damaged)
            self._membership.verified, self._told_at = False, 0.0
            self._clear_stock()
        for session in list(self.sessions):
            if message.damaged is None or not session.request.any_holder:
                self.refuse(session, trouble)

    def withdraw(self, reason: str) -> None:
        self._membership.verified, self._published, self.orders.step = False, None, None
        self._cadence, self._kept_since = _Cadence(), {}
        self._inquiries.withdraw()
        self._clear_stock()
        for session in list(self.sessions):
            if session.opened or not session.request.waits:
                self.refuse(session, reason)
        if self.orders.pool:
            self.orders.pool.copies.clear()

    # What follows from it all.

    def settle(self, now: float) -> bool:
        """Whether it should be called again soon."""
        self.orders.settle(now)
        for session in self.sessions:
            if (account := session.account) and account.answers:
                answers, account.answers = account.answers, {}
                if account.other_layout:
                    session.send(wire.OtherLayout(session.number, account.layout))
                session.send(wire.Taken(session.number, answers))
        self._tell_stay(now)
        is_serving = any(each.outlet for each in self.sessions)
        if self._may_stock and self._membership.verified and not is_serving:
            self.orders.restock()
        if pool := self.orders.pool:
            self._resize(pool, now)
        if changed := self._turns.settle(now):
            self._introduce(changed, now)
        if now >= self.news_at:
            self._told_at, self._has_parts_news = now, False
            for step in self._kept_since.keys() - {*self.snapshots}:
                del self._kept_since[step]
            self._introduce(list(self.sessions), now)
        return bool(self.sessions or self.orders.busy or (pool and pool.wanted > pool.made.usual))

    def _tell_stay(self, now: float) -> None:
        asked: dict[int, list[wire.Runs]] = {}
        for session in self.sessions:
            if session.stay is not None and now < session.stay_until:
                asked.setdefault(session.stay, []).append(session.wanted)
        wanted = {step: sum(runs, ()) for step, runs in asked.items() if all(runs)}
        if (stay := ipc.Stay(tuple(sorted(asked)), wanted)) != self._stay:
            self._stay = stay
            self._tell(stay)

    def _objection(self, session: Session) -> str:
        request = session.request
        if request.address and request.protocol != wire.GROUP_PROTOCOL:  # Only a worker has one.
            return wire.OTHER_RELEASE
        is_new = request.run is None and not (request.salvage or session.opened)
        if is_new and self._membership.is_handed_over:
            return wire.HANDED_OVER
        if request.waits and not self._published:
            return ""
        any_part = request.any_holder and bool(self._published)
        following = request.salvage or request.any_holder
        return self._membership.objection(request.run, following, any_part) or self._trouble

    def _most(self, pool: ShardPool, session: Session) -> int:
        return pool.made.spare if session.request.salvage else pool.made.most

    def _extra(self, pool: ShardPool, session: Session) -> int:
        return max(0, min(pool.made.most, self._affordable) - self._most(pool, session))

    def _room(self, pool: ShardPool, session: Session) -> int:
        holds = session.account.holds.values() if session.account else ()
        return min(pool.ready, pool.free + sum(bool(each.copy) for each in holds))

    def _resize(self, pool: ShardPool, now: float) -> None:
        """The pool grows for those who have reserved room, and shrinks once they are done."""
        wanted = pool.wanted
        for session in (each for each in self.sessions if each.reserved):
            short = session.reserved - self._room(pool, session)
            most = max(self._most(pool, session), min(pool.made.most, self._next_size))
            wanted = max(wanted, min(pool.ready + short, most))
            self._needed_at = now
        idle = wanted > pool.made.usual and now - self._needed_at > _SHRINK_S
        if wanted > pool.wanted or (idle and pool.shrink()):
            pool.wanted = pool.wanted if idle else wanted
            self._tell(ipc.Resize(pool.made.pool, pool.wanted))

    def _introduce(self, sessions: list[Session], now: float) -> None:
        """Tells them what is new of the step, the pool and the proven members."""
        pool, published, cadence = self.orders.pool, self._published, self._cadence
        kept = self._kept(pool, now) if pool and sessions else ()
        age_s, period_s = now - cadence.began_at, statistics.median(cadence.lengths_s or [0.0])
        stride, shared = cadence.stride, functools.cache(self._shared_news)
        for session in sessions:
            # A swarm has many sessions, and its peers need only the step and the parts at once.
            is_peer = session.request.waits
            in_full = not (is_peer and session.opened) or now > session.opened_at + _PEER_NEWS_S
            if in_full and (objection := self._objection(session)):
                self.refuse(session, objection)
            elif pool and published:
                rolls = is_peer and not pool.made.obstacle  # Its orders wait here for room.
                room = pool.ready if rolls else self._room(pool, session)
                position = published.step, age_s, period_s, room
                more = kept, published.lacking, session.throttle.is_deep, published.apply_s
                claims = () if published.lacking is None else self._claims
                is_queued = self._turns.is_queued(session)
                if self._turns.crowd and not is_queued:
                    claims = self._turns.given
                steps = stride, published.versions, claims
                reached = wire.Reached(session.number, *position, *more, *steps, queued=is_queued)
                self._tell_reached(session, _with_snapshot(reached, published, session.stay))
                if in_full:
                    self._tell_opened(session, self._opened(pool, session, shared(pool)), now)

    def _tell_opened(self, session: Session, opened: wire.Opened, now: float) -> None:
        if opened != session.opened:
            session.send(opened)
        session.opened, session.opened_at = opened, now

    def _tell_reached(self, session: Session, reached: wire.Reached) -> None:
        """Sends `Reached` if it has changed, leaving out versions that the joiner already has."""
        if not (before := session.reached) or _gist(before) != _gist(reached):
            session.reached = reached
            repeats = before and before.versions == reached.versions != UNVERSIONED
            session.send(msgspec.structs.replace(reached, versions=None) if repeats else reached)

    def _kept(self, pool: ShardPool, now: float) -> tuple[wire.Kept, ...]:
        return tuple(
            wire.Kept(step, now - since, runs_of(copies))
            for step, since in sorted(self._kept_since.items())[-8:]
            if now - since < SHARED_S and (copies := pool.copies.get((pool.made.layout, step)))
        )

    def _crowd(self) -> int:
        """How many joiners it serves, or is about to."""
        return sum(bool(each.outlet) for each in self.sessions) + self.arriving

    def _shared_news(self, pool: ShardPool) -> _SharedNews:
        learners = () if pool.made.obstacle else self._membership.learners()[:_PEERS]
        joiners = self._joiners if (crowd := self._crowd()) - self.arriving > 1 else ()
        peers = tuple(dict.fromkeys((*joiners, *learners)))
        if named := dict(self._turns.crowd):
            peers = tuple(each for each in peers if each not in named)
        return _SharedNews(self._membership.others(), peers, max(1, crowd))

    def _opened(self, pool: ShardPool, session: Session, shared: _SharedNews) -> wire.Opened:
        made, membership, own = pool.made, self._membership, session.request.address
        holds = session.account.holds.values() if session.account else ()
        peers = [at for at in dict.fromkeys(session.beside + shared.peers) if own and at != own]
        return wire.Opened(
            session.number,
            membership.run(following=True) or b"",
            membership.credit(session.name),
            shared.members,
            made.layout,
            made.state_bytes,
            made.usual,
            self._most(pool, session),
            shared.crowd,
            made.obstacle,
            session.tuned,
            tuple(peers),
            self._extra(pool, session),
            bool(self._stay.steps) and session.stay is None,
            bool(self._kept_since) and not any(each.take.terms.kept for each in holds),
            wire.GROUP_PROTOCOL,
            membership.descent(),
            self._turns.crowd if _is_newcomer(session) else (),
        )


def _is_newcomer(session: Session) -> bool:
    request = session.request
    return bool(request.address) and request.run is None and not request.waits


def _with_snapshot(
    reached: wire.Reached, published: ipc.Published, stay: int | None
) -> wire.Reached:
    """Reports the snapshot's step as the donor's own, to the pull that the snapshot is for."""
    if published.snapshots is None:
        return reached
    if stay is None or stay not in published.snapshots:
        return msgspec.structs.replace(reached, saved=())
    return msgspec.structs.replace(reached, step=stay, saved=published.snapshots[stay])


def _gist(reached: wire.Reached) -> object:
    """Returns what matters of a `Reached`, without the ages, which the joiner can work out."""
    kept = [(each.step, each.shards) for each in reached.kept]
    return (
        reached.step,
        reached.room,
        reached.lacking,
        reached.deep_queue,
        kept,
        reached.versions,
        reached.claims,
        reached.saved,
        reached.queued,
    )
