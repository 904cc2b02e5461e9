"""How a machine that is in no run asks the others what they hold."""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping

from swarmfill.descent import Dated
from swarmfill.errors import CredentialsError, SwarmfillError
from swarmfill.group.events import Stage
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import OtherRun, TurnedAway
from swarmfill.ops import wire
from swarmfill.start.notes import Note

log = logging.getLogger(__name__)

PATIENCE_S, _AT_ONCE = 3.0, 64
_WITHDRAWALS, _AGAIN_S = 3, 1.0

Answer = wire.Message | SwarmfillError | None
Answers = Mapping[str, Answer]
"""By address. None where a look has ended before the answer came."""


def can_be_joined(group: GroupStatus) -> bool:
    has_stopped = group.stall_cause in STOPPED_FOR_GOOD or group.handover is Stage.ENDED
    return bool(group.run) and not has_stopped


async def ask(
    address: str, credentials: Credentials, question: wire.AskEmpty, patience_s: float | None = None
) -> Answer:
    try:
        return await wire.ask(
            address, credentials, question, wire.Message, patience_s or PATIENCE_S
        )
    except SwarmfillError as error:
        log.debug("%s", error)
        return error


async def return_votes(
    credentials: Credentials, run: str, start: int, holders: Iterable[str]
) -> None:
    """The last act of a start that has no run, and can never have one."""
    word = wire.AskEmpty(offers=wire.Offer(run, start, "", withdraws=True))

    async def tell(address: str) -> None:
        for _ in range(_WITHDRAWALS):
            if isinstance(await ask(address, credentials, word), wire.Message):
                return
            await asyncio.sleep(_AGAIN_S)

    await asyncio.gather(*map(tell, holders))


def require_accepted(credentials: Credentials, answers: Mapping[str, object]) -> None:
    """Raises `CredentialsError` if the refusals are this machine's fault, which no wait mends."""
    try:
        credentials.check(credentials.name)
    except CredentialsError as error:  # Of the documented type, as a join raises it.
        raise CredentialsError(str(error)) from None
    if credentials.identity.expires_at_s < time.time():
        Credentials.load(credentials.folder)  # It raises, unless a renewal has just come.
    foreign = [each for each in answers.values() if isinstance(each, OtherRun)]
    names = {getattr(x, "name", "") for x in answers.values() if isinstance(x, wire.Message)}
    if 2 * len(foreign) > len(answers) and names <= {credentials.name}:
        raise CredentialsError(str(foreign[0]))


def refusals_in(answers: Answers) -> dict[str, TurnedAway]:
    return {at: each for at, each in answers.items() if isinstance(each, TurnedAway)}


async def look(
    addresses: Iterable[str],
    credentials: Credentials,
    ask_one: Callable[[str], Awaitable[Answer]],
    is_wanted: Callable[[GroupStatus], bool],
) -> tuple[list[str], Answers]:
    """Some members of a wanted run, as soon as one answers, and the answers so far."""
    turns, answers = asyncio.Semaphore(_AT_ONCE), dict[str, Answer].fromkeys(addresses)

    async def in_turn(address: str) -> str:
        async with turns:
            answers[address] = await ask_one(address)
        return address

    asks = [asyncio.create_task(in_turn(address)) for address in answers]
    try:
        for coming in asyncio.as_completed(asks):
            answer = answers[address := await coming]
            if isinstance(answer, wire.Status) and answer.group.run and is_wanted(answer.group):
                others = {each.address for each in answer.group.members if not each.undialable}
                return [*dict.fromkeys((address, *filter(others.__contains__, answers)))], answers
        require_accepted(credentials, answers)
        return [], answers
    finally:
        for each in asks:
            each.cancel()
        await asyncio.gather(*asks, return_exceptions=True)


async def glance(
    addresses: Iterable[str], credentials: Credentials, is_wanted: Callable[[GroupStatus], bool]
) -> tuple[list[str], Answers]:
    """A `look` by one that takes no part in a vote."""
    return await look(
        addresses, credentials, lambda at: ask(at, credentials, wire.AskEmpty()), is_wanted
    )


def groups_in(answers: Answers) -> dict[str, GroupStatus]:
    return {at: x.group for at, x in answers.items() if isinstance(x, wire.Status) and x.group.run}


def waiters_in(answers: Answers) -> list[wire.Empty]:
    return [each for each in answers.values() if isinstance(each, wire.Empty)]


def ballots_in(answers: Answers) -> list[wire.Ballot]:
    waiting = (each for each in answers.values() if isinstance(each, wire.Empty | wire.Candidate))
    return [each.ballot for each in waiting if each.ballot]


def notes_in(answers: Answers) -> list[Note]:
    return [each.note for each in ballots_in(answers)]


def runs_in(answers: Answers) -> list[Dated]:
    """All that the waiting machines know of, which a person gives up by choosing another state."""
    entered = filter(None, (each.entered for each in waiters_in(answers)))
    return [*states_in(answers), *entered, *(x for each in notes_in(answers) for x in each.origins)]


def states_in(answers: Answers) -> list[wire.Saved]:
    return [state for each in waiters_in(answers) for state in each.states]
