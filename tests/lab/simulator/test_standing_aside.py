"""A worker whose link cannot carry the updates tests it, and pulls only once it can."""

import pytest

from tests.lab.simulator.staging import group, take_steps, view
from tests.lab.simulator.stripes import slow_down


def with_one_aside(regions="aaa", for_s=90):
    world = group(regions, update_bytes=2 << 20, log_steps=20)
    take_steps(world, 12)
    slow_down(world, "w1", 0.02)
    world.timeline.run(for_s)
    return world


def test_one_of_three_that_cannot_receive_the_updates_does_not_pull_again_and_again():
    world = with_one_aside()
    assert world.workers["w1"].life.pulls <= 2 and "w1" in view(world).voters


@pytest.mark.parametrize(
    ("regions", "for_s", "back_s"), [("aaaaa", 150, 25), ("aaaaa", 180, 25), ("aaa", 180, 45)]
)
def test_it_is_soon_back_once_its_link_has_mended(regions, for_s, back_s):
    """A voter's link is always full, and simulated bytes that are queued keep their slow rate."""
    world = with_one_aside(regions, for_s)
    slow_down(world, "w1", 25)
    world.timeline.run(back_s)
    assert world.workers["w1"].step >= view(world).step - 2


@pytest.mark.parametrize("dead", ["w0", "w2"])
def test_its_vote_still_lets_the_run_outlive_a_death(dead):
    world = with_one_aside()
    world.kill(dead)
    take_steps(world, 10)
    slow_down(world, "w1", 25)
    world.settle()
    assert not world.checker.recoveries


@pytest.mark.parametrize("for_s", [80, 85, 90, 95])
def test_its_copy_can_be_recovered_from_if_both_others_die(for_s):
    world = with_one_aside(for_s=for_s)
    world.kill("w0"), world.kill("w2")
    world.timeline.run(15)
    assert not world.recover(world.live())
    take_steps(world, 3)
