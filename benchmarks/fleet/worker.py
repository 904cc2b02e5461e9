"""One worker of the real job on a machine of its own, which records what it sees.

    python -m benchmarks.fleet.worker --records w7.jsonl --stop-file stop --billions 3.35

Start one on each machine, with its settings in SWARMFILL_* as for any worker, and beside
`benchmarks.fleet.machine`. The one with no neighbors founds the run. To end the run, write one
future step into every worker's stop file. Then collect the records, and give them to
`benchmarks.fleet.report` and `benchmarks.fleet.phases`. The machines' clocks must agree.
"""

import argparse
import logging
import os
import time
from pathlib import Path

import swarmfill
from benchmarks.fleet.records import recording


def age_s() -> float:
    """How long ago this process started."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--records", type=Path, required=True, help="a new file for each life of a worker")
    add("--stop-file", type=Path, required=True, help="once it exists, it names the last step")
    add("--billions", type=float, default=0.85, help="of parameters")
    add("--inner-steps", type=int, default=100, help="in a round, and so the number of parts")
    add("--overlap", type=int, help="for a smaller model with fewer parts of the same size")
    add("--step-s", type=float, default=0.4)
    add("--interface", default="eth0", help="the one whose traffic is counted")
    add("--debug", action="store_true", help="log the details too")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(created).2f %(levelname)s %(message)s")
    if options.debug:
        logging.getLogger("swarmfill").setLevel(logging.DEBUG)
    config = swarmfill.Config.load()
    with recording(options.records) as record:
        record("start", at=time.time() - age_s())
        swarmfill.prepare(config)
        from benchmarks.fleet import training  # PyTorch is imported after `prepare`.

        training.run(config, options, record)


if __name__ == "__main__":
    main()
