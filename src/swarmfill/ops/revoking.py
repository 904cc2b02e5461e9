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
from swarmfill.ops.survey import endpoints, survey
from swarmfill.ops.wire import (
    AskStatus,
    Declined,
    NobodyListens,
    Place,
    Share,
    Shared,
    Status,
    ask,
    ask_all,
)

CONFIRM_S = 2.5 * trust.COMPARE_EVERY_S
"""A member that cannot be dialled asks by itself, which takes up to 15 s."""
_SPREAD_S = 60.0
_AGAIN_S = 1.0
_PATIENCE_S = 3.0


@dataclass
class Outcome:
    enforced: bool = True
    """Every member, standby and holder that stays has confirmed it."""
    holders: set[Place] = field(default_factory=set)
    shut_out: list[str] = field(default_factory=list)
    unconfirmed: set[Place] = field(default_factory=set)
    """Members, standbys and joiners."""
    known: set[str] = field(default_factory=set)
    """Every worker that anybody knew of, the revoked included."""
    lost: set[Place] = field(default_factory=set)
    """Those that the group had lost sight of, and that are still silent."""
    vacated: set[Place] = field(default_factory=set)
    """Those whose hosts say that they are not there, which a firewall may say too."""

    @property
    def confirmed(self) -> set[str]:
        return {name for name, _ in self.holders}

    def missing(self, workers: Iterable[Place], signed: Revocations) -> set[Place]:
        """Those of them that have yet to confirm."""
        rest = {*workers} - self.holders
        return {x for x in rest if (x[0], "") not in self.holders and not signed.covers(x[0])}


async def look(
    addresses: Sequence[str],
    credentials: Credentials,
    errors: dict[str, SwarmfillError] | None = None,
) -> dict[str, Status]:
    """Everybody is asked, and before the revoked are shut out: only they may know of a standby."""
    return await survey(addresses, credentials, errors, _PATIENCE_S)


async def silent(
    given: Iterable[str], seen: Mapping[str, Status], errors: Mapping[str, SwarmfillError]
) -> list[str]:
    """The given addresses at which a worker may be alive that nobody names."""
    groups = [each.group for each in present(seen).values()]
    accounted = {each.address for group in groups for each in group.members}
    accounted |= {each.address for status in seen.values() for each in status.group.learners}
    unheard = [at for at in dict.fromkeys(given) if _is_silence(errors.get(at))]
    if not (unheard := [at for at in unheard if at not in accounted]):
        return []
    named = await endpoints(accounted)  # A list may give a host's name, and has no labels.
    return [at for at in unheard if not named & await endpoints([at])]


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
    reached = {(each.name, each.address or at): at for at, each in seen.items()}
    fed = {(x.name, x.address) for each in seen.values() for x in each.group.learners}
    members = [x for each in seen.values() for x in each.group.members]
    everybody = {*reached, *fed, *((x.name, x.address) for x in members)}
    # A refusal at such an address is a firewall's word, or another host's.
    hidden = {(x.name, x.address) for x in members if x.undialable} - reached.keys()

    async def tell(workers: set[Place]) -> tuple[set[Place], dict[Place, SwarmfillError]]:
        """Returns the learners that these feed, and the errors.

        One that cannot be dialled asks a member by itself, and that member then confirms for it.
        """
        ways = {place: reached.get(place, place[1]) for place in workers}
        answers, errors = await ask_all(ways.values(), credentials, notice, Shared, _PATIENCE_S)
        for shared in answers.values():
            outcome.lost.update(shared.lost)
            if trust.has_all(shared, signed.entries):
                outcome.holders |= trust.holders_in(shared)
        learners = {place for each in answers.values() for place in each.learners}
        return learners, {place: errors[at] for place, at in ways.items() if at in errors}

    give_up_at, is_last = time.monotonic() + CONFIRM_S, False
    await tell(others := outcome.missing(reached, signed))
    # A host's name may have moved with a worker, whose old self then says the same address.
    await ask_all(seen.keys() - reached.values(), credentials, notice, Shared, _PATIENCE_S)
    wanted = others | fed
    # A member that is dropped for its silence meanwhile still holds a copy.
    for status in filter(_is_live, present(seen).values()):
        wanted |= _members(status)
    for workers in runs.values():
        wanted |= await _spread_in(workers, signed, credentials, outcome)
    # Until they know, the revoked go on serving the run's state to each other.
    going = [reached.get(place, place[1]) for place in everybody if signed.covers(place[0])]
    await ask_all(going, credentials, notice, Shared, _PATIENCE_S)
    everybody |= wanted
    while (wanted := outcome.missing(wanted, signed)) and not is_last:
        is_last = time.monotonic() > give_up_at
        fed, errors = await tell(others | wanted)
        gone = {x for x in wanted - hidden if isinstance(errors.get(x), NobodyListens)}
        outcome.lost |= gone
        wanted, everybody = fed | (wanted - gone), everybody | fed
        await asyncio.sleep(_AGAIN_S if outcome.missing(wanted, signed) else 0)
    outcome.unconfirmed |= wanted
    outcome.enforced &= not wanted
    # One that is cut off from the group may be in the operator's reach.
    _, errors = await tell(sought := _still_lost(outcome, signed))
    lost = sought & _still_lost(outcome, signed)
    outcome.lost = {place for place in lost if _is_silence(errors.get(place))}
    outcome.vacated = lost - outcome.lost
    outcome.known.update(name for name, _ in everybody | outcome.holders | outcome.unconfirmed)
    outcome.shut_out = sorted(filter(signed.covers, outcome.known))
    return outcome


