"""Ends a standby that has another live worker's certificate.

Two members with one name take each other's place, and the group notices that. A standby takes
nobody's place, so it has to look. A predecessor that has been told to stop is nobody's twin.
"""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Callable, Sequence

from swarmfill.errors import CredentialsError
from swarmfill.net.credentials import Credentials
from swarmfill.ops.wire import AskStatus, Status, ask_all

_LOOK_EVERY_S = 5.0
_MOST_ASKED = 8
_JOINERS_TURNS = 5
"""One that is still joining looks so rarely, since a whole crowd would ask the same member."""
_LOOKS = 3
"""A predecessor may be told to stop only just after its successor has started."""


async def watch(
    credentials: Credentials, status: Callable[[], Status | None], neighbors: Sequence[str]
) -> None:
    looks, was_settled = 0, False
    for turn in itertools.count(1):
        await asyncio.sleep(_LOOK_EVERY_S)
        try:
            own = status()
            is_settled = bool(own and own.donor.holds_state)
            is_due = (is_settled and was_settled) or looks or not turn % _JOINERS_TURNS
            was_settled = is_settled
            address = await _elder_twin(credentials, own, neighbors) if own and is_due else None
        except (OSError, MemoryError):  # A passing shortage must not end the worker.
            address = None
        if (looks := looks + 1 if address else 0) == _LOOKS:
            break
    raise CredentialsError(
        f"The certificate of {credentials.name} is already in use at {address}. Two workers "
        "cannot share a certificate: issue one for each."
    )


async def _elder_twin(
    credentials: Credentials, own: Status, neighbors: Sequence[str]
) -> str | None:
    """The address at which a member with this name answers, or a standby that started earlier."""
    if own.group.member or own.is_leaving:
        return None
    # One that has the name of the only member that it knows makes no link, and so has no view.
    proposer = [each.address for each in own.group.members if each.name == own.group.proposer]
    told, _ = await ask_all(proposer or neighbors[:_MOST_ASKED], credentials, AskStatus(), Status)
    places = []
    for group in (each.group for each in told.values()):
        if not group.stalled:  # In a stopped run, any copy may be the newest.
            places += [x.address for x in group.members if x.name == own.name and not x.lagging]
            learners = [x.address for x in group.learners if x.name == own.name]
            places += learners if len(learners) > 1 else []
    answers, _ = await ask_all(places, credentials, AskStatus(), Status)
    for address, other in answers.items():
        is_twin = other.name == own.name and other.donor.holds_state and not other.is_leaving
        if is_twin and _precedence(other) < _precedence(own):
            return address
    return None


def _precedence(status: Status) -> tuple[bool, float]:
    """Both twins compare the same two times, so wrong clocks cannot end both."""
    return not status.group.member, status.report.started_at_s if status.report else 0.0
