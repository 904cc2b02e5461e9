"""Gathers every worker's report, and sums them by lab and for the whole run."""

from __future__ import annotations

import asyncio
import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

import msgspec

from swarmfill.errors import CredentialsError, SwarmfillError
from swarmfill.group.node.status import MemberStatus
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Role
from swarmfill.ops.report import Join, Learning, Report, SourceShare, lab_of
from swarmfill.ops.wire import (
    MAX_RELAYED,
    AskReports,
    AskStatus,
    Reports,
    Status,
    ask_all,
    ask_first,
)

_PATIENCE_S, _FURTHER_S, _REPORT_S = 3.0, 1.0, 2.0
_RECENT_JOINS = 8
_DIRECTLY = 64
"""So many workers are asked at once, each on a connection of its own."""

_Answers = tuple[list[Report], dict[str, SwarmfillError]]


class Sum(msgspec.Struct, frozen=True):
    """Of the workers that are there now. Those that did not answer count only in `workers`."""

    workers: int
    tokens_per_s: float
    steps_per_s: float
    training_share: float | None
    tokens: float
    steps: int
    learning: Learning = Learning()
    """The highest of their peaks and rates, and the means of the rest."""


class Overview(Status, frozen=True, kw_only=True, tag="Status"):
    """One worker's status, with what all the others report."""

    training_step: int | None
    loss: float | None
    total: Sum
    labs: dict[str, Sum]
    workers: dict[str, Report | None]
    """The members and standbys. None for one that did not answer."""
    joins: dict[str, Join]
    """The latest first."""
    refused: dict[str, str]
    """Why each was not asked that answered with a certificate which is not accepted."""
    sources: tuple[SourceShare, ...] = ()
    observers: tuple[str, ...] = ()


async def look(addresses: Sequence[str], credentials: Credentials) -> Status:
    """The status of the first that answers, with what only certain others know.

    The proposer knows every joiner, and the longest-serving member has seen the most departures.
    Only one that trains knows whose trainers are overdue.
    """
    seen = await ask_first(addresses, credentials, AskStatus(), Status, _PATIENCE_S)
    members = () if seen.group.stalled else seen.group.members
    sound = [each for each in members if not (each.undialable or each.lagging)]
    chosen = [*(each for each in members if each.name == seen.group.proposer), *sound[:1]]
    trains = any(each.name == seen.name and each.rank is not None for each in members)
    chosen += [] if trains else [each for each in sound if each.rank is not None][:2]
    others = [each.address for each in chosen if each.name != seen.name]
    answers, _ = await ask_all(others, credentials, AskStatus(), Status, _FURTHER_S)
    for more in answers.values():
        if more.group.run == seen.group.run:
            seen = _merged(seen, more, trains)
    return seen


def _merged(seen: Status, more: Status, trains: bool) -> Status:
    learners = {each.name: each for each in (*seen.group.learners, *more.group.learners)}
    ready = {name for name, each in learners.items() if each.unready_s is None}
    late = () if trains else {each.name for each in more.group.members if each.lagging}
    group = msgspec.structs.replace(
        seen.group.with_lagging(late),
        learners=tuple(learners.values()),
        departures=max(seen.group.departures, more.group.departures, key=len),
    )
    return msgspec.structs.replace(
        seen,
        group=group,
        joining=tuple(sorted({*seen.joining, *more.joining} - ready)),
        standbys=tuple(sorted({*ready, *(m.name for m in seen.group.members if m.standby)})),
    )


async def gather(
    seen: Status, credentials: Credentials
) -> tuple[dict[str, Report], dict[str, str]]:
    """The reports and the refusals, by name.

    A member that cannot be dialled has left its report with the proposer.
    """
    group = seen.group
    places = {each.name: each.address for each in group.learners if each.unready_s is None}
    places |= {each.name: each.address for each in group.members if not each.undialable}
    teams = _teams(group.members) if len(places) > _DIRECTLY else []
    alone = places.keys() - {member.name for team in teams for member in team}
    # A large group nearly always has a member that has just died, and has yet to be removed.
    late = alone & {each.name for each in group.members if each.lagging and teams}
    asking = [
        _ask([places[name] for name in names], credentials, AskReports(), patience_s)
        for names, patience_s in ((alone - late, _REPORT_S), (late, _FURTHER_S))
    ]
    asking += (_ask_team(team, credentials) for team in teams)
    found: list[Report] = []
    errors: dict[str, SwarmfillError] = {}
    for reports, failures in await asyncio.gather(*asking):
        found, errors = found + reports, errors | failures
    refused = {
        name: str(errors[address])
        for name, address in sorted(places.items())
        if isinstance(errors.get(address), CredentialsError)
    }
    return {each.name: each for each in found if each.run == group.run}, refused


