"""`swarmfill handover` ends a run so that it can go on otherwise. `take-over` names its founder."""

from __future__ import annotations

import asyncio
import functools
import time
from collections.abc import Collection, Mapping, Sequence

import click

from swarmfill import checkpoint
from swarmfill.cli.options import talks_to_group
from swarmfill.config import Config
from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.group.events import MAX_NAMED, Handover
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.credentials import Credentials
from swarmfill.net.name_rules import is_instance
from swarmfill.net.roles import Act
from swarmfill.ops import wire
from swarmfill.ops.handover import keeps_no_copy
from swarmfill.ops.keeping import Keeping
from swarmfill.ops.survey import survey
from swarmfill.start import threads
from swarmfill.start.take_over import TakeOver
from swarmfill.state.restoring import Preferences

_SECONDS = click.IntRange(0, 86_400)
_LAST_STEP_S = 900.0
_MOST_SHOWN = 5
_CANCELLED = (
    "The handover was cancelled, by an operator or because {}. The run goes on, so keep its "
    "trainers. Try again once `swarmfill status` shows the holders, or only trainers that can save."
)
_NEEDS_A_TRAINER = (
    "A run of release 0.6.0 cannot end while it has only holders. Start a trainer of that release, "
    "and try again. Nothing was changed."
)
_DRAINING = "Draining. The handover goes on even if this command is stopped."
_UNCHECKED = "Not reached, so their folders were not checked"


@click.command()
@talks_to_group
@click.option(
    "--founder",
    metavar="NAME",
    help="Who starts the next run, by the trainers' votes even if there are holders.",
)
@click.option(
    "--drain",
    "drain_s",
    type=_SECONDS,
    default=600,
    show_default=True,
    metavar="SECONDS",
    help="The longest wait for what was trained to reach every part. A sampler deals the rest "
    "again, and without one it is lost.",
)
@click.option(
    "--wait",
    "wait_s",
    type=_SECONDS,
    default=8,
    show_default=True,
    metavar="SECONDS",
    help="The next run starts without the rest once no worker has come back for so long.",
)
@click.option(
    "--prefer",
    type=(str, str),
    multiple=True,
    metavar="NAME SIDE",
    help="Whose value wins where the new program differs from the run, as in a restore.",
)
@click.option("-y", "--yes", is_flag=True, help="Do not ask first.")
def handover(
    config: Config,
    founder: str | None,
    drain_s: int,
    wait_s: int,
    prefer: tuple[tuple[str, str], ...],
    yes: bool,
) -> None:
    """Stop the run at one step, so that it goes on under a new release or new settings.

    Every worker saves its copy in its handover_folder, and exits. When the programs start again,
    they go on from those copies by themselves. Install the change on every machine first.
    If stable holders save too, the trainers may come back as new machines with empty disks.
    The command succeeds only once a copy that the next run can begin from is saved.
    """
    credentials = Credentials.load(config.credentials).require(Act.ORDER)
    Preferences(dict(prefer))
    found = asyncio.run(survey(config.neighbors, credentials))
    group = _live_group(found)
    trainers = [each for each in group.members if each.rank is not None]
    reached = {each.name: at for at, each in found.items() if each.group.run == group.run}
    saving = {name for name, at in reached.items() if found[at].has_folder}
    holders = () if founder else _holders(group, saving)
    needed = (x.name for x in trainers if x.name in (saving if holders else reached))
    asked = [reached[name] for name in (*needed, *holders)]
    # The rest need not save, but those that will must be counted on a shared volume.
    _require_room([*reached.values()], asked, credentials, wire.HandOver(group.run))
    instances = [each.name for each in trainers if is_instance(each.name)]
    if instances and not holders:  # Even if it cannot be reached, it will never come back to vote.
        raise SwarmfillError(f"{keeps_no_copy(instances[0])} Nothing was changed.")
    fit = [each.name for each in trainers if each.name in reached and not each.undialable]
    fit.sort(key=lambda name: name not in saving)
    if not (fit or (holders and not trainers)) or founder not in (None, *fit):
        who = f"{founder} is not a" if founder else "There is no"
        raise ConfigError(f"{who} member that trains and that all can dial. Nothing was changed.")
    founders = tuple(dict.fromkeys(filter(None, (founder, *fit))))[:MAX_NAMED]
    counts = [found[at].cancelled for at in reached.values()]
    if None in counts and not trainers:
        raise SwarmfillError(_NEEDS_A_TRAINER)
    if unchecked := [each.name for each in trainers if each.name not in reached]:
        click.echo(f"{_UNCHECKED}: {', '.join(unchecked)}")
    if not yes:
        click.confirm(f"Stop all {len(group.members)} members of run {group.run[:16]}?", abort=True)
    _require_room(asked, asked, credentials, wire.HandOver(group.run, enlists=True))
    has_sampler = any(_has_sampler(found[at]) for at in reached.values())
    terms = Handover(
        founders,
        drain_s,
        wait_s,
        prefer,
        holders=holders,
        attempt=max(each or 0 for each in counts),
        awaits_trainers=bool(trainers) and not has_sampler,
    )
    places = {name: reached[name] for name in (*founders, *holders)}
    asyncio.run(_hand_over(places, credentials, group, terms, confirms=None not in counts))


