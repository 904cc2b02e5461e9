"""Known faults of sums in stripes. Each test asks for what would be right."""

import statistics

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import gaps_s, group, take_steps
from tests.lab.simulator.stripes import REGIONS


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("Neither a description nor a stripe takes a detour through a third region.")
def test_under_two_cuts_every_region_counts():
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("abcd" * 2)]
    with streaming(hosts, 300_000, 33, 0) as world:
        world.timeline.run(5)
        fault_table.two_cuts(world)
        world.timeline.run(12)
        counted = set().union(*(names for _, names in world.ledger.contributors[-10:]))
        assert counted == world.workers.keys()


@known("Members that trail report nothing, so they are found one level of their tree at a time.")
def test_a_black_hole_into_a_region_never_outlasts_a_short_overlap():
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("abcd" * 2)]
    for seed, at_s in (0, 5), (1, 5.2):
        with streaming(hosts, 300_000, 8, seed) as world:
            world.timeline.run(at_s)
            sound = world.workers.keys() - fault_table.black_hole_into(world)
            world.timeline.run(14)
            assert not any(world.workers[name].all_waits() for name in sound)


@known("journal/bugs/deposits-slow-short-steps.md")
def test_deposits_make_steps_a_fifth_shorter(monkeypatch):
    def usual_step_s(gives_early):
        job = {"striped": True, "update_bytes": 100 << 20, "step_s": 0.01}
        take_steps(world := group(REGIONS, gives_early=gives_early, **job), 30)
        return statistics.mean(gaps_s(world, 18))

    def reliably(serial, step):
        return model.deposit(model.contribution(serial, step, ""))

    monkeypatch.setattr(model, "early_deposit", reliably)
    assert usual_step_s(True) < 0.8 * usual_step_s(False)
