"""Draws the comparison's plots beside its results.

python -m benchmarks.comparison.plots results.json
"""

import sys
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

from benchmarks.comparison.results import AUTOMATIC, BOUND, JOINS, SHARDS, TRANSFERS, Cell, Results

OURS, VARIANT, PEER = "#1f6feb", "#9ec2f7", "#8b949e"


def colour(row: str) -> str:
    return OURS if row.startswith("Swarmfill") else VARIANT if row.startswith("...") else PEER


def bars(rows: dict[str, dict[str, Cell]], title: str) -> Figure:
    bounds = rows.pop(BOUND, {})
    courses = list(dict.fromkeys(name for row in rows.values() for name in row))
    figure = Figure((2.6 + 2.3 * len(courses), 1.3 + 0.32 * len(rows)), layout="constrained")
    panels = figure.subplots(1, len(courses), sharey=True, squeeze=False)[0]
    for axes, course in zip(panels, courses, strict=True):
        for place, (name, row) in enumerate(rows.items()):
            cell = row.get(course)
            if cell is None or not cell.times_ms:
                axes.text(0, place, f" {cell or 'skipped'}", va="center", color=PEER, size=8)
                continue
            median_s, worst_s = cell.median_ms / 1000, max(cell.times_ms) / 1000
            axes.barh(place, median_s, color=colour(name))
            axes.plot([median_s, worst_s], [place, place], color="black", linewidth=0.8)
            axes.text(worst_s, place, f" {median_s:.2f}", va="center", size=8)
        if course in bounds and bounds[course].times_ms:
            axes.axvline(bounds[course].median_ms / 1000, color="#cf222e", linestyle=":")
        axes.set(title=course, xlim=(0, axes.get_xlim()[1] * 1.22))
        axes.set_yticks(range(len(rows)), list(rows))
        axes.spines[["top", "right"]].set_visible(False)
    panels[0].set_ylim(len(rows) - 0.4, -0.6)
    legend = "median, with a line to the worst run" + "; dotted: the physical bound" * bool(bounds)
    figure.supxlabel(f"{title} of 300 MB (eighth: 3 GB), in seconds: {legend}", size=10)
    return figure


def shards(rows: dict[str, dict[str, Cell]], title: str) -> Figure:
    figure = Figure((7, 3.8), layout="constrained")
    axes: Any = figure.subplots()
    automatic = rows.pop(AUTOMATIC, {})
    for column, shade in ("join_ms", OURS), ("transfer_ms", PEER):
        cells = {int(x.replace(",", "")): row[column] for x, row in rows.items()}
        cells = {count: cell for count, cell in cells.items() if cell.times_ms}
        times_ms = [cell.times_ms for cell in cells.values()]
        axes.plot(list(cells), [x.median_ms for x in cells.values()], "o-", c=shade, label=column)
        spread = [min(x) for x in times_ms], [max(x) for x in times_ms]
        axes.fill_between(list(cells), *spread, color=shade, alpha=0.15, linewidth=0)
        if column in automatic and automatic[column].times_ms:
            label = f"{column}, {AUTOMATIC}"
            axes.axhline(automatic[column].median_ms, color=shade, linestyle="--", label=label)
    axes.set(title=title, xscale="log", xlabel="shards in 300 MB", ylabel="median and range, ms")
    axes.set_ylim(0)
    axes.xaxis.set(major_formatter=StrMethodFormatter("{x:,.0f}"), minor_formatter=NullFormatter())
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    return figure


def main(path: Path) -> None:
    results = Results.load(path)
    plots = [("joins", bars, JOINS), ("transfers", bars, TRANSFERS), ("shards", shards, SHARDS)]
    for name, draw, title in plots:
        if rows := results.table(title):
            draw(rows, title).savefig(path.with_name(f"bench-{name}.png"), dpi=110)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
