"""A whole join over loopback, with no shaping, while the group trains.

    python benchmarks/join/unshaped.py --gb 24    # needs 4.3 times that in memory

The workers are `swarmfill lab worker`, and `swarmfill lab check` judges what they recorded.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from swarmfill.net.authority import throwaway_run

LAB = sys.executable, "-m", "swarmfill", "lab"
FIRST_PORT = 17400


def await_text(history: Path, text: str, workers: list[subprocess.Popen], count: int = 1) -> None:
    while not history.exists() or history.read_text().count(text) < count:
        if any(each.poll() is not None for each in workers):
            sys.exit("A worker has ended.")
        time.sleep(0.2)


def play(folder: Path, donors: int, options: list[str]) -> dict:
    names = [*(f"w{number}" for number in range(donors)), "joiner"]
    keys = throwaway_run(folder / "run", names)
    addresses = [f"127.0.0.1:{FIRST_PORT + number}" for number in range(len(names))]
    histories = [folder / f"{name}.jsonl" for name in names]
    workers: list[subprocess.Popen] = []

    def start(number: int, role: str, neighbors: list[str]) -> None:
        argv = [*LAB, "worker", role, *options, "--credentials", keys[names[number]]]
        argv += ["--listen", addresses[number], "--history", histories[number]]
        argv += [f"--size={donors}", *(f"--neighbor={each}" for each in neighbors)]
        workers.append(subprocess.Popen(argv, stdout=subprocess.DEVNULL))

    try:
        start(0, "found", [])
        await_text(histories[0], '"called"', workers)
        for number in range(1, donors):
            start(number, "first", addresses[:1])
        await_text(histories[0], '"committed"', workers, 5)
        start(donors, "join", addresses[:donors])
        await_text(histories[donors], '"committed"', workers, 5)
    finally:
        for each in workers:
            each.terminate()
        for each in workers:
            each.wait()
    report = folder / "report.json"
    subprocess.run([*LAB, "check", *histories, "--json", report], stdout=subprocess.DEVNULL)
    return json.loads(report.read_text())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--gb", type=float, default=24)
    parser.add_argument("--donors", type=int, default=3)
    parser.add_argument("--seed", default="0")
    parser.add_argument("--json", type=Path, help="write the report here")
    options = parser.parse_args()
    workload = [f"--state-bytes={options.gb * 1e9}", f"--seed={options.seed}"]
    with tempfile.TemporaryDirectory() as folder:
        report = play(Path(folder), options.donors, workload)
    if options.json:
        options.json.write_text(json.dumps(report))
    (join,) = report["joins"]
    pause_ms = max(each["max_pause_ms"] for each in report["workers"])
    print(*report["violations"], sep="\n")
    print(f"transfer_ms {join['transfer_ms']:.0f}, pause_ms {pause_ms:.0f}")
    print(f"join_ms {join['join_ms']:.0f}")
    return int(bool(report["violations"]))


if __name__ == "__main__":
    sys.exit(main())
