"""Sums that start a step ahead. The checker recomputes each update from what was committed."""

import statistics

import pytest
from msgspec.structs import replace

from swarmfill.group.allreduce.round import Collection
from swarmfill.group.leader.sum_coordinator import SumCoordinator
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.exchanger import Exchanger
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    gaps_s,
    group,
    run_briskly_until,
    take_steps,
    view,
)
from tests.lab.simulator.stripes import GAP_S, REGIONS

JOB = {"striped": True, "gives_early": True, "update_bytes": 100 << 20, "step_s": 0.01}


@pytest.fixture
def reliable(monkeypatch):
    """Every trainer commits what it has given early."""

    def early(serial, step):
        return replace(model.contribution(serial, step, ""), is_early=True)

    monkeypatch.setattr(model, "early_contribution", early)


def usual_step_s(**job):
    world = group(REGIONS, **JOB | job)
    take_steps(world, 30)
    return statistics.mean(gaps_s(world, 18))


def test_an_early_sum_goes_on_under_its_steps_plan(reliable, monkeypatch):
    ship, jobs = Exchanger._ship, set()
    monkeypatch.setattr(Exchanger, "_ship", lambda *given: jobs.add(given[1]) or ship(*given))

    def story():
        serial_s = usual_step_s(gives_early=False)
        serial_count = len(jobs)
        assert usual_step_s() < 0.8 * serial_s
        assert len(jobs) - serial_count < 1.2 * serial_count
        jobs.clear()

    assert_needs_its_rule(story, SumCoordinator, "_continued", lambda *_: None)


def test_a_gradient_that_was_taken_back_is_in_no_update():
    assert_needs_its_rule(usual_step_s, Collection, "is_revised", False)


@pytest.mark.parametrize("name", ["w0", "w1", "w4"])
def test_a_member_dies_with_two_sums_in_flight_and_is_replaced(reliable, name):
    world = group(REGIONS, **JOB | {"step_s": 0.4})
    take_steps(world, 8)
    run_briskly_until(world, lambda: world.workers[name].sidecar.node.early_exchange)
    world.kill(name, silent=True)
    world.join(Host("new", "a"))
    world.settle()
    take_steps(world, 3)
    assert "new" in contributors(world, view(world).step) and max(gaps_s(world, 7)) < GAP_S
