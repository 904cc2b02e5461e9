"""A report as one page that needs no script and no other file."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from html import escape
from importlib import resources

from swarmfill.lab.page import charts
from swarmfill.lab.report import JoinEntry, Report
from swarmfill.lab.summary import caveats, doubt, figure, verdict

STEPS_KEY = "Joins are shaded blue. An orange step went without some member's gradient."
OPEN_JOINS = 8
"""Later joins are folded."""


def render(report: Report) -> str:
    style = resources.files(__name__).joinpath("style.css").read_text()
    return (
        '<!doctype html>\n<html lang="en"><meta charset="utf-8">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f"<title>{escape(report.name)}: Swarmfill lab</title><style>{style}</style>"
        f"<main>{''.join(_body(report))}</main></html>\n"
    )


def _body(report: Report) -> Iterator[str]:
    workers = report.workers
    yield f"<h1>{escape(report.name)}</h1>"
    yield f"<p>{len(workers)} hosts, {report.state_bytes / 1e6:,g} MB of state.</p>"
    yield from (f'<p class="caveat">{escape(each)}</p>' for each in caveats(report))
    committed = sum(each.outcome == "committed" for each in report.joins)
    yield _tiles(
        ("joins committed", f"{committed} of {len(report.joins)}"),
        ("median step", _ms(report.median_step_ms)),
        ("longest step", _ms(max((each.max_step_ms for each in workers), default=None))),
        ("longest donor pause", _ms(max((each.max_pause_ms for each in workers), default=None))),
        ("training lost to joins", _ms(report.lost_ms)),
        ("promises broken", str(len(report.violations))),
        ("checks not judged", str(len(report.unjudged))),
    )
    yield from (f'<p class="broken">{escape(verdict(each))}</p>' for each in report.violations)
    yield from (f'<p class="caveat">Not judged: {escape(doubt(x))}</p>' for x in report.unjudged)
    if len(report.steps) > 1:
        yield f"<section><h2>Step times</h2><p>{STEPS_KEY}</p>{charts.steps(report)}</section>"
    for index, join in enumerate(report.joins):
        yield f"<details{' open' * (index < OPEN_JOINS)}>{''.join(_join(report, join))}</details>"
    rows = (
        (
            each.host,
            *map(figure, (each.steps, each.max_step_ms, each.max_pause_ms, each.reloads)),
            *map(figure, (each.peak_rss_bytes / 1e6, each.final_step)),
            (each.final_digest or "-")[:12],
        )
        for each in workers
    )
    titles = "host, steps, longest step ms, pause ms, reloads, peak MB, final step, digest"
    yield f"<section><h2>Workers</h2>{_table(titles.split(', '), rows)}</section>"


def _join(report: Report, join: JoinEntry) -> Iterator[str]:
    kind = "standby" if join.standby else "join"
    took = "" if join.join_ms is None else f" in {_ms(join.join_ms)}"
    yield f"<summary><h2>{escape(join.host)}: {kind} {join.outcome}{took}</h2></summary>"
    if join.reason:
        yield f"<p>{escape(join.reason)}</p>"
    if join.start_ms is None:
        yield "<p>It was never called.</p>"
        return
    times = {
        "Called at": join.start_ms,
        "Physical bound": join.bound_ms,
        "Transfer": join.transfer_ms,
        "First gradient used after": join.contribute_ms,
        "Cost the group": join.lost_ms,
    }
    reached = " ".join(f"{label} {_ms(each)}." for label, each in times.items() if each is not None)
    yield (
        f"<p>{reached}<br>{join.wire_bytes / 1e6:,.1f} MB on the wire, "
        f"{join.wasted_bytes / 1e6:,.1f} MB wasted. Retries: {join.retries}.</p>"
    )
    yield charts.join(report, join, join.start_ms)
    key = (
        f'<span><i class="{style}"></i>{escape(name)} {_ms(ended_ms - began_ms)}</span>'
        for name, style, (began_ms, ended_ms) in charts.phases(join)
    )
    yield f'<p class="key">{"".join(key)}<span>A thicker band is a higher rate.</span></p>'


def _tiles(*tiles: tuple[str, str]) -> str:
    cells = "".join(f"<div><b>{value}</b>{label}</div>" for label, value in tiles)
    return f'<div class="tiles">{cells}</div>'


def _table(titles: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    def row(tag: str, cells: Sequence[str]) -> str:
        return f"<tr>{''.join(f'<{tag}>{escape(each)}</{tag}>' for each in cells)}</tr>"

    return f"<table>{row('th', titles)}{''.join(row('td', each) for each in rows)}</table>"


def _ms(value: float | None) -> str:
    return "-" if value is None else f"{figure(value)} ms"
