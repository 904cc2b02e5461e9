"""The report of a run. A time that was never reached is null."""

from __future__ import annotations

import itertools
import math
import statistics
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from swarmfill.errors import ConfigError
from swarmfill.lab import history as records
from swarmfill.lab import timing
from swarmfill.lab.bound import crowd_bounds
from swarmfill.lab.checker import Unjudged, Violation, check
from swarmfill.lab.history import Account, History, Progressed
from swarmfill.lab.network import Load
from swarmfill.lab.run import Attempt, Run, Stage
from swarmfill.lab.scenario import Event, Join
from swarmfill.lab.workload import digest_of

TIMELINE_POINTS = 50
CROWD_MS = 100
"""Joins that are fired within this time of the first make a crowd."""
MAX_FILE_BYTES = 256 << 20


class DonorEntry(Struct, kw_only=True):
    """Times count from the call."""

    rtt_ms: float | None = None
    streams: int | None = None
    first_byte_ms: float | None = None
    last_byte_ms: float | None = None
    timeline: list[tuple[float, int]] = []


class JoinEntry(Struct, kw_only=True):
    """One `join` event. `start_ms` and `promoted_ms` are on the run's clock.

    The other times count from the call, or from a standby's promotion: `transfer_ms` until every
    shard is verified, `join_ms` until the call returns, and `contribute_ms` until a step has used
    its gradient. `phases` says when each phase ended. `snapshot_step` is the step that was pulled,
    and `commit_step` that of the admission. Only `wire_bytes` counts compressed bytes. `fallback`
    says why a state with parts was pulled at one step.
    """

    host: str
    outcome: Literal["committed", "refused", "killed", "unfinished"] = "unfinished"
    start_ms: float | None = None
    join_ms: float | None = None
    transfer_ms: float | None = None
    contribute_ms: float | None = None
    lost_ms: float | None = None
    bound_ms: float | None = None
    snapshot_step: int | None = None
    commit_step: int | None = None
    retries: int = 0
    wasted_bytes: int = 0
    wire_bytes: int = 0
    bytes_by_source: dict[str, int] = {}
    reason: str | None = None
    standby: bool = False
    promoted_ms: float | None = None
    parts: int | None = None
    fallback: str | None = None
    phases: dict[str, float] = {}
    donors: dict[str, DonorEntry] = {}


class CrowdEntry(Struct, kw_only=True):
    """Joins that began together, with two lower bounds on the last of them.

    `donors_bound_ms` holds if each joiner gets every byte from its own neighbors, and
    `swarm_bound_ms` if joiners also pass on each byte as it lands.
    """

    hosts: list[str]
    last_join_ms: float | None
    donors_bound_ms: float
    swarm_bound_ms: float


class WorkerEntry(Struct, kw_only=True):
    """One host, over all its processes.

    `max_pause_ms` is the longest that serving one join blocked its training, and `max_step_ms` its
    longest gap between two steps. `peak_rss_bytes` covers the trainer and the sidecar. The final
    step and digest are null unless it was a running member at the end.
    """

    host: str
    steps: int
    max_pause_ms: float
    max_step_ms: float
    peak_rss_bytes: int
    final_step: int | None
    final_digest: str | None
    reloads: int = 0
    cpu_s: float = 0.0
    sidecar_cpu_s: float = 0.0
    peak_descriptors: int = 0
    error: str | None = None


class StepEntry(Struct):
    step: int
    at_ms: float
    members: int
    contributors: int


class Fired(Struct):
    at_ms: float
    event: Event


class Report(Struct, kw_only=True):
    name: str = ""
    state_bytes: int = 0
    joins: list[JoinEntry]
    crowds: list[CrowdEntry] = []
    uplink_bytes: dict[str, int] = {}
    workers: list[WorkerEntry]
    steps: list[StepEntry]
    median_step_ms: float | None
    median_sync_ms: float | None = None
    lost_ms: float | None = None
    shaping: str
    tuned_hosts: list[str] = []
    machine_limited: bool
    load: Load | None = None
    violations: list[Violation]
    unjudged: list[Unjudged] = []
    events: list[Fired] = []


