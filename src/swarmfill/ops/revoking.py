"""An operator's side of a revocation: it gives it out, and finds out who enforces it."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from swarmfill.errors import SwarmfillError
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Outsider
from swarmfill.net.revocation import Revocations, covers
from swarmfill.ops import trust
from swarmfill.ops.survey import places, survey
from swarmfill.ops.wire import AskStatus, NobodyListens, Share, Shared, Status, ask, ask_all

CONFIRM_S = 2.5 * trust.COMPARE_EVERY_S
"""A member that cannot be dialled asks by itself, which takes up to 15 s."""
_SPREAD_S = 60.0
_AGAIN_S = 1.0
_PATIENCE_S = 3.0


@dataclass
class Outcome:
    enforced: bool = True
    """Every member, standby and holder that stays has confirmed it."""
    confirmed: set[str] = field(default_factory=set)
    shut_out: list[str] = field(default_factory=list)
    unconfirmed: dict[str, str] = field(default_factory=dict)
    """The addresses of members, standbys and joiners, by name."""
    known: set[str] = field(default_factory=set)
    """Every worker that anybody knew of, the revoked included."""
    lost: dict[str, str] = field(default_factory=dict)
    """The last addresses of those that the group had lost sight of, and that are still silent."""


async def look(
    addresses: Sequence[str],
    credentials: Credentials,
    errors: dict[str, SwarmfillError] | None = None,
) -> dict[str, Status]:
    """Everybody is asked, and before the revoked are shut out: only they may know of a standby."""
    return await survey(addresses, credentials, errors, _PATIENCE_S)


def silent(
    given: Iterable[str], seen: Mapping[str, Status], errors: Mapping[str, SwarmfillError]
) -> list[str]:
    """The given addresses at which a worker may be alive that nobody names."""
    groups = [each.group for each in present(seen).values()]
    accounted = {each.address for group in groups for each in group.members}
    accounted |= {each.address for status in seen.values() for each in status.group.learners}
    return [
        address
        for address in dict.fromkeys(given)
        if address not in accounted and _may_be_alive(errors.get(address))
    ]


def present(seen: Mapping[str, Status]) -> dict[str, Status]:
    """The workers whose run can go on, or all that have a run if there is no such."""
    placed = {at: each for at, each in seen.items() if each.group.run}
    return {at: each for at, each in placed.items() if _is_live(each)} or placed


def matches(revoked: str, known: Iterable[str]) -> bool:
    return any(covers([revoked], name) for name in known)


def lookalikes(name: str, known: Iterable[str]) -> list[str]:
    """The labs, and labs' workers, that a name which matches nobody may have been meant for."""
    bare = name.strip("/").rpartition("/")[2]
    found = {f"{bare}/" if each.startswith(f"{bare}/") else each for each in known}
    return sorted(each for each in found if bare in each.split("/"))


async def spread(
    signed: Revocations, seen: Mapping[str, Status], credentials: Credentials
) -> Outcome:
    runs: dict[str, dict[str, Status]] = {}
    for address, status in present(seen).items():
        runs.setdefault(status.group.run, {})[address] = status
    # A digest would confirm the list for the worker whose key we may have a copy of.
    notice, outcome = Share(b"", tuple(signed.entries)), Outcome(enforced=bool(runs))
    everybody = places(seen)
    going = {name: address for name, address in everybody.items() if signed.covers(name)}
    others = {each.name: address for address, each in seen.items() if each.name not in going}
    give_up_at, is_last = time.monotonic() + CONFIRM_S, False
    await _tell(others, signed, credentials, outcome)
    # A member that is dropped for its silence meanwhile still holds a copy.
    learners = places(present(seen)) if any(map(_is_live, seen.values())) else {}
    learners |= {x.name: x.address for each in seen.values() for x in each.group.learners} | others
    for workers in runs.values():
        learners = await _spread_in(workers, signed, credentials, outcome) | learners
    # Until they know, the revoked go on serving the run's state to each other.
    await ask_all(going.values(), credentials, notice, Shared, _PATIENCE_S)
    while True:
        outcome.known.update(everybody, learners, outcome.confirmed, outcome.unconfirmed)
        learners = {
            name: address
            for name, address in learners.items()
            if name not in outcome.confirmed and not signed.covers(name)
        }
        if not learners or is_last:
            break
        is_last = time.monotonic() > give_up_at
        fed, gone = await _tell(others | learners, signed, credentials, outcome)
        learners = fed | {name: at for name, at in learners.items() if name not in gone}
        await asyncio.sleep(_AGAIN_S if learners.keys() - outcome.confirmed else 0)
    await _seek_the_lost(signed, credentials, outcome)
    outcome.unconfirmed |= learners
    outcome.enforced &= not learners
    outcome.shut_out = sorted(filter(signed.covers, outcome.known))
    return outcome


async def _seek_the_lost(signed: Revocations, credentials: Credentials, outcome: Outcome) -> None:
    """One that is cut off from the group may be in the operator's reach."""
    named = {address for name, address in outcome.lost.items() if name != address}
    lost = {
        name: address
        for name, address in outcome.lost.items()
        if name not in outcome.known | named and not signed.covers(name)
    }
    notice = Share(b"", tuple(signed.entries))
    answers, errors = await ask_all(lost.values(), credentials, notice, Shared, _PATIENCE_S)
    _note_confirmed(answers.values(), signed, outcome)
    outcome.known.update(outcome.confirmed)
    outcome.lost = {
        name: address
        for name, address in lost.items()
        if name not in outcome.confirmed and _may_be_alive(errors.get(address))
    }


def _may_be_alive(error: SwarmfillError | None) -> bool:
    return not isinstance(error, NobodyListens | Outsider | None)


def _note_confirmed(answers: Iterable[Shared], signed: Revocations, outcome: Outcome) -> None:
    for shared in answers:
        outcome.lost.update(shared.lost)
        if trust.has_all(shared, signed.entries):
            outcome.confirmed.update(shared.holders)


async def _tell(
    workers: Mapping[str, str], signed: Revocations, credentials: Credentials, outcome: Outcome
) -> tuple[dict[str, str], set[str]]:
    """Returns the learners that these feed, and the names of those that are no longer there.

    One that cannot be dialled asks a member by itself, and that member then confirms for it.
    """
    notice = Share(b"", tuple(signed.entries))
    answers, errors = await ask_all(workers.values(), credentials, notice, Shared, _PATIENCE_S)
    _note_confirmed(answers.values(), signed, outcome)
    gone = {name for name, at in workers.items() if isinstance(errors.get(at), NobodyListens)}
    return dict(pair for each in answers.values() for pair in each.learners), gone


async def _spread_in(
    workers: Mapping[str, Status], signed: Revocations, credentials: Credentials, outcome: Outcome
) -> dict[str, str]:
    """Until each member has confirmed it, or has left the run. Returns the run's learners."""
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
            outcome.known.update(learners)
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
    outcome.unconfirmed |= missing
    return learners


def _is_live(status: Status) -> bool:
    return status.group.stall_cause not in STOPPED_FOR_GOOD
