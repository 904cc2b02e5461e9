"""What the records of a fleet's workers show: the share of time spent training, and the joins.

    python -m benchmarks.fleet.report records/*.jsonl

A worker trains for one step's length before each commit, and loses the rest of its time from its
first commit to its last. It fails if the workers that ended in good order hold different states.
"""

import argparse
import collections
import itertools
import statistics
import sys
from pathlib import Path

from benchmarks.fleet.records import Json, read

CROWD_S = 2.0
"""Joins that were called within this time of each other are reported together."""


class Life:
    """The records of one worker, from its start until it ended or died."""

    def __init__(self, path: Path) -> None:
        kinds = read(path)
        self.path, self.commits, self.syncs = path, kinds["commit"], kinds["sync"]
        self.host, self.start, self.call, self.join, self.entry, self.end = (
            next(iter(kinds[kind]), {})
            for kind in ("host", "start", "call", "join", "entry", "end")
        )

    def between(self, from_s: float, until_s: float) -> list[Json]:
        return [each for each in self.commits if from_s <= each["at"] < until_s]

    def training(self, from_s: float, until_s: float) -> tuple[float, float]:
        """For how much of a period the worker trained, and for how much it could have."""

        def within(began_s: float, ended_s: float) -> float:
            return max(0.0, min(ended_s, until_s) - max(began_s, from_s))

        steps = list(itertools.pairwise(each["at"] for each in self.commits))
        trained_s = sum(within(max(a, b - self.call["step_s"]), b) for a, b in steps)
        return trained_s, sum(within(*each) for each in steps)


def rates(spells: list[list[Json]], key: str) -> list[float]:
    """How fast a counter rose on each worker."""
    ends = [(each[0], each[-1]) for each in spells if len(each) > 1]
    return [(b[key] - a[key]) / (b["at"] - a["at"]) for a, b in ends] or [0.0]


def describe_period(lives: list[Life], from_s: float, until_s: float) -> str:
    times = [pair for life in lives if (pair := life.training(from_s, until_s))[1]]
    if not times:
        return "nobody trained"
    spells = [life.between(from_s, until_s) for life in lives]
    merges = [each for spell in spells for each in spell if each["contributors"]]
    cores, sent = rates(spells, "cpu_s"), rates(spells, "sent_bytes")
    trained_s, present_s = map(sum, zip(*times, strict=True))
    return (
        f"{len(times):3} workers trained {trained_s / present_s:6.1%}, "
        f"the worst lost {max(b - a for a, b in times):5.2f} s; "
        f"own work in {sum(each['counted'] for each in merges):5}/{len(merges):<5} merges; "
        f"cores {statistics.median(cores):.2f} (most {max(cores):.2f}); "
        f"Gbit/s sent {8e-9 * statistics.median(sent):.2f} (most {8e-9 * max(sent):.2f})"
    )


def spread(values: list[float]) -> str:
    if len(values) < 2:
        return f"{values[0]:.2f} s" if values else "never"
    return f"{min(values):.2f} to {max(values):.2f} s (median {statistics.median(values):.2f})"


def describe_crowd(crowd: list[Life], regions: dict[str, str]) -> str:
    joined = [life for life in crowd if life.entry]
    if not joined:
        return f"none of {len(crowd)} joined"
    counted_s = [
        first["at"] - life.entry["at"]
        for life in joined
        for first in itertools.islice((each for each in life.commits if each["counted"]), 1)
    ]
    far_bytes = sum(
        size
        for life in joined
        for source, size in life.entry["bytes_by_source"].items()
        if regions.get(source) != life.call["region"]
    )
    last = max(joined, key=lambda life: life.entry["at"]).entry
    return (
        f"{len(joined)} of {len(crowd)} joined in "
        f"{spread([life.entry['at'] - life.call['at'] for life in joined])}, "
        f"with {far_bytes / last['state_bytes']:.2f} states from other regions; "
        f"the work of {len(counted_s)} counted after {spread(counted_s)}; the last one's phases: "
        + ", ".join(f"{name} {at_s:.2f}" for name, at_s in last["phases"].items())
    )


def crowds(joiners: list[Life]) -> list[list[Life]]:
    found: list[list[Life]] = []
    for life in joiners:
        if not found or life.call["at"] - found[-1][-1].call["at"] > CROWD_S:
            found.append([])
        found[-1].append(life)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--period-s", type=int, default=10)
    options = parser.parse_args()
    lives = [life for life in map(Life, options.records) if life.call]
    lives.sort(key=lambda life: life.call["at"])
    began_s, commits = lives[0].call["at"], [each for life in lives for each in life.commits]
    if not commits:
        sys.exit("No worker took a step.")
    for offset_s in range(0, int(max(each["at"] for each in commits) - began_s), options.period_s):
        from_s = began_s + offset_s
        print(f"{offset_s:4} s:", describe_period(lives, from_s, from_s + options.period_s))

    regions = {life.entry["name"]: life.call["region"] for life in lives if life.entry}
    for crowd in crowds([life for life in lives if not life.entry or "phases" in life.entry]):
        print(f"{crowd[0].call['at'] - began_s:4.0f} s:", describe_crowd(crowd, regions))

    states = collections.Counter(
        (life.end["step"], life.end["digest"]) for life in lives if life.end
    )
    print(
        f"{sum(each['reloaded'] for each in commits)} reloads. "
        f"The most memory was {max(each['memory_bytes'] for each in commits) / 1e9:.1f} GB. "
        f"{states.total()} of {len(lives)} workers ended in good order."
    )
    if len(states) > 1:
        sys.exit(f"They ended with different states: {dict(states)}")


if __name__ == "__main__":
    main()
