"""Swarmfill's whole joins, through `swarmfill lab run`, whose checker hashes every byte."""

import json
import sys
from pathlib import Path

from benchmarks.comparison.results import (
    AUTOMATIC,
    BOUND,
    JOINS,
    SHARDS,
    SIZES,
    TRANSFERS,
    Cell,
    Results,
)
from benchmarks.join import joins
from benchmarks.join.joins import Json
from swarmfill.lab import machine

SCENARIOS = Path(__file__).parents[2] / "scenarios"
SHARD_COUNTS = 1, 8, 64, 512, 4096, 32_768, 200_000, None
STATE_SIZES = {"10 MB": 10_000_000, "300 MB": 300_000_000, "6 GB": 6_000_000_000}
STATE_COPIES = 5  # three donors, the joiner, and their pools


class PublicApi:
    def __init__(self, results: Results, repeats: int, lock: Path | None, hosts: str) -> None:
        self._results, self._repeats, self._lock, self._hosts = results, repeats, lock, hosts

    def course(self, name: str) -> None:
        cell = self._results.cell
        cells = {
            "bound_ms": cell(TRANSFERS, BOUND, name),
            "transfer_ms": cell(TRANSFERS, "Swarmfill, within its join", name),
            "join_ms": cell(JOINS, "Swarmfill", name),
        }
        self._measure(_read(name), cells)

    def shard_counts(self) -> None:
        for count in SHARD_COUNTS:
            scenario, row = _read("mixed"), f"{count:,}" if count else AUTOMATIC
            scenario["parts"] = False  # A forced count pulls at one step, so the last row must too.
            for event in scenario["events"]:
                event["shards"] = count
            names = "transfer_ms", "join_ms"
            self._measure(scenario, {x: self._results.cell(SHARDS, row, x) for x in names})

    def sizes(self) -> None:
        for label, state_bytes in STATE_SIZES.items():
            for dense in False, True:
                row = label + ", dense" * dense
                names = "bound_ms", "transfer_ms", "join_ms"
                cells = {name: self._results.cell(SIZES, row, name) for name in names}
                if fits(row, STATE_COPIES * state_bytes):
                    self._measure(_three_donors(state_bytes, dense), cells)

    def _measure(self, scenario: Json, cells: dict[str, Cell]) -> None:
        """Runs the scenario until it has made the wanted number of joins."""
        each_run = sum(event["do"] == "join" for event in scenario["events"])
        for _ in range(0, self._repeats, each_run):
            try:
                with joins.alone(self._lock):
                    report = joins.play(joins.default_executable(), scenario, self._hosts)
            except joins.RunFailed as error:
                cells["join_ms"].failures.append(str(error))
                continue
            cells["join_ms"].failures += joins.troubles(report)
            for name, cell in cells.items():
                cell.times_ms += [x[name] for x in report["joins"] if x[name] is not None]
                cell.machine_limited += report["machine_limited"] and name != "bound_ms"
        last = cells["join_ms"]
        print(f"{last.row}, {last.column}: {last}", file=sys.stderr)


def _read(name: str) -> Json:
    return dict(json.loads((SCENARIOS / f"{name}.json").read_text()))


def _three_donors(state_bytes: int, dense: bool) -> Json:
    """One join from the three best of the mixed links, so that 6 GB fits one machine."""
    scenario, donors = _read("mixed"), ["w0", "w1", "w2"]
    kept = {*donors, "j0"}
    at_ms = 1500 + state_bytes / 2e6
    return scenario | {
        "state_bytes": state_bytes,
        "dense": dense,
        "duration_ms": at_ms + 2500 + state_bytes / 1e6,
        "hosts": [host for host in scenario["hosts"] if host["name"] in kept],
        "links": [link for link in scenario["links"] if {link["a"], link["b"]} <= kept],
        "events": [{"at_ms": at_ms, "do": "join", "host": "j0", "neighbors": donors}],
    }


def fits(title: str, needed_bytes: int) -> bool:
    """Says so if it does not."""
    if needed_bytes > machine.free_memory_bytes():
        print(f"Skipping {title}: it needs {needed_bytes / 1e9:.0f} GB.", file=sys.stderr)
        return False
    return True
