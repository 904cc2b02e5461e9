"""Times Swarmfill beside its peers, on the same links and with the same bytes.

    python -m benchmarks.comparison.compare --install

Each setting of a contender runs once, and its best is then repeated. A peer that is not installed
is skipped. Tables go to standard output, and with the plots to --output. Exits 1 if a run of
Swarmfill failed.
"""

import argparse
import contextlib
import itertools
import os
import platform
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from threading import Barrier
from typing import Any

from benchmarks.comparison import field, trial
from benchmarks.comparison.field import Contender
from benchmarks.comparison.public_api import SCENARIOS, PublicApi, fits
from benchmarks.comparison.results import JOINS, TRANSFERS, Cell, Results
from benchmarks.join import joins
from swarmfill.errors import SwarmfillError
from swarmfill.lab import scenario
from swarmfill.lab.network import open_network

COURSES = ["mixed", "far", "long", "straggler", "eighth"]
LARGE_BYTES = 1_000_000_000
PARTS = ["joins", "transfer", "peers", "shards", "sizes"]
LIGHT_GBPS = 2  # On links this slow a trial needs about one core, so several run at once.
CORES_PER_LIGHT_TRIAL = 4


@dataclass
class Heat:
    contender: Contender
    setting: dict[str, Any]
    cell: Cell
    outcome: trial.Outcome | None = None

    @property
    def label(self) -> str:
        return ", ".join(f"{name} {value}" for name, value in self.setting.items())

    def record(self) -> None:
        if self.outcome:
            self.cell.times_ms.append(self.outcome.ms)
            self.cell.machine_limited += self.outcome.machine_limited
            self.cell.setting = self.label if len(self.contender.settings) > 1 else ""


class Race:
    """All the contenders on one course."""

    def __init__(self, course: trial.Course, options: argparse.Namespace) -> None:
        self._course, self._options = course, options
        table, join = course.scenario.link_table(), course.join
        gbps = sum(table[scenario.pair(join.host, name)].gbps for name in join.neighbors)
        room = len(os.sched_getaffinity(0)) // CORES_PER_LIGHT_TRIAL
        self._width = max(1, room) if gbps < LIGHT_GBPS else 1

    def run(self, contenders: Sequence[Contender], results: Results) -> None:
        tries = []
        for each in contenders:
            table = JOINS if each is field.TORCHFT_JOIN else TRANSFERS
            cell = results.cell(table, each.title, self._course.scenario.name)
            if self._options.slow or not (each.one_donor and self._course.events):
                tries.append([Heat(each, setting, cell) for setting in each.settings])
        self._run_all([heat for heats in tries for heat in heats])
        finished = [[heat for heat in heats if heat.outcome] for heats in tries]
        best = [min(x, key=lambda heat: heat.outcome.ms) for x in finished if x]
        more = [Heat(x.contender, x.setting, x.cell) for x in best * (self._options.repeats - 1)]
        self._run_all(more)
        for heat in best + more:
            heat.record()

    def _run_all(self, heats: list[Heat]) -> None:
        for first in range(0, len(heats), self._width):
            with joins.alone(self._options.lock), ThreadPoolExecutor(self._width) as pool:
                together = heats[first : first + self._width]
                list(pool.map(self._run, together, itertools.repeat(Barrier(len(together)))))

    def _run(self, heat: Heat, start: Barrier) -> None:
        each = heat.contender
        argv = each.argv(self._options.peers)
        try:
            heat.outcome = trial.run(self._course, argv, heat.setting, each.one_donor, start)
            news = f"{heat.outcome.ms:,.0f} ms"
        except joins.RunFailed as error:
            heat.cell.failures.append(news := str(error))
        print(f"{heat.cell.column}, {each.title} ({heat.label}): {news}", file=sys.stderr)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--install", action="store_true", help="first install the Python peers and matplotlib")
    add("--peers", type=Path, default=trial.ROOT / ".venv-peers", help="their own environment")
    add("--output", type=Path, default=trial.ROOT / "build" / "bench", metavar="FOLDER")
    add("--courses", nargs="+", choices=COURSES, default=COURSES)
    add("--parts", nargs="+", choices=PARTS, default=PARTS)
    add("--hosts", choices=["stock", "tuned"], default="stock", help="for every contender")
    add("--only", default="", metavar="TEXT", help="only contenders with this in their title")
    add("--repeats", type=int, choices=range(1, 100), default=3, metavar="N")
    add("--slow", action="store_true", help="also single-donor tools on straggler: 2 minutes a run")
    add("--update", action="store_true", help="keep the saved results that are not measured again")
    add("--lock", type=Path, metavar="FILE", help="hold this file's lock during each timing")
    return parser.parse_args()


def present(options: argparse.Namespace) -> list[Contender]:
    found = []
    for each in field.FIELD:
        if ("transfer" if each.program == "own" else "peers") not in options.parts:
            continue
        if reason := each.missing(options.peers):
            print(f"Skipping {each.title}: {reason}.", file=sys.stderr)
        elif options.only in each.title:
            found.append(each)
    return found


def measure(options: argparse.Namespace, results: Results) -> None:
    api = PublicApi(results, options.repeats, options.lock, options.hosts)
    contenders = present(options)
    for name in options.courses:
        given = scenario.load(SCENARIOS / f"{name}.json")
        large = given.state_bytes > LARGE_BYTES
        if large and not fits(name, len(given.hosts) * given.state_bytes):
            continue
        if "joins" in options.parts:
            api.course(name)
        if entered := [each for each in contenders if each.large or not large]:
            with trial.Course.open(given, options.hosts) as course:
                Race(course, options).run(entered, results)
    if "shards" in options.parts:
        api.shard_counts()
    if "sizes" in options.parts:
        api.sizes()


def publish(options: argparse.Namespace, results: Results) -> None:
    print(results.markdown())
    (options.output / "results.md").write_text(results.markdown())
    results.save(saved := options.output.absolute() / "results.json")
    if field.has_package(options.peers, "matplotlib"):
        plot = [field.python_of(options.peers), "-m", "benchmarks.comparison.plots", str(saved)]
        subprocess.run(plot, cwd=trial.ROOT, check=True)
    else:
        print("Skipping the plots: add matplotlib with --install.", file=sys.stderr)
    print(f"Saved in {options.output}.", file=sys.stderr)


def main() -> int:
    options = parse_arguments()
    options.output.mkdir(parents=True, exist_ok=True)
    open_network(scenario.load(SCENARIOS / "mixed.json"), "packet").close()  # No relay will do.
    if options.install:
        field.install(options.peers)
    cores = len(os.sched_getaffinity(0))
    machine = f"{cores} cores, {platform.machine()}, Linux {platform.release()}"
    results = Results(f"{machine}, {options.hosts} hosts")
    if options.update:
        results.cells = Results.load(options.output / "results.json").cells
    with contextlib.ExitStack() as stack:
        stack.callback(publish, options, results)  # An interrupted run keeps what it measured.
        measure(options, results)
    peers = {each.title for each in field.FIELD if each.program != "own"}
    return int(any(cell.failures for cell in results.cells if cell.row not in peers))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (OSError, SwarmfillError) as error:
        sys.exit(f"Cannot run the benchmark: {error}")
