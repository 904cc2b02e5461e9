"""Plays a group in four regions, up to 80 ms apart, and prints its step times and its load.

python benchmarks/group/fleet.py --workers 160 --story replace
python benchmarks/group/fleet.py --workers 8 --update-bytes 100000000 --seconds 20
"""

import argparse
import itertools
import json
from typing import Any

from swarmfill.lab import scenario
from swarmfill.lab.cast import Options
from swarmfill.lab.director import play
from swarmfill.lab.report import report_of

REGIONS = ("eu", "us-east", "us-west", "asia")
ROUND_TRIPS_MS = (60, 80, 80, 40, 80, 70)
Json = dict[str, Any]


def host(name: str, region: str, member: bool) -> Json:
    return {"name": name, "region": region, "nic_gbps": 25, "member": member}


def replace(hosts: list[Json]) -> list[Json]:
    """Up to 25 of the proposer's region vanish, and their replacements list some of the dead."""
    dead = [each["name"] for each in hosts[::4]][:25]
    live = [each["name"] for each in reversed(hosts) if each["name"] not in dead]
    events: list[Json] = [{"at_ms": 3000, "do": "kill", "hosts": dead, "silent": True}]
    for number in range(len(dead)):
        hosts.append(host(f"j{number}", REGIONS[0], member=False))
        neighbors = [*dead[number : number + 2], *live[number % 8 :][:4]]
        events.append({"at_ms": 8000, "do": "join", "host": f"j{number}", "neighbors": neighbors})
    return events


def founders(hosts: list[Json]) -> list[Json]:
    """As many workers join, every founder leaves at once, and one more joins from the copies."""
    names = [each["name"] for each in hosts]
    left_ms = 4000 + 100 * len(names)
    events: list[Json] = [{"at_ms": left_ms, "do": "leave", "hosts": names}]
    for number in range(len(names) + 1):
        hosts.append(host(f"j{number}", REGIONS[number % 4], member=False))
        last = number == len(names)
        neighbors = [f"{'j' if last else 'w'}{(number + k) % len(names)}" for k in range(4)]
        at_ms = left_ms + 2000 if last else 1000 + 100 * number
        events.append({"at_ms": at_ms, "do": "join", "host": f"j{number}", "neighbors": neighbors})
    return events


def slow_founder(hosts: list[Json]) -> list[Json]:
    """The first proposer is behind 12 Mbit/s."""
    hosts[0]["nic_gbps"] = 0.012
    return []


STORIES = {"steady": lambda _: [], "replace": replace, "founders": founders, "slow": slow_founder}


def build(options: argparse.Namespace) -> scenario.Scenario:
    regions = REGIONS[: options.regions]
    hosts = [host(f"w{n}", regions[n % len(regions)], True) for n in range(options.workers)]
    links = [{"a": region, "b": region, "gbps": 25, "rtt_ms": 2} for region in regions]
    for (a, b), rtt_ms in zip(itertools.combinations(REGIONS, 2), ROUND_TRIPS_MS, strict=True):
        if b in regions:
            links.append({"a": a, "b": b, "gbps": 5, "rtt_ms": rtt_ms, "loss": options.loss})
    events = STORIES[options.story](hosts)
    fields = {"name": "fleet", "state_bytes": 2_000_000, "tensors": 20, "step_ms": 400}
    fields |= {"update_bytes": options.update_bytes, "reduction": options.reduction}
    fields |= {"duration_ms": 1000 * options.seconds, "hosts": hosts, "regions": links}
    return scenario.parse(json.dumps(fields | {"events": events}).encode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=160)
    parser.add_argument("--regions", type=int, choices=range(1, 5), default=4)
    parser.add_argument("--story", choices=STORIES, default="steady")
    parser.add_argument("--update-bytes", type=int, default=262_144)
    parser.add_argument("--reduction", choices=["mean", "gather"], default="mean")
    parser.add_argument("--seconds", type=int, default=13)
    parser.add_argument("--loss", type=float, default=0.0, help="between regions")
    parser.add_argument("--congestion")
    options = parser.parse_args()
    report = report_of(play(build(options), Options(congestion=options.congestion)))
    gaps = (round(b.at_ms - a.at_ms) for a, b in itertools.pairwise(report.steps))
    joins = sorted(round(join.join_ms) for join in report.joins if join.join_ms)
    print(f"median step {report.median_step_ms} ms; each:", *gaps)
    print(f"{len(joins)} of {len(report.joins)} joins committed, ms:", *joins)
    print(
        f"most sidecar CPU {max(each.sidecar_cpu_s for each in report.workers)} s, most memory "
        f"{max(each.peak_rss_bytes or 0 for each in report.workers) / 1e6:.0f} MB, "
        f"machine-limited {report.machine_limited}, violations {report.violations}"
    )


if __name__ == "__main__":
    main()
