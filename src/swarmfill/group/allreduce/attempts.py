"""A member's side of a sum in stripes: which plan it follows, and who holds the total.

Only the description of a large gradient climbs the trees. The leader's plan spreads with the
heartbeats, usually before any gradient is ready, and the driver moves the values. Everybody keeps
its gradient until the step is decided, so a plan that fails, or that the selection does not bear
out, is replaced.

A trainer may give its next gradient early. That sum then starts on the present plan's routes, and
keeps the links busy while the step is decided and applied. See journal/two-sums-in-flight.md.
"""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.errors import ProtocolError
from swarmfill.group import bits
from swarmfill.group.allreduce import stripes
from swarmfill.group.context import Context, Summed
from swarmfill.group.events import Contribute
from swarmfill.group.exchange import Exchange
from swarmfill.group.failure_detector import Peer
from swarmfill.group.messages import MAX_CLOGGED, MAX_DIGESTS, StripePlan, Tally

_STILL_S, _TAIL_S = 0.5, 1.0
"""After a proposal, how long stripes may stand still, and how long they may take in all."""


class Headway(NamedTuple):
    """What the driver says of an exchange."""

    moved_bytes: int = 0
    """It grows while anything is received, added or hashed."""
    clogged: tuple[str, ...] = ()
    """Members for which far more waits than their streams carry."""
    summed: Summed | None = None
    rate: int = 0
    """The most bytes a second that it has sent."""
    peak: float = 0.0
    """The largest magnitude in the total, which only the leader measures."""
    link_s: tuple[float, float] = (0.0, 0.0)
    """How long its link takes to send and to receive one update, or 0 while that is unknown."""
    stuck: tuple[str, ...] = ()
    """Those of the `clogged` whose streams used to work, and now carry nothing."""
    checksum: int | None = None
    """Once it has done its share of the sum."""
    has_lost_streams: bool = False
    """The network has lost some, which a new plan would replace."""


