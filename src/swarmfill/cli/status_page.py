"""Lays out what `swarmfill status` prints."""

from __future__ import annotations

import time
from collections import Counter
from collections.abc import Iterator, Sequence

from rich.console import Group, RenderableType
from rich.filesize import decimal
from rich.table import Table

from swarmfill.cli.options import plain
from swarmfill.group.events import Stage
from swarmfill.group.leader import voters
from swarmfill.group.members.change_log import REASONS
from swarmfill.group.node.status import GroupStatus
from swarmfill.ops.overview import Overview, Sum
from swarmfill.ops.report import Meters, Report
from swarmfill.ops.trust import expiry_warning

_DEPARTURES, _DONORS, _SOURCES = 8, 4, 16
_GBPS = 125e6
_IDLE_S = 3.0
_STAGES = {
    Stage.NONE: "",
    Stage.DRAINING: "the trainers send what they have trained, and take no further batch",
    Stage.DRAINED: "the run ends once its last step is vouched for, and a member can keep a copy",
    Stage.ENDED: "the run has ended, and its members save their copies",
}


def render(seen: Overview) -> RenderableType:
    """The longest table comes last, since a watch shows only what fits the screen."""
    tables = filter(
        None, [_labs(seen), _sources(seen), _departures(seen), _joins(seen), _workers(seen)]
    )
    return Group(_facts(seen), *(Group("", each) for each in tables))


def _facts(seen: Overview) -> Table:
    group = seen.group
    facts = Table.grid(padding=(0, 2))
    facts.add_column(style="bold", no_wrap=True)
    facts.add_column(overflow="fold")
    regions = Counter(member.region for member in group.members)
    lagging = [member.name for member in group.members if member.lagging]
    names = {member.name for member in group.members}
    slow = [name + " (stands aside)" * (name not in names) for name in group.slow_links]
    ages = {each.name: f" (for {each.unready_s or 0:.0f} s)" for each in group.learners}
    joining = [name + ages.get(name, "") for name in seen.joining]
    reports = list(filter(None, seen.workers.values()))
    ends = [(seen.expires_at_s, seen.name), *((x.expires_at_s, x.name) for x in reports)]
    silent = [name for name, each in seen.workers.items() if not (each or name in seen.refused)]
    first_end_s, first_to_end = min(ends)
    for label, text, style in [
        ("asked", seen.name + ("" if group.member else " (not a member)"), ""),
        ("run", group.run[:16] or "none yet, so this worker cannot say whether it trains", ""),
        (seen.unit, str(group.step), ""),
        *_training(seen),
        (f"no {seen.unit} for", f"{group.idle_s:.0f} s" * (group.idle_s > _IDLE_S), "yellow"),
        ("stopped", group.stalled, "bold red"),
        ("handover", _STAGES[group.handover], "yellow"),
        ("members", str(len(group.members)), ""),
        ("regions", ", ".join(f"{name} ({count})" for name, count in regions.most_common()), ""),
        ("lagging", ", ".join(lagging) or "nobody", "yellow" if lagging else ""),
        ("slow link", ", ".join(slow), "yellow"),
        ("broken route", ", ".join(f"{a} to {b}" for a, b in group.apart), "yellow"),
        ("held back", ", ".join(each.name for each in reports if each.held_back), "yellow"),
        ("no answer", ", ".join(silent), "yellow"),
        *(("refused", f"{name}: {why}", "bold red") for name, why in seen.refused.items()),
        ("joining", ", ".join(joining) or "nobody", ""),
        ("standing by", ", ".join(seen.standbys), ""),
        ("observing", ", ".join(seen.observers), ""),
        ("stable", ", ".join(each.name for each in group.members if each.stable), ""),
        ("not dialable", ", ".join(each.name for each in group.members if each.undialable), ""),
        ("revoked", ", ".join(seen.revoked), ""),
        ("warning", expiry_warning(first_to_end, first_end_s, time.time()), "yellow"),
        ("warning", _weakness(group), "yellow"),
        ("warning", _lost_seats(group), "yellow"),
    ]:
        if text:
            facts.add_row(plain(label), plain(text, style))
    return facts


def _training(seen: Overview) -> Iterator[tuple[str, str, str]]:
    if seen.training_step is not None:
        rate, share = _short(seen.total.tokens_per_s), seen.total.training_share
        yield "trainers' step", str(seen.training_step), ""
        yield "loss", "" if seen.loss is None else f"{seen.loss:.4g}", ""
        yield "rate", f"{rate} {_unit(seen)}/s, with {share:.0%} of the time spent training", ""
    meters = [each.meters for each in seen.workers.values() if each and each.meters]
    if latest := max(meters, key=lambda each: each.step, default=None):
        counts = (latest.samples_used, "samples"), (latest.tokens_used, _unit(seen))
        yield "used", ", ".join(f"{_short(count)} {unit}" for count, unit in counts if count), ""
        yield "dealt", f"{latest.samples_dealt:,} samples" if latest.samples_dealt else "", ""
        late = f"The schedule will end when {latest.late_share:.0%} of the data is left."
        yield "warning", late if latest.late_share else "", "yellow"
    unread = [each for each in seen.sources if each.workers == 0 and each.is_open]
    waits = len(unread) == sum(each.is_open for each in seen.sources)
    text = ", ".join(f"{each.name} (in {' and '.join(each.labs)})" for each in unread)
    if unread and waits:
        text += ". Only that is left: start a worker there, or drop it at a handover."
    yield "no reader for", text, "bold red" if waits else "yellow"


