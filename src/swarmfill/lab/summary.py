"""A report in a few lines of text."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterator

from swarmfill.lab.checker import Unjudged, Violation
from swarmfill.lab.report import JoinEntry, Report

MOST_ROWS = 30


def summary(report: Report) -> str:
    links = "" if report.shaping == "none" else f", {report.shaping} shaping"
    if report.tuned_hosts:
        links += f", {len(report.tuned_hosts)} tuned"
    title = f"{report.name}: {len(report.workers)} hosts, {report.state_bytes / 1e6:,g} MB{links}"
    parts = (
        [title, *caveats(report)],
        _joins(report.joins) if report.joins else (),
        _crowds(report),
        findings(report),
    )
    return "\n\n".join(filter(None, map("\n".join, parts)))


def verdict(violation: Violation) -> str:
    parts = [
        f"promise {violation.promise}" if violation.promise else "failure",
        violation.host,
        None if violation.step is None else f"step {violation.step}",
    ]
    return f"{', '.join(filter(None, parts))}: {violation.message}"


def doubt(unjudged: Unjudged) -> str:
    parts = [f"promise {unjudged.promise}" if unjudged.promise else "failure", unjudged.host]
    return (
        f"{', '.join(filter(None, parts))}: {figure(unjudged.worst)} {unjudged.measure}, "
        f"but {unjudged.reason}"
    )


def figure(value: float | None) -> str:
    return "-" if value is None else f"{value:,.0f}"


def caveats(report: Report) -> Iterator[str]:
    if report.shaping == "relay":
        yield "No network namespaces here: a relay shaped the links, which hides TCP slow start."
    if report.machine_limited:
        yield "This machine set the pace, so the times are worse than the links allow."


def findings(report: Report) -> Iterator[str]:
    workers = report.workers
    yield (
        f"{len(report.steps)} steps, median {figure(report.median_step_ms)} ms, "
        f"longest {figure(max(each.max_step_ms for each in workers))} ms, "
        f"{sum(each.contributors < each.members for each in report.steps)} short of a gradient."
    )
    yield (
        f"Longest pause {figure(max(each.max_pause_ms for each in workers))} ms. "
        f"Peak memory {figure(max(each.peak_rss_bytes for each in workers) / 1e6)} MB."
    )
    if report.lost_ms is not None:
        yield f"Joins cost the group {figure(report.lost_ms)} ms of training."
    finals = Counter((x.final_step, x.final_digest) for x in workers if x.final_digest)
    for (step, digest), count in finals.most_common():
        yield f"{count} of {len(workers)} hosts end step {step} with digest {digest}."
    yield from [f"{x.host} stopped: {x.error}" for x in workers if x.error][:MOST_ROWS]
    for violation in report.violations[:MOST_ROWS]:
        yield f"BROKEN {verdict(violation)}"
    yield from (f"UNJUDGED {doubt(each)}" for each in report.unjudged)
    if report.unjudged:
        yield f"{len(report.violations)} violations, and {len(report.unjudged)} unjudged."
    else:
        yield (
            f"{len(report.violations)} violations."
            if report.violations
            else "No promise was broken."
        )


def _crowds(report: Report) -> Iterator[str]:
    for crowd in report.crowds[:MOST_ROWS]:
        yield (
            f"The slowest of {len(crowd.hosts)} joins that began together took "
            f"{figure(crowd.last_join_ms)} ms. The links allow {figure(crowd.swarm_bound_ms)} ms, "
            f"or {figure(crowd.donors_bound_ms)} ms if only the donors send."
        )
    for region, count in report.uplink_bytes.items():
        yield f"The uplink of {region} brought in {count / report.state_bytes:.2f} times the state."


def _joins(joins: list[JoinEntry]) -> Iterator[str]:
    width = max(len("join"), *(len(each.host) for each in joins))
    titles = ["start ms", "transfer", "bound", "join", "contribute", "group lost"]
    titles += "retries", "waste %", "donors"
    yield f"{'join':{width}} {'outcome':10}" + "".join(f"{each:>11}" for each in titles)
    for join in joins[:MOST_ROWS]:
        times = join.start_ms, join.transfer_ms, join.bound_ms, join.join_ms, join.contribute_ms
        waste = 100 * join.wasted_bytes / max(1, sum(join.bytes_by_source.values()))
        donors = sum(map(bool, join.bytes_by_source.values()))
        cells = *map(figure, (*times, join.lost_ms)), join.retries, f"{waste:.1f}", donors
        yield f"{join.host:{width}} {join.outcome:10}" + "".join(f"{each:>11}" for each in cells)
        if join.outcome == "refused":
            yield f"  {join.reason}"
        if join.fallback:
            yield f"  It fell back to one part: {join.fallback}."
    times_ms = sorted(each.join_ms for each in joins if each.join_ms is not None)
    if len(joins) > 1 and times_ms:
        median, p95 = (times_ms[math.ceil(share * len(times_ms)) - 1] for share in (0.5, 0.95))
        yield (
            f"{len(times_ms)} of {len(joins)} committed: median {figure(median)} ms, "
            f"p95 {figure(p95)} ms, worst {figure(times_ms[-1])} ms."
        )
