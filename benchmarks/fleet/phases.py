"""Where a fleet's time goes, from the records of its workers and of their machines.

    python -m benchmarks.fleet.phases --workers w*.jsonl --machines m*.jsonl --period calm:200:260

For each crowd of joiners, it says when half, 90% and the last had ended each phase, and what their
machines did. For each named period, it does the same for the syncs. Times count from the first
worker's start.
"""

import argparse
import bisect
import collections
import itertools
import math
import statistics
from collections.abc import Iterable
from pathlib import Path

from benchmarks.fleet.records import Json, read
from benchmarks.fleet.report import Life

CROWD_S = 20.0
"""Workers that started within this time of each other are one crowd."""
ACTIVITIES = "sending", "computing", "disk", "waiting"
Sample = tuple[float, Json]
"""A length of time, and each counter's rate in it."""


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else math.nan


class Machine:
    def __init__(self, path: Path) -> None:
        kinds = read(path)
        self.name, self.plain_rate = kinds["host"][0]["name"], kinds["limit"][0]["bytes_per_s"]
        self._counters = kinds["counters"]
        self._times = [each["at"] for each in self._counters]

    def samples(self, from_s: float, until_s: float) -> Iterable[Sample]:
        first = max(0, bisect.bisect(self._times, from_s) - 1)
        last = bisect.bisect(self._times, until_s)
        for a, b in itertools.pairwise(self._counters[first : last + 1]):
            if (inside_s := min(b["at"], until_s) - max(a["at"], from_s)) > 0:
                rates = {key: (b[key] - a[key]) / (b["at"] - a["at"]) for key in a if key != "kind"}
                link = max(rates["sent_bytes"], rates["received_bytes"]) / self.plain_rate
                yield inside_s, rates | {"link": link}


def activity(rates: Json) -> str:
    """The first that holds: half of plain TCP's rate, most of a core, or a disk half the time."""
    if rates["link"] >= 0.5:
        return "sending"
    if rates["cpu_s"] >= 0.8:
        return "computing"
    return "disk" if rates["disk_s"] >= 0.5 else "waiting"


def describe_use(samples: list[Sample]) -> str:
    if not (total_s := sum(length_s for length_s, _ in samples)):
        return "no time"
    shares = collections.Counter[str]()
    for length_s, rates in samples:
        shares[activity(rates)] += length_s / total_s

    def mean(key: str) -> float:
        return sum(length_s * rates[key] for length_s, rates in samples) / total_s

    return (
        ", ".join(f"{name} {shares[name]:4.0%}" for name in ACTIVITIES)
        + f"; {mean('cpu_s'):.1f} cores, {mean('stolen_s'):.2f} stolen; "
        f"Gbit/s in {8e-9 * mean('received_bytes'):.2f}, out {8e-9 * mean('sent_bytes'):.2f}"
    )


class Joiner:
    """A worker, with the lives before it that ended before they had joined."""

    def __init__(self, lives: list[Life], machine: Machine) -> None:
        self.life, self.machine, self.tries = lives[-1], machine, len(lives)
        self.started_s, life = lives[0].start["at"], lives[-1]
        phases = life.entry.get("phases", {})
        pulled_from_s = life.join.get("at", math.inf) - phases.get("called", 0)  # An early pull.
        counted = (each["at"] for each in life.commits if each["counted"])
        ends = {
            "imports": lives[0].call.get("at", math.inf),
            "donors found": pulled_from_s + phases.get("pin", math.inf),
            "pull": pulled_from_s + phases.get("pull", math.inf),
            "member": life.entry.get("at", math.inf),
            "work counted": next(counted, math.inf),
        }
        self.ends = dict(zip(ends, itertools.accumulate(ends.values(), max), strict=True))

    def span(self, phase: str) -> tuple[float, float]:
        times = [self.started_s, *self.ends.values()]
        place = list(self.ends).index(phase)
        return times[place], times[place + 1]

    def describe(self) -> str:
        entry, spans = self.life.entry, {phase: self.span(phase) for phase in self.ends}
        pull = describe_use(list(self.machine.samples(*spans["pull"])))
        return (
            f"{self.machine.name}, plain TCP {8e-9 * self.machine.plain_rate:.2f} Gbit/s: "
            + ", ".join(f"{phase} {b - a:.1f}" for phase, (a, b) in spans.items())
            + f"; {self.tries} lives, {entry.get('retries')} retries, "
            f"{entry.get('wasted_bytes', 0) / 1e9:.1f} GB wasted; in the pull {pull}"
        )


def joiners_of(lives: list[Life], machines: dict[str, Machine]) -> list[Joiner]:
    found, tries = [], collections.defaultdict(list)
    for life in lives:
        tries[host := life.host["name"]].append(life)
        if life.entry:
            own = tries.pop(host)
            found += [Joiner(own, machines[host])] if "phases" in life.entry else []
    found += [Joiner(own, machines[host]) for host, own in tries.items()]
    return sorted(found, key=lambda each: each.started_s)


def crowds(joiners: list[Joiner]) -> list[list[Joiner]]:
    found: list[list[Joiner]] = []
    for joiner in joiners:
        if not found or joiner.started_s - found[-1][0].started_s > CROWD_S:
            found.append([])
        found[-1].append(joiner)
    return found


