"""One single-decree Paxos instance for each record, among the voters that the last one named."""

from __future__ import annotations

from swarmfill.group.allreduce.broadcast import spreads_first
from swarmfill.group.context import Context, Proposal
from swarmfill.group.failure_detector import HEARTBEAT_S, Peer
from swarmfill.group.log.records import Payload, Record
from swarmfill.group.messages import NO_BALLOT, Ballot, Ballots, Offer, Prepare, Promise, Vote
from swarmfill.group.paxos.agreement import Spread

_TURN_S = 0.4
"""How long a voter leaves the election to each live voter before it."""


class Paxos:
    """Nothing is written to disk: a worker that restarts is a new incarnation with no vote."""

    def __init__(self, context: Context, spread: Spread) -> None:
        self._context, self._spread = context, spread
        # The latest from each member. They may be for an instance that is not yet open here.
        self._votes: dict[str, tuple[int, Vote]] = {}
        self._prepares: dict[str, tuple[int, Prepare]] = {}
        self._leaderless_since: float | None = None
        self.open()

    def open(self) -> None:
        view = self._context.view
        self._index = view.index + 1
        self.ballot: Ballot = (0, view.proposer)
        self._promised = NO_BALLOT
        self._accepted: Proposal | None = None
        self._held: Proposal | None = None
        self._proposed = NO_BALLOT
        leads = self._context.voter and view.proposer == self._context.me.name
        self._mine = self.ballot if leads else NO_BALLOT
        self._elected = leads  # Ballot 0 has no earlier one to ask about.
        self._promises: dict[str, Proposal | None] = {}
        self._offered_as: Proposal | None = None
        self._votes = {k: v for k, v in self._votes.items() if v[1].index >= self._index}
        self._prepares = {k: v for k, v in self._prepares.items() if v[1].index >= self._index}

    def observe(self, ballot: Ballot) -> None:
        if ballot > self.ballot and ballot[0] and ballot[1] in self._context.view.voters:
            self.ballot = ballot

    def receive(self, peer: Peer, message: Ballots, payload: Payload) -> None:
        if peer.name not in self._context.view.members:
            return
        if isinstance(message, Vote):
            self._votes[peer.name] = (peer.incarnation, message)
        elif isinstance(message, Prepare):
            if message.ballot[1] == peer.name:
                self._prepares[peer.name] = (peer.incarnation, message)
        elif self._counts(peer.name, peer.incarnation, message) and message.ballot == self._mine:
            self._promises[peer.name] = self._recover(message.accepted, payload)

    def hold(self, proposal: Proposal) -> None:
        self._held = proposal
        self.observe(proposal.ballot)
        if not spreads_first(self._context, proposal):
            self._accept(proposal)

    @property
    def doubts_leader(self) -> bool:
        """It begins a heartbeat before the silence is over, so the pre-vote costs no time."""
        context, leader = self._context, self.ballot[1]
        if not context.voter:
            return False
        return self._leaderless() or (
            leader != context.me.name
            and context.peers.silent(context.voter_peer(leader), -HEARTBEAT_S)
        )

    @property
    def is_spreading(self) -> bool:
        held = None if self._held is self._accepted else self._held
        return held is not None and held.ballot == self._mine == self.ballot

    def release(self) -> None:
        if self._held and self._held is not self._accepted:
            self._accept(self._held)

    def withdraw(self) -> None:
        self._stand()
        self.ballot = self._mine

    def poll(self) -> None:
        context, held = self._context, self._held
        if not context.voter:
            return
        if held and held is not self._accepted and self._is_released(held):
            self._accept(held)
        if self._prepares:
            self._answer_prepares(self._leaderless())
        self._campaign(self._leaderless())  # It may just have promised a live candidate.
        if self._accepted:
            vote = self._votes[context.me.name][1]
            for name in context.core:
                if name != context.me.name:
                    peer = context.voter_peer(name)
                    if peer.due(Vote, vote, context.clock.now):
                        context.send(peer, vote)

    def may_propose(self) -> bool:
        # One value for each ballot: a second reduction would give two updates for one step.
        return self._elected and self._mine == self.ballot and self._proposed != self._mine

    def propose(self, record: Record, payload: Payload) -> None:
        self._proposed = self._mine
        view = self._context.view_after(record, payload)
        self._spread(Proposal(self._mine, record, payload, view))

    def chosen(self) -> bytes | None:
        if len(self._votes) < self._context.view.majority:
            return None
        tally: dict[Ballot, int] = {}
        for name, (incarnation, vote) in self._votes.items():
            if self._counts(name, incarnation, vote):
                tally[vote.ballot] = tally.get(vote.ballot, 0) + 1
                if tally[vote.ballot] >= self._context.view.majority:
                    return vote.head
        return None

    def _accept(self, proposal: Proposal) -> None:
        if self._context.voter and self._may_accept(proposal):
            self._promised, self._accepted = proposal.ballot, proposal
            me = self._context.me
            vote = Vote(self._index, proposal.ballot, proposal.view.head)
            self._votes[me.name] = (me.incarnation, vote)

    def _is_released(self, proposal: Proposal) -> bool:
        """Nobody votes before it has spread, so any vote shows that."""
        return any(
            vote.ballot == proposal.ballot and self._counts(name, incarnation, vote)
            for name, (incarnation, vote) in self._votes.items()
        )

    def _may_accept(self, proposal: Proposal) -> bool:
        return proposal.ballot >= self._promised

    def _counts(self, name: str, incarnation: int, message: Ballots) -> bool:
        """An old instance gets no promise. Its sender learns the outcome from the heartbeats."""
        view = self._context.view
        return message.index == self._index and name in view.voters and view.has(name, incarnation)

    def _leaderless(self) -> bool:
        context, leader = self._context, self.ballot[1]
        if leader == context.me.name:
            return not context.quorate()
        return not (context.reaches(leader) and context.voter_peer(leader).state.quorate)

    def _answer_prepares(self, leaderless: bool) -> None:
        """A leader that still works keeps its place, whoever has stopped hearing it."""
        context = self._context
        for name, (incarnation, prepare) in list(self._prepares.items()):
            may_rise = leaderless or name == self.ballot[1]
            welcome = prepare.ballot == self.ballot or (may_rise and prepare.ballot > self.ballot)
            if not (welcome and prepare.ballot[0] and self._counts(name, incarnation, prepare)):
                continue
            del self._prepares[name]
            self.ballot = self._promised = prepare.ballot
            leaderless = False
            offer: Offer | None = None
            payload: Payload = b""
            if accepted := self._accepted:
                offer = Offer(accepted.ballot, accepted.record)
                payload = b"" if accepted.view.head == prepare.holds else accepted.payload
            promise = Promise(prepare.index, prepare.ballot, offer)
            context.send(context.voter_peer(name), promise, payload)

    def _campaign(self, leaderless: bool) -> None:
        context, now = self._context, self._context.clock.now
        if not leaderless:
            self._leaderless_since = None
        else:
            self._leaderless_since = self._leaderless_since or now
            if self._mine < self.ballot and self._my_turn(now - self._leaderless_since):
                self._stand()
        if self._elected or self._mine < self.ballot:
            return
        if len(self._promises) + 1 >= context.view.majority:
            self._take_office()
        elif leaderless or self._mine == self.ballot:
            holds = self._offered_as.view.head if self._offered_as else b""
            prepare = Prepare(self._index, self._mine, holds)
            for name in context.view.voters:
                if name != context.me.name and name not in self._promises:
                    peer = context.voter_peer(name)
                    if peer.due(Prepare, prepare, now):
                        context.send(peer, prepare)

    def _stand(self) -> None:
        self._mine, self._elected = (self.ballot[0] + 1, self._context.me.name), False
        self._promises, self._offered_as = {}, self._held

    def _my_turn(self, waited_s: float) -> bool:
        context = self._context
        earlier = context.view.voters[: context.view.voters.index(context.me.name)]
        rivals = sum(context.reaches(name) for name in earlier if name != self.ballot[1])
        return waited_s >= rivals * _TURN_S and self._could_win()

    def _could_win(self) -> bool:
        """The pre-vote. Everybody follows a ballot once anybody has promised it, so without this a
        minority that is cut off from the leader would depose it."""
        context = self._context
        others = (name for name in context.view.voters if name != context.me.name)
        states = (context.voter_peer(name).state for name in others if context.reaches(name))
        willing = sum(state.doubts and state.index == context.view.index for state in states)
        return willing + 1 >= context.view.majority

    def _take_office(self) -> None:
        """The candidate promises last, so a lost campaign does not cost the leader its vote."""
        self.ballot = self._promised = self._mine
        self._elected = True
        if earlier := self._constraint():
            self.propose(earlier.record, earlier.payload)
            self.release()  # It was accepted, so it has spread.
        self._promises, self._offered_as = {}, None

    def _constraint(self) -> Proposal | None:
        """The value that may have been chosen already."""
        accepted = [each for each in (self._accepted, *self._promises.values()) if each]
        return max(accepted, key=lambda proposal: proposal.ballot, default=None)

    def _recover(self, offer: Offer | None, payload: Payload) -> Proposal | None:
        if offer is None or self._elected:
            return None
        if self._offered_as and self._offered_as.record == offer.record:
            return self._offered_as._replace(ballot=offer.ballot)
        view = self._context.view_after(offer.record, payload)
        return Proposal(offer.ballot, offer.record, payload, view)
