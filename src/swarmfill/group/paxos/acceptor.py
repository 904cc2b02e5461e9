"""A worker's part in deciding records, once it has a view."""

from __future__ import annotations

import contextlib
from collections.abc import Callable

from swarmfill.errors import ProtocolError
from swarmfill.group import bits
from swarmfill.group.allreduce.broadcast import (
    is_striped,
    newcomers,
    relay,
    scarce_holders,
    spreads_first,
    unreached,
)
from swarmfill.group.allreduce.round import Round
from swarmfill.group.context import Context, Proposal
from swarmfill.group.failure_detector import Peer
from swarmfill.group.leader.proposer import Leader
from swarmfill.group.log.records import Payload, Record, View
from swarmfill.group.log.store import Entry
from swarmfill.group.members.link_quality import Survey
from swarmfill.group.members.stragglers import TrainerWatch
from swarmfill.group.members.warming import Warmer
from swarmfill.group.messages import NO_BALLOT, Ballot, Decided, MembershipRequest, Offer, Part
from swarmfill.group.paxos.agreement import AgreementFactory
from swarmfill.group.paxos.pipeline import Pipeline


class LogReplica:
    def __init__(
        self,
        context: Context,
        trainer: TrainerWatch,
        agreement: AgreementFactory,
        on_entry: Callable[[Entry], None],
    ) -> None:
        self._context, self._trainer, self._on_entry = context, trainer, on_entry
        self.agreement = agreement(context, self._hold)
        self.survey = Survey(context)
        self.warmer = Warmer(context)
        self.round = Round(context, trainer, opening=True)
        self.office: Leader | None = None
        """The leader's state. It is set only while this worker leads."""
        self.proposal: Proposal | None = None
        self._pipeline = Pipeline(context)
        self._early: dict[tuple[str, bool], tuple[int, Part, Payload]] = {}
        """Parts from members that heard of the last step first."""
        self._early_offer: tuple[Offer, Payload] | None = None
        """It has overtaken the record before it, which comes by another way."""
        self._bare_offer: Offer | None = None
        """It came without its update, which has not come in stripes either."""

    @property
    def leader(self) -> str:
        return self.agreement.ballot[1]

    @property
    def bare_offer(self) -> Offer | None:
        """One whose update this worker has to be sent."""
        return None if self.round.attempts.finishing else self._bare_offer

    def spread(self) -> Ballot:
        """As `PeerState` has it."""
        context, proposal = self._context, self.proposal
        if proposal and spreads_first(context, proposal) and not unreached(context, proposal):
            return proposal.ballot
        return NO_BALLOT

    def unreached(self) -> list[str]:
        """For the leader: those whom its proposal waits for, or members below them."""
        if not (self.office and self.proposal and self.agreement.is_spreading):
            return []
        context = self._context
        if holders := scarce_holders(context, self.proposal):
            lacking = context.active & ~holders
            if lacking.bit_count() <= len(context.view.ranked) // 3:
                return []  # Two thirds hold it, as they do any other total when it is proposed.
        return unreached(context, self.proposal, self.office.inquiry.direct)

    def upstream(self) -> str | None:
        """Whom proposals come from, if anybody."""
        context, leader = self._context, self.leader
        if leader == context.me.name:
            return None
        return context.parent() or (leader if context.trusts(leader) else None)

    def take_part(self, peer: Peer, part: Part, payload: Payload) -> None:
        context = self._context
        if part.round > self.round.number:
            if peer.name in context.view.members:
                self._early[peer.name, part.direct] = (peer.incarnation, part, payload)
        elif part.round == self.round.number:
            self._admit_part(peer.name, peer.incarnation, part, payload)

    def take_offer(self, offer: Offer, payload: Payload) -> None:
        if offer.ahead:
            self._pipeline.hear(offer)
            return
        self.learn(offer.record.previous)
        view = self._context.view
        if offer.record.index > view.index + 1:
            self._early_offer = offer, payload
        elif offer.record.index == view.index + 1 and not (
            self.proposal and self.proposal.ballot >= offer.ballot
        ):
            if not payload and (update := offer.record.update) and is_striped(view, offer.record):
                summed = self._context.summed
                if not summed or summed.digest != update.digest:
                    self._bare_offer = offer
                    self.round.attempts.offered()
                    return
                payload = summed.payload
            after = self._context.view_after(offer.record, payload)
            self._hold(Proposal(offer.ballot, offer.record, payload, after))

    def take_decided(self, decided: Decided, payload: Payload) -> None:
        self.learn(decided.record.previous)
        if decided.record.index == self._context.view.index + 1:
            self._append(decided.record, payload, self._context.view_after(decided.record, payload))

    def take_request(self, request: MembershipRequest) -> bool:
        """False unless this worker leads."""
        if office := self._office():
            office.request(request)
        return office is not None

    def learn(self, head: bytes | None) -> bool:
        """The record with this hash is decided. True if it is the proposal held here."""
        proposal = self.proposal
        if proposal is None or proposal.view.head != head:
            return False
        self._relay(proposal)
        self._append(proposal.record, proposal.payload, proposal.view)
        return True

    def poll(self, leaving: bool) -> None:
        self.survey.poll()
        while self._decide_one(leaving):
            pass
        if self.warmer.update_bytes is None and self._trainer.contribution:
            self.warmer.update_bytes = self._trainer.contribution.size_bytes
        self.warmer.poll()

    def _decide_one(self, leaving: bool) -> bool:
        context, agreement = self._context, self.agreement
        view = context.view
        if (early := self._early_offer) and early[0].record.index <= view.index + 1:
            self._early_offer = None
            with contextlib.suppress(ProtocolError):  # Its sender is not the current one.
                self.take_offer(*early)
        if bare := self._bare_offer:
            self._bare_offer = None
            with contextlib.suppress(ProtocolError):
                self.take_offer(bare, b"")
        for peer in context.peers.table.values():
            state = peer.state
            if state.index == view.index:
                agreement.observe(state.ballot)
            elif state.index == view.index + 1 and self.learn(state.head):
                return True
            if peer.gossip.pace_s and state.round == view.round:
                self.round.pace_s = self.round.pace_s or peer.gossip.pace_s
        if not context.member:
            self.office = None
            return False
        self._take_up_pipelined()
        if self._has_spread():
            agreement.release()
        agreement.poll()
        self.round.poll(self.leader, leaving)
        if self.round.moments.are_wanted:
            self.round.note_moments(leads=self.office is not None)
        if office := self._office():
            office.inquire(self.round)
            self.round.set_pace(list(office.inquiry.direct))
            if agreement.may_propose() and (
                draft := office.next_record(self.round, agreement.ballot)
            ):
                agreement.propose(*draft)
                self._relay(self.proposal)
                agreement.poll()
            if agreement.is_spreading:
                if not self.unreached():
                    agreement.release()
                elif office.withdraws():
                    agreement.withdraw()
                agreement.poll()
            if self.proposal:
                self._pipeline.extend(office, self.proposal)
        self._relay(self.proposal)
        return self.learn(agreement.chosen())

    def _has_spread(self) -> bool:
        """Every head says so, which a far voter hears one crossing before the leader's vote."""
        context, proposal = self._context, self.proposal
        if not (proposal and context.voter and spreads_first(context, proposal)) or self.office:
            return False

        def said(name: str) -> Ballot:
            if name == context.me.name:
                return self.spread()
            state = context.peer(name).state if name in context.view.members else None
            return state.spread if state and state.index == context.view.index else NO_BALLOT

        return all(said(name) == proposal.ballot for name in (self.leader, *context.topology.heads))

    def _take_up_pipelined(self) -> None:
        if not (offer := self._pipeline.due()):
            return
        if offer.ballot[1] != self._context.me.name:
            with contextlib.suppress(ProtocolError):  # Its sender is not the current one.
                self.take_offer(Offer(offer.ballot, offer.record), b"")
        elif self.agreement.may_propose() and self.agreement.ballot == offer.ballot:
            self.agreement.propose(offer.record, b"")

    def _office(self) -> Leader | None:
        if not self._context.member or self.leader != self._context.me.name:
            self.office = None
        elif self.office is None:
            self.office = Leader(self._context, self.survey)
        return self.office

    def _hold(self, proposal: Proposal) -> None:
        self.proposal = proposal
        self.round.moments.note(proposed=proposal.record.update)
        self.agreement.hold(proposal)

    def _relay(self, proposal: Proposal | None) -> None:
        context = self._context
        if not context.member:
            return
        direct: list[str] = []
        if self.office:
            direct = [name for name in self.office.inquiry.direct if name in context.view.ranked]
            direct += [name for name in context.view.voters if name not in context.view.ranked]
            if plan := self.round.attempts.plan:
                direct += [name for name in plan.guests if name in context.view.members]
        if proposal:
            offer = Offer(proposal.ballot, proposal.record)
            relay(context, offer, proposal.payload, (*direct, *newcomers(context, proposal)))
        elif self._bare_offer:
            relay(context, self._bare_offer, b"", direct)
        else:
            self.warmer.downstream((*direct, *context.children()))

    def _admit_part(self, name: str, incarnation: int, part: Part, payload: Payload) -> None:
        """The commit gate: only a member with a rank can put anything into a round."""
        view = self._context.view
        if view.has(name, incarnation) and name in view.ranked:
            self.round.receive(name, part, payload)

    def _append(self, record: Record, payload: Payload, view: View) -> None:
        context, me = self._context, self._context.me
        used = False
        if record.update:
            self.warmer.update_bytes = len(payload)
            contributors = bits.unpack(record.update.contributors, len(context.view.slots))
            own = self.round.entered and not self.round.superseded
            used = own and bool(contributors & context.topology.mask(me.name))
        member = view.has(me.name, me.incarnation)
        entry = Entry(record, payload, view, context.clock.now, member, used)
        context.append(entry)
        if record.update:
            self.round.moments.tell(len(payload))
        self.proposal = self._bare_offer = None
        self.agreement.open()
        if record.survey and context.member:
            self.survey.begin(self.warmer.update_bytes or 0)
        self._on_entry(entry)
        if view.round != self.round.number:
            self._next_round(record)

    def _next_round(self, record: Record) -> None:
        recalled = record.lift is not None
        opening = not (record.update or recalled)
        self.round = Round(self._context, self._trainer, opening, recalled)
        self._trainer.restart()
        early, self._early = self._early, {}
        for (name, direct), (incarnation, part, payload) in early.items():
            if part.round == self.round.number:
                with contextlib.suppress(ProtocolError):  # Its sender is not the current one.
                    self._admit_part(name, incarnation, part, payload)
            elif part.round > self.round.number and name in self._context.view.members:
                self._early[name, direct] = (incarnation, part, payload)