def describe_crowd(crowd: list[Joiner]) -> Iterable[str]:
    for phase in crowd[0].ends:
        ends_s = [each.ends[phase] - each.started_s for each in crowd]
        half_s, most_s, last_s = (quantile(ends_s, share) for share in (0.5, 0.9, 1))
        samples = [
            sample
            for each in crowd
            for began_s, ended_s in [each.span(phase)]
            for sample in each.machine.samples(began_s, min(ended_s, each.started_s + most_s))
        ]
        yield f"{phase:13}{half_s:7.1f}{most_s:7.1f}{last_s:7.1f} s; {describe_use(samples)}"
    if joined := [each for each in crowd if each.life.entry]:
        wire = statistics.median(each.life.entry["wire_bytes"] for each in joined)
        rate = statistics.fmean(each.machine.plain_rate for each in joined)
        wasted = statistics.fmean(each.life.entry["wasted_bytes"] for each in joined)
        yield (
            f"{wire / 1e9:.2f} GB on the wire, {wasted / 1e9:.2f} wasted, "
            f"and a mean of {8e-9 * rate:.2f} Gbit/s by plain TCP"
        )
    for each in sorted(crowd, key=lambda each: -each.ends["member"])[:3]:
        yield "last: " + each.describe()


def describe_trainers(lives: list[Life], from_s: float, until_s: float) -> str:
    times = [life.training(from_s, until_s) for life in lives]
    trained_s, present_s = map(sum, zip(*times, strict=True))
    commits = [each for life in lives for each in life.between(from_s, until_s)]
    computed_s = sum(each["commit_cpu_s"] for each in commits)
    merges = [each for each in commits if each["contributors"]]
    return (
        f"trainers: in steps {trained_s / present_s:.1%}, computing in `commit` "
        f"{computed_s / present_s:.1%}, waiting {1 - (trained_s + computed_s) / present_s:.1%}; "
        f"own work in {sum(each['counted'] for each in merges) / max(1, len(merges)):.1%} of merges"
    )


def describe_syncs(lives: list[Life], from_s: float, until_s: float) -> Iterable[str]:
    """Times count from the median member's offer."""
    steps = collections.defaultdict(list)
    for life in lives:
        for sync in life.syncs[1:]:  # A newcomer enters its first step midway, and is not awaited.
            steps[sync["step"]].append(sync | {"host": life.host["name"]})
    rows, lasts = collections.defaultdict(list), collections.defaultdict(collections.Counter)
    sizes = []
    for members in steps.values():
        began_s = quantile((each["offered_at"] for each in members), 0.5)
        if from_s <= began_s < until_s and members[0]["bytes"]:
            sizes.append(members[0]["bytes"])
            for label, key in ("offered", "offered_at"), ("sum came", "came_at"), ("applied", "at"):
                rows[label].append([each[key] - began_s for each in members])
                lasts[label][max(members, key=lambda each: each[key])["host"]] += 1
    yield f"{len(sizes)} steps of the group, with a median of {quantile(sizes, 0.5) / 1e6:.1f} MB"
    for label, times in rows.items():
        columns = [[quantile(each, share) for each in times] for share in (0.5, 0.9, 1)]
        typical, slowest = (
            "".join(f"{quantile(column, share):7.2f}" for column in columns)
            for share in (0.5, 0.99)
        )
        names = ", ".join(f"{host} {count}" for host, count in lasts[label].most_common(4))
        yield f"{label:9} typical{typical}; slowest 1%{slowest}; last: {names}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=Path, nargs="+", required=True)
    parser.add_argument("--machines", type=Path, nargs="+", required=True)
    parser.add_argument("--period", action="append", default=[], metavar="NAME:FROM_S:UNTIL_S")
    options = parser.parse_args()
    lives = [life for life in map(Life, options.workers) if life.start]
    lives.sort(key=lambda life: life.start["at"])
    machines = {each.name: each for each in map(Machine, options.machines)}
    began_s, rates = lives[0].start["at"], [8e-9 * each.plain_rate for each in machines.values()]
    spread = ", ".join(f"{quantile(rates, share):.2f}" for share in (0, 0.1, 0.5, 0.9, 1))
    print(f"Plain TCP, in Gbit/s (least, 10%, median, 90%, most): {spread}")
    for crowd in crowds(joiners_of(lives, machines)):
        print(f"\n{len(crowd)} start at {crowd[0].started_s - began_s:.0f} s (half, 90%, last)")
        print(*describe_crowd(crowd), sep="\n")
    for name, *bounds in (each.split(":") for each in options.period):
        period = [began_s + float(each) for each in bounds]
        hosts = {life.host["name"] for life in lives if life.between(*period)}
        samples = [each for host in hosts for each in machines[host].samples(*period)]
        print(f"\n{name}: {len(hosts)} workers (half, 90%, last)")
        print(describe_trainers(lives, *period), f"machines: {describe_use(samples)}", sep="\n")
        print(*describe_syncs(lives, *period), sep="\n")


if __name__ == "__main__":
    main()
