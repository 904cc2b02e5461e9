"""Known faults of agreement and membership. Each test asks for what would be right."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator import stripes
from tests.lab.simulator.nats import one_open
from tests.lab.simulator.staging import (
    gaps_s,
    group,
    hosts,
    next_step,
    run_briskly_until,
    slow_down,
    take_steps,
    view,
)


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("A minority that has finished waits 30 s before it sets the pace.")
def test_two_hung_trainers_of_three_cost_one_short_gap():
    world = group("aaa")
    take_steps(world, 8)
    for name in ("w1", "w2"):
        world.pause(name, 20, trainer_only=True)
    take_steps(world, 2)
    assert max(gaps_s(world)) < 10


@known("Survivors look for the recovered run for 25 s before they offer their copies again.")
def test_a_run_can_soon_be_recovered_again_after_its_origin_has_died():
    world = group("aaaaa")
    take_steps(world, 3)
    for name in ("w2", "w3", "w4"):
        world.kill(name)
    world.timeline.run(5)
    world.recover(world.live(), "w0")
    world.kill("w0")
    world.timeline.run(10)
    assert world.workers["w1"].sidecar.status.stall_cause == "stranded"


@known("A pull has to dial its donors.")
def test_the_only_open_member_comes_back_although_it_is_too_far_behind_to_replay():
    world = one_open("xxx", log_steps=4)
    world.pause("w0", 16, trainer_only=True)
    world.timeline.run(8)
    world.pause("w0", 20)
    world.timeline.run(60)
    assert world.whole()


@known("Nothing can overtake a payload on its way to a member that cannot be dialled.")
def test_leavers_hand_over_within_their_notice_to_hidden_heirs_whose_downlinks_are_full():
    heirs = ["h3", "h4"]
    world = group([*hosts("a"), *(Host(name, nat="lab") for name in heirs)], update_bytes=4_000_000)
    take_steps(world, 12)
    next_step(world)
    world.timeline.run(0.1)
    replicas = [world.workers[name].sidecar.node.replica for name in heirs]
    run_briskly_until(world, lambda: all(each.round.entered for each in replicas))
    slow_down(world, heirs, 0.002)
    world.leave("w0")
    world.timeline.run(10)
    world.kill("w0")
    slow_down(world, heirs, 25.0)
    step = view(world).step
    world.timeline.run(15)
    assert view(world).step > step


@known("The sum that meets the slowdown takes several periods.")
def test_links_that_slow_down_together_and_still_suffice_cost_one_sum_at_most():
    world = group("abcd" * 6, striped=True, update_bytes=280 << 20, step_s=3.2, period_s=3.2)
    take_steps(world, 12)
    next_step(world)
    for number, gbps in {2: 3.2, 5: 3.2, 7: 3.2, 12: 3.2, 9: 1.0, 14: 1.0}.items():
        stripes.slow_down(world, f"w{number}", gbps)
    take_steps(world, 2)
    assert max(gaps_s(world, -3)) < 2 * 3.2
