"""Plays scenarios/faults at full size beside their time targets, or seeded mixes of faults.

python benchmarks/group/faults.py [NAME...]
python benchmarks/group/faults.py --seeds 0:20
"""

from __future__ import annotations

import argparse
import random
import sys
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from swarmfill.lab import scenario as s
from swarmfill.lab.cast import Options
from swarmfill.lab.director import play
from swarmfill.lab.report import Report, encode, report_of
from swarmfill.lab.run import Run
from swarmfill.lab.summary import doubt, verdict

FOLDER = Path(__file__).parents[2] / "scenarios" / "faults"
LONGEST_STEP_MS = {"long-transfer": 2000, "members-leave": 800, "donor-leaves": 800}
"""3 s for the others. A SIGTERM costs no timeout, which is taken as at most two steps."""
MIX_FAULTS_MS, MIX_QUIET_MS = 20_000, 15_000


def measures(scenario: s.Scenario, report: Report) -> Iterator[tuple[str, float | None, float]]:
    """Each figure that has a target, as (what, measured, at most)."""
    name, events = scenario.name, scenario.events
    hit = {host for each in events for host in getattr(each, "hosts", ())}
    hit.update(*(each.sides[0] for each in events if isinstance(each, s.Partition)))
    hit.update(each.host for each in report.joins)
    if name != "majority-lost":
        longest_ms = max(each.max_step_ms for each in report.workers if each.host not in hit)
        yield "longest step ms", longest_ms, LONGEST_STEP_MS.get(name, 3000)
    for join in report.joins:
        if name.startswith("donor-") and join.bound_ms:
            yield "transfer ms", join.transfer_ms, 1.3 * join.bound_ms + 500
            yield "waste %", 100 * join.wasted_bytes / scenario.state_bytes, 15
            yield "retries", join.retries, 0
        elif name == "long-transfer":
            bytes_per_ms = sum(link.gbps for link in scenario.links) * 1e6 / 8
            spare = bytes_per_ms - scenario.update_bytes / scenario.step_ms
            yield "join ms", join.join_ms, 1.4 * scenario.state_bytes / spare
        elif join.standby:
            yield "promotion ms", join.join_ms, 600


