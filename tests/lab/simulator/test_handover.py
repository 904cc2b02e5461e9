"""A handover ends a run at one step, with a right copy at its founder, whatever fails meanwhile."""

import dataclasses
import random

import pytest
from msgspec.structs import replace

from swarmfill.errors import HandedOver, SwarmfillError
from swarmfill.group.events import Handover, Stage
from swarmfill.group.messages import Motion
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.worker import Worker
from swarmfill.lab.simulator.world import World
from swarmfill.worker import effects
from swarmfill.worker.life import Life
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


def carried(holders, seed=0, keeps_copy=False, **job):
    """By default its two trainers keep nothing."""
    world = group([dataclasses.replace(x, keeps_copy=keeps_copy) for x in hosts("aa")], seed, **job)
    for name in holders:
        world.join(Host(name, stable=True), standby=True)
    world.run_until(lambda: {*holders} <= view(world).members.keys(), "no holder is admitted")
    take_steps(world, 6)
    return world, Handover(("w0", "w1"), 2, 8, holders=tuple(holders))


def order(world, terms, *names):
    world.fault("operator", "asks for a handover")
    for name in names:
        world.workers[name].sidecar.submit(terms)


def drain(world, terms):
    for worker in world.live():
        worker.life.drains = True
    order(world, terms, "w0", "w1")
    world.run_until(lambda: view(world).stage is Stage.DRAINING, "it never drains")


@pytest.mark.parametrize("seed", range(12))
def test_a_run_ends_only_while_a_holder_is_left_to_keep_it(saved, seed):
    chance = random.Random(seed)
    world, terms = carried("p", seed, **chance.choice([{}, GUARDED]))
    drain(world, terms)
    world.timeline.run(1.2 * chance.random())
    world.leave("p") if seed % 2 else world.kill("p")
    world.timeline.run(20)
    assert (view(world).stage, view(world).cancelled, saved) == (Stage.NONE, 1, {})
    order(world, replace(terms, stage=Stage.DRAINED), "w0")  # It was on its way for long.
    take_steps(world, 3)
    assert view(world).stage is Stage.NONE
    world.join(Host("q", stable=True), standby=True)
    world.run_until(lambda: "q" in view(world).members, "no holder is admitted")
    order(world, replace(terms, holders=("q",), attempt=1), "w0")
    world.timeline.run(10)
    assert_ended(world, saved)
    assert "q" in saved and view(world).handover.holders == ("q",)


def test_trainers_that_can_save_go_on_without_the_holders(saved):
    world, terms = carried("p", keeps_copy=True)
    drain(world, terms)
    world.leave("p")
    world.timeline.run(10)
    assert_ended(world, saved)
    assert not view(world).handover.holders


def join_trainers(world, names, keeps_copy):
    for name in names:
        world.join(Host(name, keeps_copy=keeps_copy))
        world.workers[name].life.drains = True
    world.run_until(lambda: {*names} <= {*view(world).ranked}, "they get no ranks")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("story", ["at the prompt", "in the drain", "others die", "holder goes"])
def test_a_run_does_not_end_with_electors_that_keep_no_copy(saved, seed, story):
    world, terms = carried("p" * (story == "holder goes"), seed, keeps_copy=True)
    terms = replace(terms, drain_s=30)
    if story == "at the prompt":
        join_trainers(world, "xyz", keeps_copy=False)
        order(world, terms, "w0", "w1")
    else:
        drain(world, terms)
        join_trainers(world, "xyz", keeps_copy=False)
    for name in {"others die": ("w0", "w1"), "holder goes": "p"}.get(story, ()):
        world.timeline.run(5)
        world.kill(name)
    world.timeline.run(60)
    assert (view(world).stage, view(world).cancelled, saved) == (Stage.NONE, 1, {})
    take_steps(world, 3)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("holders", ["", "pqr"])
def test_trainers_may_come_and_go_in_a_drain_if_they_or_the_holders_can_save(saved, seed, holders):
    world, terms = carried(holders, seed, keeps_copy=not holders)
    drain(world, replace(terms, drain_s=30))
    join_trainers(world, "xyz", keeps_copy=not holders)
    for name in "w0", "x":
        world.timeline.run(5)
        world.kill(name)
    world.timeline.run(60)
    assert_ended(world, saved)
    assert saved.keys() == {"w1", "y", "z", *holders} and not view(world).cancelled


@pytest.mark.parametrize("seed", range(8))
def test_holders_end_a_handover_whose_trainers_have_gone(saved, seed):
    chance = random.Random(seed)
    world, terms = carried("pqr", seed, **chance.choice([{}, GUARDED]))
    world.run_until(lambda: {*view(world).voters} == {*"pqr"}, "the holders get no votes")
    drain(world, replace(terms, drain_s=600))
    for name in "w0", "w1":
        world.timeline.run(chance.random())
        world.kill(name, silent=chance.random() < 0.5)
    world.timeline.run(30)
    assert_ended(world, saved)
    assert saved.keys() == {*"pqr"} and not view(world).handover.founders


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("pause_s", [25, 1000])
def test_holders_wait_for_dropped_trainers_whose_work_cannot_be_dealt_again(saved, seed, pause_s):
    world, terms = carried("pqr", seed)
    world.run_until(lambda: {*view(world).voters} == {*"pqr"}, "the holders get no votes")
    drain(world, replace(terms, drain_s=60, awaits_trainers=True))
    for name in "w0", "w1":
        world.pause(name, pause_s)
    world.timeline.run(24)
    assert view(world).stage is Stage.DRAINING and not view(world).ranked
    world.timeline.run(60)
    assert_ended(world, saved)
    assert saved.keys() == {*"pqr", *(("w0", "w1") if pause_s < 60 else ())}


def test_a_trainer_that_returns_between_two_steps_is_no_dropout():
    world, terms = carried("pqr")
    world.run_until(lambda: {*view(world).voters} == {*"pqr"}, "the holders get no votes")
    drain(world, replace(terms, drain_s=600, awaits_trainers=True))
    world.pause("w0", 25)
    world.pause("w1", 1000)
    world.timeline.run(24)
    assert {*view(world).dropouts} == {"w0", "w1"}
    world.run_until(lambda: view(world).ranked, "it never returns")
    assert view(world).dropouts == ("w1",)


@pytest.mark.parametrize(("holders", "wait_s"), [("pq", 3), ("p", 20)])
def test_the_next_run_waits_for_most_of_the_holders_but_not_for_ever(monkeypatch, holders, wait_s):
    def found(life, terms, found=Life.found):
        return found(life, replace(terms, holders=tuple("pqr"), holders_wait_s=20))

    monkeypatch.setattr(Life, "found", found)
    world = World(0, Job())
    world.launch(hosts("a"))
    world.timeline.run(3)
    for name in holders:
        world.join(Host(name, stable=True), ["w0"], standby=True)
    world.run_until(lambda: view(world) and view(world).started, "it never starts")
    assert wait_s < world.timeline.now < wait_s + 5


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
