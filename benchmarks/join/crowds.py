"""A crowd of joins beside its bounds, and how often each byte crosses into its region.

    python benchmarks/join/crowds.py scenarios/lost-region.json
    python benchmarks/join/crowds.py scenarios/lost-region.json --joiners 40 --fail
    python benchmarks/join/crowds.py scenarios/pile-up.json --rate-scale 0.1

The crowd is all of the scenario's joins, and the run ends soon after the last. *Imports* are the
bytes of state that the joiners took from members, with all that was wasted, over the state's size.
*On the wire* is all that crossed the uplink, over the size of the state and the run's updates.
*Core-seconds* are all workers', from the first call to the last join, with the lab's own training
and hashing. The lab's links are counted apart.
"""

from __future__ import annotations

import argparse
import collections
import contextlib
import itertools
import json
import math
import statistics
from pathlib import Path

import psutil

from swarmfill.lab import director, scenario
from swarmfill.lab.cast import Options
from swarmfill.lab.history import Called, Joined, Progressed
from swarmfill.lab.report import report_of

_MOMENTS, _LEAD_MS = 10, 250


def with_joiners(story: dict, count: int) -> None:
    """Further ones are like the first."""
    joins = [each for each in story["events"] if each["do"] == "join"]
    hosts = {each["name"]: each for each in story["hosts"]}
    story["hosts"] = [each for each in story["hosts"] if each.get("member")]
    story["events"] = []
    for number, join in zip(range(count), itertools.cycle(joins)):
        name = join["host"] if number < len(joins) else f"extra{number}"
        story["hosts"].append(hosts[join["host"]] | {"name": name})
        story["events"].append(join | {"host": name})
    names = {each["name"] for each in story["hosts"]}
    story["links"] = [each for each in story.get("links", ()) if {each["a"], each["b"]} <= names]


def lose_a_donor(story: dict, after_ms: float) -> None:
    """The one that most joiners list dies silently."""
    listed = collections.Counter(name for each in story["events"] for name in each["neighbors"])
    at_ms, ((victim, _),) = story["events"][0]["at_ms"] + after_ms, listed.most_common(1)
    story["events"].append({"do": "kill", "hosts": [victim], "silent": True, "at_ms": at_ms})


def fail_a_third(story: dict, after_ms: float) -> set[str]:
    """They die, die silently, pause and hang, by turns. Gives their names."""
    victims = [each["host"] for each in story["events"] if each["do"] == "join"][::3]
    at = {"at_ms": story["events"][0]["at_ms"] + after_ms}
    pause = {"do": "pause", "for_ms": story["duration_ms"]}
    faults = {"do": "kill"}, {"do": "kill", "silent": True}, pause, pause | {"trainer_only": True}
    pairs = zip(victims, itertools.cycle(faults))
    story["events"] += [fault | at | {"hosts": [name]} for name, fault in pairs]
    return {*victims}


def timeline(histories: list, size_bytes: int) -> str:
    names, start_s = {each.host for each in histories}, min(h.time_of(Called) for h in histories)
    end_s = max((p.at_s for each in histories for p in each.all(Progressed)), default=start_s)
    cells = []
    for moment in range(1, _MOMENTS + 1):
        at_s = start_s + (end_s - start_s) * moment / _MOMENTS
        latest = [
            p for h in histories for p in [q for q in h.all(Progressed) if q.at_s <= at_s][-1:]
        ]
        imported = sum(n for p in latest for by, n in p.bytes_by_source.items() if by not in names)
        held = sum(each.verified_bytes for each in latest) / len(histories)
        cells.append(f"{at_s - start_s:.1f} s {imported / size_bytes:.2f}/{held / size_bytes:.2f}")
    return "imported/held: " + ", ".join(cells)


