"""Offers that travel ahead of their steps. The checker recomputes each update from the commits."""

import contextlib
import statistics
from collections import Counter

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.allreduce.attempts import Attempts
from swarmfill.group.allreduce.deposits import Consignment
from swarmfill.group.allreduce.depot import Intake
from swarmfill.group.messages import Decided, Offer, Slice, StripePlan
from swarmfill.lab.simulator import exchanger, model
from swarmfill.lab.simulator.model import Host
from swarmfill.outer.uplink import Uplink
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    gaps_s,
    group,
    run_briskly_until,
    take_steps,
    view,
    watch,
)
from tests.lab.simulator.stripes import GAP_S, REGIONS

COPIES = Offer | Decided | Slice
JOB = {"striped": True, "gives_early": True, "update_bytes": 100 << 20, "step_s": 0.01}


@pytest.fixture
def reliable(monkeypatch):
    """Every trainer commits what it has deposited."""

    def early(serial, step):
        return model.deposit(model.contribution(serial, step, ""))

    monkeypatch.setattr(model, "early_deposit", early)


def run():
    world = group(REGIONS, **JOB)
    take_steps(world, 30)
    return world


def test_an_offer_that_was_taken_back_is_in_no_update():
    assert_needs_its_rule(run, exchanger._Step, "checksum", 0)


def test_a_step_goes_without_nobody_for_an_offer_that_was_taken_back():
    world = run()
    step = view(world).step
    assert all(len(contributors(world, step - back)) == len(REGIONS) for back in range(20))


@pytest.mark.parametrize("name", ["w0", "w1", "w4"])
def test_a_death_has_only_the_stripes_sent_again_whose_owner_has_changed(
    reliable, monkeypatch, name
):
    update, sent = Consignment.update, Counter()

    def noted(consignment, dispatch, to):
        crates, is_urgent = update(consignment, dispatch, to)
        sent.update((dispatch.me, c.ticket, n, to.name) for c in crates for n in c.stripes)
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


@contextlib.contextmanager
def streamed(fault, seconds):
    """Gives a streaming run with that fault, those that it hit, and who was sent a whole update."""
    hosts = [Host(f"w{n}", "ab"[n % 2], gbps=10) for n in range(6)]
    with streaming(hosts, 36_000_000, 33, 0) as world:
        world.timeline.run(5)
        hit, copied = {*fault_table.FAULTS[fault](world)}, set()
        world.timeline.run(seconds)
        watch(world, lambda _, to, body, size: size and isinstance(body, COPIES) and copied.add(to))
        yield world, hit, copied


def counted(world, seconds):
    since = world.timeline.now
    world.timeline.run(seconds)
    return [names for at, names in world.ledger.contributors if at > since]


def highest_lag(world, hit, seconds):
    sound = (each for name, each in world.workers.items() if name not in hit)
    return max(lag for each in sound for at, lag in each.lags if at > world.timeline.now - seconds)


def test_a_link_that_the_syncs_nearly_fill_counts_in_each_and_is_sent_no_copy():
    def story():
        with streamed("slowest", 10) as (world, hit, copied):
            assert all(hit <= names for names in counted(world, 5))
            assert not copied and highest_lag(world, hit, 5) <= 4

    assert_needs_its_rule(story, Attempts, "is_receiving", False)


def own_commit_only(intake, exchange, _, take_own=Intake.take_own):
    take_own(intake, exchange, None)


@pytest.mark.parametrize(
    "mutant",
    [(StripePlan, "is_hopeful", property(lambda _: False)), (Intake, "take_own", own_commit_only)],
)
def test_the_sum_waits_for_no_trainer_that_has_deposited_its_offer(reliable, mutant):
    def story():
        world = group(REGIONS, **JOB | {"step_s": 1.0})
        take_steps(world, 4)
        nodes, step = [each.sidecar.node for each in world.workers.values()], view(world).step
        run_briskly_until(world, lambda: all(node.view.step > step for node in nodes))
        run_briskly_until(world, lambda: all(node.context.summed for node in nodes))
        assert not any(node.replica.round.entered for node in nodes)

    assert_needs_its_rule(story, *mutant)


def test_a_member_that_is_several_steps_behind_catches_up_in_stripes():
    def story():
        with streamed("calm", 0) as (world, _, copied):
            fault_table.throttle(world, {"w5": 1.0})
            world.timeline.run(8)
            copied.clear()
            fault_table.throttle(world, {"w5": 0.3})
            behind = world.workers["w5"].sidecar.node
            run_briskly_until(world, lambda: view(world).step - behind.view.step > 3)
            fault_table.throttle(world, {"w5": 10.0})
            run_briskly_until(world, lambda: view(world).step == behind.view.step)
            assert not copied

    assert_needs_its_rule(story, exchanger, "is_kept", lambda steps, _: steps <= 1)


def test_a_thin_uplink_sends_what_it_can_for_ever_other_parts_and_no_step_waits():
    def story():
        with streamed("thin-uplink", 16) as (world, hit, _):
            syncs = counted(world, 8)
            assert sum(hit <= names for names in syncs) >= len(syncs) // 5
            assert highest_lag(world, hit, 8) <= 3

    assert_needs_its_rule(story, Uplink, "missed", lambda *_: None)


def test_deposits_make_steps_a_fifth_shorter(reliable):
    def usual_step_s(gives_early):
        job = {"striped": True, "update_bytes": 100 << 20, "step_s": 0.01}
        take_steps(world := group(REGIONS, gives_early=gives_early, **job), 30)
        return statistics.mean(gaps_s(world, 18))

    assert usual_step_s(True) < 0.8 * usual_step_s(False)