def report_of(run: Run) -> Report:
    stage = run.stage
    hosts = [x.name for x in stage.scenario.hosts] if stage else [x.host for x in run.histories]
    finals = {each: _final(each) for each in run.histories}
    final_step = statistics.mode([each.step for each in finals.values() if each] or [-1])
    steps = [_step(run, step) for step in run.applied if not stage or not 0 <= final_step < step]
    gaps_ms = [later.at_ms - earlier.at_ms for earlier, later in itertools.pairwise(steps)]
    times_ms = {each.step: each.at_ms for each in steps}
    syncs_s = [each for step in steps if (each := _sync_s(run, step)) is not None]
    findings = check(run)
    joins = [join_entry(run, attempt, times_ms) for attempt in run.attempts]
    losses = timing.losses(run)
    for attempt, join in zip(run.attempts, joins, strict=True):
        if attempt.history in losses:
            join.lost_ms = _ms(losses[attempt.history].lost_s)
    losses_ms = [each.lost_ms for each in joins if each.lost_ms is not None]
    return Report(
        name=stage.scenario.name if stage else "gathered histories",
        state_bytes=run.histories[0].workload.state_bytes,
        joins=joins,
        crowds=list(_crowds(stage, joins)) if stage else [],
        uplink_bytes=dict(stage.uplink_bytes) if stage else {},
        workers=[_worker(run, host, final_step) for host in dict.fromkeys(hosts)],
        steps=steps,
        median_step_ms=round(statistics.median(gaps_ms), 1) if gaps_ms else None,
        median_sync_ms=_ms(statistics.median(syncs_s)) if syncs_s else None,
        lost_ms=round(sum(losses_ms), 1) if losses_ms else None,
        shaping=stage.shaping if stage else "none",
        tuned_hosts=list(stage.tuned_hosts) if stage else [],
        machine_limited=stage.machine_limited if stage else False,
        load=stage.load if stage else None,
        violations=findings.violations,
        unjudged=findings.unjudged,
        events=[Fired(round(at_ms, 1), event) for at_ms, event in (stage.fired if stage else ())],
    )


def read(path: Path) -> Report:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
        if len(data) > MAX_FILE_BYTES:
            raise ValueError(f"it is larger than {MAX_FILE_BYTES >> 20} MiB")
        return msgspec.json.decode(data, type=Report)
    except (OSError, ValueError, RecursionError) as error:
        reason = error.strerror if isinstance(error, OSError) else error
        raise ConfigError(f"Cannot read report {path}: {reason}.") from None


def encode(report: Report | JoinEntry) -> bytes:
    return msgspec.json.encode(report) + b"\n"


def join_entry(run: Run, attempt: Attempt, step_times_ms: dict[int, float]) -> JoinEntry:
    entry = JoinEntry(host=attempt.host, standby=bool(attempt.event and attempt.event.standby))
    history = attempt.history
    if history is None:
        return entry
    joined, ended = history.first(records.Joined), history.first(records.Ended)
    if joined and joined.at_s > run.end_s:
        joined = None
    if joined:
        entry.outcome, entry.commit_step = "committed", joined.step
    elif ended and ended.at_s <= run.end_s:
        entry.outcome = "killed" if ended.how == "killed" else "refused"
        entry.reason = ended.reason or None
    if not (called := history.first(records.Called)):
        return entry
    entry.standby = called.role == "standby"
    entry.start_ms = round(run.ms(called.at_s), 1)
    entry.bound_ms = attempt.bound_ms and round(attempt.bound_ms, 1)
    until_s = joined.at_s if joined else run.end_s
    _add_progress(entry, [x for x in history.all(Progressed) if x.at_s <= until_s], called.at_s)
    if (source := history.first(records.Following) or joined) and source.account:
        _add_account(entry, source.account)
    begin_s = called.at_s
    if promoted := history.first(records.Promoted):
        begin_s = max(begin_s, promoted.at_s)
        entry.promoted_ms = round(run.ms(begin_s), 1)
    if joined:
        entry.join_ms = _ms(joined.at_s - begin_s)
        if joined.account and joined.account.commit_step is not None:
            entry.commit_step = joined.account.commit_step
        if (step := run.first_use(history)) in step_times_ms:
            entry.contribute_ms = round(step_times_ms[step] - run.ms(begin_s), 1)
    return entry


def _crowds(stage: Stage, joins: Sequence[JoinEntry]) -> Iterator[CrowdEntry]:
    fired_ms = {
        event: at_ms if event.at_ms is None else event.at_ms for at_ms, event in stage.fired
    }
    crowds: list[dict[Join, JoinEntry]] = []
    first_ms = -math.inf
    for (event, _), join in zip(stage.entries, joins, strict=True):
        if event not in fired_ms:
            continue
        if fired_ms[event] > first_ms + CROWD_MS:
            first_ms = fired_ms[event]
            crowds.append({})
        crowds[-1][event] = join
    for crowd in crowds:
        if len(crowd) > 1 and (bounds := crowd_bounds(stage.scenario, list(crowd))):
            yield CrowdEntry(
                hosts=[event.host for event in crowd],
                last_join_ms=max((x.join_ms for x in crowd.values() if x.join_ms), default=None),
                donors_bound_ms=round(bounds.donors_ms, 1),
                swarm_bound_ms=round(bounds.swarm_ms, 1),
            )