def core_seconds() -> tuple[float, float]:
    """What the workers have used, and what the lab's links have."""
    workers = links = 0.0
    for each in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            used, is_link = sum(each.cpu_times()[:2]), "shaper" in " ".join(each.cmdline())
            workers, links = workers + used * (not is_link), links + used * is_link
    return workers, links


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--joiners", type=int)
    parser.add_argument("--streaming", action="store_true", help="whatever the scenario says")
    parser.add_argument("--fail", action="store_true", help="a third of them, midway")
    parser.add_argument("--lose-donor", action="store_true", help="midway")
    parser.add_argument("--state-scale", type=float, default=1.0)
    parser.add_argument("--rate-scale", type=float, default=1.0, help="of links and updates")
    parser.add_argument("--timeline", action="store_true")
    parser.add_argument("--keep", type=Path, help="a folder for detailed logs")
    options = parser.parse_args()
    story = json.loads(options.scenario.read_text())
    story |= {"workload": "streaming"} if options.streaming else {}
    size_bytes = story["state_bytes"] = round(story["state_bytes"] * options.state_scale)
    story["update_bytes"] = round(story["update_bytes"] * options.rate_scale) // 4 * 4
    for each in story["hosts"]:
        each["nic_gbps"] *= options.rate_scale
    for each in itertools.chain(*(story.get(key, ()) for key in ("regions", "links", "uplinks"))):
        each["gbps"] *= options.rate_scale
    if options.joiners:
        with_joiners(story, options.joiners)
    crowd = {each["host"] for each in story["events"] if each["do"] == "join"}
    slowdown = options.state_scale / options.rate_scale
    story["duration_ms"] *= max(1, slowdown)
    if options.lose_donor:
        lose_a_donor(story, 1400 * slowdown)
    awaited = crowd - (fail_a_third(story, 1400 * slowdown) if options.fail else set())

    readings, first_ms = [], min(each["at_ms"] for each in story["events"] if "at_ms" in each)

    def is_over(run) -> bool:
        joined = [h.time_of(Joined) for h in run.histories if h.host in awaited and h.first(Joined)]
        if len(readings) < (run.ms(run.end_s) > first_ms - _LEAD_MS) + (
            len(joined) == len(awaited)
        ):
            readings.append(core_seconds())
        return len(joined) == len(awaited) and run.end_s > max(joined) + 1

    settings = Options(
        until=is_over, keep=options.keep, log_level="DEBUG" if options.keep else "WARNING"
    )
    run = director.play(scenario.parse(json.dumps(story).encode()), settings)
    report = report_of(run)
    joins = [each for each in report.joins if each.outcome == "committed"]
    print(f"{len(joins)} of {len(crowd)} joined; training lost {report.lost_ms} ms;", end=" ")
    print(f"{len(report.violations)} violations; machine-limited: {report.machine_limited}")
    if options.timeline:
        print(timeline([each for each in run.histories if each.host in crowd], size_bytes))
    if not joins:
        return
    times_s = sorted(each.join_ms / 1000 for each in joins)
    print(
        f"median {statistics.median(times_s):.2f} s, "
        f"p95 {times_s[math.ceil(0.95 * len(times_s)) - 1]:.2f}, last {times_s[-1]:.2f}"
    )
    for bounds in report.crowds:  # Joiners that come one after another have none.
        donors_s, swarm_s = bounds.donors_bound_ms / 1000, bounds.swarm_bound_ms / 1000
        print(f"bounds {donors_s:.2f} (donors), {swarm_s:.2f} (swarm)")
    last = [p for h in run.histories if h.host in crowd for p in [*h.all(Progressed)][-1:]]
    taken = sum(n for p in last for by, n in p.bytes_by_source.items() if by not in crowd)
    line = f"imports {(taken + sum(each.wasted_bytes for each in last)) / size_bytes:.2f}"
    if crossed := sum(report.uplink_bytes.values()):
        steps = sum(each.at_ms > story["events"][0]["at_ms"] for each in report.steps)
        line += f"; on the wire {crossed / (size_bytes + steps * story['update_bytes']):.2f}"
    print(line)
    if len(readings) == 2:
        workers, links = (after - before for before, after in zip(*readings, strict=True))
        longest_ms = max(b.at_ms - a.at_ms for a, b in itertools.pairwise(report.steps))
        print(
            f"core-seconds for a join: {workers / len(joins):.2f}, and {links / len(joins):.2f} "
            f"in the links; longest step {longest_ms:.0f} ms"
        )


if __name__ == "__main__":
    main()
