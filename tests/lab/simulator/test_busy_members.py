"""Trainers that are busy for a while cost the run neither its votes nor its steps."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    gaps_s,
    group,
    is_clean,
    left_to_a_hung_heir,
    listen,
    next_step,
    take_steps,
    view,
)


def most_busy(regions, idle, for_s):
    take_steps(world := group(regions), 20)
    next_step(world)
    busy = [name for name in world.workers if name not in idle]
    world.timeline.run(0.1)
    for name in busy:
        world.pause(name, for_s, trainer_only=True)
    return world


@pytest.mark.parametrize("after_s", [5, 8, 20])
@pytest.mark.parametrize(
    ("regions", "idle"), [("aaa", ["w0"]), ("abc", ["w2"]), ("aaaaa", ["w0", "w3"])]
)
def test_a_busy_majority_survives_the_death_of_the_rest(regions, idle, after_s):
    world = most_busy(regions, idle, after_s + 2)
    world.timeline.run(after_s)
    for name in idle:
        world.kill(name)
    take_steps(world, 6)
    assert world.whole() and is_clean(world) and not view(world).formers


@pytest.mark.parametrize("idle", ["w0", "w2"])
def test_it_holds_no_step_up_meanwhile_and_is_dropped_in_the_end(idle):
    world = most_busy("aaa", [idle], 60)
    world.timeline.run(45)
    assert max(gaps_s(world, 20)) < 5 and [*view(world).members] == [idle]
    world.timeline.run(25)
    assert world.whole()


def test_it_has_its_say_in_the_state_again_once_it_trains():
    world = most_busy("aaa", ["w0"], 15)
    world.timeline.run(20)
    assert world.whole() and not view(world).unproven


def test_a_hung_heirs_steps_are_not_dropped_by_a_recovery():
    world = left_to_a_hung_heir(after_s=15)
    world.timeline.run(3)
    step = view(world).step
    assert "has yet to apply" in str(world.recover(world.live()))
    joiner = world.join(Host("new"), ("w1",))
    world.timeline.run(8)
    assert joiner.step == step


@pytest.mark.parametrize("first_steps", [0, 5])
def test_a_standby_follows_a_second_recovery_unless_the_first_took_it_further(first_steps):
    world = group("aaa")
    spare = world.join(Host("spare"), ("w0", "w1", "w2"), standby=True)
    take_steps(world, 20)
    world.pause("w2", 25)
    world.kill("w1")
    world.timeline.run(12)
    assert not world.recover([world.workers["w0"], spare], "w0")
    world.timeline.run(0.15)
    take_steps(world, first_steps)
    world.leave("w0")
    world.timeline.run(25)
    assert spare.sidecar.status.stall_cause == "ended"
    held = spare.sidecar.donor.held
    assert not world.recover([world.workers["w2"]])
    world.timeline.run(20)
    assert spare.sidecar.donor.held == held if first_steps else spare.step >= view(world).step - 1


def test_a_busy_majority_saves_its_states_if_the_rest_begin_to_differ_meanwhile(monkeypatch):
    world, rescued = most_busy("aaaaa", ["w3", "w4"], 15), set()
    monkeypatch.setattr(world.checker, "rescued", lambda worker: rescued.add(worker.name))
    world.timeline.run(9)
    for name in ("w3", "w4"):
        world.workers[name].differs_at = view(world).step + 2
    said = listen(world)
    world.timeline.run(9)
    assert rescued == {"w0", "w1", "w2"} and said("ran another program than")
