"""A lone founder, and each joiner of a large swarm, sends to only a few at a time. Pure.

A part group is passed on only when it is whole. Sent to all who want it at once, it would be whole
nowhere for long, and would overflow the sender's link. See journal/one-wave.md.
"""

from __future__ import annotations

from collections.abc import Sequence

from swarmfill.transfer import wire
from swarmfill.transfer.serve.session import Session

FOUNDERS_TURNS, _PEERS_TURNS = 8, 6
"""So many fill the sender's link, although their own links carry other parts too."""
_TURN_S = 0.5
"""For so long a joiner may begin imports. It then finishes those, and asks again."""


class Turns:
    def __init__(self) -> None:
        self.crowd: wire.Crowd = ()
        """Those who take turns. Empty while everybody may import at will."""
        self._sessions: frozenset[Session] = frozenset()
        self._peers: dict[Session, None] = {}
        """The other joiners that have asked this one for turns."""
        self._waiting: dict[Session, None] = {}
        self._began_at: dict[Session, float] = {}
        """Of those whose turn it is."""
        self._ordered_at: dict[Session, float] = {}
        self._given: dict[Session, set[int]] = {}

    @property
    def given(self) -> tuple[int, ...]:
        """The part groups that some joiner of the crowd has ordered."""
        return tuple(sorted(set[int]().union(*self._given.values())))

    def is_queued(self, session: Session) -> bool:
        takes_turns = session in self._sessions or session in self._peers
        return takes_turns and session not in self._began_at

    def gather(self, newcomers: Sequence[Session], is_alone: bool) -> None:
        """Once there are turns they last as long as the crowd, though its first become members."""
        has_turns = len(newcomers) > FOUNDERS_TURNS and (is_alone or bool(self.crowd))
        self._sessions = frozenset(newcomers if has_turns else ())
        requests = (each.request for each in newcomers if has_turns)
        self.crowd = tuple((each.address or "", each.region) for each in requests)

    def wants(self, session: Session, is_wanted: bool) -> None:
        if session.request.waits:
            self._peers[session] = None
        if is_wanted:
            self._waiting[session] = None
        else:
            self._waiting.pop(session, None)

    def ordered(self, session: Session, order: wire.Order, now: float) -> None:
        """Call it before the order is carried out. What is recalled was not given after all."""
        self._ordered_at[session], given = now, self._given.setdefault(session, set())
        holds = session.account.holds if session.account else {}
        given -= {holds[shard].take.terms.part_group for shard in order.recalls if shard in holds}
        given |= {take.part_group for take in order.takes}

    def close(self, session: Session) -> None:
        for each in self._peers, self._waiting, self._began_at, self._ordered_at, self._given:
            each.pop(session, None)

    def settle(self, now: float) -> list[Session]:
        """Passes the turns on. Returns those whose turn has begun or ended."""
        if not (self._waiting or self._began_at):
            return []
        waiting = [each for each in self._waiting if self.is_queued(each)]
        ended = [
            each
            for each, began_at in self._began_at.items()
            if each not in self._waiting or (waiting and now - began_at > _TURN_S)
        ]
        for each in ended:
            del self._began_at[each]
            if each in self._waiting:
                self._waiting[each] = self._waiting.pop(each)
        busy = {each for each in self._ordered_at if self._is_importing(each, now)}
        room = (FOUNDERS_TURNS if self.crowd else _PEERS_TURNS) - len(busy | self._began_at.keys())
        begun = [each for each in waiting if each not in busy][: max(room, 0)]
        self._began_at |= dict.fromkeys(begun, now)
        return ended + begun

    def _is_importing(self, session: Session, now: float) -> bool:
        """One that has stopped in the middle of an import leaves the link to the others."""
        is_paused = session.steering and not session.steering.window_bytes
        holds = session.account and session.account.holds and not is_paused
        return bool(holds) and now - self._ordered_at[session] < wire.SILENCE_S
