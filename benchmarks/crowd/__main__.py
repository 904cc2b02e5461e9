"""Starts hundreds of light workers at once, on one machine or on several.

    python -m benchmarks.crowd credentials run 500
    python -m benchmarks.crowd start run a.jsonl --count 500 --seconds 40
    python -m benchmarks.crowd report a.jsonl

Worker 0 founds the run, on the machine that is given no `--neighbors`. For several machines, copy
the credentials to each, and give each its own `--first` and `--host`, and one `--start-at`.
Their clocks must agree. A machine's trainers are forked from one process, so they pay no imports.
Their sidecars start as any worker's does.
"""

import argparse
import sys
from pathlib import Path

from benchmarks.crowd.machine import OPERATOR, Machine
from benchmarks.crowd.report import report


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("credentials", help="make them for a new run").add_argument
    add("credentials", type=Path)
    add("count", type=int, help="of workers on all machines")
    add = commands.add_parser("start", help="run this machine's workers").add_argument
    add("credentials", type=Path)
    add("records", type=Path, help="a new file")
    add("--count", type=int, default=160, help="of workers on this machine")
    add("--first", type=int, default=0, help="the number of this machine's first worker")
    add("--host", default="127.1.0.1", help="this machine's IPv4 address")
    add("--port", type=int, default=7400, help="the first worker's. The others follow it")
    add("--neighbors", nargs="*", default=[], help="what each worker lists")
    add("--regions", nargs="+", default=[*"abcd"], help="given to the workers in turn")
    add("--start-at", type=float, default=0, help="in Unix time. The founder starts at once")
    add("--seconds", type=float, default=40, help="from the start to the end")
    add("--settle-s", type=float, default=20, help="from the start to replacements and `status`")
    add("--replace-percent", type=float, default=0, help="of the workers, in each minute")
    add("--burst", type=int, default=0, help="workers to replace at once")
    add("--status-s", type=float, default=0, help="how often to time `swarmfill status`")
    add("--state-mb", type=float, default=0.26)
    add("--parts", type=int, default=4)
    add("--step-s", type=float, default=0.4)
    add("--overlap-steps", type=int, default=33, help="how far a worker may train ahead")
    add = commands.add_parser("report", help="merge the machines' records").add_argument
    add("records", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "credentials":
        from swarmfill.net.authority import throwaway_run

        throwaway_run(options.credentials, [OPERATOR, *(f"w{n}" for n in range(options.count))])
    elif options.command == "start":
        Machine(options).run()
    else:
        sys.exit(not report(options.records))


if __name__ == "__main__":
    main()
