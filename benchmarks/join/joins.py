"""Times joins through `swarmfill lab run`, on scenario files or on generated scenarios.

    python benchmarks/join/joins.py scenarios/mixed.json scenarios/far.json
    python benchmarks/join/joins.py --generated 10 --generate-options "--churn 0.8"

It needs only the standard library, so `--swarmfill` can name the executable of any version. The
last line is the headline. It exits 1 if a promise was broken or a join did not commit.
"""

import argparse
import contextlib
import fcntl
import json
import math
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]
HEADLINES = [f"{a}_{b}" for a in ("p95", "median") for b in ("join_ms", "transfer_ms")]


class RunFailed(Exception):
    pass


def default_executable() -> str:
    return shutil.which("swarmfill", path=Path(sys.executable).parent) or "swarmfill"


@contextlib.contextmanager
def alone(lock: Path | None) -> Iterator[None]:
    """Takes turns with others who time things on this machine."""
    with contextlib.ExitStack() as stack:
        if lock:
            fcntl.flock(stack.enter_context(lock.open("a")), fcntl.LOCK_EX)
        yield


def play(
    executable: str, scenario: Json, hosts: str | None = None, more: Sequence[str] = ()
) -> Json:
    """The report of one run, with the scenario's state size added to each join."""
    with tempfile.TemporaryDirectory() as folder:
        given, written = Path(folder, "scenario.json"), Path(folder, "report.json")
        given.write_text(json.dumps(scenario))
        argv = [executable, "lab", "run", str(given), "--json", str(written)]
        argv += ["--hosts", hosts] if hosts else []  # Older versions lack the option.
        finished = subprocess.run([*argv, *more], capture_output=True, text=True)
        if not written.exists():
            raise RunFailed(f"exit {finished.returncode}: {finished.stderr[-2000:].strip()}")
        report: Json = json.loads(written.read_text())
    for join in report["joins"]:
        join["state_bytes"] = scenario["state_bytes"]
    return report


def p95(values: Sequence[float]) -> float:
    """By nearest rank, so it is a time that was measured."""
    return sorted(values)[math.ceil(0.95 * len(values)) - 1]


def measures(reports: Sequence[Json]) -> dict[str, list[float]]:
    """A time that a join never reached counts as infinite, so that failing cannot improve it."""
    joins = [join for report in reports for join in report["joins"]]
    workers = [worker for report in reports for worker in report["workers"]]
    times = {
        name: [math.inf if join[name] is None else join[name] for join in joins]
        for name in ("bound_ms", "transfer_ms", "join_ms", "contribute_ms")
    }
    return times | {
        "waste_percent": [100 * join["wasted_bytes"] / join["state_bytes"] for join in joins],
        "lost_ms": [join["lost_ms"] for join in joins if join.get("lost_ms") is not None],
        "retries": [join["retries"] for join in joins],
        "max_pause_ms": [worker["max_pause_ms"] for worker in workers],
        "max_step_ms": [worker["max_step_ms"] for worker in workers],
    }


def troubles(report: Json) -> list[str]:
    failed = [x for x in report["joins"] if x["outcome"] != "committed"]
    return [f"violation: {each}" for each in report["violations"]] + [
        f"{join['host']} {join['outcome']}: {join.get('reason')}" for join in failed
    ]


def show(title: str, reports: Sequence[Json]) -> None:
    limited = sum(report["machine_limited"] for report in reports)
    shaping = ", ".join(sorted({report["shaping"] for report in reports}))
    joins = sum(len(report["joins"]) for report in reports)
    print(f"\n{title}: {joins} joins, {len(reports)} runs ({limited} machine-limited), {shaping}")
    print(f"{'':16}{'median':>10}{'p95':>10}{'worst':>10}")
    for name, values in measures(reports).items():
        if values:
            row = statistics.median(values), p95(values), max(values)
            print(f"{name:16}" + "".join(f"{value:10.1f}" for value in row), flush=True)


def show_briefly(title: str, reports: Sequence[Json]) -> None:
    rows = {name: values for name, values in measures(reports).items() if values}
    cells = (
        f"{name.rpartition('_')[0]} {statistics.median(rows[name]):.0f}/{p95(rows[name]):.0f}"
        for name in rows
        if name not in ("contribute_ms", "retries")
    )
    print(Path(title).stem, *cells, flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("scenarios", nargs="*", type=Path, metavar="SCENARIO")
    add("--generated", type=int, default=0, metavar="N", help="also draw N scenarios of 10 joins")
    add("--first-seed", type=int, default=1)
    add("--generate-options", default="", metavar="TEXT", help="for `swarmfill lab generate`")
    add("--repeats", type=int, default=1, help="runs of each scenario")
    add("--swarmfill", default=default_executable(), metavar="PATH", help="the version to time")
    add("--hosts", metavar="WHICH", help="for `swarmfill lab run`: stock, tuned or mixed")
    add("--run-options", default="", metavar="TEXT", help="more, such as '--prepare-ms 2000'")
    add("--headline", choices=HEADLINES, default=HEADLINES[0])
    add("--brief", action="store_true", help="one line for each scenario: median/p95")
    add("--keep", type=Path, metavar="FOLDER", help="save each run's report here")
    add("--lock", type=Path, metavar="FILE", help="hold this file's lock during each run")
    options = parser.parse_args()
    if options.repeats < 1 or not (options.scenarios or options.generated > 0):
        parser.error("nothing to run: name a scenario file, or use --generated")
    return options


def load_groups(options: argparse.Namespace) -> dict[str, list[Json]]:
    groups = {str(path): [json.loads(path.read_bytes())] for path in options.scenarios}
    draw = [options.swarmfill, "lab", "generate", *shlex.split(options.generate_options), "--seed"]
    for seed in range(options.first_seed, options.first_seed + options.generated):
        drawn = json.loads(subprocess.check_output([*draw, str(seed)]))
        groups.setdefault("generated", []).append(drawn)
    return groups


def main() -> int:
    options = parse_arguments()
    everything: list[Json] = []
    for title, scenarios in load_groups(options).items():
        for scenario in scenarios * options.repeats:
            with alone(options.lock):
                more = shlex.split(options.run_options)
                everything.append(play(options.swarmfill, scenario, options.hosts, more))
            for trouble in troubles(everything[-1]):
                print(f"{scenario.get('name', title)}: {trouble}", flush=True)
            if options.keep:
                options.keep.mkdir(parents=True, exist_ok=True)
                (options.keep / f"run{len(everything)}.json").write_text(json.dumps(everything[-1]))
        reports = everything[-len(scenarios) * options.repeats :]
        (show_briefly if options.brief else show)(title, reports)
    how, _, name = options.headline.partition("_")
    values = measures(everything)[name] or [math.inf]
    headline = p95(values) if how == "p95" else statistics.median(values)
    print(f"\n{options.headline} {headline:.1f}")
    return int(any(map(troubles, everything)))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (OSError, ValueError, RunFailed, subprocess.CalledProcessError) as error:
        sys.exit(f"Cannot time the joins: {error}")