def _add_progress(entry: JoinEntry, progress: Sequence[Progressed], called_s: float) -> None:
    if not progress:
        return
    last = progress[-1]
    entry.snapshot_step, entry.retries = last.step, last.retries
    entry.wasted_bytes, entry.wire_bytes = last.wasted_bytes, last.wire_bytes
    entry.bytes_by_source = last.bytes_by_source
    whole = (each for each in progress if each.verified_bytes == each.total_bytes)
    entry.transfer_ms = next((_ms(each.at_s - called_s) for each in whole), None)
    for record in progress[:: -math.ceil(len(progress) / TIMELINE_POINTS)][::-1]:
        for name, sent in record.bytes_by_source.items():
            donor = entry.donors.setdefault(name, DonorEntry())
            if not donor.timeline or sent != donor.timeline[-1][1]:
                donor.timeline.append((_ms(record.at_s - called_s), sent))
    for donor in entry.donors.values():
        if moments_ms := [at_ms for at_ms, sent in donor.timeline if sent]:
            donor.first_byte_ms, donor.last_byte_ms = moments_ms[0], moments_ms[-1]


def _add_account(entry: JoinEntry, account: Account) -> None:
    entry.snapshot_step, entry.retries = account.snapshot_step, account.retries
    entry.wasted_bytes, entry.wire_bytes = account.wasted_bytes, account.wire_bytes
    entry.bytes_by_source = account.bytes_by_source
    entry.parts, entry.fallback = account.parts, account.fallback
    entry.phases = {name: _ms(ended_s) for name, ended_s in account.phases.items()}
    for name, source in account.sources.items():
        donor = entry.donors.setdefault(name, DonorEntry())
        donor.streams = source.streams
        donor.rtt_ms, donor.first_byte_ms, donor.last_byte_ms = (
            None if each is None else _ms(each)
            for each in (source.rtt_s, source.first_byte_s, source.last_byte_s)
        )


def _worker(run: Run, host: str, final_step: int) -> WorkerEntry:
    own = [each for each in run.histories if each.host == host]
    steps = [each.steps_as_member() for each in own]
    gaps_s = [b.at_s - a.at_s for each in steps for a, b in itertools.pairwise(each)]
    commits = [record for each in own for record in each.all(records.Committed)]
    measures = [record for each in own for record in each.all(records.Measured)]
    last_measures = [record for each in own for record in each.all(records.Measured)[-1:]]
    endings = (each.first(records.Ended) for each in own if each.first(records.Joined))
    errors = [each.reason for each in endings if each and each.how not in ("killed", "finished")]
    final = next((x for x in map(_final, own) if x and x.step == final_step), None)
    return WorkerEntry(
        host=host,
        steps=sum(map(len, steps)),
        max_pause_ms=_ms(max((each.max_pause_s for each in commits), default=0)),
        max_step_ms=_ms(max(gaps_s, default=0)),
        peak_rss_bytes=max((each.peak_rss_bytes for each in measures), default=0),
        final_step=final.step if final else None,
        final_digest=digest_of([final.probes.encode(), final.rest.encode()]) if final else None,
        error=errors[-1] if errors else None,
        reloads=sum(each.reloaded for each in commits),
        cpu_s=round(sum(each.trainer.cpu_s for each in last_measures), 2),
        sidecar_cpu_s=round(sum(each.sidecar.cpu_s for each in last_measures), 2),
        peak_descriptors=max(
            (each.trainer.descriptors + each.sidecar.descriptors for each in measures), default=0
        ),
    )


def _step(run: Run, step: int) -> StepEntry:
    at_ms, contributors = run.ms(timing.by_half(run, step)), run.applied[step][0][1].contributors
    return StepEntry(step, round(at_ms, 1), timing.members(run, step), len(contributors))


def _sync_s(run: Run, entry: StepEntry) -> float | None:
    """From the last contributor's offer until half of the members have begun to apply."""
    contributors = run.applied[entry.step][0][1].contributors
    began_s = timing.by_half(run, entry.step, lambda each: each.at_s - each.took_s)
    offers_s = [x.at_s for history, x in run.offered[entry.step] if history.host in contributors]
    return began_s - max(offers_s) if offers_s else None


def _final(history: History) -> records.Hashed | None:
    return next((each for each in history.all(records.Hashed) if each.occasion == "final"), None)


def _ms(duration_s: float) -> float:
    return round(1000 * duration_s, 1)
