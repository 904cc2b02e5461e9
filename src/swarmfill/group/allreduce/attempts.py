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
import statistics
import struct
from collections.abc import Collection, Iterable
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.errors import ProtocolError
from swarmfill.group import bits
from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.holdouts import Hop, Lack, Reports
from swarmfill.group.context import Context, Summed
from swarmfill.group.events import Contribute
from swarmfill.group.exchange import Exchange
from swarmfill.group.failure_detector import HEARTBEAT_S, Peer
from swarmfill.group.messages import MAX_DIGESTS, Lacks, StripePlan, Tally

_STILL_S, _TAIL_S = 0.5, 1.0
"""After a proposal, how long stripes may stand still, and how long they may take in all."""

_BRISK_S = 0.3

_REROUTING_S = 2.0
"""How long a member below a late one may need to get the last update from the leader."""

_QUIET_S = 2.25 * HEARTBEAT_S
"""What a member said before so long a silence no longer counts."""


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
        self.plan: StripePlan | None = None
        self.exchange: Exchange | None = None
        self.headway = Headway()
        self.holders = 0
        """The ranks that hold the total of this plan."""
        self._receivers = self._below = 0
        self._awaits_gradient = self._has_entered = False
        self._slack_s: float | None = None
        self._followed_at = self._started_at = self._moved_at = 0.0
        self._offered_at = math.inf

    @property
    def settled(self) -> bool:
        """Whether every member at or below this one holds the total."""
        return self.headway.summed is not None and not self._below & ~self.holders

    @property
    def age_s(self) -> float:
        return self._context.clock.now - self._followed_at

    @property
    def is_dragging(self) -> bool:
        """The leader may soon need to know who holds the sum up, so the tally should not wait."""
        is_old = self._context.clock.now - self._started_at > _BRISK_S
        return self.exchange is not None and is_old and not self.settled

    def leaves_out(self, name: str) -> bool:
        """The leader has stopped waiting for this member, so nobody else should."""
        is_revised = self.plan is not None and self.plan.attempt[2] > 0
        return is_revised and not self._receivers & self._context.topology.mask(name)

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
        for ranks in plan.unfit, plan.renewed:
            bits.unpack(ranks, len(view.slots))
        layout = stripes.layout(view, plan)
        nested = contributors and not contributors & ~receivers and plan.leader in layout.homes
        nested = nested and (not any(plan.shares) or layout.loses_nothing)
        nested = nested and max(len(plan.shares), len(plan.rates)) <= len(view.slots)
        if not nested or not view.is_striped(plan.length) or plan.length % view.unit_bytes:
            raise ProtocolError("a plan's members or length are impossible")

    def poll(self, contribution: Contribute | None) -> None:
        """`contribution` is the one that this worker has entered."""
        self._drop_outdated()
        self._has_entered = contribution is not None
        if contribution and contribution.period_s:
            self._slack_s = contribution.slack_s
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
        self._followed_at = self._followed_at if plan is self.plan else context.clock.now
        self.plan, self.exchange, self.headway, self.holders = plan, None, Headway(), 0
        self._started_at = self._moved_at = context.clock.now
        context.early_exchange = None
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
        renewed = stripes.names_in(view, plan.renewed)
        return Exchange(
            *(view.run, plan, view.reduction, duties, contribution, view.members, peers, me),
            owners,
            contribution.step if contribution else view.step,
            frozenset(view.members if me.name in renewed else renewed),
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
            plan = replace(last, length=length, continues=last.attempt, fresh=False, renewed=b"")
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
        lacks, quiet = self._lacks_of(context.children())
        if context.ranked and (own := self._lack()):
            ranks = [context.topology.rank[n] for n in own.senders if n in context.topology.rank]
            lacks[context.topology.rank[me]] = (
                own.hop,
                struct.pack(f"<{len(ranks)}H", *ranks),
                own.at_s,
            )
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
            lacks,
            rates,
            tuple(dict.fromkeys(digests))[:MAX_DIGESTS],
            bits.pack(quiet),
            checksums,
            self.headway.has_lost_streams or any(each.has_lost_streams for each in below),
            self._usual_slack_s(below),
        )

    @property
    def slack_s(self) -> float | None:
        """For the leader, as `Tally` has it. Descriptions would be held up by a holdout."""
        return self._usual_slack_s(self.tallies(self._context.peers.table.values()))

    def _usual_slack_s(self, tallies: list[Tally]) -> float | None:
        said = [s for s in (self._slack_s, *(each.slack_s for each in tallies)) if s is not None]
        return statistics.median_high(said) if said else None

    def reports(self, direct: Collection[str], late: Iterable[str]) -> Reports:
        """For the leader. Plans and reports may be held up by the `late`, as by the quiet."""
        context, view, me = self._context, self._context.view, self._context.me.name
        below = (name for name in (*direct, *context.children()) if name in view.ranked)
        reports, quiet = self._lacks_of(name for name in below if name != me)
        awaited = self._receivers & context.active
        lacks = {me: own} if (own := self._lack()) else {}
        for rank in bits.ranks(awaited):
            if report := reports.get(rank):
                ranks = struct.unpack_from(f"<{len(report[1]) // 2}H", report[1])
                senders = (view.slots[n] for n in ranks if awaited >> n & 1)
                lacks[view.slots[rank]] = Lack(report[0], tuple(senders), report[2])
        quiet_names = {view.slots[rank] for rank in bits.ranks(quiet & awaited)} - lacks.keys()
        unreported = {view.slots[n] for n in bits.ranks(awaited & ~self.holders)} - lacks.keys()
        below_late = (context.topology.subtree(name) for name in {*quiet_names, *late})
        rerouted = direct if self.age_s > _REROUTING_S else ()
        unseen = {n for n in unreported if not (n in rerouted and context.confirms(n))}
        hidden = unseen & {n for each in below_late for n in islice(each, 1, None)} - quiet_names
        return Reports(lacks, (unreported | quiet_names) - hidden - {me}, hidden, self.age_s)

    def _lack(self) -> Lack | None:
        """None once it holds the total, or if it takes no part."""
        is_early = bool(self.exchange and self.exchange.contribution) and not self._has_entered
        if self._awaits_gradient or is_early:
            return Lack(Hop.FROM_TRAINER)
        if not (self.exchange and self.plan) or self.headway.summed:
            return None
        layout = stripes.layout(self._context.view, self.plan)
        lack = layout.lack(self._context.me.name, self.headway.awaited)
        return lack._replace(at_s=self.age_s)

    def _lacks_of(self, names: Iterable[str]) -> tuple[Lacks, int]:
        """What is lacking at and below these members, and the ranks there that have gone quiet."""
        context, lacks, quiet = self._context, Lacks(), 0
        for name in names:
            peer = context.peer(name)
            heard_at = max(peer.heard_at, peer.watched_since or context.clock.now)
            if context.clock.now - heard_at > _QUIET_S + context.clock.allowance_s:
                quiet |= context.topology.mask(name)
                continue
            for tally in self.tallies([peer]):
                lacks |= tally.lacks
                quiet |= int.from_bytes(tally.quiet, "little") & self._receivers
        return lacks, quiet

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

    def all_tallies(self) -> list[Tally]:
        """For the leader, with its own."""
        return [*self.tallies(self._context.peers.table.values()), *filter(None, [self.tally()])]

    def tallies(self, peers: Iterable[Peer]) -> list[Tally]:
        present = self.plan and (self._round, self.plan.attempt)
        found = filter(None, (peer.gossip.tally for peer in peers))
        return [tally for tally in found if (tally.round, tally.attempt) == present]

    def _is_newer(self, plan: StripePlan) -> bool:
        return plan.round == self._round and (not self.plan or plan.attempt > self.plan.attempt)
