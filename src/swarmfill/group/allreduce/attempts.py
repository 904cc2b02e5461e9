"""A member's side of a sum in stripes: which plan it follows, and who holds the total.

Only the description of a large gradient climbs the trees. The leader's plan spreads with the
heartbeats, usually before any gradient is ready, and the driver moves the values. Everybody keeps
its gradient until the step is decided, so a plan that fails, or that the selection does not bear
out, is replaced.

A member whose link is slow follows a plan to its end, even once its step has been decided without
waiting for it. The owners keep the later totals queued meanwhile.
See journal/offers-travel-once.md.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterable
from typing import NamedTuple

from swarmfill.errors import ProtocolError
from swarmfill.group import bits
from swarmfill.group.allreduce import stripes
from swarmfill.group.context import Context, Summed
from swarmfill.group.events import MAX_DEPOSITS, Contribute, Deferred
from swarmfill.group.exchange import ROOMY, Exchange, is_kept
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.records import View
from swarmfill.group.messages import StripePlan, Tally

_STILL_S, _TAIL_S = 0.5, 1.0
"""After a proposal, how long stripes may stand still, and take beyond what their link needs."""
_PATIENCE = 3
"""Both are so many times as long for deposits. Their trainers do not wait, and whole copies for
everybody behind one late owner would overload the trees."""

_BRISK_S = 0.3


class Headway(NamedTuple):
    """What the driver says of an exchange."""

    moved_bytes: int = 0
    """It grows while anything is received, added or hashed."""
    awaited: stripes.Awaited = stripes.Awaited()
    summed: Summed | None = None
    rate: int = 0
    """The most bytes a second that it has sent."""
    peak: float = 0.0
    """The largest magnitude in the total, which only the leader measures."""
    link_s: tuple[float, float] = (0.0, 0.0)
    """How long its link takes to send and to receive one update, or 0 while that is unknown."""
    checksum: int | None = None
    """Once it has done its share of the sum."""
    has_lost_streams: bool = False
    """The network has lost some, which a new plan would replace."""


class Attempts:
    """One round's attempts at a sum in stripes."""

    def __init__(self, context: Context) -> None:
        self._context, self._round = context, context.view.round
        context.bypassed = 0
        self.plan: StripePlan | None = None
        self.exchange: Exchange | None = None
        self.headway = Headway()
        self.holders = 0
        """The ranks that hold the total of this plan."""
        self.receivers = self._below = 0
        self._awaits_gradient = self._holds_another = self._was_counted_on = False
        self.slack_s: float | None = None
        self._followed_at = self._started_at = self._moved_at = 0.0
        self._offered_at = math.inf
        self._link_s = 0.0
        """The longest that its link has seemed to need for this total, or 0 while unknown."""

    @property
    def settled(self) -> bool:
        """Whether every member at or below this one holds the total."""
        return self.headway.summed is not None and not self._below & ~self.holders

    @property
    def progress(self) -> int:
        """As `PeerState` has it: whether most at or below it hold the total, and whether all the
        contributors there have their checksums."""
        context = self._context
        if not (self.plan and self.plan.offer_bytes and self._below):
            return 0
        is_spread = 4 * (self._below & self.holders).bit_count() >= 3 * self._below.bit_count()
        giving = int.from_bytes(self.plan.contributors, "little")
        below = [context.peer(n) for n in context.children() if giving & context.topology.mask(n)]
        is_marked = self.headway.checksum is not None and len(self.tallies(below)) == len(below)
        return 2 * is_spread + (is_marked and all(each.state.progress % 2 for each in below))

    @property
    def age_s(self) -> float:
        return self._context.clock.now - self._followed_at

    @property
    def is_dragging(self) -> bool:
        """The leader may soon need to know who holds the sum up, so the tally should not wait."""
        is_old = self._context.clock.now - self._started_at > _BRISK_S
        return self.exchange is not None and is_old and not self.settled

    @property
    def awaits_trainer(self) -> bool:
        """The plan counts on a gradient that this worker's trainer has yet to commit."""
        return self._awaits_gradient

    def leaves_out(self, name: str) -> bool:
        """The leader has stopped waiting for this member, so nobody else should."""
        return bool(self._context.bypassed & self._context.topology.mask(name))

    def counts_on(self, name: str) -> bool:
        """The sum has begun with that member, and the trainers go on meanwhile."""
        plan, mask = self.plan, self._context.topology.mask(name)
        return bool(
            plan and plan.needed_rate and mask & int.from_bytes(plan.contributors, "little")
        )

    def offered(self) -> None:
        """The round's update has been proposed, and this worker does not hold it."""
        self._offered_at = min(self._offered_at, self._context.clock.now)
        self._holds_another |= self.headway.summed is not None

    @property
    def is_receiving(self) -> bool:
        """Whether the stripes should bring the total sooner than a copy of it would come."""
        context, headway = self._context, self.headway
        if not self.exchange or self._holds_another or self._is_overtaken():
            return False
        patience = _PATIENCE if self.exchange.plan.offer_bytes else 1
        tail_s = patience * _TAIL_S + 2 * (self._link_s or _period_s(self.exchange.plan))
        tail_at = max(self._offered_at, self._started_at) + tail_s
        until = min(self._moved_at + patience * _STILL_S, tail_at)
        return bool(headway.summed) or context.clock.now < until + context.clock.allowance_s

    @property
    def finishing(self) -> bool:
        """It has yet to hold the total, and asks for no copy."""
        return not self.headway.summed and self.is_receiving

    def _is_overtaken(self) -> bool:
        """The group has gone so far ahead that the owners have let this total go."""
        context, view = self._context, self._context.view
        ahead = (p.state for p in context.peers.table.values() if p.state.step > view.step + 1)
        return any(not is_kept(s.step - view.step, s.made_bytes - view.made_bytes) for s in ahead)

    def check(self, plan: StripePlan) -> None:
        """Raises `ProtocolError` unless a plan of this round can be followed."""
        view = self._context.view
        contributors = bits.unpack(plan.contributors, len(view.slots))
        receivers = bits.unpack(plan.receivers, len(view.slots))
        for ranks in plan.unfit, plan.renewed, plan.unawaited:
            bits.unpack(ranks, len(view.slots))
        nested = contributors and not contributors & ~receivers
        deals = (plan, *map(plan.dealt, plan.earlier))
        for each in deals:
            layout = stripes.layout(view, each)
            nested = nested and plan.leader in layout.homes
            nested = nested and (not any(each.shares) or layout.loses_nothing)
            nested = nested and max(len(each.shares), len(plan.rates)) <= len(view.slots)
        offers, rest = divmod(plan.length, plan.offer_bytes or plan.length or 1)
        is_cut = not (rest or plan.length % view.unit_bytes or plan.offer_bytes % view.unit_bytes)
        is_cut &= offers + plan.ahead <= MAX_DEPOSITS and (plan.is_hopeful or not plan.ahead)
        is_cut &= bool(plan.offer_bytes) or not (plan.first_slot or plan.began or plan.is_hopeful)
        is_cut &= bool(plan.began or not plan.earlier)
        is_cut = is_cut and len({stripes.stripe_bytes(view, each) for each in deals}) == 1
        if not (nested and is_cut and view.is_striped(plan.length)):
            raise ProtocolError("a plan's members or length are impossible")

    def poll(self, contribution: Contribute | None) -> None:
        """`contribution` is the one that this worker has entered."""
        context = self._context
        if contribution and contribution.period_s:
            self.slack_s = contribution.slack_s
        told = (p.state.plan for p in context.peers.table.values() if context.is_member(p))
        for plan in (*told, context.plans.get(self._round)):
            if plan and self._is_newer(plan):
                try:
                    self.check(plan)
                except ProtocolError:
                    continue
                self.follow(plan, contribution)
        if self.plan and self._awaits_gradient and contribution:
            self._enter(self.plan, contribution)
        if self.plan:
            for tally in self.tallies(self._context.peers.table.values()):
                self.holders |= int.from_bytes(tally.holders, "little") & self.receivers

    def follow(self, plan: StripePlan, contribution: Contribute | None) -> None:
        context, view, me = self._context, self._context.view, self._context.me.name
        self._followed_at = self._followed_at if plan is self.plan else context.clock.now
        self.plan, self.exchange, self.headway, self.holders = plan, None, Headway(), 0
        self._started_at = self._moved_at = context.clock.now
        self._holds_another, self._link_s = False, 0.0
        if plan.cells and any(plan.shares):
            context.last_plan, context.planned_in = (plan, view.slots), view
        self.receivers = int.from_bytes(plan.receivers, "little")
        if plan.renewed == plan.receivers:
            context.renewed_until = context.backs_off_until
        context.bypassed = int.from_bytes(plan.unawaited, "little")
        mask = context.topology.mask(me) if context.ranked else 0
        self._below = self.receivers & context.topology.subtree_mask(me) if mask else 0
        self._awaits_gradient = bool(mask & int.from_bytes(plan.contributors, "little"))
        if mask & self.receivers and plan.offer_bytes:
            context.routes = stripes.routes(view, plan, me)
        if me in plan.starts:
            context.outputs.append(Deferred(plan.starts[me]))
        self._was_counted_on |= self._awaits_gradient
        if mask and plan.offer_bytes and not self._was_counted_on:
            context.outputs.append(Deferred(plan.slots.stop, excused=len(plan.slots)))
        if self._awaits_gradient and contribution:
            self._enter(plan, contribution)
        elif self._awaits_gradient:  # Its trainer may still be applying the last step.
            self.exchange = self._exchange_for(plan, None) if plan.offer_bytes else None
        # One that came back under its name, with no rank, must not stand in for its past self.
        elif mask & self.receivers or (me in plan.guests and not mask):
            self.exchange = self._exchange_for(plan, None)

    def _enter(self, plan: StripePlan, contribution: Contribute) -> None:
        slots, self._awaits_gradient = contribution.slots, False
        cut = (slots.first, slots.offer_bytes) if slots else (0, 0)
        if not self.exchange:
            self._started_at = self._moved_at = self._context.clock.now
        if (contribution.size_bytes, *cut) == (plan.length, plan.first_slot, plan.offer_bytes):
            self.exchange = self._exchange_for(plan, contribution)
        else:
            self.exchange = None

    def _exchange_for(self, plan: StripePlan, contribution: Contribute | None) -> Exchange:
        view, me = self._context.view, self._context.me
        known = self.exchange
        duties = known.duties if known else stripes.duties(view, plan, me.name)
        earlier = known.earlier if known else stripes.earlier_duties(view, plan, me.name)
        every = itertools.chain(duties, *(each for _, each in earlier))
        names = {name for duty in every for name in (duty.parent, *duty.followers)}
        peers = {name: member for name, member in view.members.items() if name in names}
        owners = frozenset(stripes.owners(view, plan))
        renewed = stripes.names_in(view, plan.renewed)
        return Exchange(
            *(view.run, plan, view.reduction, duties, contribution, view.members, peers, me),
            owners,
            view.step,
            frozenset(view.members if me.name in renewed else renewed),
            view.lift,
            self._awaits_gradient,
            frozenset(_tight(view, plan, {me.name, *peers} - owners)),
            earlier,
        )

    def advanced(self, exchange: Exchange, headway: Headway) -> None:
        if self.exchange and exchange.is_same_sum(self.exchange):
            if headway.moved_bytes != self.headway.moved_bytes:
                self._moved_at = self._context.clock.now
            context, self.headway = self._context, headway
            self._link_s = max(self._link_s, headway.link_s[1])
            for way, seconds in enumerate(headway.link_s):
                if seconds:
                    context.link_times.note(context.me.name, way, seconds, exchange.plan.length)
            if headway.summed:
                context.summed = headway.summed
                if (own := exchange.contribution) and (not own.slots or any(own.offers)):
                    context.link_times.sent_rate = headway.rate
                self.holders |= context.topology.mask(context.me.name) if context.ranked else 0

    def tallies(self, peers: Iterable[Peer]) -> list[Tally]:
        present = self.plan and (self._round, self.plan.attempt)
        found = filter(None, (peer.gossip.tally for peer in peers))
        return [tally for tally in found if (tally.round, tally.attempt) == present]

    def _is_newer(self, plan: StripePlan) -> bool:
        return plan.round == self._round and (not self.plan or plan.attempt > self.plan.attempt)


def _tight(view: View, plan: StripePlan, names: set[str]) -> list[str]:
    rates = plan.rates_by_name(view.slots) if names and plan.needed_rate else {}
    named = view.slow_links if plan.needed_rate else {}
    return [n for n in names if n in named or rates.get(n, math.inf) < ROOMY * plan.needed_rate]


def _period_s(plan: StripePlan) -> float:
    """A link that has not been timed keeps pace. Later slots move on it whatever this one lacks."""
    return plan.length / plan.needed_rate if plan.needed_rate else math.inf
