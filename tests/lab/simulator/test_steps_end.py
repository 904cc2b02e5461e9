"""Each step ends, and soon after a fault the group has its voters and its contributors back."""

import logging

import pytest

from benchmarks.group import fault_pairs, fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.context import Context
from swarmfill.group.leader.remedies import Remedies
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    gaps_s,
    group,
    next_step,
    run_briskly_until,
    take_steps,
    view,
)


def run(regions, sync_bytes=300_000, overlap=11, seed=0):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    return streaming(hosts, sync_bytes, overlap, seed)


@pytest.mark.parametrize("share", [0.15, 0.3])
def test_nobody_waits_for_the_deposits_of_a_leader_that_has_handed_over_to_rest(share):
    with run("aaaaa") as world:
        world.timeline.run(5)
        leader, steps = view(world).proposer, len(world.checker.step_times)
        world.network.up_gbps[leader] = share * fault_table.needed_gbps(world)
        world.timeline.run(15)
        assert (
            view(world).proposer != leader and world.checker.step_times[-1] > world.timeline.now - 3
        )
        assert max(gaps_s(world, steps - 1)) < 3


@pytest.mark.parametrize(
    ("crawling", "most_s"), [("w3 w4", 10), ("w0 w4", 10), ("w0 w3 w4", 25)], ids=str
)
def test_a_step_ends_although_over_a_third_of_the_uplinks_crawl(crawling, most_s, monkeypatch):
    """Real streams count each byte, so they never stand still as the simulated ones would."""
    monkeypatch.setattr(Remedies, "_stands_still", lambda *_: False)
    with run("aaaaa") as world:
        world.timeline.run(5)
        steps, gbps = len(world.checker.step_times), fault_table.needed_gbps(world) / 100
        world.network.up_gbps |= dict.fromkeys(crawling.split(), gbps)
        world.timeline.run(most_s + 8)
        assert len(world.checker.step_times) > steps + 5 and max(gaps_s(world, steps - 1)) < most_s


def test_a_step_that_was_overdue_does_not_put_off_the_next_ones_deadline(monkeypatch):
    monkeypatch.setattr(Remedies, "_stands_still", lambda *_: False)
    with run("aaaaa") as world:
        world.timeline.run(5)
        steps, gbps = len(world.checker.step_times), fault_table.needed_gbps(world) / 100
        world.network.up_gbps |= dict.fromkeys(["w3", "w4"], gbps)
        monkeypatch.setattr(
            Context, "last_step_s", property(lambda _: 20.0, lambda *_: None), False
        )
        world.timeline.run(18)
        assert len(world.checker.step_times) > steps + 5 and max(gaps_s(world, steps - 1)) < 10


def test_the_log_gives_the_reason_for_each_plan(caplog):
    with run("aabbc") as world:
        world.timeline.run(3)
        caplog.set_level(logging.DEBUG, "swarmfill.group.leader")
        world.pause(name := fault_table.victim(world), 6)
        world.timeline.run(4)
    reasons = {text.split("; because ")[1] for text in caplog.messages if " has a plan: " in text}
    assert "the step has none yet" in reasons and any(name in each for each in reasons)


@pytest.mark.parametrize("is_together", [False, True])
@pytest.mark.parametrize(
    ("first", "second", "holders"),
    [
        ("thin leader", "cut", ""),
        ("thin leader", "cut at leader", "abc"),
        ("thin uplinks", "paused leader", ""),
        ("black hole", "cut off", ""),
    ],
)
def test_the_cost_of_two_faults_ends_with_them(first, second, holders, is_together):
    fault_pairs.play(fault_pairs.Story(first, second, is_together, holders=holders))


def in_a_sum(update_bytes):
    """Nine members, whose gradients have just been ruled on. A gigabyte takes about a second."""
    take_steps(world := group("aaabbbccc", striped=True, update_bytes=update_bytes), 2)
    next_step(world)
    world.timeline.run(0.1)
    replica = world.workers[view(world).proposer].node.replica
    run_briskly_until(world, lambda: replica.round.collection.contributors.bit_count() == 9)
    return world


def plans(caplog):
    return [text for text in caplog.messages if " has a plan: " in text]


@pytest.mark.parametrize("leavers", ["w8 w7 w5", "w0 w7 w5"])
def test_leavers_stay_for_the_sum_that_they_are_in(leavers, caplog):
    world = in_a_sum(3 << 29)
    step = view(world).step
    caplog.set_level(logging.DEBUG, "swarmfill.group.leader")
    world.join(Host("w9"))
    for name in leavers.split():
        world.leave(name)
        world.timeline.run(0.3)
    assert view(world).step == step
    next_step(world)
    assert not [text for text in plans(caplog) if text.startswith(f"Step {step + 1} ")]
    assert view(world).members.keys().isdisjoint(leavers.split())


def test_leavers_do_not_stay_for_a_long_sum_and_begin_it_again_only_once(caplog):
    world = in_a_sum(6 << 30)
    step, leavers = view(world).step, ["w8", "w7", "w5"]
    caplog.set_level(logging.DEBUG, "swarmfill.group.leader")
    for name in leavers:
        world.leave(name)
        world.timeline.run(0.8)
    world.timeline.run(2)
    assert view(world).step == step and len(plans(caplog)) == 1
    assert view(world).members.keys().isdisjoint(leavers)
    assert all(world.workers[name].sidecar.lane.dead for name in leavers)


def test_leavers_that_hold_most_votes_go_at_once_since_their_machines_may():
    world = in_a_sum(6 << 30)
    leavers = view(world).voters[-view(world).majority :]
    for name in leavers:
        world.leave(name)
    world.timeline.run(2)
    assert len({*view(world).voters} - {*leavers}) >= view(world).majority


def test_a_region_behind_a_cut_takes_its_updates_from_a_slower_link():
    hosts = [Host(f"w{n}", at, gbps=2.5 if at == "c" else 10) for n, at in enumerate("aabbc")]
    with streaming(hosts, 300_000, 11, 0) as world:
        world.timeline.run(10)
        world.cut(["w0", "w1"], ["w2", "w3"])
        world.timeline.run(20)
        assert world.checker.step_times[-1] > world.timeline.now - 1
        assert {*world.ledger.contributors[-1][1]} == {*world.workers}
