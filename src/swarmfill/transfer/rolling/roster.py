"""The members that a rolling joiner talks to: who is dialled, who serves, and who may witness."""

from __future__ import annotations

import itertools
import secrets
import time
from collections.abc import Callable, Sequence

from swarmfill.errors import CredentialsError
from swarmfill.net.credentials import Credentials
from swarmfill.transfer import machine, wire
from swarmfill.transfer.fetch.peer import Peer
from swarmfill.transfer.fetch.puller import DISCOVERED_DONORS
from swarmfill.transfer.fetch.quorum import NEIGHBOR_WAIT_S
from swarmfill.transfer.fetch.streams import SMALL_BYTES, Feed, crowd_share, stream_share
from swarmfill.transfer.rolling import check
from swarmfill.transfer.schedule.donor_queue import FAR_S, FEW_STREAMS

_WITNESSES = 3
_MAX_KNOWN = 64
_STRAINED_CROWD, _STRAINED_DONORS = 8, 2
"""While cores are the limit, more streams and more donors only add work."""
_STRAIN_S, _BRIEF_S, _FEW_IN_ALL = 0.3, 2.0, 24
_LEADING = 1.6
"""Of the least round trip. Such donors give most of a state that is done within slow start."""
_REDIAL_S = (0.05, 0.1, 0.25, 0.5, 1.0, 2.0)

Dial = Callable[[str], Peer]
OnAnswer = Callable[["Member", wire.Answer, bytes], None]


class Member:
    """One try at one address. It watches its `Peer`."""

    def __init__(self, roster: Roster, address: str, donor: bool, earlier: Member | None) -> None:
        self._roster, self.attempt = roster, next(roster.attempts)
        self.tries: int = earlier.tries + 1 if earlier else 0
        self._first = earlier is None
        reusable = earlier and not earlier.peer.is_over
        self.peer: Peer = earlier.peer if earlier and reusable else roster.dial(address)
        self.feed = Feed(self.peer, self.attempt, shipments=True) if donor else None
        self.since = time.monotonic()
        self.opened: wire.Opened | None = None
        self.steady = self.asked_outline = self.reloading = self._asked = False
        self.failure = ""
        self.width = 1
        self.peer.watch(self)

    @property
    def name(self) -> str:
        return self.peer.name

    def fail(self, reason: str) -> None:
        if not self.failure:
            self.failure, self.opened, self.since = reason, None, time.monotonic()
            self.peer.watch(None)
            self.peer.release()
            if self.feed:
                self.feed.stop()

    def on_reached(self, peer: Peer) -> None:
        self._roster.open_streams()

    def on_connected(self, peer: Peer) -> None:
        roster = self._roster
        others = (each for each in roster.members.values() if each is not self and not each.failure)
        if peer.name == roster.credentials.name:
            self.fail("it has this worker's own name")
        elif any(each.name == peer.name and each.peer is not peer for each in others):
            self.fail(f"it is {peer.name} again")
        else:
            self.asked_outline = roster.claim_outline(peer.name)
            key = self.feed.key if self.feed else None
            terms = roster.join, roster.run, roster.min_step, key, self.asked_outline
            peer.send(wire.Open(self.attempt, *terms))
            self._asked = True

    def on_answer(self, peer: Peer, answer: wire.Answer, payload: bytes) -> None:
        if isinstance(answer, wire.Ping) or answer.attempt != self.attempt:
            return
        if isinstance(answer, wire.Opened | wire.Refused):
            self._roster.learn(answer.members)
        if isinstance(answer, wire.Refused):
            self.reloading = answer.reloading
            self.fail(answer.reason)
        elif isinstance(answer, wire.Opened):
            self.opened, self.reloading, self.tries = answer, False, 0
            self._roster.open_streams()
        elif isinstance(answer, wire.Reached):
            self.steady = answer.steady
        self._roster.on_answer(self, answer, payload)

    def on_lost(self, peer: Peer) -> None:
        self.fail(str(peer.error) or "no answer")

    @property
    def promising(self) -> bool:
        """One that has refused before may well do so again, so it has to answer first."""
        return bool(self.opened) or (self._first and not self.failure)

    @property
    def takes_orders(self) -> bool:
        """They may follow the `Open` at once, which saves a round trip."""
        return bool(self.feed and self.feed.dialed) and self._asked and self.promising


