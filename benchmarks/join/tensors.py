"""The same 300 MB in 600 tensors and in 20,000, joined over the links of `mixed`.

python benchmarks/join/tensors.py
python benchmarks/join/tensors.py --neighbors 3      # only the nearest donors
"""

import argparse
import json
import statistics
from pathlib import Path

import joins
from joins import Json

MIXED = Path(__file__).parents[2] / "scenarios" / "mixed.json"
GAP_MS = 1830  # No multiple of the step, so the joins begin at all points of one.


def scenario_of(tensors: int, count: int, neighbors: int) -> Json:
    """The joiners take turns, and each leaves in time to come back as a new process."""
    mixed = json.loads(MIXED.read_text())
    given, events = mixed["events"], []
    for at in range(count):
        join, at_ms = given[at % len(given)], 1500 + at * GAP_MS
        events.append(join | {"at_ms": at_ms, "neighbors": join["neighbors"][:neighbors]})
        events.append({"at_ms": at_ms + GAP_MS - 500, "do": "leave", "hosts": [join["host"]]})
    return mixed | {"tensors": tensors, "events": events, "duration_ms": 1500 + count * GAP_MS}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--joins", type=int, default=9)
    parser.add_argument("--neighbors", type=int, default=8)
    options = parser.parse_args()
    medians_ms = []
    for tensors in 600, 20_000:
        scenario = scenario_of(tensors, options.joins, options.neighbors)
        report = joins.play(joins.default_executable(), scenario)
        for trouble in joins.troubles(report):
            print(trouble)
        figures = joins.measures([report])
        medians_ms.append(statistics.median(figures["join_ms"]))
        print(
            f"{tensors:,} tensors: join_ms {medians_ms[-1]:.0f} "
            f"({min(figures['join_ms']):.0f} to {max(figures['join_ms']):.0f}), "
            f"waste {statistics.median(figures['waste_percent']):.0f}%"
        )
    print(f"ratio {medians_ms[1] / medians_ms[0]:.2f}")


if __name__ == "__main__":
    main()
