"""A step that waits for a checkpoint is not overdue."""

from dataclasses import replace

import pytest

from swarmfill.group.events import Freezing
from swarmfill.group.leader.sum_coordinator import SumCoordinator
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import gaps_s, group, next_step, take_steps, view


def causes(world):
    return {each.sidecar.status.stall_cause for each in world.live()}


def test_nobody_says_that_the_group_has_stopped_during_a_long_stay():
    world = group("aab", part_bytes=(1 << 16,) * 32, usual_shards=2, transfer_s=20.0)
    take_steps(world, 3)
    checkpoint = Checkpoint(world, "a", ("w0",))
    world.run_until(lambda: checkpoint.pulled or any(causes(world)), "the pull did not end")
    assert causes(world) == {""}
    take_steps(world, 3)
    assert max(gaps_s(world)) > 15


@pytest.mark.parametrize("who", ["the leader", "a leaf"])
def test_every_member_learns_of_one_trainers_stay_and_counts_again_once_it_is_not_renewed(who):
    world = group("aaaabbbbcc")
    take_steps(world, 5)
    contexts = {name: each.sidecar.node.context for name, each in world.workers.items()}
    leader = view(world).proposer
    leaf = next(n for n, c in contexts.items() if not c.children() and c.parent() != leader)
    for name in world.workers:
        world.pause(name, 45.0, trainer_only=True)
    for _ in range(20):
        world.workers[leaf if who == "a leaf" else leader].sidecar.submit(Freezing(True))
        world.timeline.run(1)
        assert causes(world) == {""}
    world.timeline.run(20)
    assert causes(world) == {"waiting"}
    world.settle()


def test_a_step_that_waits_for_its_sum_blames_no_trainer(monkeypatch):
    world = group("aaa", striped=True)
    take_steps(world, 5)
    monkeypatch.setattr(SumCoordinator, "collect", lambda *_: None)
    world.timeline.run(20)
    assert all("sum is not finished" in each.sidecar.status.stalled for each in world.live())


@pytest.mark.parametrize("standby", [False, True])
def test_a_newcomer_does_not_take_the_end_of_a_step_for_a_whole_one(standby):
    world = group([Host(name, compute_s=30.0) for name in ("w0", "w1")], step_s=30.0)
    take_steps(world, 1)
    world.timeline.run(26)
    world.join(Host("new", compute_s=30.0), standby=standby)
    for _ in range(40):
        world.timeline.run(1)
        assert causes(world) == {""}


def test_a_long_step_that_everybody_took_does_not_lengthen_the_wait_for_a_hang():
    world = group("aaa")
    for compute_s in (15.0, 0.2):
        next_step(world)
        world.timeline.run(0.3)
        for each in world.live():
            each.host = replace(each.host, compute_s=compute_s)
    take_steps(world, 3)
    assert max(gaps_s(world)) > 14
    world.pause("w1", 60, trainer_only=True)
    take_steps(world, 2)
    assert max(gaps_s(world, -3)) < 3


def test_a_trainer_that_has_always_been_slow_is_waited_for_by_quick_newcomers():
    world = group([Host("w0", compute_s=6.0)])
    take_steps(world, 2)
    world.join(Host("w1"))
    take_steps(world, 5)
    assert all("w0" in used for used, *_ in world.checker.runs[view(world).run].updates.values())