class Attempts:
    """One round's attempts at a sum in stripes."""

    def __init__(self, context: Context) -> None:
        self._context, self._round = context, context.view.round
        self.plan: StripePlan | None = None
        self.exchange: Exchange | None = None
        self.headway = Headway()
        self.holders = 0
        """The ranks that hold the total of this plan."""
        self._receivers = self._below = 0
        self._awaits_gradient = False
        self._moved_at, self._offered_at = 0.0, math.inf

    @property
    def settled(self) -> bool:
        """Whether every member at or below this one holds the total."""
        return self.headway.summed is not None and not self._below & ~self.holders

    def offered(self) -> None:
        """The round's update has been proposed, and this worker does not hold it."""
        self._offered_at = min(self._offered_at, self._context.clock.now)

    @property
    def finishing(self) -> bool:
        """Whether the last stripes should arrive sooner than a copy of the proposed update."""
        clock = self._context.clock
        if not self.exchange or self.headway.summed or self._offered_at > clock.now:
            return False
        until = min(self._moved_at + _STILL_S, self._offered_at + _TAIL_S)
        return clock.now < until + clock.allowance_s

    def check(self, plan: StripePlan) -> None:
        """Raises `ProtocolError` unless a plan of this round can be followed."""
        view = self._context.view
        contributors = bits.unpack(plan.contributors, len(view.slots))
        receivers = bits.unpack(plan.receivers, len(view.slots))
        bits.unpack(plan.unfit, len(view.slots))
        layout = stripes.layout(view, plan)
        nested = contributors and not contributors & ~receivers and plan.leader in layout.everyone
        nested = nested and (not any(plan.shares) or layout.owners.keys() <= layout.contributors)
        nested = nested and max(len(plan.shares), len(plan.rates)) <= len(view.slots)
        if not nested or not view.is_striped(plan.length) or plan.length % view.unit_bytes:
            raise ProtocolError("a plan's members or length are impossible")

    def poll(self, contribution: Contribute | None) -> None:
        """`contribution` is the one that this worker has entered."""
        self._drop_outdated()
        for peer in self._context.peers.table.values():
            plan = peer.state.plan
            if plan and self._is_newer(plan) and self._context.is_member(peer):
                try:
                    self.check(plan)
                except ProtocolError:
                    continue
                self.follow(plan, contribution)
        if self.plan and self._awaits_gradient and (contribution or self._early_gradient()):
            self.follow(self.plan, contribution)
        self._start_next_early()
        if self.plan:
            for tally in self.tallies(self._context.peers.table.values()):
                self.holders |= int.from_bytes(tally.holders, "little") & self._receivers

    def follow(self, plan: StripePlan, contribution: Contribute | None) -> None:
        context, view, me = self._context, self._context.view, self._context.me.name
        self.plan, self.exchange, self.headway, self.holders = plan, None, Headway(), 0
        self._moved_at, context.early_exchange = context.clock.now, None
        contribution = contribution or self._early_gradient()
        if plan.cells and any(plan.shares):
            context.last_plan = plan, view.slots
        self._receivers = int.from_bytes(plan.receivers, "little")
        mask = context.topology.mask(me) if context.ranked else 0
        self._below = self._receivers & context.topology.subtree_mask(me) if mask else 0
        contributes = bool(mask & int.from_bytes(plan.contributors, "little"))
        self._awaits_gradient = contributes and contribution is None
        if not contributes:
            contribution = None
        elif contribution is None or len(contribution.payload) != plan.length:
            return
        # One that came back under its name, with no rank, must not stand in for its past self.
        if mask & self._receivers or (me in plan.guests and not mask):
            self.exchange = self._exchange_for(plan, contribution)

    def _exchange_for(self, plan: StripePlan, contribution: Contribute | None) -> Exchange:
        view, me = self._context.view, self._context.me
        duties = stripes.duties(view, plan, me.name)
        names = {name for duty in duties for name in (duty.parent, *duty.followers)}
        peers = {name: member for name, member in view.members.items() if name in names}
        owners = frozenset(stripes.owners(view, plan))
        return Exchange(
            *(view.run, plan, view.reduction, duties, contribution, view.members, peers, me),
            owners,
            contribution.step if contribution else view.step,
        )

    def _early_gradient(self, steps_ahead: int = 0) -> Contribute | None:
        view = self._context.view
        return None if view.lift else self._context.early_gradients.get(view.step + steps_ahead)

    def _start_next_early(self) -> None:
        context, present = self._context, self.exchange
        if context.early_exchange or not (present and present.contribution):
            return
        if (early := self._early_gradient(1)) and context.view.is_striped(len(early.payload)):
            last, length = present.plan, len(early.payload)
            plan = replace(last, length=length, continues=last.attempt, fresh=False)
            context.early_exchange = self._exchange_for(plan, early)

    def _drop_outdated(self) -> None:
        context, step = self._context, self._context.view.step
        for each in [each for each in context.early_gradients if each not in (step, step + 1)]:
            dropped = context.early_gradients.pop(each)
            if context.early_exchange and context.early_exchange.contribution is dropped:
                context.early_exchange = None

    def advanced(self, exchange: Exchange, headway: Headway) -> None:
        if exchange is self.exchange:
            if headway.moved_bytes != self.headway.moved_bytes:
                self._moved_at = self._context.clock.now
            context, self.headway = self._context, headway
            for way, seconds in enumerate(headway.link_s):
                if seconds:
                    context.link_times.note(context.me.name, way, seconds, exchange.plan.length)
            if headway.summed:
                context.summed = headway.summed
                self.holders |= context.topology.mask(context.me.name) if context.ranked else 0

    def tally(self) -> Tally | None:
        """Only children are added in, so that no count comes round again."""
        context, me = self._context, self._context.me.name
        if self.plan is None:
            return None
        below = self.tallies(map(context.peer, context.children()))
        moved_bytes = self.headway.moved_bytes + sum(each.moved_bytes for each in below)
        clogged = [(me, name) for name in self.headway.clogged]
        clogged += (edge for each in below for edge in each.clogged)
        stuck = [(me, name) for name in self.headway.stuck]
        stuck += (edge for each in below for edge in each.stuck)
        rates = {rank: rate for each in below for rank, rate in each.rates.items()}
        if self.headway.summed and self.headway.rate and context.ranked:
            rates[context.topology.rank[me]] = self.headway.rate
        checksums = {rank: entry for each in below for rank, entry in each.checksums.items()}
        if self.headway.checksum is not None and context.ranked:
            checksums[context.topology.rank[me]] = self.headway.checksum
        digests = [summed.digest] if (summed := self.headway.summed) else []
        digests += (digest for each in below for digest in each.digests)
        return Tally(
            self._round,
            self.plan.attempt,
            bits.pack(self.holders),
            moved_bytes % (1 << 62),
            tuple(clogged[:MAX_CLOGGED]),
            rates,
            tuple(dict.fromkeys(digests))[:MAX_DIGESTS],
            tuple(stuck[:MAX_CLOGGED]),
            checksums,
            self.headway.has_lost_streams or any(each.has_lost_streams for each in below),
        )

    def checksums(self) -> list[int]:
        """For the leader: its own entry and every contributor's, or none while one is missing."""
        context, own = self._context, self.headway.checksum
        tallies = self.tallies(context.peers.table.values())
        known = {rank: entry for each in tallies for rank, entry in each.checksums.items()}
        ranks = int.from_bytes(self.plan.contributors, "little") if self.plan else 0
        others = [rank for rank in bits.ranks(ranks) if context.view.slots[rank] != context.me.name]
        if own is None or not known.keys() >= {*others}:
            return []
        return [own, *(known[rank] for rank in others)]

    def is_seconded(self) -> bool:
        """Whether another member holds the same total as this one."""
        summed, others = self.headway.summed, self.tallies(self._context.peers.table.values())
        return bool(summed and any(summed.digest in each.digests for each in others))

    def tallies(self, peers: Iterable[Peer]) -> list[Tally]:
        present = self.plan and (self._round, self.plan.attempt)
        found = filter(None, (peer.gossip.tally for peer in peers))
        return [tally for tally in found if (tally.round, tally.attempt) == present]

    def _is_newer(self, plan: StripePlan) -> bool:
        return plan.round == self._round and (not self.plan or plan.attempt > self.plan.attempt)
