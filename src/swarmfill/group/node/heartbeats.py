"""Whom a worker watches, and what its heartbeats tell each peer."""

from __future__ import annotations

import functools

from swarmfill.group import bits
from swarmfill.group.allreduce import crossings
from swarmfill.group.allreduce.broadcast import scarce_holders
from swarmfill.group.catchup.learner import Follower
from swarmfill.group.context import Context
from swarmfill.group.failure_detector import HEARTBEAT_S, Peer
from swarmfill.group.leader.drag import drag_of
from swarmfill.group.members.neighbors import Neighbors
from swarmfill.group.members.vacancies import VacancyOrder
from swarmfill.group.messages import (
    ANY_BYTES,
    MAX_NAMED_LEARNERS,
    NO_BALLOT,
    Gossip,
    Heartbeat,
    PeerState,
)
from swarmfill.group.node.stalls import Stalls
from swarmfill.group.paxos import bridges
from swarmfill.group.paxos.acceptor import LogReplica

_SCOUTS, _ASKED_NEIGHBORS = 2, 8
_SCOUT_S = 1.5
_IN_LINE_S = 8.0
_ANY_SIZE = 1 << 32


class _Shared:
    """What one poll tells many peers. Each item walks the group, so it is worked out only once."""

    def __init__(self, context: Context, heartbeats: Heartbeats) -> None:
        self._context, self._heartbeats = context, heartbeats
        self.children, self.vacancies = context.children(), VacancyOrder(context)

    @functools.cached_property
    def passed_over(self) -> tuple[str, ...]:
        return self._heartbeats.passed_over()

    @functools.cached_property
    def learners(self) -> tuple[str, ...]:
        return self._context.learner_addresses()

    def hears_of_learners(self, name: str) -> bool:
        """A region's head has no parent, so the leader tells it."""
        view, context = self._context.view, self._context
        is_leader = view.proposer == context.me.name
        return name in self.children or (
            is_leader and name in view.ranked and not context.topology.parent(name)
        )