def _teams(members: Sequence[MemberStatus]) -> list[list[MemberStatus]]:
    """Sound members of one region each. A large group has too many for one process's handshakes."""
    size = min(math.isqrt(len(members)), MAX_RELAYED)
    regions = defaultdict[str, list[MemberStatus]](list)
    for member in members:
        if not (member.undialable or member.lagging or member.voter):
            regions[member.region].append(member)
    return [each[at : at + size] for each in regions.values() for at in range(0, len(each), size)]


async def _ask_team(team: Sequence[MemberStatus], credentials: Credentials) -> _Answers:
    """The first asks the others. If it or they fail other than by silence, they are asked again."""
    question = AskReports(relayed=tuple(each.name for each in team[1:]))
    answers, _ = await ask_all([team[0].address], credentials, question, Reports, _REPORT_S)
    found = _reports_in(answers.values())
    heard = {each.name for each in found}.union(*(each.silent for each in answers.values()))
    missing = [each.address for each in team if each.name not in heard]
    more, errors = await _ask(missing, credentials, AskReports(), _FURTHER_S)
    return found + more, errors


async def _ask(
    addresses: Sequence[str], credentials: Credentials, question: AskReports, patience_s: float
) -> _Answers:
    answers, errors = await ask_all(addresses, credentials, question, Reports, patience_s)
    return _reports_in(answers.values()), errors


def _reports_in(answers: Collection[Reports]) -> list[Report]:
    return [report for each in answers for report in each.deposited] + [x.own for x in answers]


def overview(
    seen: Status, reports: Mapping[str, Report], refused: Mapping[str, str] = {}
) -> Overview:
    if seen.report:
        reports = {**reports, seen.name: seen.report}
    names = [*(each.name for each in seen.group.members), *seen.standbys]
    workers = {name: reports.get(name) for name in sorted(names)}
    by_lab = defaultdict[str, list[Report | None]](list)
    for name, report in workers.items():
        by_lab[lab_of(name)].append(report)
    meters = [each.meters for each in workers.values() if each and each.meters]
    with_loss = [each for each in meters if each.loss is not None]
    joins = [(name, each.join) for name, each in workers.items() if each and each.join]
    joins.sort(key=lambda each: (each[1].step, each[1].ended_at_s), reverse=True)
    return Overview(
        **msgspec.structs.asdict(seen),
        training_step=max((each.step for each in meters), default=None),
        loss=max(with_loss, key=lambda each: each.step).loss if with_loss else None,
        total=_sum(list(workers.values())),
        labs={lab: _sum(by_lab[lab]) for lab in sorted(by_lab)},
        workers=workers,
        joins=dict(joins[:_RECENT_JOINS]),
        refused=dict(refused),
        sources=max((each.sources for each in meters), key=_samples_in, default=()),
        observers=tuple(sorted({name for each in reports.values() for name in each.observers})),
    )


def _samples_in(sources: Sequence[SourceShare]) -> tuple[int, int]:
    """The latest report has the most."""
    return sum(each.samples for each in sources), len(sources)


def _sum(reports: Sequence[Report | None]) -> Sum:
    meters = [each.meters for each in reports if each and each.meters]
    shares = [each.training_share for each in meters]
    return Sum(
        workers=len(reports),
        tokens_per_s=sum((each.tokens_per_s for each in meters), 0.0),
        steps_per_s=sum((each.steps_per_s for each in meters), 0.0),
        training_share=sum(shares) / len(shares) if shares else None,
        tokens=sum((each.tokens for each in meters), 0.0),
        steps=sum(each.steps for each in meters),
        learning=_combined([each.learning for each in meters]),
    )


def _combined(workers: Sequence[Learning]) -> Learning:
    figures: dict[str, float] = {}
    for name in Learning.__struct_fields__:
        if known := [x for each in workers if (x := getattr(each, name)) is not None]:
            is_mean = name in ("loss", "gradient_norm")
            figures[name] = sum(known) / len(known) if is_mean else max(known)
    return Learning(**figures)


async def announce_checkpoint(run: bytes, donors: Sequence[str], credentials: Credentials) -> None:
    """Their metrics then give the time of the run's last checkpoint."""
    if credentials.role is not Role.OBSERVER:  # Its file is not one that the run could restore.
        await ask_all(donors, credentials, AskReports(saved_run=run.hex()), Reports, _REPORT_S)
