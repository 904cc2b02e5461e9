"""A crowd on the same donors, with a machine for each worker, beside plain TCP for the same crowd.

    python -m benchmarks.crowd credentials run 31
    python -m benchmarks.crowd.pile_up run run m7.jsonl --index 7 --donors 6 --hosts HOST...
    python -m benchmarks.crowd.pile_up report m*.jsonl

Run it on every machine at about the same time, with the same credentials and `--hosts`. The first
hosts are the donors. In each round the others first pull the state's size from all donors over
plain TCP, and then join, train a little and leave. The machines' clocks must agree.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import swarmfill
from benchmarks.crowd.report import Json, quantile
from benchmarks.crowd.worker import Job, Records, work
from benchmarks.real import plain_tcp

_PORT, _PLAIN_PORT, _CLOCK_PORT = 7400, 7401, 7402
_LEAD_S, _SETTLE_S = 20.0, 3.0
_STREAMS = 4, 16, 2
"""For each donor. Plain TCP takes these in turn, and its best round counts."""


def agreed_start(options: argparse.Namespace) -> float:
    """The first machine chooses the time, and tells the others."""
    if options.index == 0:
        start_at = time.time() + _LEAD_S
        server = socket.create_server((options.hosts[0], _CLOCK_PORT), backlog=1024)

        def tell() -> None:
            while True:
                with server.accept()[0] as asker:
                    asker.sendall(str(start_at).encode())

        threading.Thread(target=tell, daemon=True).start()
        return start_at
    for _ in range(600):
        first = options.hosts[0], _CLOCK_PORT
        with contextlib.suppress(OSError), socket.create_connection(first) as teller:
            return float(teller.makefile().read())
        time.sleep(0.1)
    sys.exit("The first machine does not answer.")


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


@contextlib.contextmanager
def worker(options: argparse.Namespace, life: str, records: Records) -> Iterator[None]:
    donors = [f"{host}:{_PORT}" for host in options.hosts[: options.donors]]
    config = swarmfill.Config(
        credentials=options.credentials / f"workers/w{options.index}",
        listen=f"{options.hosts[options.index]}:{_PORT}",
        neighbors=donors[: options.index],
        region=options.region,
    )
    if not (pid := os.fork()):
        try:
            work(life, config, Job(round(options.state_mb * 1e6), 100, 0.4, 0), records)
        except Exception as error:
            records.add("error", life=life, error=repr(error)[:500])
        finally:
            os._exit(1)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)  # Its sidecar then leaves the group.
        os.waitpid(pid, 0)


def run(options: argparse.Namespace) -> None:
    assert swarmfill.found and swarmfill.join  # Loads the library before the clock runs.
    records, start_at, turn_s = Records(options.records), agreed_start(options), options.turn_s
    donors = [f"{host}:{_PLAIN_PORT}" for host in options.hosts[: options.donors]]
    if options.index < options.donors:
        command = *plain_tcp.PROGRAM, "send", donors[options.index]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as sender:
            try:
                with worker(options, f"donor{options.index}", records):
                    sleep_until(start_at + 2 * turn_s * options.rounds)
            finally:
                sender.kill()
        return
    for number, streams in zip(range(options.rounds), itertools.cycle(_STREAMS)):
        sleep_until(began := start_at + 2 * turn_s * number)
        command = *plain_tcp.PROGRAM, "receive", str(round(options.state_mb * 1e6))
        with contextlib.suppress(subprocess.SubprocessError):
            took_s = float(subprocess.check_output([*command, *donors * streams], timeout=turn_s))
            records.add("plain", round=number, streams=streams, took_s=took_s)
        sleep_until(began + turn_s)
        with worker(options, f"{number}.{options.index}", records):
            sleep_until(began + 2 * turn_s - _SETTLE_S)


def report(paths: list[Path]) -> None:
    kinds: dict[str, list[Json]] = collections.defaultdict(list)
    for path in paths:
        for record in map(json.loads, path.read_text().splitlines()):
            kinds[record["kind"]].append(record)
    called = {each["life"]: each["at"] for each in kinds["call"]}
    steps = [*itertools.pairwise(c["at"] for c in kinds["commit"] if c["life"] == "donor0")]
    first_at = min(at for life, at in called.items() if "." in life)
    calm_s = statistics.median(b - a for a, b in steps if b < first_at)
    print(f"A calm step takes {calm_s:.2f} s.")
    for number in sorted({life.partition(".")[0] for life in called if "." in life}):
        lives = [life for life in called if life.startswith(f"{number}.")]
        plain = [each for each in kinds["plain"] if each["round"] == int(number)]
        entries = [each for each in kinds["entry"] if each["life"] in lives]
        print(f"round {number}: {len(entries)} of {len(lives)} joined (half, 95%, last)")
        if plain:
            title = f"{len(plain)} by plain TCP, {plain[0]['streams']} streams from each donor"
            print(f"  {title}:", _spread([each["took_s"] for each in plain]))
        if not entries:
            continue
        print("  joins:", _spread([each["at"] - called[each["life"]] for each in entries]))
        for phase in entries[0]["phases"]:
            print(f"    {phase}:", _spread([each["phases"].get(phase, 0) for each in entries]))
        used_s = statistics.mean(each["trainer"][0] + each["sidecar"][0] for each in entries)
        began, ended = min(map(called.__getitem__, lives)), max(each["at"] for each in entries) + 2
        steps_s = [b - a for a, b in steps if began < b and a < ended]
        print(
            f"  a joiner used {used_s:.2f} core-seconds; until 2 s after the last join the founder "
            f"lost {sum(steps_s) - calm_s * len(steps_s):.2f} s, in steps of",
            *(f"{each:.2f}" for each in steps_s),
        )
    digests = {(each["step"], each["digest"]) for each in kinds["commit"] if "digest" in each}
    print(f"{len({step for step, _ in digests})} compared steps had {len(digests)} states.")
    for each in kinds["error"]:
        print(f"{each['life']} failed: {each['error']}")


def _spread(values: list[float]) -> str:
    return ", ".join(f"{quantile(values, share):.2f}" for share in (0.5, 0.95, 1))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("run", help="play this machine's part").add_argument
    add("credentials", type=Path)
    add("records", type=Path, help="a new file")
    add("--index", type=int, required=True, help="of this machine among the hosts")
    add("--hosts", nargs="+", required=True)
    add("--donors", type=int, default=6)
    add("--region", default="a")
    add("--state-mb", type=float, default=300)
    add("--rounds", type=int, default=3)
    add("--turn-s", type=float, default=14, help="for plain TCP, and again for the joins")
    add = commands.add_parser("report", help="merge the machines' records").add_argument
    add("records", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "run":
        run(options)
    else:
        report(options.records)


if __name__ == "__main__":
    main()