def mix(seed: int, state_bytes: int) -> s.Scenario:
    """Joins and faults of every kind, and then quiet. Kills are spaced, so a majority lives."""
    draw, base = random.Random(seed), s.load(FOLDER / "region-vanishes.json")
    regions = sorted({host.region for host in base.hosts})
    hosts = [*base.hosts, *(s.Host(f"j{i}", draw.choice(regions), 2.0) for i in range(3))]
    names = [host.name for host in hosts]
    up = [host.name for host in base.hosts]
    events: list[s.Event] = []
    at_ms, killed_ms = 500.0, -MIX_FAULTS_MS
    while (at_ms := at_ms + draw.uniform(100, 2000)) < MIX_FAULTS_MS:
        victim, other = draw.sample(up, 2)
        moment: dict[str, object] = {"at_ms": round(at_ms)}
        if (down := [each for each in names if each not in up]) and draw.random() < 0.5:
            up.append(joiner := draw.choice(down))
            neighbors = draw.sample([each for each in names if each != joiner], 5)
            standby = draw.random() < 0.2
            events.append(s.Join(joiner, tuple(neighbors), standby=standby, at_ms=round(at_ms)))
            if standby:
                events.append(s.Promote(joiner, at_ms=round(at_ms + draw.uniform(1, 4000))))
            victim = draw.choice([joiner, *(each for each in neighbors if each in up)])
            when = s.When(joiner, draw.choice([0.0, 0.3, 0.9, 1.0]))
            moment = {"when": when, "after_ms": draw.choice([0, 0, 30, 200])}
        kind = draw.choice(["stop", "stop", "pause", "cut", "link", "corrupt"])
        if kind == "stop" and len(up) > 6 and at_ms - killed_ms > 4000:
            up.remove(victim)
            killed_ms, silent = at_ms, draw.random() < 0.5
            stops = s.Kill((victim,), silent, **moment), s.Leave((victim,), **moment)
            events.append(stops[draw.random() < 0.3])
        elif kind == "pause":
            events.append(s.Pause((victim,), draw.choice([300, 1500, 5000]), **moment))
        elif kind == "cut":
            side = tuple(draw.sample(names, draw.randint(1, 4)))
            sides = [side, tuple(each for each in names if each not in side)]
            draw.shuffle(sides)
            events.append(s.Partition(tuple(sides), draw.random() < 0.4, at_ms=round(at_ms)))
            events.append(s.Heal(at_ms=round(at_ms + draw.uniform(300, 4000))))
        elif kind == "link" and victim != other:
            events.append(s.SetLink(victim, other, 0.1, loss=draw.choice([0, 0.02]), **moment))
        elif kind == "corrupt":
            events.append(s.Corrupt((victim,), **moment))
    drawn = replace(
        base,
        name=f"mix-{seed}",
        seed=seed,
        step_ms=draw.choice([100, 400, 400]),
        update_bytes=draw.choice([16_384, 262_144, 2_000_000]),
        snapshot_budget_bytes=draw.choice([None, None, state_bytes // 4]),
        state_bytes=state_bytes,
        dense=draw.random() < 0.2,
        reduction=draw.choice(["mean", "mean", "gather"]),
        duration_ms=MIX_FAULTS_MS + MIX_QUIET_MS,
        hosts=tuple(hosts),
    )
    for flaw in ("nan", "length", "nan") if drawn.reduction == "mean" else ():
        events.append(s.Spoil((draw.choice(names),), flaw, at_ms=draw.randrange(MIX_FAULTS_MS)))
    return replace(drawn, events=tuple(events))


def problems(run: Run, report: Report) -> Iterator[str]:
    yield from map(verdict, report.violations)
    finals = {each.host: each.final_digest for each in report.workers}
    living = {each.host: finals[each.host] for each in run.members_at(run.end_s)}
    if len(set(living.values())) != 1 or None in living.values():
        yield f"the living members do not end on the same bytes: {living}"
    if not report.steps or report.steps[-1].at_ms < run.ms(run.end_s) - 3000:
        yield "training did not resume"
    yield from (f"{x.host} is unfinished" for x in report.joins if x.outcome == "unfinished")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="by default, every scenario in the folder")
    parser.add_argument("--seeds", metavar="FIRST:END", help="play these mixes instead")
    parser.add_argument("--state-bytes", type=int, help="in place of the scenarios' own")
    parser.add_argument("--no-parts", action="store_true", help="make `apply` opaque")
    parser.add_argument("--keep", type=Path, help="leave scenarios, reports and logs here")
    given = parser.parse_args()
    if given.seeds:
        seeds = range(*map(int, given.seeds.split(":")))
        scenarios = [mix(seed, given.state_bytes or 300_000_000) for seed in seeds]
    else:
        paths = [FOLDER / f"{name}.json" for name in given.names] or sorted(FOLDER.glob("*.json"))
        scenarios = [s.load(path) for path in paths]
    failed = False
    for scenario in scenarios:
        scenario = replace(scenario, state_bytes=given.state_bytes or scenario.state_bytes)
        scenario = replace(scenario, parts=scenario.parts and not given.no_parts)
        if keep := given.keep and given.keep / scenario.name:
            keep.mkdir(parents=True, exist_ok=True)
            (keep / "scenario.json").write_bytes(s.dump(scenario))
        run = play(scenario, Options(keep=keep, log_level="INFO"))
        report = report_of(run)
        if keep:
            (keep / "report.json").write_bytes(encode(report))
        outcomes = [f"{each.host} {each.outcome}" for each in report.joins]
        print(
            f"{scenario.name}: {', '.join(outcomes)}", "(machine limited)" * report.machine_limited
        )
        for what, measured, most in () if given.seeds else measures(scenario, report):
            met = measured is not None and measured <= most
            failed |= not met
            shown = "never" if measured is None else f"{measured:,.1f}"
            print(f"  {what:16}{shown:>10}  at most {most:<8,.0f}{'' if met else 'MISSED'}")
        for problem in problems(run, report):
            failed = True
            print(f"  WRONG {problem}")
        for each in report.unjudged:
            print(f"  unjudged {doubt(each)}")
        sys.stdout.flush()
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