async def _hand_over(
    places: Mapping[str, str],
    credentials: Credentials,
    group: GroupStatus,
    terms: Handover,
    confirms: bool,
) -> None:
    """The members exit as soon as they have saved, so they are asked for that beforehand."""
    run, trainers = group.run, [each.name for each in group.members if each.rank is not None]
    async with threads.tasks() as begin:
        keeping = Keeping(places if confirms else {}, credentials, run, begin)
        await keeping.until_asked()
        began = time.monotonic()
        end = await _await_end([*places.values()], credentials, wire.HandOver(run, terms))
        click.echo(f"Run {run[:16]} has ended at step {end.step}.")
        if missing := [x for x in trainers if end.trainers is not None and x not in end.trainers]:
            fate = "lost" if terms.awaits_trainers else "trained again"
            click.echo(f"Missing at the end: {', '.join(missing)}. Their unsent work is {fate}.")
        elif terms.awaits_trainers and time.monotonic() - began > terms.drain_s:
            click.echo("The drain took all of --drain. Any work that was still unsent is lost.")
        said = "Each worker now saves and exits. Its release does not confirm that, so see its log."
        if confirms:
            said = await keeping.outcome(end.holders or terms.founders, _LAST_STEP_S)
    then = f"Start them again, and {end.founder} founds the next."
    if end.holders:
        then = f"Start most of {', '.join(end.holders)} again, and trainers, even with empty disks."
    click.echo(f"{said} {then}")


def _holders(group: GroupStatus, saving: Collection[str]) -> tuple[str, ...]:
    """Those that can carry the run, the voters first, since those are on separate machines."""
    stable = (x for x in group.members if x.stable and x.rank is None and x.name in saving)
    fit = (each for each in stable if not (each.undialable or each.lagging))
    return tuple(each.name for each in sorted(fit, key=lambda x: not x.voter))[:MAX_NAMED]


def _has_sampler(status: wire.Status) -> bool:
    """Only a sampler counts samples. One that has counted none yet costs a drain only time."""
    return bool(status.report and status.report.meters and status.report.meters.samples_used)


def _require_room(
    asked: Sequence[str], needed: Sequence[str], credentials: Credentials, check: wire.HandOver
) -> None:
    _, errors = asyncio.run(wire.ask_all(asked, credentials, check, wire.Status))
    # One that has died since the survey is no obstacle, just like one that dies in the drain.
    errors = {at: each for at, each in errors.items() if not isinstance(each, wire.NobodyListens)}
    if failed := [at for at in needed if at in errors]:
        # A dead machine is silent. So is the check on a hung volume, but not that worker's status.
        _, again = asyncio.run(wire.ask_all(failed, credentials, wire.AskStatus(), wire.Status))
        if again:
            click.echo(f"{_UNCHECKED}: {', '.join(again)}")
        failed = [at for at in failed if at not in again]
    if refusals := [str(errors[at]) for at in failed]:
        if check.enlists:
            asyncio.run(wire.ask_all(asked, credentials, wire.HandOver(check.run), wire.Status))
        more = f" So did {len(refusals) - _MOST_SHOWN} more." * (len(refusals) > _MOST_SHOWN)
        raise SwarmfillError(f"{' '.join(refusals[:_MOST_SHOWN])}{more} Nothing was changed.")


