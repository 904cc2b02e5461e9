"""The simulated worker carries out every effect that a real one does."""

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from swarmfill.worker import effects
from tests.lab.simulator.staging import (
    at_rest,
    flip,
    flip_at,
    group,
    is_clean,
    listen,
    run_briskly_until,
    take_steps,
)


def test_an_unknown_effect_is_an_error():
    with pytest.raises(AssertionError, match="Promoted"):
        group("a").workers["w0"]._perform(effects.Promoted())


@pytest.mark.parametrize("bits", [1, 2])
def test_a_pair_with_a_flip_in_each_puts_single_bits_back(bits):
    take_steps(world := group("aa"), 5)
    at_rest(world)
    said = listen(world)
    for place, name in enumerate(world.workers):
        for each in range(bits):
            flip_at(world, name, place + 2 * each)
    world.timeline.run(5)
    if bits == 1:
        take_steps(world, 5)
        assert sorted(said("puts a flipped bit back")) == ["w0", "w1"] and is_clean(world)
    assert sorted({*said("with no update, and no other holds")}) == ["w0", "w1"] * (bits - 1)


def test_a_pull_from_a_standby_outlasts_its_promotion():
    world = group("a", transfer_s=1.5)
    spare = world.join(Host("spare"), standby=True)
    take_steps(world, 10)
    said, joiner = listen(world), world.join(Host("new"), ["w0", "spare"])
    run_briskly_until(world, lambda: joiner.rolling)
    spare.promote()
    run_briskly_until(world, lambda: said("takes a member's seeded state"))
    assert joiner.rolling and spare.verified_step == spare.step
    world.settle()
    assert joiner.life.pulls == 1 and is_clean(world)


def test_the_judge_checks_what_is_saved_for_a_handover():
    at_rest(world := group("aa"))
    world.workers["w1"]._perform(effects.HandOver())
    flip(world, "w1")
    with pytest.raises(Violation, match="w1 saved a wrong step"):
        world.workers["w1"]._perform(effects.HandOver())
