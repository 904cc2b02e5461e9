"""Finds out whether a run has lost every copy, and if so lets exactly one machine restore it.

A machine that holds no state waits on its worker's own port, so its answer proves that no worker
runs there. The neighbors must list all that can hold a copy. See journal/restarts.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import xxhash

from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.ops import wire
from swarmfill.ops.wire import Empty, Saved, Status

log = logging.getLogger(__name__)

_ROUND_S, _ROUND_S_EACH = 0.5, 0.05
"""Everybody asks everybody, so a longer list is asked less often."""
_PATIENCE_S, _AT_ONCE, _NAMED = 5.0, 32, 8

Answers = Mapping[str, Status | Empty | None]
"""By address. None where nothing answered."""


class Decision(NamedTuple):
    restorer: int | None
    """The `life` of the one that may restore."""
    reason: str
    """What the others are waiting for."""


class Holdings(NamedTuple):
    saved: Saved | None
    """The newest state on this machine's storage."""
    elsewhere: Path | None = None
    """Where that is, if it is not the checkpoint that the program would restore."""


def newest(files: Sequence[Saved]) -> list[Saved]:
    """Those with the furthest step of the run that was most recently alive."""
    run = max((each.time_ms, each.run) for each in files)[1]
    step = max(each.step for each in files if each.run == run)
    return [each for each in files if (each.run, each.step) == (run, step)]


def decide(answers: Answers, own: Empty) -> Decision:
    """For answers of which none is from a run that can be joined."""
    empty = {at: each for at, each in answers.items() if isinstance(each, Empty)}
    if copies := [at for at, x in answers.items() if isinstance(x, Status) and x.group.run]:
        return Decision(None, f"{copies[0]} holds a stopped run. Use `swarmfill recover` there")
    if others := sorted(answers.keys() - empty.keys()):
        more = f" and {len(others) - _NAMED} more" * (len(others) > _NAMED)
        return Decision(None, f"{', '.join(others[:_NAMED])}{more} may still hold the run")
    if differing := [x.name for x in empty.values() if x.neighbors != own.neighbors]:
        return Decision(None, f"{differing[0]} lists other neighbors, and all need the same list")
    if own.life not in {each.life for each in empty.values()}:
        return Decision(None, "this machine is not among its neighbors, so the list is not closed")
    saved = [each.saved for each in empty.values() if each.saved]
    if not saved:
        return Decision(None, "nobody has a checkpoint, so the run has to be founded")
    latest = newest(saved)
    for each in empty.values():
        if each.saved and each.saved.step > latest[0].step:  # A clock is wrong, or a run went back.
            return Decision(
                None,
                f"{each.name} has step {each.saved.step}, but step {latest[0].step} of another run "
                "has a later time. Move away the checkpoint that you give up",
            )
    best = max(empty.values(), key=lambda each: (each.saved in latest, each.can_found, each.life))
    if not best.can_found:
        return Decision(None, f"only {best.name} has the newest checkpoint. Copy it to a worker")
    return Decision(best.life, f"{best.name} is to restore the run")


async def saved_by(addresses: Sequence[str], credentials: Credentials) -> list[Saved]:
    """The checkpoints of the machines that wait for a run."""
    answers, _ = await wire.ask_all(addresses, credentials, wire.AskEmpty(), Empty, _PATIENCE_S)
    return [each.saved for each in answers.values() if each.saved]


class Waiter:
    def __init__(
        self,
        config: Config,
        credentials: Credentials,
        read_holdings: Callable[[], Holdings],
        can_found: bool,
    ) -> None:
        self._credentials, self._read, self._can_found = credentials, read_holdings, can_found
        self._addresses = sorted({*config.neighbors})
        self._life, self._claims, self._has_read = secrets.randbits(63), False, False
        self._holdings = Holdings(None)
        self._reason = "it has just started"

    async def run(self, listener: Listener) -> bool:
        """True if this machine must restore the run, and False once there is one to join."""
        listener.handle(Service.STATUS, self._serve)
        with contextlib.closing(listener):
            listener.start()
            if await self._ask_all() is None:  # A join need not wait for the checkpoint's storage.
                return False
            while True:
                await self._look_at_storage()
                if (outcome := await self.round()) is not None:
                    return outcome
                await asyncio.sleep(_ROUND_S + _ROUND_S_EACH * len(self._addresses))

    async def round(self) -> bool | None:
        """The chosen one claims the run, and then asks again.

        If the same lives answer twice, there was a moment at which nobody held a state. Of two that
        claim at once, at least one sees the other's claim, or its silence.
        """
        if (first := await self._ask_all()) is None:
            return False
        if not self._has_read:
            return None
        decision = decide(first, self.answer())
        if decision.restorer == self._life:
            self._claims = True
            second = await self._ask_all() or {}
            if all(self._still_yields(first[at], second.get(at)) for at in first):
                log.warning("Nobody holds the run, and this machine has its newest checkpoint.")
                return True
            self._claims = False
        self._wait_because(decision.reason)
        return None

    def answer(self) -> Empty:
        neighbors = xxhash.xxh3_64_hexdigest(" ".join(self._addresses).encode())
        name, (saved, elsewhere) = self._credentials.name, self._holdings
        can_found = self._can_found and not elsewhere
        return Empty(name, self._life, neighbors, saved, can_found, self._claims)

    async def _look_at_storage(self) -> None:
        """While that fails, this machine gives no answer, and so nobody restores."""
        try:
            holdings = await asyncio.to_thread(self._read)
        except SwarmfillError as error:
            self._has_read = False
            self._wait_because(f"it cannot read its checkpoint. {str(error).rstrip('.')}")
            return
        if holdings.elsewhere and holdings != self._holdings:
            log.warning("%s is newer than this machine's checkpoint.", holdings.elsewhere)
        self._holdings, self._has_read = holdings, True

    def _wait_because(self, reason: str) -> None:
        if reason != self._reason:
            log.warning("This machine waits for a run: %s.", reason)
        self._reason = reason

    def _still_yields(self, before: object, now: object) -> bool:
        if not (isinstance(before, Empty) and isinstance(now, Empty)):
            return False
        return now.life == before.life and (now.life == self._life or not now.claims)

    async def _ask_all(self) -> Answers | None:
        """None as soon as one answers from a run that can be joined."""
        turns, answers = asyncio.Semaphore(_AT_ONCE), dict[str, Status | Empty | None]()

        async def ask(address: str) -> Status | Empty | None:
            async with turns:
                answers[address] = await self._ask(address)
            return answers[address]

        asks = [asyncio.create_task(ask(address)) for address in self._addresses]
        try:
            for coming in asyncio.as_completed(asks):
                group = answer.group if isinstance(answer := await coming, Status) else None
                if group and group.run and group.stall_cause not in STOPPED_FOR_GOOD:
                    return None
        finally:
            for each in asks:
                each.cancel()
            await asyncio.gather(*asks, return_exceptions=True)
        return {address: answers[address] for address in self._addresses}

    async def _ask(self, address: str) -> Status | Empty | None:
        question = wire.AskEmpty()
        try:
            answer = await wire.ask(address, self._credentials, question, wire.Message, _PATIENCE_S)
        except SwarmfillError as error:
            log.debug("%s", error)
            return None
        return answer if isinstance(answer, Status | Empty) else None

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        refusal = wire.Refused(f"it holds no state, and waits: {self._reason}.")
        is_due = isinstance(request, wire.AskEmpty) and self._has_read
        link.send(self.answer() if is_due else refusal)