class Roster:
    def __init__(
        self,
        credentials: Credentials,
        neighbors: Sequence[str],
        discovery: bool,
        dial: Dial,
        on_answer: OnAnswer,
    ) -> None:
        self.credentials, self.neighbors, self.on_answer = credentials, neighbors, on_answer
        self.dial = dial
        self.join = secrets.token_bytes(16)
        self.run: bytes | None = None
        self.min_step = self.state_bytes = 0
        self.attempts = itertools.count(1)
        self.members: dict[str, Member] = {}
        """By address."""
        self.feeds: list[Feed] = []
        """Of every try, for the accounts."""
        self.shunned: set[str] = set()
        """The names of those whose bytes were wrong."""
        self.slow: set[str] = set()
        """The names of those whose roots were late."""
        self.wants_donors = False
        """The pools of those that there are cannot hold some bundle."""
        self._discovery = discovery
        self.known: dict[str, None] = {}
        self._outline_claimed = False
        self._strained_until = 0.0
        self._began = self._served_at = time.monotonic()

    @property
    def open(self) -> list[Member]:
        """Nearest first."""
        members = (each for each in self.members.values() if each.opened)
        return sorted(members, key=lambda each: each.peer.rtt_s)

    @property
    def donors(self) -> list[Member]:
        return [each for each in self.open if each.feed and each.name not in self.shunned]

    @property
    def suppliers(self) -> list[Member]:
        """The donors, and those that will most likely turn out to be."""
        return [m for m in self.members.values() if m.takes_orders and m.name not in self.shunned]

    @property
    def jurors(self) -> list[str]:
        return check.panel(self._credits, self.slow | self.shunned)

    @property
    def jury_size(self) -> int:
        return check.jury_size(self._credits, sum(m.reloading for m in self.members.values()))

    @property
    def _credits(self) -> dict[str, wire.Credit]:
        return {each.name: each.opened.credit for each in self.open if each.opened}

    @property
    def incomplete(self) -> bool:
        """Some member that was dialled does not serve, for now."""
        return len(self.donors) < len(self.members)

    @property
    def unserved_s(self) -> float:
        return time.monotonic() - self._served_at

    def learn(self, addresses: Sequence[str]) -> None:
        if len(self.known) < _MAX_KNOWN:
            self.known |= dict.fromkeys(addresses)

    def open_streams(self) -> None:
        """A crowd fills a donor's NIC with few streams each, and thousands would only cost cores.

        Whether there is one is heard from the nearest members, before the others could send.
        """
        reached = [m for m in self.members.values() if m.feed and m.promising and m.peer.endpoint]
        nearest_s = min((each.peer.rtt_s for each in reached), default=0.0)
        crowd = max((each.opened.joiners for each in reached if each.opened), default=0)
        if self._is_strained(reached):
            brief = self.state_bytes < SMALL_BYTES and time.monotonic() - self._began < _BRIEF_S
            if brief and crowd != 1 and not self.wants_donors:
                reached.sort(key=lambda each: (each.name in self.shunned, each.peer.rtt_s))
                del reached[_STRAINED_DONORS:]
            crowd = max(crowd, _STRAINED_CROWD)
        share = stream_share(max(len(self.neighbors), len(self.members)))
        for each in reached:
            rtt_s = each.peer.rtt_s
            if crowd:
                most = min(share, crowd_share(rtt_s, crowd, self.state_bytes))
            elif rtt_s < 3 * nearest_s:
                most = share if rtt_s > FAR_S else FEW_STREAMS
            else:
                continue
            if each.feed:
                each.feed.dial(self.state_bytes, most, leading=rtt_s < _LEADING * nearest_s)

    def _is_strained(self, reached: list[Member]) -> bool:
        """Others have the cores, as when a node's workers all join at once. Once this worker has
        many streams of its own, that can no longer be told."""
        now, dialed = time.monotonic(), sum(each.feed.dialed for each in reached if each.feed)
        if (now < self._strained_until or dialed <= _FEW_IN_ALL) and machine.demand() > 1:
            self._strained_until = now + _STRAIN_S
        return now < self._strained_until

    def claim_outline(self, name: str) -> bool:
        """The first to connect is asked at once, which saves a round trip."""
        claimed = not self._outline_claimed and name not in self.shunned
        self._outline_claimed |= claimed
        return claimed

    def poll(self) -> None:
        now = time.monotonic()
        for each in self.open:
            if each.opened and self.run not in (None, each.opened.run):
                each.fail("it belongs to another run")
        self._served_at = now if self.donors else self._served_at
        for address in self.neighbors:
            self._dial(address, True, now)
        self.open_streams()
        spare = [address for address in self.known if address not in self.neighbors]
        hopeful = [m for m in self.members.values() if not (m.opened or m.failure or m.tries)]
        hopeful = [each for each in hopeful if now - each.since < NEIGHBOR_WAIT_S]
        donors = len(self.donors) + sum(bool(each.feed) for each in hopeful)
        if self._discovery or self.wants_donors or not donors:
            short = DISCOVERED_DONORS - donors + self.wants_donors * len(spare)
            self._dial_some(spare, short, True, now)
        witnesses = len({*self.jurors} - self.slow - self.shunned)
        self._dial_some(
            spare, min(_WITNESSES, self.jury_size) - witnesses - len(hopeful), False, now
        )

    def explain(self, what: str) -> str:
        """Raises `CredentialsError` if that is all that went wrong."""
        errors = [each.peer.error for each in self.members.values()]
        if errors and all(isinstance(error, CredentialsError) for error in errors):
            raise CredentialsError(str(errors[0]))
        failures = [f"{at}: {each.failure}" for at, each in self.members.items() if each.failure]
        return f"{what} ({'; '.join(failures[:8])})" if failures else what

    def _dial_some(self, addresses: list[str], count: int, donor: bool, now: float) -> None:
        for address in sorted(addresses, key=lambda address: address in self.members):
            if count > 0 and self._dial(address, donor, now):
                count -= 1

    def _dial(self, address: str, donor: bool, now: float) -> bool:
        earlier = self.members.get(address)
        if earlier and earlier.opened and donor and not earlier.feed:
            earlier.fail("it is wanted as a donor")
        elif earlier and not (
            earlier.failure
            and now - earlier.since > _REDIAL_S[min(earlier.tries, len(_REDIAL_S) - 1)]
        ):
            return False
        member = self.members[address] = Member(self, address, donor, earlier)
        if earlier:
            member.reloading = earlier.reloading
        self.feeds += filter(None, [member.feed])
        return True
