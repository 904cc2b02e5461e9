"""Merges the machines' records into each phase's times, and says where the time went."""

import collections
import itertools
import json
import math
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]
_PHASES = {"pin": "has a donor", "pull": "has the bytes", "replay": "has caught up"}
_LAST = 3


class Life:
    def __init__(self, call: Json, machine: str) -> None:
        self.name, self.call, self.machine = call["life"], call, machine
        self.entry: Json = {}
        self.commits: list[Json] = []
        self.killed_at = math.inf

    def times(self) -> dict[str, float]:
        """When each phase ended. One that it never reached ends at infinity."""
        phases, called = self.entry.get("phases", {}), self.call["at"]
        times = {"has called join": called}
        times |= {title: called + phases.get(name, math.inf) for name, title in _PHASES.items()}
        counted = next((each["at"] for each in self.commits if each["used"]), math.inf)
        return times | {"is a member": self.entry.get("at", math.inf), "has counted": counted}


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def print_phases(lives: Sequence[Life], began: float | None) -> None:
    """Times count from `began`, or else from each worker's own call."""
    times = [
        {title: at - (began or life.call["at"]) for title, at in life.times().items()}
        for life in lives
    ]
    print(f"  {'seconds until it':18}    50%    90%    95%   last")
    for title in times[0]:
        row = (quantile((each[title] for each in times), share) for share in (0.5, 0.9, 0.95, 1))
        print(f"  {title:18}", *(f"{each:6.2f}" for each in row))
    joined = [life for life in lives if life.entry]
    for process in ("trainer", "sidecar") if joined else ():
        ran_s, waited_s = (statistics.mean(x.entry[process][n] for x in joined) for n in (0, 1))
        print(f"  a {process} ran {ran_s:.2f} s before that, and waited {waited_s:.2f} for a core")
    last = sorted(zip(lives, times, strict=True), key=lambda pair: -pair[1]["is a member"])
    for life, own in last[:_LAST]:
        said = ", ".join(f"{title} {at_s:.1f}" for title, at_s in own.items())
        print(f"  late: {life.name} on {life.machine}, {life.entry.get('retries')} retries: {said}")


def print_load(loads: dict[str, list[Json]], from_at: float, until_at: float) -> None:
    shares, core_s, founder_s = [], 0.0, 0.0
    for samples in loads.values():
        within = [each for each in samples if each["at"] >= from_at]
        a = next(iter(within), None)
        b = next((each for each in within if each["at"] >= until_at), samples[-1])
        if a and b["ticks"] > a["ticks"]:
            shares.append(1 - (b["idle_ticks"] - a["idle_ticks"]) / (b["ticks"] - a["ticks"]))
            core_s += shares[-1] * a["cores"] * (b["at"] - a["at"])
            founder_s += b.get("founder_s", 0) - a.get("founder_s", 0)
    if shares:
        print(
            f"  machines were {statistics.mean(shares):.0%} busy (most {max(shares):.0%}), for "
            f"{core_s:.0f} core-seconds, of which the founder's sidecar had {founder_s:.1f}"
        )


def print_steps(lives: Sequence[Life], from_at: float, until_at: float) -> None:
    spells = [[c for c in life.commits if from_at <= c["at"] < until_at] for life in lives]
    spells = [[*itertools.dropwhile(lambda c: not c["used"], each)] for each in spells]
    if not (spells := [each for each in spells if len(each) > 1]):
        return
    steps_s = [b["at"] - a["at"] for each in spells for a, b in itertools.pairwise(each)]
    lost_s = sum(each[-1]["lost_s"] - each[0]["lost_s"] for each in spells)
    commits = [commit for each in spells for commit in each]
    print(
        f"  steps took {statistics.median(steps_s):.2f} s, the slowest 1% "
        f"{quantile(steps_s, 0.99):.2f}, the longest {max(steps_s):.2f}; workers trained "
        f"{1 - lost_s / sum(steps_s):.1%} of the time; "
        f"{statistics.mean(each['used'] for each in commits):.1%} of gradients counted; "
        f"{sum('reloaded' in each for each in commits)} reloads"
    )


def report(paths: Sequence[Path]) -> bool:
    """Whether every worker joined, none failed, and all held the same states."""
    lives: dict[str, Life] = {}
    others, loads = collections.defaultdict(list), collections.defaultdict(list)
    for path in paths:
        for record in map(json.loads, path.read_text().split("\n")[:-1]):
            kind, life = record["kind"], lives.get(record.get("life"))
            if kind == "call":
                lives[record["life"]] = Life(record, path.stem)
            elif kind == "entry":
                life.entry = record
            elif kind == "commit":
                life.commits.append(record)
            elif kind == "kill" and life:
                life.killed_at = record["at"]
            (loads[path.stem] if kind == "load" else others[kind]).append(record)
    began = min(each["at"] for each in others["start"])
    ended = min((each["at"] for each in others["end"]), default=math.inf)
    churn_at = min((each["at"] for each in others["kill"]), default=math.inf)
    everybody = list(lives.values())
    joiners = [x for x in everybody if "phases" in x.entry or not (x.entry or x.killed_at < ended)]
    first = [life for life in joiners if life.call["at"] < churn_at]
    later = [life for life in joiners if churn_at <= life.call["at"] < ended - 10]

    print(f"The start of {len(first)} workers on {len(paths)} machines:")
    print_phases(first, began)
    all_in_at = max(life.times()["has counted"] for life in first)
    print_load(loads, began, quantile((life.times()["is a member"] for life in first), 0.9))
    print_steps(everybody, began, all_in_at)
    print("Once all have counted:")
    print_steps(everybody, all_in_at, ended)
    print_load(loads, all_in_at, ended)
    if later:
        print(f"{len(later)} replacements:")
        print_phases(later, None)
    for each in others["status"]:
        print(f"status took {each['took_s']:.2f} s, with {each['reports']} reports")
    errors = [each for each in others["error"] if each["at"] < ended]
    for each in errors[:_LAST]:
        print(f"{each['life']} failed: {each['error']}")
    digests = {(each["step"], each["digest"]) for each in others["commit"] if "digest" in each}
    steps = {step for step, _ in digests}
    print(f"{len(errors)} failed. {len(steps)} compared steps had {len(digests)} states.")
    return len(steps) == len(digests) and not errors and all(x.entry for x in first + later)
