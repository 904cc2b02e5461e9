"""Offers that travel ahead of their steps. The checker recomputes each update from the commits."""

import statistics
from collections import Counter

import pytest

from swarmfill.group.allreduce.deposits import Consignment
from swarmfill.lab.simulator import exchanger, model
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
    """Every trainer commits what it has deposited."""

    def early(serial, step):
        return model.deposit(model.contribution(serial, step, ""))

    monkeypatch.setattr(model, "early_deposit", early)


def usual_step_s(**job):
    world = group(REGIONS, **JOB | job)
    take_steps(world, 30)
    return statistics.mean(gaps_s(world, 18))


def test_steps_are_shorter_if_the_offers_have_travelled_ahead(reliable):
    assert usual_step_s() < 0.8 * usual_step_s(gives_early=False)


def test_an_offer_that_was_taken_back_is_in_no_update(monkeypatch):
    assert_needs_its_rule(usual_step_s, exchanger._Job, "checksum", 0)


def test_a_step_goes_without_nobody_for_an_offer_that_was_taken_back():
    world = group(REGIONS, **JOB)
    take_steps(world, 30)
    step = view(world).step
    assert all(len(contributors(world, step - back)) == len(REGIONS) for back in range(20))


@pytest.mark.parametrize("name", ["w0", "w1", "w4"])
def test_a_death_has_only_the_stripes_sent_again_whose_owner_has_changed(
    reliable, monkeypatch, name
):
    update, sent = Consignment.update, Counter()

    def noted(consignment, dispatch, stripes):
        crates, is_urgent = update(consignment, dispatch, stripes)
        owners = {n: to.name for to, own in dispatch.routes.owners.items() for n in own}
        sent.update((dispatch.me, c.ticket, n, owners[n]) for c in crates for n in c.stripes)
        return crates, is_urgent

    monkeypatch.setattr(Consignment, "update", noted)
    world = group(REGIONS, **JOB | {"step_s": 0.4})
    take_steps(world, 8)
    run_briskly_until(world, lambda: world.workers[name].sidecar.node.exchange)
    world.kill(name, silent=True)
    world.join(Host("new", "a"))
    world.settle()
    take_steps(world, 3)
    assert "new" in contributors(world, view(world).step) and max(gaps_s(world, 7)) < GAP_S
    assert set(sent.values()) == {1}
