"""`swarmfill recover`: restart a run that has lost its majority."""

from __future__ import annotations

import asyncio
from collections.abc import Mapping

import click

from swarmfill.cli.options import talks_to_group
from swarmfill.config import Config
from swarmfill.group.events import Handover, Stage
from swarmfill.group.paxos.recovery import require_no_handover
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Act
from swarmfill.ops import wire
from swarmfill.ops.looking import can_be_joined
from swarmfill.ops.survey import choose_origin, reserve, survey, survey_stopped
from swarmfill.ops.trust import exchange
from swarmfill.start.recovering import descent_of_recovery


@click.command()
@talks_to_group
@click.option("-y", "--yes", is_flag=True, help="Do not ask: the missing members are gone.")
@click.option("--from", "wanted", metavar="NAME", help="Start from this survivor's state.")
@click.option(
    "--cancel-handover",
    "ends_handover",
    is_flag=True,
    help="The run is held up or has stopped in a handover, and no worker has saved its copy.",
)
def recover(config: Config, yes: bool, wanted: str | None, ends_handover: bool) -> None:
    """Restart a stopped run from the newest state that its survivors agree on.

    The other survivors join the new run by themselves, and the old run can never rejoin it. Make
    sure that the missing members are dead: if they are only cut off, they may still be training.
    """
    credentials = Credentials.load(config.credentials).require(Act.ORDER)
    asyncio.run(exchange(config.neighbors, credentials))
    if ends_handover and asyncio.run(_cancel_in_live_run(config, credentials)):
        return
    found = asyncio.run(survey_stopped(config.neighbors, credentials))
    origin, survivors = asyncio.run(choose_origin(found, credentials, wanted))
    address = _address_of(origin.name, survivors)
    best = survivors[address].group
    names = sorted({status.name for status in survivors.values()})
    missing = [member.name for member in best.members if member.name not in names]
    stage = max(each.group.handover for each in survivors.values())
    descent = asyncio.run(
        descent_of_recovery(config, credentials, best, bool(wanted), ends_handover)
    )
    require_no_handover(stage, ends_handover)
    click.echo(f"Stopped: {best.stalled}")
    click.echo(f"Survivors: {', '.join(names)}")
    click.echo(f"Missing: {', '.join(missing) or 'nobody'}")
    click.echo(f"Same state: {', '.join(origin.agreeing)}")
    if origin.differing:
        click.echo(f"Other bytes at that step, to be replaced: {', '.join(origin.differing)}")
    if not yes:
        click.confirm(f"Start a new run from {best.name} at step {best.step}?", abort=True)
        # The answer may have taken minutes, in which even the missing may have come back.
        asyncio.run(survey_stopped([*survivors, *config.neighbors], credentials))
        descent = asyncio.run(
            descent_of_recovery(config, credentials, best, bool(wanted), ends_handover)
        )
    others = {status.name: at for at, status in found.items()}
    others |= {member.name: member.address for member in best.members}  # The missing may wake.
    del others[best.name]
    asyncio.run(reserve(survivors, credentials, origin))
    asyncio.run(exchange(list(survivors), credentials))  # Some may have missed a revocation.
    terms = ends_handover, descent, survivors[address].held
    request = wire.Recover(best.run, tuple(others.values()), *terms)
    now = asyncio.run(wire.ask(address, credentials, request, wire.Status)).group
    click.echo(f"Run {now.run[:16]} starts from {now.name} at step {now.first_step}.")
    # Until they hear of it, those that find each other would go on with the old run.
    own = next(member.address for member in now.members if member.name == now.name)
    move = wire.Move(bytes.fromhex(best.run), own, bytes.fromhex(now.run), now.step)
    rest = [at for at, status in survivors.items() if status.name != now.name]
    told, errors = asyncio.run(wire.ask_all(rest, credentials, move, wire.Status))
    untold = {survivors[at].name: error for at, error in errors.items()}
    for name in sorted(untold.keys() - {status.name for status in told.values()}):
        click.echo(
            f"{name} is in the old run until {now.name} can move it: {untold[name]}", err=True
        )


async def _cancel_in_live_run(config: Config, credentials: Credentials) -> bool:
    """A run that has its majority decides that itself, and needs no recovery."""
    found = await survey(config.neighbors, credentials)
    live = {at: x for at, x in found.items() if x.group.member and can_be_joined(x.group)}
    last = max(live.values(), key=lambda each: each.group.index, default=None)
    if not (last and last.group.handover and last.cancelled is not None):
        return False
    terms = Handover((), 0, 0, stage=Stage.NONE, attempt=last.cancelled)
    said = await wire.ask_first(
        live, credentials, wire.HandOver(last.group.run, terms), wire.Message
    )
    if isinstance(said, wire.Ended):
        require_no_handover(Stage.ENDED, True)
    click.echo(f"The handover is cancelled, and run {last.group.run[:16]} goes on.")
    return True


def _address_of(name: str, found: Mapping[str, wire.Status]) -> str:
    """Its own, if it answered there. A given one may be a name that leads to several workers."""
    groups = [status.group for status in found.values()]
    own = {each.address for group in groups for each in group.members if each.name == name}
    own |= {each.address for group in groups for each in group.learners if each.name == name}
    return max((at for at, status in found.items() if status.name == name), key=own.__contains__)
