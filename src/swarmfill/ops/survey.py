"""Asks a whole group how it is, and whether its survivors agree."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterable, Mapping, Sequence

from swarmfill.errors import SwarmfillError
from swarmfill.group.paxos import recovery
from swarmfill.net.address import parse
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import OtherRelease
from swarmfill.net.names import Target, resolve
from swarmfill.net.revocation import covers
from swarmfill.ops.wire import PATIENCE_S, AskStatus, Reserve, Status, ask, ask_all, refusals

log = logging.getLogger(__name__)

_LEAST_S, _SLOWER = 15.0, 20
"""One that takes this long, and this many times as long as the first, has a trainer that hangs."""
_SEARCH_S, _LOOK_S = 60.0, 0.5
_EXAMINATION_S = 300.0
"""Hashing a large state on a slow device takes this long at the very most."""


async def survey(
    addresses: Sequence[str],
    credentials: Credentials,
    failures: dict[str, SwarmfillError] | None = None,
    patience_s: float = PATIENCE_S,
) -> dict[str, Status]:
    """Everyone who answers, by address: those given, and each member or standby that they name.

    The revoked are left out. With most of the votes, they may be training on among themselves.
    `failures` gets the error of each other address that gave no answer. The patience is for
    those that were not given.
    """
    revoked: set[str] = set()
    found: dict[str, Status] = {}
    asked: set[str] = set()
    waiting = list(addresses)
    while waiting:
        answers, errors = await ask_all(
            waiting, credentials, AskStatus(), Status, patience_s if found else PATIENCE_S
        )
        if not found and not answers:
            raise errors[waiting[0]]
        if failures is not None:
            failures |= errors
        asked.update(waiting)
        found |= answers
        revoked.update(*(status.revoked for status in answers.values()))
        groups = [status.group for status in answers.values()]
        named = [m.address for each in groups for m in each.members if not covers(revoked, m.name)]
        named += [
            x.address for each in groups for x in each.learners if not covers(revoked, x.name)
        ]
        waiting = [address for address in named if address not in asked]
    if failures and (refused := refusals(failures)):  # An expired certificate tells no name.
        dead = await endpoints(at for name, at in places(found).items() if covers(revoked, name))
        for address in refused:
            if dead & await endpoints([address]):
                del failures[address]
    return {address: each for address, each in found.items() if not covers(revoked, each.name)}


async def endpoints(addresses: Iterable[str]) -> set[Target]:
    found: set[Target] = set()
    for address in addresses:
        with contextlib.suppress(OSError):
            found.update(await resolve(*parse(address)))
    return found


def places(found: Mapping[str, Status]) -> dict[str, str]:
    """The address of each worker that answered, and of each member or learner that they name."""
    named = {x.name: x.address for each in found.values() for x in each.group.learners}
    named |= {x.name: x.address for each in found.values() for x in each.group.members}
    return named | {each.name: address for address, each in found.items()}


async def survey_stopped(addresses: Sequence[str], credentials: Credentials) -> dict[str, Status]:
    """A survey for a recovery. Raises `SwarmfillError` unless the run is known to have stopped."""
    errors: dict[str, SwarmfillError] = {}
    require_stopped(found := await survey(addresses, credentials, errors))
    names = {address: name for name, address in places(found).items()}
    refused = refusals(errors)
    for address, error in list(refused.items()):
        if isinstance(error, OtherRelease):
            del refused[address]
            if any(address == x.address for each in found.values() for x in each.group.members):
                # Survivors that were cut off know of no handover, and cannot ask the next run.
                raise SwarmfillError(
                    f"The missing member at {address} now runs another release, so the run may "
                    "have gone on there. If so, restart the survivors under that release. If not, "
                    "stop that worker and try again. Nothing was changed."
                )
    if refused:
        raise SwarmfillError(
            f"These are alive but cannot be asked, and may be training or hold a later step: "
            f"{', '.join(sorted(names.get(at, at) for at in refused))}. {refused[min(refused)]} "
            "Renew their certificates, or else stop or revoke them, and try again. "
            "Nothing was changed."
        )
    return found


async def choose_origin(
    found: Mapping[str, Status], credentials: Credentials, wanted: str | None
) -> tuple[recovery.Origin, dict[str, Status]]:
    """Has every survivor hash its state, unless the run is alive. Raises `SwarmfillError`.

    It also gives the survivors. A worker that was restarted has neither a place nor a state.
    """
    while True:
        require_stopped(found)
        found = await _examined(found, credentials)
        if not (astray := _astray(found, wanted)):
            break
        await _await_runs({at: found[at].name for at in astray}, credentials)
        found = await survey(list(found), credentials)
    examined = _survivors(found)
    names = {each.name for each in examined if each.member or each.held}
    survivors = {address: each for address, each in found.items() if each.name in names}
    return recovery.choose(examined, wanted), survivors


def _astray(found: Mapping[str, Status], wanted: str | None) -> list[str]:
    """Those that are in no run, and hold the state that is wanted, or one that bears on the choice.

    That is one newer than the rest, or one of the newest step if that step's copies differ.
    """
    held = {at: each.held for at, each in found.items() if each.held}
    newest = max((step for at, (step, _) in held.items() if found[at].group.run), default=-1)
    disputed = len({root for step, root in held.values() if step == newest}) > 1
    least = newest if disputed else newest + 1
    return [
        at
        for at, (step, _) in held.items()
        if not found[at].group.run and (found[at].name == wanted if wanted else step >= least)
    ]


async def _await_runs(astray: Mapping[str, str], credentials: Credentials) -> None:
    """A worker whose sources have just died holds a copy that no run can start from yet."""
    names = ", ".join(sorted({*astray.values()}))
    log.warning("Waiting for %s, which holds a state and is still looking for its run.", names)
    give_up_at = time.monotonic() + _SEARCH_S
    while time.monotonic() < give_up_at:
        await asyncio.sleep(_LOOK_S)
        answers, _ = await ask_all(astray, credentials, AskStatus(), Status)
        if all(each.group.run for each in answers.values()):
            return
    raise SwarmfillError(
        f"{names} holds a state, and is still looking for its run. Do not restart it: try again, "
        "save its copy with `swarmfill pull`, or choose another with `--from NAME`. "
        "Nothing was changed."
    )


def require_stopped(found: Mapping[str, Status]) -> None:
    recovery.require_stopped(_survivors(found))


async def examine(found: Mapping[str, Status], credentials: Credentials) -> list[recovery.Survivor]:
    """Each of them, with the root of its state as it is now.

    One that has taken another's address meanwhile, or has gone to another run, is left out.
    """
    known = {(each.name, each.group.run) for each in found.values()}
    examined = await _examined(found, credentials)
    return _survivors({at: x for at, x in examined.items() if (x.name, x.group.run) in known})


async def _examined(found: Mapping[str, Status], credentials: Credentials) -> dict[str, Status]:
    question, began = AskStatus(examine=True), time.monotonic()
    examined: dict[str, Status] = {}

    async def ask_one(address: str) -> None:
        examined.update(
            (await ask_all([address], credentials, question, Status, _EXAMINATION_S))[0]
        )
        if address in examined and examined[address].held and limit.when() is None:
            wait_s = max(_LEAST_S, _SLOWER * (time.monotonic() - began))
            limit.reschedule(asyncio.get_running_loop().time() + wait_s)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as limit:
            await asyncio.gather(*map(ask_one, found))
    if silent := sorted({found[address].name for address in found.keys() - examined.keys()}):
        log.warning("The state of %s is left out: it was not hashed in time.", ", ".join(silent))
    return {**found, **examined}


async def reserve(
    found: Mapping[str, Status], credentials: Credentials, origin: recovery.Origin
) -> None:
    """In the order of their names, so that of two operators the second is refused at once.

    Raises `SwarmfillError` also if their answers show that the run has come back meanwhile.
    """
    request = Reserve(origin.name, origin.differing)
    order = sorted(found, key=lambda address: found[address].name)
    require_stopped({at: await ask(at, credentials, request, Status) for at in order})


def _survivors(found: Mapping[str, Status]) -> list[recovery.Survivor]:
    """One for each worker, by however many addresses it answered."""
    return [
        each.group.survivor(each.held)._replace(
            held_back=bool(each.report and each.report.held_back)
        )
        for each in {status.name: status for status in found.values()}.values()
    ]
