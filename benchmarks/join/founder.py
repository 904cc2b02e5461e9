"""A crowd joins a lone founder that trains, on uneven links in four regions.

    python benchmarks/join/founder.py --joiners 134 --seed 1

It is a fleet's start in small: the state has 100 parts, each step rewrites one, and the updates
take a fifth of the median link. The *limit* is the packed state at that link's rate. *Imports* are
the bytes of state that the joiners took from the founder, over the state's size.
Each joiner needs about a core, so give a small machine fewer `--joiners`, and at least 18.
"""

from __future__ import annotations

import argparse
import itertools
import json
import math
import random
import statistics
from pathlib import Path

from crowds import core_seconds

from swarmfill.lab import director, scenario
from swarmfill.lab.cast import Options
from swarmfill.lab.history import Called, Ended, Joined, Progressed
from swarmfill.lab.report import report_of

_REGIONS, _FOUNDER = "abcd", "w0"
_PACKED, _UPDATES_SHARE, _STEP_S, _MOMENTS = 0.71, 0.2, 0.4, 12


def draw(options: argparse.Namespace) -> dict:
    """A tenth of the links have under 0.6 of the median's rate, and a tenth over 1.4."""
    chance, gbps, count = random.Random(options.seed), options.mbps / 1000, options.joiners
    spread = statistics.NormalDist(1, options.spread or 1e-9)
    shares = [max(0.4, spread.inv_cdf((n + 0.5) / count)) for n in range(count)]
    chance.shuffle(shares)
    hosts = [{"name": _FOUNDER, "region": "a", "nic_gbps": gbps * options.founder, "member": True}]
    hosts += (
        {"name": f"j{n}", "region": _REGIONS[n % 4], "nic_gbps": gbps * share}
        for n, share in enumerate(shares)
    )
    regions = [
        {
            "a": a,
            "b": b,
            "gbps": 10 * gbps,
            "rtt_ms": 2 if a == b else options.rtt_ms * chance.uniform(3 / 8, 1),
        }
        for a, b in itertools.combinations_with_replacement(_REGIONS, 2)
    ]
    join = {"do": "join", "neighbors": [_FOUNDER]}
    return {
        "seed": options.seed,
        "workload": "streaming",
        "state_bytes": round(options.state_mb * 1e6),
        "update_bytes": round(_UPDATES_SHARE * _STEP_S * options.mbps * 1e6 / 32) * 4,
        "step_ms": 1000 * _STEP_S,
        "duration_ms": 1000 * options.most * limit_s(options),
        "hosts": hosts,
        "regions": regions,
        "events": [
            join | {"host": h["name"], "at_ms": chance.uniform(500, 1500)} for h in hosts[1:]
        ],
    }


def limit_s(options: argparse.Namespace) -> float:
    return _PACKED * options.state_mb * 8 / options.mbps


def print_timeline(histories: list, start_s: float, end_s: float, size_bytes: int) -> None:
    print("     s  imports  pulling  members  held by a tenth; half; nine tenths  wasted")
    for moment in range(1, _MOMENTS + 1):
        at_s = start_s + (end_s - start_s) * moment / _MOMENTS
        latest = [
            p for h in histories for p in [q for q in h.all(Progressed) if q.at_s <= at_s][-1:]
        ]
        held = [0.0] * (len(histories) - len(latest))
        held += sorted(each.verified_bytes / size_bytes for each in latest)
        imports = sum(each.bytes_by_source.get(_FOUNDER, 0) for each in latest) / size_bytes
        members = sum(each.time_of(Joined) <= at_s for each in histories)
        wasted = sum(each.wasted_bytes for each in latest) / size_bytes / len(histories)
        print(
            f"{at_s - start_s:6.1f} {imports:8.2f} {len(latest) - members:8} {members:8}  "
            + "; ".join(f"{quantile(held, share):.2f}" for share in (0.1, 0.5, 0.9))
            + f"{wasted:26.2f}"
        )


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--joiners", type=int, default=134)
    add("--state-mb", type=float, default=200)
    add("--mbps", type=float, default=160, help="the median link")
    add("--spread", type=float, default=0.3, help="the links' standard deviation, over the median")
    add("--founder", type=float, default=1.7, help="its link, over the median")
    add("--rtt-ms", type=float, default=80, help="between the farthest regions")
    add("--most", type=float, default=5, help="the run ends after so many times the limit")
    add("--seed", type=int, default=1)
    add("--keep", type=Path, help="a folder for detailed logs")
    options = parser.parse_args()
    story, used_s = draw(options), dict[float, float]()

    def is_over(run) -> bool:
        joined = [min(each.time_of(Joined), each.time_of(Ended)) for each in run.histories]
        if run.end_s > max(used_s, default=0) + 1:
            used_s[run.end_s] = sum(core_seconds())
        return len(joined) > options.joiners and run.end_s > max(joined) + 1

    level = "DEBUG" if options.keep else "WARNING"
    settings = Options(until=is_over, keep=options.keep, log_level=level)
    run = director.play(scenario.parse(json.dumps(story).encode()), settings)
    report, crowd = report_of(run), [each for each in run.histories if each.host != _FOUNDER]
    start_s = min(each.time_of(Called) for each in crowd)
    print_timeline(crowd, start_s, run.end_s, story["state_bytes"])
    times_s = [each.time_of(Joined) - each.time_of(Called) for each in crowd]
    half_s, most_s, last_s = (quantile(times_s, share) for share in (0.5, 0.9, 1))
    print(
        f"members: first {min(times_s):.1f} s, half {half_s:.1f}, 90% {most_s:.1f}, last "
        f"{last_s:.1f}; limit {limit_s(options):.1f}; 90% at {most_s / limit_s(options):.2f} times"
    )
    links = [each["nic_gbps"] * 1000 / options.mbps for each in story["hosts"][1:]]
    allowed_s = [limit_s(options) / (each - _UPDATES_SHARE) for each in links]
    print(
        f"their own links allow, beside the updates: half {quantile(allowed_s, 0.5):.1f} s, "
        f"90% {quantile(allowed_s, 0.9):.1f}"
    )
    longest_ms = max(b.at_ms - a.at_ms for a, b in itertools.pairwise(report.steps))
    cores = (used_s[max(used_s)] - used_s[min(used_s)]) / (max(used_s) - min(used_s))
    print(f"longest step {longest_ms:.0f} ms; {cores:.1f} cores busy;", end=" ")
    print(f"{len(report.violations)} violations", *report.violations[:2])


if __name__ == "__main__":
    main()
