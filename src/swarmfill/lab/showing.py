"""The demo on a terminal: a bar for each donor, and the join beside what the links allow."""

from __future__ import annotations

from pathlib import Path

from rich import progress as bars
from rich.console import Console
from rich.table import Table

from swarmfill.lab import demo, machine
from swarmfill.lab.bound import bound_ms
from swarmfill.lab.cast import Options
from swarmfill.lab.director import play
from swarmfill.lab.history import Applied, Joined, Progressed, Record
from swarmfill.lab.model import cores
from swarmfill.lab.origin import Stored
from swarmfill.lab.report import Report, report_of
from swarmfill.lab.scenario import Scenario
from swarmfill.lab.summary import caveats, figure, findings


def show(state_file: Path | None) -> Report:
    console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)
    places = Stored(str(state_file)).places if state_file else None
    free_bytes = machine.free_memory_bytes()
    scenario, scaled_down = demo.plan(
        cores(), free_bytes, (places[-1].end, len(places)) if places else None
    )
    shape = f"tensors from {state_file.name}" if state_file else "parts, and sync one at each step"
    console.print(
        f"{len(scenario.links)} workers train on {scenario.state_bytes / 1e6:,.0f} MB in "
        f"{scenario.tensor_count} {shape}.\nA new one joins from all of them at once.",
        style="bold",
    )
    if scaled_down:
        console.print(
            f"Scaled down to fit {cores()} cores and {free_bytes / 1e9:.1f} GB of memory."
        )
    console.print()
    view = _Bars(scenario, console)
    with view.progress:
        run = play(scenario, Options(state_file=state_file, watch=view.watch, until=demo.is_over))
    report = report_of(run)
    console.print()
    console.print(_comparison(scenario, report))
    console.print()
    for line in (*caveats(report), *findings(report)):
        console.print(line)
    return report


class _Bars:
    def __init__(self, scenario: Scenario, console: Console) -> None:
        self.progress = bars.Progress(
            bars.TextColumn("{task.description}"),
            bars.BarColumn(bar_width=30),
            bars.TextColumn("{task.fields[note]}"),
            console=console,
            refresh_per_second=20,
        )
        total_gbps = sum(link.gbps for link in scenario.links)
        self._shares = {link.b: link.gbps / total_gbps for link in scenario.links}
        self._donors = {
            link.b: self.progress.add_task(
                f"{link.b:9}{1000 * link.gbps:4.0f} Mbps {link.rtt_ms:3.0f} ms", note=""
            )
            for link in scenario.links
        }
        self._whole = self.progress.add_task(demo.JOINER, note="waiting")
        self._group = self.progress.add_task("the group", total=None, note="starting")

    def watch(self, host: str, record: Record) -> None:
        update = self.progress.update
        if isinstance(record, Progressed):
            left = record.total_bytes - record.verified_bytes
            for name, task in self._donors.items():
                # A donor's part is settled only at the end. Until then, expect its link's share.
                sent = record.bytes_by_source.get(name, 0)
                total = max(1, sent + left * self._shares[name])
                update(task, completed=sent, total=total, note=f"{sent / 1e6:6.1f} MB")
            note = f"{record.verified_bytes / 1e6:6.1f} MB verified"
            update(
                self._whole, completed=record.verified_bytes, total=record.total_bytes, note=note
            )
        elif isinstance(record, Joined) and host == demo.JOINER:
            update(self._whole, note=f"a member from step {record.step}")
        elif isinstance(record, Applied) and host == next(iter(self._donors)):
            update(self._group, note=f"step {record.step}, {len(record.contributors)} gradients")


def _comparison(scenario: Scenario, report: Report) -> Table:
    (join,) = report.joins
    alone_ms, best = min(
        (bound_ms(scenario, demo.JOINER, [link.b], 0, []) or float("inf"), link.b)
        for link in scenario.links
    )
    table = Table("", "ms", "against the bound", box=None, pad_edge=False)
    for column in table.columns[1:]:
        column.justify = "right"
    for label, took_ms in (
        ("Physical bound: every link full, uncompressed", join.bound_ms),
        ("Swarmfill's transfer, encrypted and verified", join.transfer_ms),
        (f"Swarmfill's whole join ({join.outcome})", join.join_ms),
        (f"The best single link ({best}), at its full rate", alone_ms),
    ):
        ratio = f"{took_ms / join.bound_ms:.2f} x" if took_ms and join.bound_ms else "-"
        table.add_row(label, figure(took_ms), ratio)
    return table
