"""Tracks which peers this worker hears from, and what it has already told each of them."""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Iterable

from swarmfill.group.clock import Clock
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Ballots, Gossip, Heartbeat, PeerState

HEARTBEAT_S = 0.2
SILENCE_S = 0.7
"""Plus two round trips, and more on a machine that lags."""
_SETTLED_S = 1.5
_DEAF_S = 0.4
_SENDING_S = 1.0
_BULK_BREAK_S = 0.24
"""Over two ticks, and less than the clock counts for a pause of this process."""
_REDIAL_S = 3.0
_FORGET_S = 8.0
_REINCARNATIONS = 1 << 16
"""A process starts at a random incarnation and counts up, so one this near is its own."""

OBSERVER = "#+observer"
"""The driver ends an observer's address with this label. No name can spell it."""

_NO_PEER_STATE, _NO_GOSSIP = PeerState(), Gossip()


def is_one_process(incarnation: int, other: int) -> bool:
    return abs(incarnation - other) < _REINCARNATIONS


class Peer:
    """Whoever is at one address."""

    def __init__(self, address: str, now: float) -> None:
        self.address = address
        self.bridge: Peer | None = None
        """Whom its messages go through. Such a peer is not in the table."""
        self.rtt_s = self.least_rtt_s = 0.0
        self.watched_since: float | None = None
        self.used_at = self.dialled_at = now
        self.redial_s = _REDIAL_S
        self.heard_at = self.bulk_at = -math.inf
        self._bulk_since = math.inf
        """Since when the payload that is on its way has been arriving without a break."""
        self.meet("", 0, now)

    def meet(self, name: str, incarnation: int, now: float) -> None:
        """Another worker or incarnation is there now. An empty name: nobody has answered yet."""
        self.name, self.incarnation, self.met_at = name, incarnation, now
        self.chill()
        self.refused = False
        self.foreign = False
        """It is in another run, or in none, so its bytes are no sign of anybody's life."""
        self.broken = False
        """Its link has failed since it was last heard."""
        self.deaf_since: float | None = None
        self.state, self.gossip = _NO_PEER_STATE, _NO_GOSSIP
        self.heartbeat_at = self.echo = 0.0
        self.reported_at = -math.inf
        """When its last heartbeat came. Other bytes may go on long after that."""
        self.ready_at = now
        """For a learner: when it last held a verified state and kept up, or else was met."""
        self.told: PeerState | None = None
        self.told_at = -math.inf
        self.sent: dict[object, tuple[object, float]] = {}
        self.ballots: Ballots | None = None
        """The last that it was sent, if that may go as an `Aside` too."""
        self.unacknowledged: deque[tuple[int, int, float]] = deque()
        """The index, size and time of each record fed to it."""
        self.previewed = b""
        """The hash of a record that it was fed as a proposal."""

    def identify(self, name: str, incarnation: int, now: float) -> bool:
        """Notes who speaks. False for a late word of an incarnation that has been succeeded."""
        if self.name == name and 0 < self.incarnation - incarnation < _REINCARNATIONS:
            return False
        if self.name and (self.name, self.incarnation) != (name, incarnation):
            self.meet(name, incarnation, now)
        self.name, self.incarnation = name, incarnation
        return True

    def note_bulk(self, now: float) -> None:
        """Some of a payload's bytes have arrived."""
        is_unbroken = now - self.bulk_at < _BULK_BREAK_S
        self._bulk_since, self.bulk_at = min(self._bulk_since, now) if is_unbroken else now, now

    def end_bulk(self, now: float) -> float:
        """A payload is whole. Returns for how long its bytes were seen to be arriving."""
        since, self._bulk_since = self._bulk_since, math.inf
        return max(0.0, self.bulk_at - since) if now - self.bulk_at < _BULK_BREAK_S else 0.0

    def chill(self) -> None:
        """Its link is a new one."""
        self.warmed_bytes = 0.0
        self.warming_since: float | None = None

    def take(self, heartbeat: Heartbeat, now: float) -> bool:
        """Says whether the heartbeat holds anything that should be acted on at once."""
        if heartbeat.at <= self.heartbeat_at:
            return False
        news = heartbeat.state != self.state
        self.heartbeat_at, self.echo, self.reported_at = heartbeat.at, heartbeat.echo, now
        self.state, self.gossip = heartbeat.state, heartbeat.gossip
        self.ready_at = now if heartbeat.gossip.ready else self.ready_at
        if heartbeat.gossip.deaf is not None:
            self.deaf_since = (self.deaf_since or now) if heartbeat.gossip.deaf else None
        return news

    def due(self, kind: object, tag: object, now: float, lacking: bool = True) -> bool:
        """Whether to send: this was never sent, or the peer is `lacking` it after it should have
        arrived. Notes that it is sent."""
        last = self.sent.get(kind)
        if last and last[0] == tag and not (lacking and self.echo >= last[1]):
            return False
        self.sent[kind] = (tag, now)
        return True


