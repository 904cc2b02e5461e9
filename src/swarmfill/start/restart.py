"""Finds out whether a run has lost every copy, and if so lets exactly one machine restore it.

A machine that holds no state waits on its worker's own port, so its answer proves that no worker
runs there. The neighbors must list all that can hold a copy. See journal/restarts.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence

import xxhash

from swarmfill.config import Config
from swarmfill.descent import Origin
from swarmfill.errors import SwarmfillError
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.ops import looking, wire
from swarmfill.ops.trust import Revoker
from swarmfill.ops.wire import Empty, Saved
from swarmfill.start.choosing import Decision, decide
from swarmfill.start.notes import Note
from swarmfill.start.voting import Voter

log = logging.getLogger(__name__)

_ROUND_S, _ROUND_S_EACH = 0.5, 0.05
"""Everybody asks everybody, so a longer list is asked less often."""
_PATIENCE_S = 5.0
ENTER = Decision("there is a run to join, or a handover to go on from")

ReadStates = Callable[[Sequence[str]], Awaitable[Sequence[Saved]]]
"""Lists this machine's saved states, and reads those through that lie at the given places."""


class Waiter:
    def __init__(
        self,
        config: Config,
        credentials: Credentials,
        read_states: ReadStates,
        can_found: bool,
        voter: Voter | None = None,
        entered: Origin | None = None,
    ) -> None:
        self._entered = entered
        self._credentials, self._read, self._can_found = credentials, read_states, can_found
        self._addresses, self._voter = sorted({*config.neighbors}), voter
        self._life, self._claims, self._has_read = secrets.randbits(63), False, False
        self._states: Sequence[Saved] = ()
        self._unread: Sequence[str] = ()
        self._reading: asyncio.Future[Sequence[Saved]] | None = None
        self._reason, self._objection = "it has just started", ""

    async def run(self, listener: Listener) -> Decision:
        """`ENTER`, or the decision that this machine restores the run."""
        listener.handle(Service.STATUS, self._serve)
        with contextlib.closing(listener):
            listener.start()
            if await self._ask_all() is None:  # A join need not wait for the checkpoint's storage.
                return ENTER
            while True:
                await self._look_at_storage()
                if outcome := await self.round():
                    return outcome
                if not (self._unread and self._has_read):
                    await asyncio.sleep(_ROUND_S + _ROUND_S_EACH * len(self._addresses))

    async def round(self) -> Decision | None:
        """The chosen one claims the run, and then asks again.

        If the same lives answer twice, there was a moment at which nobody held a state. Of two that
        claim at once, at least one sees the other's claim, or its silence.
        """
        if (first := await self._ask_all()) is None or self._goes_on_from_handover(first):
            return ENTER
        if not self._has_read:
            return None
        decision = decide(first, self.answer())
        self._unread = [x.state.where for x in decision.unread if x.by.life == self._life]
        if decision.chosen and decision.chosen.by.life == self._life:
            self._claims = True
            second = await self._ask_all() or {}
            if all(self._still_yields(first[at], second.get(at)) for at in first):
                log.warning("Nobody holds the run, and this machine has its newest checkpoint.")
                return decision
            self._claims = False
        self._wait_because(decision.reason)
        return None

    def answer(self) -> Empty:
        neighbors = xxhash.xxh3_64_hexdigest(" ".join(self._addresses).encode())
        saved = next((each for each in self._states if each.role == "current"), None)
        others = tuple(each for each in self._states if each is not saved)
        own = self._credentials.name, self._life, neighbors, saved, self._can_found, self._claims
        ballot = self._voter.ballot if self._voter else None
        return Empty(*own, others, ballot, self._objection, self._entered)

    def _goes_on_from_handover(self, answers: looking.Answers) -> bool:
        """A trainer with a copy loads that while it waits. The others can vote from here."""
        if not (voter := self._voter):
            return False
        self._objection = voter.weigh([*self._states, *looking.states_in(answers)])
        note = voter.note
        if self._objection or not (voter.has_copy and note.pending):
            return False
        if note.force:
            can_win = note.is_open or note.force.is_fresh(time.time())
            return self._has_read and voter.stands and can_win
        has_founder = any(isinstance(x, wire.Candidate) and x.name for x in answers.values())
        return has_founder or (note.trained and self._can_found)

    async def _look_at_storage(self) -> None:
        """While that fails or hangs, this machine gives no answer, and so nobody restores."""
        reading = self._reading = self._reading or asyncio.ensure_future(self._read(self._unread))
        await asyncio.wait([reading], timeout=_PATIENCE_S)
        self._has_read = False
        if not reading.done():
            self._wait_because("it is still reading its checkpoints")
            return
        self._reading = None
        try:
            self._states, self._has_read = reading.result(), True
        except SwarmfillError as error:
            self._wait_because(f"it cannot read its checkpoint. {str(error).rstrip('.')}")

    def _wait_because(self, reason: str) -> None:
        if reason != self._reason:
            log.warning("This machine waits for a run: %s.", reason)
        self._reason = reason

    def _still_yields(self, before: object, now: object) -> bool:
        if not (isinstance(before, Empty) and isinstance(now, Empty)):
            return False
        forces = [each.ballot and each.ballot.note.force for each in (before, now)]
        is_unchanged = now.life == before.life and forces[0] == forces[1]
        return is_unchanged and (now.life == self._life or not now.claims)

    async def _ask_all(self) -> looking.Answers | None:
        """None as soon as one answers from a run that can be joined."""
        members, answers = await looking.look(
            self._addresses, self._credentials, self._ask, looking.can_be_joined
        )
        return None if members else answers

    async def _ask(self, address: str) -> looking.Answer:
        if self._voter:
            return await self._voter.ask(address, self._claims, _PATIENCE_S)
        return await looking.ask(
            address, self._credentials, wire.AskEmpty(claims=self._claims), _PATIENCE_S
        )

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        if isinstance(request, wire.Share):
            link.send(await Revoker(self._credentials, tuple).answer(request, link.peer.name))
            return
        if not (isinstance(request, wire.AskEmpty) and self._has_read):
            link.send(wire.Refused(f"it holds no state, and waits: {self._reason}."))
            return
        if voter := self._voter:
            voter.take(request, link.peer.name)
            # Whoever yields to a claim must not go on to elect a founder as well.
            voter.change(Note.closed if request.claims else lambda note: note)
            force, listed = voter.note.force, {each.descent for each in self._states}
            if force and voter.has_copy and force.descent not in listed:
                link.send(wire.Refused("it has yet to take in `take-over --force`."))
                return
            if force and voter.stands and force.is_fresh(time.time()) and not self._objection:
                link.send(wire.Refused("it is about to found."))  # No claim would stop it.
                return
        link.send(self.answer())
