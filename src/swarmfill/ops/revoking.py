"""An operator's side of a revocation: it gives it out, and finds out who enforces it."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from swarmfill.errors import SwarmfillError
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.credentials import Credentials
from swarmfill.net.revocation import Revocations
from swarmfill.ops import trust
from swarmfill.ops.wire import AskStatus, Share, Shared, Status, ask, ask_all

CONFIRM_S = 2.5 * trust.COMPARE_EVERY_S
"""A member that cannot be dialled asks by itself, which takes up to 15 s."""
_SPREAD_S = 60.0
_AGAIN_S = 1.0


@dataclass
class Outcome:
    enforced: bool = True
    """Every member that stays has confirmed it."""
    confirmed: set[str] = field(default_factory=set)
    shut_out: list[str] = field(default_factory=list)
    unconfirmed: dict[str, str] = field(default_factory=dict)
    """The addresses of members, standbys and joiners, by name."""
    learners: set[str] = field(default_factory=set)
    """The standbys and joiners that any member knew of, the revoked included."""


async def look(addresses: Sequence[str], credentials: Credentials) -> dict[str, Status]:
    """Every one of them is asked, since any may be left over from a former run."""
    answers, errors = await ask_all(addresses, credentials, AskStatus(), Status)
    if not answers:
        raise errors[addresses[0]]
    return answers


def present(seen: Mapping[str, Status]) -> dict[str, Status]:
    """The workers whose run can go on, or all that have a run if there is no such."""
    placed = {at: each for at, each in seen.items() if each.group.run}
    return {at: each for at, each in placed.items() if _is_live(each)} or placed


def lookalikes(name: str, revoked: str, seen: Mapping[str, Status], outcome: Outcome) -> list[str]:
    """The labs, and labs' workers, that a bare `name` may mean, if no worker is `revoked`."""
    known = {*outcome.confirmed, *outcome.unconfirmed, *outcome.learners}
    for each in seen.values():
        known.update([each.name], each.joining, each.standbys)
        known.update(member.name for member in each.group.members)
    if revoked in known:
        return []
    labs = {f"{name}/" for each in known if each.startswith(f"{name}/")}
    return sorted(labs | {each for each in known if each.endswith(f"/{revoked}")})


async def spread(
    signed: Revocations, seen: Mapping[str, Status], credentials: Credentials
) -> Outcome:
    runs: dict[str, dict[str, Status]] = {}
    for address, status in present(seen).items():
        runs.setdefault(status.group.run, {})[address] = status
    # A digest would confirm the list for the worker whose key we may have a copy of.
    notice, outcome = Share(b"", tuple(signed.entries)), Outcome(enforced=bool(runs))
    others = [address for address, each in seen.items() if not signed.covers(each.name)]
    await ask_all(others, credentials, notice, Shared)
    for workers in runs.values():
        await _spread_in(workers, signed, credentials, outcome)
    # Until they know, the revoked go on serving the run's state to each other.
    members = [member for each in seen.values() for member in each.group.members]
    going = {each.address: each.name for each in members if signed.covers(each.name)}
    outcome.shut_out = list(dict.fromkeys(going.values()))
    await ask_all([*going, *(seen.keys() - others)], credentials, notice, Shared)
    return outcome


async def _spread_in(
    workers: Mapping[str, Status], signed: Revocations, credentials: Credentials, outcome: Outcome
) -> None:
    """Until each member has confirmed it, or has left the run."""
    status = max(workers.values(), key=lambda each: (each.group.member, each.group.index))
    # A revoked member is not trusted to pass it on, unless nobody else is left.
    listed = sorted(workers, key=lambda address: not workers[address].group.member)
    messengers = [address for address in listed if not signed.covers(workers[address].name)]
    members = sorted(status.group.members, key=lambda each: each.undialable)
    messengers += [each.address for each in members if not signed.covers(each.name)]
    messengers = list(dict.fromkeys(messengers)) or listed
    request = Share(b"", tuple(signed.entries), spread=True)
    give_up_at, learners, told = time.monotonic() + CONFIRM_S, {}, False
    while True:
        try:
            shared = await ask(messengers[0], credentials, request, Shared, _SPREAD_S)
            outcome.confirmed.update(shared.holders)
            learners, told = dict(shared.learners), True
            outcome.learners.update(learners, shared.shut_out)
            status = await ask(messengers[0], credentials, AskStatus(), Status)
        except SwarmfillError:
            del messengers[0]
        missing = {
            each.name: each.address
            for each in status.group.members
            if not signed.covers(each.name) and each.name not in outcome.confirmed
        }
        waits = missing and _is_live(status)
        if not messengers or (told and not waits) or time.monotonic() > give_up_at:
            break
        await asyncio.sleep(_AGAIN_S if told else 0)
    outcome.enforced &= told and bool(status.group.members) and not missing
    for name, address in (learners | missing).items():
        if name not in outcome.confirmed and not signed.covers(name):
            outcome.unconfirmed[name] = address


def _is_live(status: Status) -> bool:
    return status.group.stall_cause not in STOPPED_FOR_GOOD