class Peers:
    """The failure detector. Silence counts only against a peer that is being watched."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.table: dict[str, Peer] = {}
        self._observers: dict[str, Peer] = {}
        """They are fed and answered. Nothing else reads what they say, so it decides nothing."""
        self._watched: dict[str, None] = {}
        self.returned_at = -math.inf
        """When a silent peer was last heard again, as happens when a partition heals."""
        self.outage_began_at = -math.inf
        """When that peer had last been heard before."""

    def at(self, address: str) -> Peer:
        peer = self.find(address)
        if peer is None:
            peer = self._table_of(address)[address] = Peer(address, self._clock.now)
        return peer

    def find(self, address: str) -> Peer | None:
        return self._table_of(address).get(address)

    def with_observers(self) -> list[Peer]:
        return [*self.table.values(), *self._observers.values()]

    def _table_of(self, address: str) -> dict[str, Peer]:
        return self._observers if address.endswith(OBSERVER) else self.table

    def expect(self, member: Member) -> None:
        """What is known of an earlier worker at a new member's address is not held against it."""
        peer = self.table.get(member.address)
        if peer and (peer.name, peer.incarnation) != (member.name, member.incarnation):
            peer.meet("", 0, self._clock.now)
            peer.watched_since = peer.watched_since and self._clock.now

    def estrange(self, address: str, name: str, incarnation: int) -> None:
        """Whoever is there now is not in this run, so a member that had the address is gone."""
        peer = self.table.get(address)
        if peer and peer.identify(name, incarnation, self._clock.now):
            peer.foreign = True

    def watch(self, addresses: Iterable[str]) -> None:
        """Replaces the set of watched peers."""
        watched = dict.fromkeys(addresses)
        for address in self._watched:
            if address not in watched and address in self.table:
                self.table[address].watched_since = None
        for address in watched:
            peer = self.at(address)
            if peer.watched_since is None:
                peer.watched_since = self._clock.now
        self._watched = watched

    def hear(self, peer: Peer) -> None:
        if peer.heard_at > -math.inf and self.silent(peer):
            self.returned_at, self.outage_began_at = self._clock.now, peer.heard_at
        peer.heard_at = self._clock.now

    def hears(self, peer: Peer) -> bool:
        """Bytes have arrived lately."""
        return self._clock.now - peer.heard_at <= self._patience_s(peer)

    def reports(self, peer: Peer) -> bool:
        """Its `state` and `gossip` are recent."""
        return self._clock.now - peer.reported_at <= self._patience_s(peer)

    def is_sending(self, peer: Peer) -> bool:
        """A payload's bytes have arrived lately."""
        return self._clock.now - peer.bulk_at < _SENDING_S

    def silent(self, peer: Peer, longer_s: float = 0.0) -> bool:
        since = peer.watched_since
        return (
            since is not None
            and self._clock.now - (since if since > peer.heard_at else peer.heard_at)
            > SILENCE_S + 2 * peer.rtt_s + self._clock.allowance_s + longer_s
        )

    def deaf_to(self, peer: Peer) -> bool | None:
        """What `Gossip.deaf` tells that peer."""
        return False if self.hears(peer) else self.silent(peer) or None

    def reachable(self, peer: Peer) -> bool:
        """No sign that either direction has failed."""
        deaf = peer.deaf_since is not None and self._clock.now - peer.deaf_since > _DEAF_S
        return not (peer.refused or deaf or self.silent(peer))

    def trusts(self, member: Member) -> bool:
        peer = self.table.get(member.address)
        return peer is None or (self.reachable(peer) and not self._replaced(peer, member))

    def confirms(self, member: Member) -> bool:
        """Stronger than trust: it has really been heard."""
        peer = self.table.get(member.address)
        return peer is not None and peer.name != "" and self.hears(peer) and self.trusts(member)

    def gone(self, member: Member) -> bool:
        """Its host says that it is not there, so there is no silence to wait out."""
        peer = self.table.get(member.address)
        return peer is not None and (peer.refused or self._replaced(peer, member))

    def reincarnated(self, member: Member) -> bool:
        """Its process has learned that it lost its place, and may still be there."""
        peer = self.table.get(member.address)
        if not peer or peer.refused or peer.foreign or peer.name != member.name:
            return False
        return 0 < peer.incarnation - member.incarnation < _REINCARNATIONS

    def restarted(self, members: Iterable[Member]) -> list[str]:
        """Those whose place another process has taken, under their name or at their address."""
        heard = {peer.name: peer for peer in self.table.values() if self.hears(peer)}
        return [
            member.name
            for member in members
            for peer in [heard.get(member.name) or self.table.get(member.address)]
            if peer and self._replaced(peer, member)
        ]

    def answer_s(self) -> float:
        """How long a live member may take to answer over a new connection."""
        # A failure brings a burst of new links, whose first round trips are mostly queueing.
        before = self._clock.now - _SETTLED_S
        settled = (peer.least_rtt_s for peer in self.table.values() if peer.met_at < before)
        farthest_s = max(settled, default=0.0)
        return 0.5 + 3 * farthest_s + self._clock.allowance_s

    def sweep(self) -> list[str]:
        """Forgets what is stale, and returns the links to drop.

        TCP backs off for a long time across a cut, so a silent link is replaced by a new one.
        """
        now, dropped = self._clock.now, []
        for peer in self.with_observers():
            if self.hears(peer):
                peer.dialled_at = peer.used_at = now
                peer.redial_s = _REDIAL_S
            elif peer.watched_since is None:
                peer.state, peer.gossip, peer.deaf_since = _NO_PEER_STATE, _NO_GOSSIP, None
                peer.refused = False
                if now - peer.used_at > _FORGET_S:
                    dropped.append(self._table_of(peer.address).pop(peer.address).address)
            else:
                peer.used_at = now
                if now - max(peer.dialled_at, peer.watched_since) > peer.redial_s:
                    # The next link gets longer, in case the silence was only a long queue.
                    peer.dialled_at, peer.redial_s = now, min(2 * peer.redial_s, 4 * _REDIAL_S)
                    dropped.append(peer.address)
        return dropped

    def _patience_s(self, peer: Peer) -> float:
        return SILENCE_S + 2 * peer.rtt_s + self._clock.allowance_s

    @staticmethod
    def _replaced(peer: Peer, member: Member) -> bool:
        return peer.name != "" and (
            peer.incarnation != member.incarnation or peer.name != member.name
        )
