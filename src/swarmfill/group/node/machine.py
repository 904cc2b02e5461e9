"""One worker's side of the group protocol, with no socket and no clock.

The driver reports what happened, then calls `poll`, and carries out what that returns. It also
polls every `TICK_S`. `now` is any clock in seconds, and may jump.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import TypeVar

import msgspec

from swarmfill.descent import UNKNOWN, Descent, continuing
from swarmfill.errors import ProtocolError, SwarmfillError
from swarmfill.group import events, messages
from swarmfill.group.allreduce import deposits
from swarmfill.group.allreduce.attempts import Headway
from swarmfill.group.catchup.delivery import Delivery
from swarmfill.group.catchup.learner import LARGE_BYTES, Failure, Follower
from swarmfill.group.catchup.pace import CLOSE_STEPS
from swarmfill.group.catchup.sender import feed_all, welcome
from swarmfill.group.context import Context, Output
from swarmfill.group.exchange import KEPT_STEPS, Dispatch, Exchange
from swarmfill.group.failure_detector import Peer, is_one_process
from swarmfill.group.link_times import DOWN, UP
from swarmfill.group.log import records
from swarmfill.group.log.records import Member, Payload, View
from swarmfill.group.log.store import CAP_BYTES, Entry
from swarmfill.group.lost_time import JoinCosts
from swarmfill.group.members import change_log, seconds
from swarmfill.group.members.directory import Directory
from swarmfill.group.members.neighbors import Neighbors
from swarmfill.group.members.reachability import Knocker
from swarmfill.group.members.stragglers import TrainerWatch
from swarmfill.group.members.vacancies import VacancyOrder
from swarmfill.group.messages import Disconnect, Envelope, Motion, Moved, StripePlan
from swarmfill.group.node.dispatch import dispatch, report
from swarmfill.group.node.heartbeats import Heartbeats
from swarmfill.group.node.lifecycle import REQUEST_HOPS, Requester
from swarmfill.group.node.phases import TRANSITIONS, Phase
from swarmfill.group.paxos import asides, bridges, recovery
from swarmfill.group.paxos.acceptor import LogReplica
from swarmfill.group.paxos.agreement import AgreementFactory
from swarmfill.group.paxos.instance import Paxos
from swarmfill.group.paxos.recovery import require_no_handover
from swarmfill.roots import Lineage, Table

_Said = TypeVar("_Said", events.Contribute, events.RootReport)

_STOPPED_MOTION_S = 5.0
"""How often a motion is repeated with no majority. Each copy is then passed on many times."""
TICK_S = 0.1
_FOUNDER_BACKLOG_BYTES = 128 << 20
_MAX_SOURCES = 16
_MOST_DISPLACEMENTS = 3
"""A namesake that takes this worker's place so often is alive, and not one that has just ended."""