def _live_group(found: Mapping[str, wire.Status]) -> GroupStatus:
    groups = [each.group for each in found.values() if each.group.member]
    live = [each for each in groups if each.stall_cause not in STOPPED_FOR_GOOD]
    if len({each.run for each in live}) > 1:
        raise SwarmfillError("Those addresses lead to several runs. Nothing was changed.")
    if not live:
        why = groups[0].stalled if groups else "no member has answered"
        raise SwarmfillError(f"Only a run that trains can be handed over, but {why}.")
    return max(live, key=lambda each: each.index)


def _why_cancelled(said: wire.Message, terms: Handover) -> str:
    members = said.group.members if isinstance(said, wire.Status) else ()
    lacking = [x.name for x in members if x.rank is not None and not x.keeps_copy]
    if terms.holders:
        return _CANCELLED.format("no holder was left to keep a copy")
    if not lacking:
        return _CANCELLED.format("no trainer was left, or one could keep no copy")
    return _CANCELLED.format(
        f"no holder carried the run, and {', '.join(lacking[:_MOST_SHOWN])} can keep no copy, "
        "as an instance of a pool or for lack of a handover_folder"
    )


async def _await_end(
    addresses: Sequence[str], credentials: Credentials, request: wire.HandOver
) -> wire.Ended:
    """Asks several, since any may die meanwhile."""
    assert request.terms
    patience_s, errors = request.terms.drain_s + _LAST_STEP_S, []
    on_sent = functools.cache(lambda: click.echo(_DRAINING))
    asks = [wire.ask(x, credentials, request, wire.Message, patience_s, on_sent) for x in addresses]
    tasks = [*map(asyncio.create_task, asks)]
    try:
        for answer in asyncio.as_completed(tasks):
            try:
                said = await answer
            except SwarmfillError as error:
                errors.append(error)
                continue
            if isinstance(said, wire.Ended):
                return said
            raise SwarmfillError(_why_cancelled(said, request.terms))
    finally:
        for each in tasks:
            each.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    raise SwarmfillError(f"{errors[0]} The handover may still go on: see `swarmfill status`.")


@click.command("take-over")
@click.option(
    "--config",
    "path",
    type=click.Path(dir_okay=False),
    help="This worker's settings file.  [env: SWARMFILL_CONFIG]",
)
@click.option(
    "--force",
    is_flag=True,
    help="Found without a majority: the others are gone for good, or you are going back.",
)
@click.option("-y", "--yes", is_flag=True, help="Do not ask first.")
def take_over(path: str | None, force: bool, yes: bool) -> None:
    """Make this machine's worker found the run after a handover, when it next starts.

    Use it if the named founder is lost. Like any founder, this one waits for a majority of the old
    run's workers. With --force it does not, and if they are only cut off there will be two runs.
    """
    config = Config.load(path)
    credentials = Credentials.load(config.credentials).require(Act.ORDER)
    taking = TakeOver(config, credentials, force)
    name, note = credentials.name, taking.note
    checkpoint.read(taking.folder / note.file, "take over from")
    asyncio.run(taking.look())
    if taking.has_gone_on:
        click.echo(f"This gives up all that was trained after step {note.step}.")
    if not yes:
        had_gone_on = taking.has_gone_on
        click.confirm(f"Have {name} found the run from step {note.step}?", abort=True)
        asyncio.run(taking.look())  # The answer may have taken minutes.
        if taking.has_gone_on and not had_gone_on:
            raise SwarmfillError("The run has gone on since the question. Nothing was changed.")
    taking.do()
    when = ". Do so within an hour" if force else ", once most workers wait for it"
    click.echo(f"Start {name} again, and it founds the run from step {note.step}{when}.")
    click.echo(f"Unless it is one of {', '.join(note.addresses)}, add it to the others' neighbors.")