def _still_lost(outcome: Outcome, signed: Revocations) -> set[Place]:
    """One that some have known by its address alone is given once, under its name."""
    known = outcome.lost | outcome.holders | outcome.unconfirmed
    aliases = {(at, at) for name, at in known if name != at}
    return outcome.missing(outcome.lost - outcome.unconfirmed - aliases, signed)


def _is_silence(error: SwarmfillError | None) -> bool:
    return not isinstance(error, NobodyListens | Declined | Outsider | None)


def _members(status: Status) -> set[Place]:
    return {(each.name, each.address) for each in status.group.members}


async def _spread_in(
    workers: Mapping[str, Status], signed: Revocations, credentials: Credentials, outcome: Outcome
) -> set[Place]:
    """Until each member has confirmed it, or has left the run. Returns the run's learners."""
    status = max(workers.values(), key=lambda each: (each.group.member, each.group.index))
    # A revoked member is not trusted to pass it on, unless nobody else is left.
    listed = sorted(workers, key=lambda address: not workers[address].group.member)
    messengers = [address for address in listed if not signed.covers(workers[address].name)]
    members = sorted(status.group.members, key=lambda each: each.undialable)
    messengers += [each.address for each in members if not signed.covers(each.name)]
    messengers = list(dict.fromkeys(messengers)) or listed
    request = Share(b"", tuple(signed.entries), spread=True)
    give_up_at, learners, told = time.monotonic() + CONFIRM_S, set[Place](), False
    while True:
        try:
            shared = await ask(messengers[0], credentials, request, Shared, _SPREAD_S)
            outcome.holders |= trust.holders_in(shared)
            learners, told = {*shared.learners}, True
            outcome.known.update(name for name, _ in learners)
            status = await ask(messengers[0], credentials, AskStatus(), Status)
        except SwarmfillError:
            del messengers[0]
        missing = outcome.missing(_members(status), signed)
        waits = missing and _is_live(status)
        if not messengers or (told and not waits) or time.monotonic() > give_up_at:
            break
        await asyncio.sleep(_AGAIN_S if told else 0)
    outcome.enforced &= told and bool(status.group.members) and not missing
    outcome.unconfirmed |= missing
    return learners


def _is_live(status: Status) -> bool:
    return status.group.stall_cause not in STOPPED_FOR_GOOD
