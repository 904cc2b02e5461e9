"""Starts a large group on the lab's shaped links, and then replaces some of its members at once.

    python -m benchmarks.crowd.shaped --members 160 --replaced 25 --seed 7

All members start at once through the founder. The links' rates shrink with the state, so a join's
bound is that of 300 MB on the usual links.
"""

import argparse
import json
import random
import subprocess
import sys

from benchmarks.crowd.report import quantile
from swarmfill.lab import director, scenario
from swarmfill.lab.cast import Options
from swarmfill.lab.history import Called, Joined
from swarmfill.lab.report import report_of

_KILL_MS, _JOIN_MS = 4000, 6000


def draw(options: argparse.Namespace) -> dict:
    terms = {
        "members": options.members,
        "joins": options.replaced,
        "burst": options.replaced,
        "seed": options.seed,
        "state-bytes": round(options.state_mb * 1e6),
        "update-bytes": round(262_144 * options.state_mb / 300) // 4 * 4,
        "rate-scale": options.state_mb / 300,
    }
    flags = (f"--{name}={value}" for name, value in terms.items())
    command = sys.executable, "-m", "swarmfill", "lab", "generate", *flags
    story = json.loads(subprocess.check_output(command))
    members = [each["name"] for each in story["hosts"][1 : options.members]]
    victims = random.Random(options.seed).sample(members, options.replaced)
    joins = [each | {"at_ms": _JOIN_MS} for each in story["events"]]
    kill = {"do": "kill", "hosts": victims, "at_ms": _KILL_MS}
    return story | {"events": [kill, *joins], "duration_ms": _JOIN_MS + 20_000}


def spread(values: list[float]) -> str:
    shares = {"50%": 0.5, "90%": 0.9, "95%": 0.95, "last": 1}
    return ", ".join(f"{name} {quantile(values, share):.2f}" for name, share in shares.items())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--members", type=int, default=160)
    parser.add_argument("--replaced", type=int, default=25)
    parser.add_argument("--state-mb", type=float, default=15)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    story = draw(options)
    crowd = {each["host"] for each in story["events"][1:]}

    def is_over(run) -> bool:
        joined = [h.time_of(Joined) for h in run.histories if h.host in crowd]
        return len(joined) == len(crowd) and run.end_s > max(joined) + 1.5

    run = director.play(scenario.parse(json.dumps(story).encode()), Options(until=is_over))
    report, members = report_of(run), [h for h in run.histories if h.host not in crowd]
    began_s = min(each.time_of(Called) for each in members)
    print("members are in after, s:", spread([x.time_of(Joined) - began_s for x in members]))
    joins = [each for each in report.joins if each.outcome == "committed"]
    print(f"{len(joins)} of {len(crowd)} replacements joined")
    for name in "bound_ms", "transfer_ms", "join_ms":
        print(f"  {name[:-3]}, s:", spread([getattr(each, name) / 1000 for each in joins]))
    print(f"training lost {report.lost_ms} ms; machine-limited: {report.machine_limited}")
    sys.exit(f"{report.violations[:3]}" if report.violations else len(joins) < len(crowd))


if __name__ == "__main__":
    main()
