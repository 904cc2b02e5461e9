"""A handover ends a run at one step, with a right copy at its founder, whatever fails meanwhile."""

import random

import pytest

from swarmfill.errors import HandedOver, SwarmfillError
from swarmfill.group.events import Handover, Stage
from swarmfill.group.messages import Motion
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.worker import Worker
from swarmfill.lab.simulator.world import World
from swarmfill.worker import effects
from tests.lab.simulator.staging import GUARDED, flip, group, hosts, take_steps, view, watch

JOBS = {"small": {}, "large": {"hash_s": 4.0}, "guarded": GUARDED, "striped": {"striped": True}}


@pytest.fixture
def saved(monkeypatch):
    """By name, the step and the state that each worker has saved."""
    copies, perform = {}, Worker._perform

    def note(worker, effect):
        if isinstance(effect, effects.HandOver):
            copies[worker.name] = worker.step, worker.state
        return perform(worker, effect)

    def exit(world, worker, error):
        assert isinstance(error, HandedOver)
        world.departed.add(worker.name)
        worker.terminate()

    monkeypatch.setattr(Worker, "_perform", note)
    monkeypatch.setattr(World, "closed", exit)
    return copies


def ask(world, *founders, drain_s=60):
    world.fault("operator", "asks for a handover")
    for name in founders:
        world.workers[name].sidecar.submit(Handover(founders, drain_s, 8))


def assert_ended(world, saved):
    last = view(world)
    right = last.step, world.checker.runs[last.run].states[last.step]
    assert last.stage is Stage.ENDED and {*saved.values()} == {right}
    assert not world.checker.truth.excuses


@pytest.mark.parametrize("job", JOBS)
def test_every_member_and_standby_saves_the_same_step(saved, job):
    world = group("aabbc", **JOBS[job])
    world.join(Host("spare"), standby=True)
    world.timeline.run(4)
    ask(world, "w3")
    world.timeline.run(3)
    assert_ended(world, saved)
    assert saved.keys() == world.workers.keys() and not world.live()
    assert (view(world).handover.founders, view(world).handover.size) == (("w3",), 5)


@pytest.mark.parametrize("seed", range(24))
def test_it_ends_at_one_step_under_a_fault_at_any_moment(saved, seed):
    chance = random.Random(seed)
    world = group("aabbc", seed, **chance.choice([*JOBS.values()]))
    world.timeline.run(3 + chance.random())
    victim = chance.choice((view(world).proposer, "w2"))
    ask(world, "w2", "w3", "w4")
    world.timeline.run(0.6 * chance.random())
    if (fault := seed % 4) == 0:
        world.pause(victim, 5 * chance.random())
    elif fault == 1:
        world.pause(victim, 5 * chance.random(), trainer_only=True)
    else:
        world.kill(victim, silent=fault == 2)
    world.timeline.run(20)
    assert_ended(world, saved)
    assert saved.keys() >= world.workers.keys() - {victim}


@pytest.mark.parametrize("job", ["small", "large"])
def test_a_founder_with_a_flipped_bit_is_passed_over_and_saves_nothing(saved, job):
    world = group("aaaaa", **JOBS[job])
    take_steps(world, 12)
    flip(world, "w2")
    ask(world, "w2", "w4")
    world.timeline.run(5)
    assert_ended(world, saved)
    assert view(world).handover.founders[0] in saved and not world.live()


def test_a_drain_that_never_ends_is_cut_short_and_a_hung_trainer_holds_nothing_up(saved):
    world = group("aaa")
    take_steps(world, 6)
    for worker in world.live():
        worker.life.drains = True
    world.pause("w1", 100, trainer_only=True)
    ask(world, "w1", "w2", drain_s=5)
    world.timeline.run(4.5)
    assert view(world).stage is Stage.DRAINING
    world.timeline.run(3)
    assert_ended(world, saved)
    assert view(world).handover.founders == ("w2",)
    with pytest.raises(SwarmfillError, match="handed over"):
        world.workers["w1"].node.recover([], world.workers["w1"].sidecar.now)


@pytest.mark.parametrize(("present", "wait_s"), [(5, 0), (3, 2), (2, 20)])
def test_the_next_run_starts_without_latecomers(present, wait_s):
    world = World(0, Job())
    world.launch(hosts("aaaaa"))
    world.workers["w0"].life.founding_wait_s = 2
    for number in range(present, 5):
        world.kill(f"w{number}")
    world.run_until(lambda: view(world) and view(world).started, "it never starts")
    assert wait_s < world.timeline.now < wait_s + 2 and len(view(world).ranked) == present


def paused_through_the_end(saved):
    world = group("aaa")
    take_steps(world, 6)
    for worker in world.live():
        worker.life.drains = True
    ask(world, "w0", drain_s=2)
    world.timeline.run(1)
    world.pause("w2", 30)
    world.timeline.run(60)
    assert_ended(world, saved)
    return world.workers["w2"]


def test_a_member_that_has_missed_the_end_is_not_advised_to_recover(saved):
    assert "a second run" in paused_through_the_end(saved).node.heartbeats.stalls.current.reason


def test_a_handover_whose_majority_has_died_can_be_cancelled(saved):
    world = group("aaa")
    take_steps(world, 6)
    for worker in world.live():
        worker.life.drains = True
    ask(world, "w0")
    world.timeline.run(1)
    for name in "w0", "w1":
        world.kill(name)
    world.timeline.run(30)
    node, now = world.workers["w2"].node, world.workers["w2"].sidecar.now
    with pytest.raises(SwarmfillError, match="--cancel-handover"):
        node.recover([], now)
    node.recover([], now, ends_handover=True)
    assert node.view.formers and node.view.stage is Stage.NONE


def test_a_member_that_has_missed_the_end_cannot_start_a_second_run(saved):
    worker = paused_through_the_end(saved)
    with pytest.raises(SwarmfillError):
        worker.node.recover([], worker.sidecar.now)


def test_a_request_that_finds_no_majority_is_seldom_repeated():
    take_steps(world := group("aaaaaaa"), 20)
    for name in ("w0", "w1", "w2", "w3"):
        world.kill(name)
    ask(world, "w6")
    world.timeline.run(10)
    sent = []
    watch(world, lambda _, __, body, ___: sent.append(isinstance(body, Motion)))
    world.timeline.run(10)
    assert 0 < sum(sent) < len(sent) / 4, (sum(sent), len(sent))