def _weakness(group: GroupStatus) -> str:
    if not group.single_point:
        return ""
    alone = sum(not member.undialable for member in group.members) == 1
    why = "member that all the others can dial" if alone else "voter"
    return f"{group.single_point} is a single point of failure: it is the only {why}."


def _lost_seats(group: GroupStatus) -> str:
    stable = [each for each in group.members if each.stable]
    voting = [each for each in group.members if each.voter]
    are_stable = len(stable) >= voters.LEAST_STABLE and all(each.stable for each in voting)
    pool = stable if are_stable else group.members
    slow = [each.name for each in pool if each.name in group.slow_links and not each.voter]
    if not slow or len(voting) >= voters.seats(len(pool)):
        return ""
    return (
        f"The run survives the death of only {(len(voting) - 1) // 2} of its {len(voting)} voters, "
        f"since the updates do not reach {', '.join(slow)} in time."
    )


def _labs(seen: Overview) -> Table | None:
    rows = [[lab or "-", str(each.workers), *_work(each)] for lab, each in seen.labs.items()]
    return _table(["lab", "workers", *_work_headings(seen)], rows if any(seen.labs) else [])


def _sources(seen: Overview) -> Table | None:
    """Those that are furthest from their weights come first."""
    ranked = sorted(seen.sources, key=lambda each: (-abs(each.share - each.weight), -each.weight))
    rows = [
        [
            *(each.name, f"{each.weight:.1%}", f"{each.share:.1%}", _short(max(each.behind, 0))),
            *(_short(each.samples), f"{each.epochs:.2f}", ", ".join(each.labs) or "all"),
            "all" if each.workers is None else str(each.workers),
        ]
        for each in ranked[:_SOURCES]
    ]
    rows += [[f"{len(ranked) - _SOURCES} more"]] * (len(ranked) > _SOURCES)
    headings = ["source", "weight", "lately", "behind", "samples", "epochs", "labs", "workers"]
    return _table(headings, rows)


def _departures(seen: Overview) -> Table | None:
    rows = [
        [each.name, str(each.step), _ago(each.ago_s), REASONS[each.reason]]
        for each in reversed(seen.group.departures[-_DEPARTURES:])
    ]
    return _table(["went", "after", "ago", "why"], rows)


def _joins(seen: Overview) -> Table | None:
    rows = []
    for name, join in seen.joins.items():
        donors = Counter(join.donors).most_common(_DONORS)
        named = [f"{donor} {decimal(size)}" for donor, size in donors]
        named += [f"{len(join.donors) - _DONORS} more"] * (len(join.donors) > _DONORS)
        phases = " + ".join(f"{phase} {seconds:.2f}" for phase, seconds in join.phases_s.items())
        rows.append([name, str(join.step), f"{join.join_s:.2f} = {phases}", ", ".join(named)])
    return _table(["joined", "at", "seconds", "donors"], rows)


def _workers(seen: Overview) -> Table | None:
    group, rows = seen.group, []
    for member in sorted(group.members, key=lambda each: (each.rank is None, each.rank, each.name)):
        role = "proposer" if member.name == group.proposer else "voter" if member.voter else ""
        rank = "-" if member.rank is None else str(member.rank)
        report = seen.workers[member.name]
        own = [report.release, *_work(report.meters), _link(report)] if report else []
        rows.append(
            [rank, member.name, member.region, member.address.partition("#")[0], role, *own]
        )
    known = ["rank", "name", "region", "address", "role", "release"]
    return _table([*known, *_work_headings(seen), "Gbps up/down"], rows)


def _unit(seen: Overview) -> str:
    """A program that gives `commit` no weight counts one for each batch."""
    return "tokens" if seen.total.tokens > seen.total.steps else "batches"


def _work_headings(seen: Overview) -> list[str]:
    return [f"{_unit(seen)}/s", "training", _unit(seen), "loss (peak)", "norm (peak)", "lr"]


def _work(work: Meters | Sum | None) -> list[str]:
    if not work or work.training_share is None:
        return ["-"] * 6
    own = work.learning
    return [
        *(_short(work.tokens_per_s), f"{work.training_share:.0%}", _short(work.tokens)),
        _with_peak(own.loss, own.peak_loss),
        _with_peak(own.gradient_norm, own.peak_gradient_norm),
        "-" if own.rate is None else f"{own.rate:.3g}",
    ]


def _with_peak(value: float | None, peak: float | None) -> str:
    return "-" if value is None or peak is None else f"{value:.3g} ({peak:.3g})"


def _link(report: Report) -> str:
    rates = report.up_bytes_per_s, report.down_bytes_per_s
    return "/".join(f"{rate / _GBPS:.3g}" if rate else "-" for rate in rates)


def _short(number: float) -> str:
    for prefix in ("", "k", "M", "G"):
        if number < 999.5:
            return f"{number:.3g}{prefix}"
        number /= 1000
    return f"{number:.3g}T"


def _ago(seconds: float) -> str:
    for unit, length_s in (("d", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.0f} {unit}"
    return f"{seconds:.0f} s"


def _table(headings: Sequence[str], rows: Sequence[Sequence[str]]) -> Table | None:
    table = Table(box=None, pad_edge=False)
    for heading in headings:
        table.add_column(heading, overflow="fold")
    for row in rows:
        table.add_row(*map(plain, row))
    return table if rows else None
