"""Times Swarmfill's torchft transport beside torchft's own, each at its best setting.

    python -m benchmarks.comparison.torch_transport

Both need torch and torchft in this environment.
"""

import argparse
import dataclasses
from pathlib import Path

from benchmarks.comparison import field, trial
from benchmarks.comparison.compare import Race
from benchmarks.comparison.public_api import SCENARIOS
from benchmarks.comparison.results import Results
from swarmfill.lab import scenario

COURSES = ["mixed", "far", "long"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--courses", nargs="+", choices=COURSES, default=COURSES)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--lock", type=Path, help="hold this file's lock during each timing")
    parser.set_defaults(peers=None, slow=False)
    options, results = parser.parse_args(), Results("")
    theirs = next(each for each in field.FIELD if each.program == "torchft_transport")
    contenders = [
        field.Contender("Swarmfill's torchft transport", "torchft_swarmfill", [{}]),
        dataclasses.replace(theirs, package=None),
    ]
    for name in options.courses:
        with trial.Course.open(scenario.load(SCENARIOS / f"{name}.json")) as course:
            Race(course, options).run(contenders, results)
    print(results.markdown())


if __name__ == "__main__":
    main()