class Node:
    def __init__(
        self,
        me: Member,
        agreement: AgreementFactory = Paxos,
        log_bytes: int = CAP_BYTES,
        large_bytes: int = LARGE_BYTES,
        neighbors: Sequence[str] = (),
    ) -> None:
        """`me.incarnation` must be random. Later incarnations count up from it."""
        self.context = context = Context(me)
        self._agreement, self._log_bytes, self._large_bytes = agreement, log_bytes, large_bytes
        self.replica: LogReplica | None = None
        self._neighbors = Neighbors(context, neighbors)
        self.heartbeats = Heartbeats(context, self._neighbors)
        self._trainer = TrainerWatch(context.clock)
        self._trains = True
        self._requester = Requester(context, self._trainer, self.heartbeats.stalls)
        self._knocker = Knocker(context)
        self._follower = Follower(context, (), large_bytes)
        self._delivery: Delivery | None = None
        self._last_view: View | None = None
        self._directory: Directory | None = None
        self._callers: list[str] = []
        """Who was last heard from the run while this worker had no view."""
        self._aliases: dict[str, str] = {}
        """What the neighbors that were dialled before a `Follow` call themselves."""
        self.phase = Phase.IDLE
        self._displacements: dict[int, int] = {}
        """For each namesake's process, by one of its incarnations. Whoever began it starts at 1."""
        self._repeated_at = 0.0
        self._motions: dict[events.Logged, bytes] = {}
        """What it wants logged, with the run, until a record holds that."""
        self._told_view: View | None = None
        self.succession = recovery.Succession(context)
        self.join_costs, self.departures = JoinCosts(), change_log.Departures()
        self._swept_at = 0.0

    @property
    def view(self) -> View | None:
        return self.context.view if self.replica else None

    @property
    def last_view(self) -> View | None:
        return self.view or self._last_view

    @property
    def descent(self) -> Descent:
        """Of the run that this worker follows, or is stranded in."""
        view = self.last_view
        return view.descent if view and view.run == self.context.run else UNKNOWN

    @property
    def member(self) -> bool:
        return self.context.member

    @property
    def may_sum(self) -> bool:
        """It has others' gradients to add up, or would have after a failure."""
        context = self.context
        return (
            context.member
            and context.view.reduction == "mean"
            and not context.view.is_striped(context.view.length)
            and (context.voter or bool(context.children()))
        )

    @property
    def exchange(self) -> Exchange | None:
        """The sum in stripes that the driver is to work on. It looks after each poll."""
        return self.replica.round.attempts.exchange if self.replica and self.member else None

    @property
    def dispatch(self) -> Dispatch | None:
        """The deposits that the driver is to bring to their owners. It looks after each poll."""
        context = self.context
        if not (self.replica and context.routes and context.ranked) or context.resting:
            return None
        round = self.replica.round
        drawn = deposits.drawn(round.contribution, round.attempts.plan)
        held = context.deposits.deposits(round.contribution)
        number = round.number if drawn else -1
        said = number, drawn, context.deposits.settled
        return Dispatch(context.run, context.me, context.routes, held, *said)

    def addresses(self, own: bool = True) -> list[str]:
        """The other members that can be dialled: proven members first, and among them those of this
        region.

        If no such proven member is left, undialable ones are worth a try. For its `own` pull, it is
        none, and they follow the rest if every such proven member missed the last step, as a hung
        one does, or may have left since this worker lost track of the run.
        """
        me, view = self.context.me, self.last_view
        if view is None:
            return []
        if not own:
            return list(dict.fromkeys((*self._callers, *self.directory(view).addresses)))
        others, witnesses = [n for n in view.members if n != me.name], view.witnesses(me.name)
        undialable = {*view.undialable}.difference(witnesses)
        absent = self.view is None or self.context.absentees.issuperset(witnesses)
        if not (witnesses and absent):
            others = [each for each in others if each not in undialable]
        order = self.directory(view).in_order(others, undialable)
        return list(dict.fromkeys((*self._callers, *order)))

    def directory(self, view: View) -> Directory:
        if not self._directory or self._directory.view is not view:
            self._directory = Directory(view, self.context.me)
        return self._directory

    def advertisers(self, address: str) -> set[str]:
        """The members and outcasts whose own address this is. Nobody else's answer counts there."""
        known = (*view.members.values(), *view.outcasts) if (view := self.view) else ()
        return {each.name for each in known if each.address == address}

    # What the driver reports.

    def command(self, command: events.Command, now: float) -> None:
        context = self.context
        context.clock.advance(now)
        match command:
            case events.Found():
                self._found(command)
            case events.Follow():
                self._follow(command)
            case events.Admit(standby=standby):
                if standby and not context.member:
                    context.me = msgspec.structs.replace(context.me, standby=True)
                # It stands until the trainer hears that it is a member: this view may be stale.
                self._requester.admitting = True
                self._requester.is_promoted |= not standby
                self._follower.finish_pull()
            case events.Hold():
                context.me, self._trains = msgspec.structs.replace(context.me, standby=True), False
            case events.Deposit():
                context.deposits.put(command)
            case events.Contribute():
                context.proven, context.lineage = command.proven, command.lineage
                context.seal = command.step, command.root
                self._contribute(context.deposits.draw(self._with_new_roots(command)))
            case events.RootReport():
                context.proven, context.lineage = command.proven, command.lineage
                context.root_report = self._with_new_roots(command)
                context.is_untried = command.lineage.is_untried(command.step, command.proven)
                context.disputes, context.seal = command.disputes, (command.step, command.root)
            case events.AskSecond() if self.replica:
                seconds.ask(context, command)
                if not context.member:
                    self._knocker.walled()
            case events.Dissent() | events.Edit() | events.Handover():
                self._motions[command] = context.run
                self._send_motions()
            case events.Stranded():
                self._strand(command)
            case events.Alive():
                self._trainer.asked_for_rank(context.member)
            case events.Applied(step=step, pulling=pulling):
                if not pulling:  # Or the group would wait for a member that is in mid-repair.
                    self._caught_up_to(step)
                if self._delivery:
                    self._delivery.acknowledge(step)
            case events.Reloading(keeps_state=keeps_state):
                self._trainer.repairing = context.member
                context.root_report = context.root_report if keeps_state else None
            case events.Pulling():
                self._follower.pulling(command)
            case events.Freezing(active=active):
                self._trainer.freezing(active)
                self.heartbeats.stalls.freezing(active)
            case events.Patience(least_s=least_s):
                self._trainer.patience_s = least_s
            case events.Farewell(parting=parting):
                self._requester.farewell = parting
            case events.Leave():
                context.root_report = None
                self._requester.leave(self.view)

    def receive(
        self, address: str, name: str, envelope: Envelope, payload: Payload, now: float
    ) -> bool:
        """`name` is from the link's certificate. Says whether to poll before the next tick.

        Raises `ProtocolError` for a malformed message, and the driver then drops the link.
        """
        context, body = self.context, envelope.body
        context.clock.advance(now)
        if address == context.me.address:
            return False
        if isinstance(body, messages.Aside):  # Its sender may have been succeeded on the link.
            peer = context.peers.table.get(address)
            known = peer and (peer.name, peer.incarnation) == (name, envelope.incarnation)
            if peer and known and self.replica and self._is_ours(envelope.run):
                asides.receive(self.replica, peer, body)
            return True
        if isinstance(body, Moved):  # It bears the run that its sender has succeeded.
            if not self._is_ours(envelope.run):
                return False
            context.peers.estrange(address, name, envelope.incarnation)
            return self._move(address, body)
        if not self._is_ours(envelope.run):
            context.peers.estrange(address, name, envelope.incarnation)
            if context.member:
                self.succession.summon(address, envelope.run)
                if (
                    isinstance(body, messages.Heartbeat)
                    and not self.heartbeats.stalls.current.cause
                ):
                    self.succession.adopt(address, envelope.run, body.state)
            return False
        peer = context.peers.at(address)
        if not peer.identify(name, envelope.incarnation, context.clock.now):
            return False
        self.succession.arrived(address)
        context.peers.hear(peer)
        peer.refused = peer.broken = peer.foreign = False
        if isinstance(body, messages.Heartbeat):
            news = peer.take(body, context.clock.now)
            if body.gossip.costs and self.replica and context.is_member(peer):
                self.replica.survey.merge(body.gossip.survey, body.gossip.costs)
            return news
        if payload:
            self._time_payload(peer, body, len(payload))
        self._dispatch(peer, body, payload)
        return True

    def greeted(self, address: str, name: str, run: bytes, incarnation: int) -> None:
        """A link has opened. A worker that is in no run says nothing more on it."""
        if not self._is_ours(run):
            self.context.peers.estrange(address, name, incarnation)
        elif (peer := self.context.peers.table.get(address)) and peer.name:
            self._knocker.relinked(address)

    def advanced(self, exchange: Exchange, headway: Headway) -> None:
        if self.replica:
            self.replica.round.attempts.advanced(exchange, headway)

    def is_news(self, plan: StripePlan) -> bool:
        context = self.context
        known = context.plans.get(plan.round)
        is_near = self.replica and 0 <= plan.round - context.view.round <= 2 * KEPT_STEPS
        return bool(is_near) and (not known or known.attempt < plan.attempt)

    def planned(self, run: bytes, plan: StripePlan) -> None:
        """A member sends its stripes of this plan, which may be of a round that is yet to come."""
        if self._is_ours(run) and self.is_news(plan):
            self.context.plans[plan.round] = plan

    def heard(self, address: str, rtt_s: float, bulk: bool, now: float) -> None:
        """Bytes have arrived. A large update, which is `bulk`, may take longer than any timeout."""
        self.context.clock.advance(now)
        if (peer := self.context.peers.find(address)) and not peer.foreign:
            peer.rtt_s = min(rtt_s, 2.0)
            if bulk:
                peer.note_bulk(self.context.clock.now)
            # It may creep up, since a route can change.
            peer.least_rtt_s = min(peer.rtt_s, 1.01 * peer.least_rtt_s or peer.rtt_s)
            if self.context.peers.hears(peer) or peer.watched_since is not None:
                self.context.peers.hear(peer)

    def disconnected(self, address: str, refused: bool) -> None:
        """A link was lost, or could not be made. `refused`: the host says nobody is there."""
        # For an undialable member, it is some other host's word.
        if refused and (view := self.view):
            refused = all(view.members[name].address != address for name in view.undialable)
        if peer := self.context.peers.table.get(address):
            if not (refused or peer.broken):  # Dial again at once, to learn whether it has died.
                peer.told, peer.previewed = None, b""
                peer.chill()
                peer.sent.clear()
                peer.unacknowledged.clear()
            peer.broken, peer.refused = True, refused

    def knocked(self, member: Member, reached: bool | None, call: int = 0) -> None:
        """Answers each `Knock`. None if the host took the connection, and nothing more came."""
        if call:
            if reached and self.replica and self.replica.office:
                self.replica.office.roll.reached(member, call)
        elif (news := self._knocker.answered(member, reached, REQUEST_HOPS)) and self.replica:
            report(self.context, self.replica, self._follower, news)

    def introduced(self, dialled: str, advertised: str) -> None:
        """A source calls itself by another address, under which its messages will come."""
        self._follower.rename(dialled, advertised)
        self._neighbors.introduced(dialled, advertised)
        if not self.context.run:
            self._aliases[dialled] = advertised
        self.context.peers.table.pop(dialled, None)

    def recover(
        self,
        survivors: list[str],
        now: float,
        ends_handover: bool = False,
        descent: Descent | None = None,
    ) -> None:
        """Starts a new run from this worker's last step. The old one can never rejoin it."""
        context, old = self.context, self.last_view
        context.clock.advance(now)
        require_no_handover(old.stage if old else events.Stage.NONE, ends_handover)
        following = self.view and (
            context.root_report or (self.member and not self._trainer.repairing)
        )
        if old and context.stranded_at is not None:
            old = msgspec.structs.replace(
                old, run=context.run, step=context.stranded_at, descent=self.descent
            )
        elif not (following and old and self._delivery and self._delivery.poll() is None):
            raise SwarmfillError("Cannot recover from a worker that does not follow the run.")
        elif not self._delivery.current:
            raise SwarmfillError("Cannot recover from a worker whose trainer is far behind.")
        elif old.is_inherited and self.heartbeats.stalls.current.cause == "stranded":
            raise SwarmfillError(
                f"The trainer of {context.me.name} has yet to apply the updates up to step "
                f"{old.step}, and a recovery would drop them. Start another worker, which takes "
                f"them, and then stop {context.me.name} if it still hangs. Nothing was changed."
            )
        terms = old.reduction, 1, old.state_bytes, old.striped_bytes
        found = events.Found(
            old.step, *terms, self._first_roots(old), descent=descent or continuing(old)
        )
        self._found(found, old)
        for address in survivors:
            self.succession.summon(address, old.run)

    def move(self, former: bytes, address: str, moved: Moved, now: float) -> None:
        """The operator's word that the run was recovered at `address`, whose own call may be slow.

        This worker had no majority when it backed that, so one that has come back is no excuse.
        """
        self.context.clock.advance(now)
        if self._is_ours(former) and not self._move(address, moved, backed=True):
            raise SwarmfillError(f"it is at step {self.context.view.step}, past the recovered one.")

    def poll(self, now: float) -> list[Output]:
        context = self.context
        context.clock.advance(now)
        if context.clock.now - self._swept_at >= 2 * TICK_S:
            self._sweep()
        if self.replica:
            self._poll_replica(self.replica)
        if not self.replica:
            self._poll_without_view()
        self._requester.see_off()
        outputs, context.outputs = context.outputs, []
        return outputs

    # Commands.

    def _found(self, found: events.Found, former: View | None = None) -> None:
        self._reset(())
        view = records.genesis(self.context.me, found, self._trains)
        if ancestor := former.run if former else found.ancestor:
            run = view.run[:8] + ancestor[8:]  # Checkpoints tell related runs by that half.
            view = msgspec.structs.replace(view, run=run, head=run)
        if former:
            formers = recovery.formers(former)
            view = msgspec.structs.replace(view, length=former.length, formers=formers)
            view = msgspec.structs.replace(view, idle_founder=former.idle_founder)
        self._begin(view)
        backlog_bytes = max(_FOUNDER_BACKLOG_BYTES, found.state_bytes // 8)
        self._delivery = Delivery(self.context, found.step, backlog_bytes)
        self.context.lineage = Lineage()
        self.context.root_report = events.RootReport(found.step, b"", True, Lineage())

    def _first_roots(self, old: View) -> Table:
        """What a run that starts from this worker must hold. Empty if its trainer is behind."""
        told = self.context.root_report
        if not old.roots.parts:
            root = self.succession.root_of(old.step)
            return Table(old.step, root) if root else Table()
        if not (told and told.root and told.step == old.step) or told.lineage.changed:
            return Table()
        return old.roots.after(old.step, told.root, (), told.parts)

    def _with_new_roots(self, said: _Said) -> _Said:
        """Only the roots that the log lacks have to travel."""
        view = self.view
        if not (view and said.parts):
            return said
        return msgspec.structs.replace(said, parts=view.roots.news(said.parts))

    def _follow(self, follow: events.Follow) -> None:
        """A member that repairs itself keeps its place. Anybody else starts afresh."""
        context = self.context
        stays = context.member and (context.voter or follow.step >= context.log.base.step)
        if stays and follow.run == context.run:
            self._trainer.repairing, self._trainer.contribution = True, None
            self._requester.admitting = False
            context.root_report = None
            if follow.step != events.LATEST:  # Or it goes on offering its old copy.
                context.stranded_at = None
        else:
            self._reset(tuple(self._aliases.pop(each, each) for each in follow.sources))
            self._enter(Phase.SEEKING)
            context.run = follow.run
        self._delivery = Delivery(context, follow.step, follow.backlog_bytes)
        if context.member and follow.step == events.LATEST:
            self._delivery.start_at(context.view.step)
            self._follow_anew()

    def _strand(self, stranded: events.Stranded) -> None:
        """A member keeps its place, and anybody else follows nothing until its next pull."""
        context = self.context
        if context.member and stranded.run == context.run:
            # A copy that had caught up before it was given up has ended the repair.
            self._delivery, self._trainer.repairing = None, True
        elif context.member:
            return  # An operator has recovered the run from this very copy meanwhile.
        else:
            if context.run != stranded.run:
                self.succession.release()
            self._reset(())
            context.run = stranded.run
        context.stranded_at, context.disputes = stranded.step, stranded.disputes
        context.seal, context.is_untried = (stranded.step, stranded.seal), stranded.is_untried

    def _caught_up_to(self, step: int) -> None:
        context = self.context
        if context.ranked:
            self._trainer.stirred()
        if context.member:
            self._trainer.applied(step, context.view.step, context.root_report is not None)
        self._follower.finish_pull()

    def _contribute(self, contribution: events.Contribute) -> None:
        view, reason, slots = self.view, None, contribution.slots
        size_bytes = slots.offer_bytes if slots else len(contribution.payload)
        if not records.usable_weight(contribution.weight):
            reason = f"the weight is {contribution.weight}, and must be from 1e-30 to 1e30"
        elif view and size_bytes % view.unit_bytes:
            units = "float32 values" if view.reduction == "mean" else "quantized rows"
            reason = f"{size_bytes:,} bytes are not a whole number of {units}"
        elif view and slots and not view.is_striped(slots.size_bytes):
            reason = "only a sum in stripes can draw on deposits"
        if reason:
            self.context.outputs.append(events.Rejected(contribution.step, reason))
        elif contribution.run not in (None, self.context.run):
            return
        elif self.replica and self.context.ranked:
            if self.replica.round.entered and contribution.step == self.context.view.step:
                self.replica.round.superseded = True
            self._trainer.contributed(contribution)
        else:
            self._trainer.asked_for_rank(self.context.member)

    def _enter(self, phase: Phase) -> None:
        if phase is not self.phase and phase not in TRANSITIONS[self.phase]:
            raise RuntimeError(f"A node cannot go from {self.phase.name} to {phase.name}.")
        self.phase = phase
        self._requester.has_been_member |= phase is Phase.MEMBER

    def _reset(self, sources: tuple[str, ...]) -> None:
        """Whatever this worker promised, it did so as an incarnation that ends here."""
        context = self.context
        self._enter(Phase.IDLE)
        self._reincarnate()
        self._requester.admitting = False
        self._last_view = self.last_view
        self.replica = self._delivery = self._requester.removed_at = None
        context.root_report = context.stranded_at = None
        self._follower.finish_pull()
        self._follower = Follower(context, sources, self._large_bytes)
        for peer in context.peers.with_observers():
            peer.meet("", 0, context.clock.now)

    def _reincarnate(self) -> None:
        context = self.context
        context.me = msgspec.structs.replace(context.me, incarnation=context.me.incarnation + 1)
        context.member = context.undialable = False
        self._trainer.forget()

    def _begin(self, view: View) -> None:
        self.context.begin(view, self._log_bytes)
        self._enter(Phase.MEMBER if self.context.member else Phase.LEARNER)
        self._callers = []
        self.replica = LogReplica(self.context, self._trainer, self._agreement, self._appended)

    # Messages.

    def _is_ours(self, run: bytes) -> bool:
        return run == self.context.run != b""

    def _move(self, address: str, moved: Moved, backed: bool = False) -> bool:
        """Never backwards, nor from a run that has its majority, unless nobody else trains in it.

        Holders that have a majority among themselves would otherwise offer an old step for ever.
        """
        view, stalls, context = self.view, self.heartbeats.stalls, self.context
        is_idle = view and (context.is_alone() or not any(map(context.trusts, view.ranked)))
        is_free = backed or (view and is_idle and view.step <= moved.step)
        if view and not is_free and stalls.current.cause not in recovery.STOPPED_FOR_GOOD:
            self.succession.note_rival(address, moved, view.step)
            return False
        stranded_at = self.context.stranded_at  # Its log's later steps are then of no use to it.
        if view and (view.step if stranded_at is None else stranded_at) > moved.step:
            stalls.ahead_of_successor = True
            return False
        self._fall_behind(Failure("an operator has restarted the run"), (address,), moved)
        return True

    def _time_payload(self, peer: Peer, body: messages.Body, size_bytes: int) -> None:
        context = self.context
        seconds = peer.end_bulk(context.clock.now)
        if context.ranked and isinstance(body, messages.Part | messages.Offer):
            name, way = (
                (peer.name, UP) if isinstance(body, messages.Part) else (context.me.name, DOWN)
            )
            context.link_times.note(name, way, seconds, size_bytes)

    def _dispatch(self, peer: Peer, body: messages.Body, payload: Payload) -> None:
        replica, delivery = self.replica, self._delivery
        if isinstance(body, messages.TooOld):
            if body.index == (self.context.view.index if replica else -1):
                if body.view:
                    records.check(body.view)
                self._follower.refused(peer, body)
        elif replica is None:
            if isinstance(body, messages.Start) and delivery:
                records.check(body.view)
                if body.view.run == self.context.run and delivery.start_at(body.view.step):
                    self._begin(body.view)
                    self._follower.progressed(None)
        else:
            dispatch(self.context, replica, self._follower, self._requester, peer, body, payload)

    def _send_motions(self) -> None:
        context = self.context
        for entry, run in [*self._motions.items()] if self.replica else ():
            if run != context.run or not context.view.lacks(entry):
                del self._motions[entry]
            elif self.replica:
                report(context, self.replica, self._follower, Motion(entry, REQUEST_HOPS))

    def _appended(self, entry: Entry) -> None:
        self._follower.progressed(len(entry.payload) if entry.record.update else None)
        if entry.record.update:
            self._trainer.stepped(len(entry.payload))
            self.join_costs.stepped(entry.at, entry.record.joining, entry.member)
        welcome(self.context, entry)
        if self.phase is Phase.MEMBER:  # A learner may replay what was logged long ago.
            self.departures.note(entry.record, self._told_view, entry.view, entry.at)
            change_log.tell(
                entry.record, self._told_view or entry.view, entry.view, self.context.me.name
            )
        before, self._told_view = self._told_view or self.context.log.base, entry.view
        if self._trainer.contribution and self._trainer.contribution.step < entry.view.step:
            self._trainer.contribution = None
        if entry.member and self.phase is Phase.LEARNER:
            self._enter(Phase.MEMBER)
            self._requester.admitting, self._requester.removed_at = False, None
            self._trainer.restart()
            if rival := before.members.get(self.context.me.name):
                self._displacements.setdefault(self._process_of(rival), 1)
        elif self.phase is Phase.MEMBER and not entry.member:
            self._enter(Phase.LEARNER)
            self._requester.removed_at = entry.view.index
            self._reincarnate()
            if rival := entry.view.members.get(self.context.me.name):
                process = self._process_of(rival)
                self._displacements[process] = self._displacements.get(process, 0) + 1
                if self._displacements[process] >= _MOST_DISPLACEMENTS:
                    self.context.outputs.append(events.Twinned())

    def _process_of(self, rival: Member) -> int:
        known = (each for each in self._displacements if is_one_process(each, rival.incarnation))
        return next(known, rival.incarnation)

    # Polling.

    def _poll_without_view(self) -> None:
        follower, delivery = self._follower, self._delivery
        # The members of its last view may all have left, and the proposer calls the evicted.
        self._callers = [peer.address for peer in follower.ahead_of(-1)] or self._callers
        if delivery:
            follower.poll_as_learner(None, delivery.step)
            if follower.failure:
                self._fall_behind(follower.failure, tuple(follower.sources))
        known = [] if self.context.stranded_at is None else self.addresses()
        astray = bool(self.context.run) and not self._delivery
        self.heartbeats.idle(delivery.step if delivery else 0, self._follower, known, astray)

    def _poll_replica(self, replica: LogReplica) -> None:
        context, follower = self.context, self._follower
        leaving = self._requester.leaving
        self._trainer.is_overdrawn = bool(self._delivery and self._delivery.is_overdrawn)
        stands_by = context.me.standby and not context.ranked
        self.heartbeats.lags = stands_by and (not self._delivery or self._delivery.lags)
        try:
            for record, payload in follower.fetcher.finished():
                replica.take_decided(messages.Decided(record), payload)
        except ProtocolError:  # It was listed wrongly, and will be listed again.
            follower.fetcher.clear()
        self._requester.poll(replica, follower)
        bridges.choose(context)
        replica.poll(leaving)
        bridges.send(context, replica)
        self._requester.poll(replica, follower)
        view = context.view
        upstream = replica.upstream()
        source = upstream and view.members[upstream].address
        if follower.fetcher.listed > view.index:
            replica.round.attempts.offered()
        if replica.round.attempts.is_receiving and (context.ranked or context.voter):
            follower.poll_as_member(view, source, has_update=True)
        elif context.attached:
            follower.poll_as_member(view, source)
        elif leaving and not (context.member or self._requester.admitting):
            follower.stop()
            follower.fetcher.decline_held()
        else:
            follower.poll_as_learner(view, view.step)
        if follower.failure:
            self._lose_track(follower.failure, follower.refusal)
            return
        fed = [p for p in context.peers.with_observers() if p.state.feed and context.peers.hears(p)]
        feed_all(context, fed, replica.proposal)
        replica.warmer.learners(fed)
        needed_index = min([view.index, *(peer.state.index for peer in fed)])
        fetching = any(peer.state.listed > peer.state.index for peer in fed)
        applied = self._delivery.applied if self._delivery else -1
        caught_up = follower.pace.pulled and applied >= view.step - CLOSE_STEPS
        delivered = not self._delivery or self._delivery.current
        self.heartbeats.stalls.is_trainer_behind = applied < view.step
        self.heartbeats.entering = self._requester.admitting
        waiting = (
            self._delivery if follower.pace.pulled and not self._requester.is_promoted else None
        )
        self.heartbeats.misses_turn = bool(waiting and waiting.misses_turn)
        self.heartbeats.poll(replica, follower, caught_up, leaving, delivered)
        asides.send(context, replica)
        self._deliver(replica)
        if self._delivery and not self._delivery.current:
            needed_index = -1
        context.log.trim(context.clock.now, needed_index, fetching)

    def _deliver(self, replica: LogReplica) -> None:
        context, delivery = self.context, self._delivery
        if delivery is None:
            return
        if reason := delivery.poll():
            failure = Failure(reason, is_too_old=True)
            if context.member:
                self._repair(failure)
            else:
                self._fall_behind(failure, self._donors())
            return
        if delivery.tests_links and self._follower.has_kept_pace:
            delivery.tests_links = False
            context.outputs.append(events.KeptPace())
        if delivery.member:
            self._requester.admitting = False
        waits = not context.member or (context.me.standby and not context.ranked)
        if waits and delivery.current and replica.office:
            turn = VacancyOrder(context).ready(context.me.wanted_size)
            delivery.take_turn(turn, self.heartbeats.passed_over())
        elif waits and delivery.current and context.trusts(replica.leader):
            leader = context.peer(replica.leader)
            if leader.state.index == context.view.index:
                delivery.take_turn(leader.gossip.turn, leader.gossip.passed_over)

    def _donors(self) -> tuple[str, ...]:
        """Those known to be ahead come first: the members in an old view may all have left."""
        ahead = (peer.address for peer in self._follower.ahead_of(self.context.view.index))
        return tuple(dict.fromkeys((*ahead, *self.addresses())))[:_MAX_SOURCES]

    def _lose_track(self, failure: Failure, refusal: messages.TooOld | None) -> None:
        """A voter keeps its incarnation until a record takes its seat. It skips what it has missed.

        It has promised nothing beyond the next record, and as a leader has offered at most one
        more. So no instance that it took part in is ever opened again.
        """
        context, me = self.context, self.context.me
        later = refusal.view if refusal else None
        if later and later.run == context.run and later.has(me.name, me.incarnation):
            if later.index > context.view.index + 1:
                self._begin(later)
        elif refusal or not context.voter:
            self._fall_behind(failure, self._donors())
            return
        self._follow_anew()
        if self._delivery:
            is_slow = me.name in context.view.slow_links
            self._repair(failure._replace(hopeless=failure.hopeless or is_slow))

    def _follow_anew(self) -> None:
        self._follower.finish_pull()
        self._follower = Follower(self.context, (), self._large_bytes)
        self._follower.finish_pull()

    def _repair(self, failure: Failure) -> None:
        """A member keeps its place while its trainer pulls."""
        context, least_step = self.context, self._least_step(failure)
        self._delivery, self._trainer.repairing, context.root_report = None, True, None
        self._trainer.contribution, self._requester.admitting = None, False
        known = failure.hopeless, True, None, least_step
        context.outputs.append(events.Behind(failure.reason, context.run, self._donors(), *known))

    def _least_step(self, failure: Failure) -> int:
        return self._delivery.step + 1 if self._delivery and failure.is_too_old else 0

    def _fall_behind(
        self, failure: Failure, sources: tuple[str, ...], moved: Moved | None = None
    ) -> None:
        context, least_step = self.context, self._least_step(failure)
        self._reset(())
        step = moved.first_step if moved and not self.succession.outvoted else None
        context.run = moved.run if moved else context.run
        known = failure.hopeless, False, step, least_step
        context.outputs.append(events.Behind(failure.reason, context.run, sources, *known))

    def _sweep(self) -> None:
        context = self.context
        self._swept_at = context.clock.now
        context.outputs += map(Disconnect, context.peers.sweep())
        self.succession.call()
        is_stopped = self.heartbeats.stalls.current.cause == "majority"
        if not is_stopped or context.clock.now - self._repeated_at > _STOPPED_MOTION_S:
            self._repeated_at = context.clock.now
            self._send_motions()
        if self.replica and (context.member or self._requester.admitting):
            self._knocker.poll()