class Heartbeats:
    def __init__(self, context: Context, neighbors: Neighbors) -> None:
        self._context, self._neighbors = context, neighbors
        self.stalls = Stalls(context)
        self.entering = False
        """This worker has asked to be admitted, whatever the group's size."""
        self.lags = False
        """This worker is a standby that does not keep up with the updates that it receives."""
        self.misses_turn = False
        """Its trainer has not taken a vacancy that is its own, so the next standby should."""

    def idle(self, step: int, follower: Follower, known: list[str], astray: bool) -> None:
        """For a worker with no view, which can only ask for one, and say who it is now.

        It tries the `known` in turn, since a recovered run may be unable to dial it. One that is
        `astray` has lost its run, and found no member to pull from yet.
        """
        self.stalls.end()
        asked = follower.first_sources
        neighbors = self._ask_neighbors() if astray else []
        self._context.peers.watch([*asked, *self._in_turn(known), *neighbors])
        for peer in self._audience():
            asking = peer.address in asked
            watching = asking or peer.address in neighbors
            self._send(
                peer,
                PeerState(
                    step=step, watching=watching, feed=asking, whole_bytes=follower.whole_bytes
                ),
                None,
            )

    def poll(
        self,
        replica: LogReplica,
        follower: Follower,
        caught_up: bool,
        leaving: bool,
        delivered: bool,
    ) -> None:
        context = self._context
        view, office, upstream = context.view, replica.office, replica.upstream()
        attached = context.attached
        probes = self._probes()
        lost = self._watch(replica, follower, upstream, probes, leaving)
        quorate = not (lost or context.voter) or context.quorate()
        if (
            lost and not context.voter
        ):  # The voters may reach each other and not it, or the reverse.
            heard = filter(context.trusts if quorate else context.confirms, view.voters)
            quorate = any(context.peer(name).state.quorate for name in heard)
        doubts, seeks = replica.agreement.doubts_leader, bridges.sought(context)
        # A voter's leader may reach a majority although it does not itself.
        has_majority = quorate or (context.voter and not doubts)
        if view.members or delivered:  # The trainer gets the last step before it hears of the end.
            self.stalls.poll(replica, has_majority, self._informant(upstream, attached, follower))
        if self.stalls.inquorate_since:
            crossings.note_outage(context, self.stalls.inquorate_since)
        missing = self._missing()
        parent = context.topology.parent(context.me.name)
        orphan = attached and upstream is not None and upstream != parent
        up = view.members[upstream].address if upstream else None
        now, attempts = context.clock.now, replica.round.attempts
        reports_its_root = not context.ranked or bool(view.roots.parts)
        spread, progress = replica.spread(), attempts.progress
        told_spread = view.voters if office or not parent else (parent,)
        shared, leader, lacks = _Shared(context, self), replica.leader, bool(replica.bare_offer)
        for peer in self._audience():
            name, is_up = peer.name, peer.address == up
            asked = probes.get(peer.address, ())
            feed = peer.address == follower.source or peer.address in follower.suppliers
            state = PeerState(
                index=view.index,
                head=view.head,
                step=view.step,
                made_bytes=view.made_bytes,
                round=view.round,
                ballot=replica.agreement.ballot,
                watching=peer.watched_since is not None,
                feed=feed,
                whole_bytes=follower.whole_bytes if feed else ANY_BYTES,
                listed=follower.fetcher.listed if feed else -1,
                adopt=orphan and is_up,
                want=office is not None and name in office.inquiry.direct,
                probe=office.inquiry.suspects
                if office and name in office.inquiry.witnesses
                else (),
                failed=tuple(each for each in asked if not context.trusts(each)) if asked else (),
                missing=missing if is_up or peer.state.want else (),
                quorate=quorate,
                doubts=doubts and name in view.voters,
                seeks=seeks,
                bridges=bridges.offered_to(context, peer) if peer.state.seeks else (),
                stalled=self.stalls.current.reason,
                cause=self.stalls.current.cause,
                root_report=context.root_report if reports_its_root and name == leader else None,
                plan=attempts.plan if attempts.plan and context.is_member(peer) else None,
                settled=attempts.settled and (is_up or peer.state.want),
                progress=progress if is_up or peer.state.want else 0,
                spread=spread if is_up or peer.state.want or name in told_spread else NO_BALLOT,
                lacks=lacks,
                call=office.roll.number if office and name in office.roll.called else 0,
                present=peer.state.call,
            )
            is_urgent = attempts.is_dragging and (is_up or peer.state.want)
            if state != peer.told or now - peer.told_at >= HEARTBEAT_S / (4 if is_urgent else 1):
                self._send(peer, state, self._gossip(replica, peer, shared, is_up, caught_up))

    def _gossip(
        self, replica: LogReplica, peer: Peer, shared: _Shared, is_up: bool, caught_up: bool
    ) -> Gossip:
        context = self._context
        upward = is_up or peer.state.want
        costs = tuple(replica.survey.costs.values())
        costs = costs if upward or peer.name == replica.leader else ()
        ready = int(caught_up)
        if context.ranked:
            ready = replica.round.ready() if upward else 0
        below = (context.peer(child).gossip.link_times for child in shared.children)
        watched = context.core if peer.name in context.view.voters else ()
        return Gossip(
            deaf=context.peers.deaf_to(peer),
            unheard=tuple(name for name in watched if not context.trusts(name)),
            holds=replica.proposal.ballot if replica.proposal else NO_BALLOT,
            holders=bits.pack(scarce_holders(context, replica.proposal)) if upward else b"",
            receipt=replica.round.receipt(peer.name),
            merged=replica.round.merged(peer.name),
            ready=ready,
            sets_pace=upward and replica.round.sets_pace(),
            lags=self.lags
            or (context.me.name in context.view.slow_links and not context.root_report),
            pace_s=replica.round.pace_s,
            frozen_below=upward and self.stalls.frozen_below,
            frozen=self.stalls.frozen,
            survey=replica.survey.index if costs else -1,
            costs=costs,
            turn=shared.vacancies.turn(peer) if replica.office else 0,
            wanted_size=self._wanted_size(),
            tally=replica.round.tallies.own(upward),
            taking=context.peers.is_sending(peer),
            kept=context.log.base.index,
            calling=bool(replica.office and replica.office.roll.overdue()),
            lab=context.lab,
            is_short=context.is_short,
            drag=drag_of(context, context.me.name),
            passed_over=shared.passed_over if replica.office else (),
            learners=shared.learners if shared.hears_of_learners(peer.name) else (),
            link_times=context.link_times.report(below) if upward else {},
            late_edges=crossings.report(context, map(context.peer, shared.children))
            if upward
            else (),
            fitful=context.fitful(shared.children if upward else ()),
        )

    def _send(self, peer: Peer, state: PeerState, gossip: Gossip | None) -> None:
        context, now = self._context, self._context.clock.now
        if gossip is None:
            if state == peer.told and now - peer.told_at < HEARTBEAT_S:
                return
            gossip = Gossip(deaf=context.peers.deaf_to(peer))
        peer.told, peer.told_at = state, now
        context.send(peer, Heartbeat(now, peer.heartbeat_at, state, gossip))

    def _audience(self) -> list[Peer]:
        peers = self._context.peers
        return [
            peer
            for peer in peers.with_observers()
            if peer.watched_since is not None or (peer.state.watching and peers.hears(peer))
        ]

    def _watch(
        self,
        replica: LogReplica,
        follower: Follower,
        upstream: str | None,
        probes: dict[str, tuple[str, ...]],
        leaving: bool,
    ) -> bool:
        """Returns whether this worker has lost its way to the leader."""
        context, me = self._context, self._context.me.name
        view = context.view
        names = [*context.children(), *(name for asked in probes.values() for name in asked)]
        parent = context.topology.parent(me) if context.ranked else None
        if parent and parent in view.ranked:
            names.append(parent)
        if upstream != parent or not parent or context.undialable:
            names.append(replica.leader)
        if context.undialable and (exchange := replica.round.attempts.exchange):
            names += exchange.peers  # They cannot dial it to say where their stripes come from.
        lost = upstream is None and not (replica.office or self._is_in_line(replica, follower))
        names += replica.warmer.edges
        names += bridges.asked_for(context)
        names += (far.bridge.name for far in context.bridged.values() if far.bridge)
        if context.voter:
            names += context.core
        elif lost or (context.member and me in context.core) or (leaving and not context.member):
            names += view.voters
        if replica.office:
            names += replica.office.inquiry.watched
        if astray := (lost or self.stalls.inquorate_since) and view.members:
            # The voters that it knows may all have left since, so it also tries the rest in turn.
            names += self._in_turn(list(view.members))
        members = view.members
        addresses = [members[name].address for name in names if name != me and name in members]
        is_orphan = view.formers and not (view.members or leaving)  # A second recovery may follow.
        if is_orphan or (astray and not context.quorate()):
            addresses += self._ask_neighbors()
        outcast = replica.office.inquiry.outcast() if replica.office else None
        context.peers.watch(
            [*addresses, *follower.suppliers, *filter(None, (follower.source, outcast))]
        )
        return lost

    def _is_in_line(self, replica: LogReplica, follower: Follower) -> bool:
        """Whether this newcomer's first link to the leader may only be behind a crowd's.

        If each took that for a lost leader and dialled every voter, they would all be swamped.
        """
        context, peers = self._context, self._context.peers
        source = peers.table.get(follower.source or "")
        if context.attached or not source or not (peers.hears(source) and source.state.quorate):
            return False
        if source.name not in context.view.ranked or source.state.ballot[1] != replica.leader:
            return False
        leader = context.peer(replica.leader)
        waited_s = context.clock.now - (leader.watched_since or context.clock.now)
        return not (leader.name or leader.refused) and waited_s < _IN_LINE_S

    def _ask_neighbors(self) -> list[str]:
        return self._in_turn(self._neighbors.addresses(), _ASKED_NEIGHBORS)

    def _in_turn(self, options: list[str], count: int = _SCOUTS) -> list[str]:
        turn = int(self._context.clock.now / _SCOUT_S) * count
        return [options[(turn + each) % len(options)] for each in range(count) if options]

    def _probes(self) -> dict[str, tuple[str, ...]]:
        """A silent proposer's still stand, so its successor need not wait for the same ones."""
        context = self._context
        return {
            peer.address: tuple(name for name in peer.state.probe if name in context.view.members)
            for peer in context.peers.table.values()
            if peer.state.probe
            and context.is_member(peer)
            and (peer.name == context.view.proposer or context.peers.hears(peer))
        }

    def _missing(self) -> tuple[str, ...]:
        context, missing = self._context, list[str]()
        for child in context.children():
            if context.trusts(child):
                missing += [
                    n for n in context.peer(child).state.missing if n in context.view.ranked
                ]
            else:
                missing.append(child)
        return tuple(dict.fromkeys(missing))

    def _wanted_size(self) -> int:
        if self.entering:
            return _ANY_SIZE
        return 0 if self.misses_turn else self._context.me.wanted_size

    def passed_over(self) -> tuple[str, ...]:
        """For the leader, as `Gossip` has them."""
        context = self._context

        def is_out(name: str) -> bool:
            if name == context.me.name:
                return self.misses_turn
            peer = context.peer(name)
            return peer.state.index >= 0 and not peer.gossip.wanted_size

        waiting = (name for name in context.view.standbys if context.view.members[name].wanted_size)
        return tuple(filter(is_out, waiting))[:MAX_NAMED_LEARNERS]

    def _informant(self, upstream: str | None, attached: bool, follower: Follower) -> Peer | None:
        context = self._context
        source = context.peers.at(follower.source) if follower.source else None
        if not (source and not context.voter and context.is_member(source)):
            source = None
        fed = source and not attached and context.peers.hears(source)
        # A source with no rank and no vote is no nearer to the leader, and may follow this worker.
        view = context.view
        is_nearer = fed and source and (source.name in view.ranked or source.name in view.voters)
        return context.peer(upstream) if upstream and not is_nearer else source
