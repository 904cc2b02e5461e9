"""Open bugs and limits of states, joins and repairs. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.story import play
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.staging import (
    at_rest,
    gaps_s,
    group,
    listen,
    run_briskly_until,
    take_steps,
    view,
)
from tests.lab.simulator.swarms import Refill


def known(reason, strict=True):
    return pytest.mark.xfail(reason=reason, raises=(AssertionError, Violation), strict=strict)


@known("It waits for parts that later joiners are to fetch.", strict=False)
def test_a_joiner_is_not_slowed_by_those_that_come_after_it():
    play(47007184)


@known("The first failure may be a flipped bit, so it pulls in parts once more.")
def test_a_wrong_declaration_of_parts_costs_only_one_more_pull(monkeypatch):
    refill = Refill(monkeypatch, 1, claim="", usual_shards=2, separable=False)
    said = listen(refill.world)
    refill.finish()
    assert len(said("gives up its pull")) <= 1


@known("The hung senior and the flipped member could be the run's program.")
def test_a_flip_inside_apply_beside_a_hung_senior_stops_steps_for_under_three_seconds():
    at_rest(world := group("aaaa"))
    take_steps(world, 4)
    at_rest(world)
    senior, second, *_ = (world.workers[name] for name in view(world).proven_members)
    run_briskly_until(world, lambda: senior.life.fate.step == view(world).step)
    steps = len(world.checker.step_times)
    world.pause(senior.name, 30, trainer_only=True)
    second.flip_in_apply()
    take_steps(world, 3)
    assert max(gaps_s(world, steps - 1)) < 3
