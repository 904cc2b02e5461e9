"""When the deadlines of trainers that may be hung begin."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    gap_s_if_the_leader_dies_in_a_hang,
    gaps_s,
    group,
    run_briskly_until,
    take_steps,
    view,
)


@pytest.mark.parametrize("hung", [("w1", "w2"), ("w0", "w1")])
def test_two_hung_trainers_of_three_cost_one_short_gap(hung):
    world = group("aaa")
    take_steps(world, 8)
    for name in hung:
        world.pause(name, 20, trainer_only=True)
    take_steps(world, 2)
    assert max(gaps_s(world)) < 5


def test_a_newcomer_does_not_get_a_busy_majority_dropped():
    world = group("aa")
    world.join(Host("new"))
    run_briskly_until(world, lambda: "new" in view(world).ranked)
    members = view(world).members
    for name in ("w0", "w1"):
        world.pause(name, 20, trainer_only=True)
    world.timeline.run(25)
    assert view(world).members == members


def test_the_leaders_death_does_not_lengthen_the_wait_for_a_hung_trainer():
    assert gap_s_if_the_leader_dies_in_a_hang(after_s=0.3) < 3
