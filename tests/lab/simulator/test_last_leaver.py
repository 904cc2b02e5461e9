"""The run does not end while a worker that was dropped for being late lives and follows it."""

import pytest

from tests.lab.simulator.staging import group, run_briskly_until, take_steps, view


@pytest.mark.parametrize("after_s", [0.0, 0.05, 3.0])
@pytest.mark.parametrize(
    ("regions", "late"), [("aa", "w1"), ("ab", "w1"), ("ab", "w0"), ("abc", "w2")]
)
def test_a_dropped_worker_trains_on_after_the_last_members_have_left(regions, late, after_s):
    world = group(regions)
    take_steps(world, 8)
    world.pause(late, 15, trainer_only=True)
    run_briskly_until(world, lambda: late not in view(world).members)
    world.timeline.run(after_s)
    for name in view(world).members:
        world.leave(name)
    world.timeline.run(3)
    assert [*view(world).members] == [late]
    assert world.workers[late].sidecar.status.stall_cause == "stranded"
    take_steps(world, 5)
    assert world.whole() and not view(world).formers


def test_the_run_ends_if_the_dropped_worker_has_died_too():
    world = group("aa")
    take_steps(world, 8)
    world.pause("w1", 15, trainer_only=True)
    world.timeline.run(8)
    world.kill("w1")
    world.timeline.run(0.3)
    world.leave("w0")
    world.timeline.run(1)
    assert not view(world).members and world.workers["w0"].sidecar.lane.dead
