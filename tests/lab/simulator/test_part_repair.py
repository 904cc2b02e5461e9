"""A damaged part is repaired from any copy with its root. Each rule has a story that needs it."""

import functools
import random

import pytest

from swarmfill import JoinRefused
from swarmfill.group.leader.root_collector import RootCollector
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.state_reader import StateReader
from swarmfill.transfer.fetch.part import PartPull
from swarmfill.worker.checking import part_repair
from swarmfill.worker.checking.self_check import SelfCheck
from tests.lab.simulator.staging import (
    GUARDED,
    assert_needs_its_rule,
    at_rest,
    flip_at,
    group,
    is_clean,
    listen,
    run_briskly_until,
    take_steps,
    view,
)


@pytest.fixture(autouse=True)
def updates_write_part_1(monkeypatch):
    """So a story knows which flips an update will carry on."""
    monkeypatch.setattr(model, "claimed", lambda *_: frozenset((0, 1)))


def damage(world, name, part):
    flip_at(world, name, part)
    world.workers[name].seals.verify()


def resting(regions, spare=False):
    world = group(regions, **GUARDED)
    if spare:
        world.join(Host("spare"), standby=True)
    take_steps(world, 6)
    at_rest(world)
    return world, listen(world)


def assert_repaired(world, said):
    world.heal()
    world.run_until(lambda: not any(each.corrupt for each in world.live()), "no repair came")
    world.settle()
    assert is_clean(world) and world.whole() and not (said("fails") or said(": pulls"))


def all_are_damaged(regions="aa", spare=False):
    world, said = resting(regions, spare)
    for part, name in enumerate(world.workers, 1):
        damage(world, name, part)
    world.timeline.run(5)
    assert not any(each.corrupt for each in world.live())
    assert_repaired(world, said)


def last_sound_one_leaves_during_two_repairs():
    world, said = resting("aaa")
    world.cut(["w1"], ["w2"])
    world.pause("w0", 1.0, trainer_only=True)
    damage(world, "w1", 2), damage(world, "w2", 3)
    world.timeline.run(0.6)
    assert said("asks for part") and not said("repairs part")
    world.leave("w0")
    world.timeline.run(1)
    assert_repaired(world, said)


def refused(*_):
    raise JoinRefused("no answer")


def only_sound_copy_is_with_one_that_was_outvoted():
    """It is still busy with its repair when the other has given up its first try."""
    world, said = resting("aa")
    first, second = world.workers["w0"], world.workers["w1"]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(PartPull, "fetch", refused)
        damage(world, "w1", 2)
        run_briskly_until(world, lambda: "w1" in first.sidecar.node.context.conduct.dissenters)
        patch.undo()
        tries = len(said("asks for part"))
        run_briskly_until(world, lambda: len(said("asks for part")) > tries)
        world.pause(second.name, 4.0, trainer_only=True)
        patch.setattr(PartPull, "fetch", refused)
        damage(world, "w0", 3)
        world.timeline.run(3)
    assert_repaired(world, said)


def nearest_copy_has_a_flip_from_inside_apply():
    world, said = resting("aabb")
    other = world.workers["w1"]
    other.flip_in_apply(1)
    run_briskly_until(world, lambda: other.flips and world.workers["w0"].step == other.step)
    world.timeline.run(0.01)
    damage(world, "w0", 1)
    world.settle()
    assert is_clean(world) and not said("fails")


def any_copy_will_do(self, damage, root, step, fetch=part_repair.PartRepair._fetch):
    yield from fetch(self, damage, b"", step)
    self._fetched = {n: copy._replace(root=root) for n, copy in self._fetched.items()}


RULES = {
    "the damaged serve": (
        all_are_damaged,
        StateReader,
        "withhold",
        lambda self, _: self.withdraw(),
    ),
    "no reload": (last_sound_one_leaves_during_two_repairs, SelfCheck, "needs_parts", False),
    "a tie waits for a repair": (
        only_sound_copy_is_with_one_that_was_outvoted,
        RootCollector,
        "damaged",
        lambda _: set(),
    ),
    "the right root": (
        nearest_copy_has_a_flip_from_inside_apply,
        part_repair.PartRepair,
        "_fetch",
        any_copy_will_do,
    ),
}


@pytest.mark.parametrize("name", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(name):
    assert_needs_its_rule(*RULES[name])


@pytest.mark.parametrize(("regions", "spare"), [("a", True), ("abc", False), ("aabbc", True)])
def test_every_copy_is_damaged_in_another_part(regions, spare):
    all_are_damaged(regions, spare)


@pytest.mark.parametrize("name", ["w0", "w1"])
def test_a_flip_that_an_update_has_carried_on_is_repaired_by_the_logged_root(name):
    world, said = resting("aa")
    other = "w1" if name == "w0" else "w0"
    run_briskly_until(world, lambda: world.workers[name].sidecar.node.replica.round.entered)
    flip_at(world, name, 1)
    run_briskly_until(world, lambda: world.workers[name].seals.broken)
    damage(world, other, 2)
    assert_repaired(world, said)


@pytest.mark.parametrize("seed", range(12))
def test_flips_pauses_and_cuts_at_random_times_cost_no_worker(seed):
    chance = random.Random(seed)
    world, said = resting(chance.choice(["aa", "aab", "abcc"]), spare=chance.random() < 0.3)
    names = list(world.workers)
    deeds = [functools.partial(damage, world, name, n) for n, name in enumerate(names, 2)]
    deeds.append(lambda: world.pause(chance.choice(names), 2.0, chance.random() < 0.5))
    deeds.append(lambda: world.cut([chance.choice(names)], names))
    for deed in chance.sample(deeds, len(deeds)):
        deed()
        world.timeline.run(chance.expovariate(8))
    world.timeline.run(chance.uniform(0, 3))
    assert_repaired(world, said)


def test_one_that_can_dial_no_sound_copy_holds_nobody_up_and_is_repaired_once_it_can():
    world = group([Host("w0"), Host("w1", nat="lab"), Host("w2", nat="lab")], **GUARDED)
    take_steps(world, 30)
    said, step = listen(world), view(world).step
    world.network.calls_back = lambda *_: False  # As if its port took no further connection.
    damage(world, "w0", 2)
    world.timeline.run(30)
    assert world.workers["w0"].corrupt and view(world).step > step + 60
    world.network.hosts["w1"] = Host("w1")
    assert_repaired(world, said)


def test_one_that_can_dial_no_sound_copy_is_repaired_from_behind_nat():
    world = group([Host("w0"), Host("w1", nat="lab"), Host("w2", nat="lab")], **GUARDED)
    take_steps(world, 30)
    damage(world, "w0", 2)
    world.timeline.run(30)
    assert not world.workers["w0"].corrupt


def test_one_that_was_outvoted_for_a_part_serves_again_once_it_has_repaired_that():
    """It is still at the step at which it was outvoted."""
    world, said = resting("aa")
    other = world.workers["w1"].sidecar.donor
    other.outvoted_at = lambda: world.workers["w1"].step
    damage(world, "w0", 2)
    world.timeline.run(2)
    assert said("repairs part") == ["w0"]


def test_damage_that_a_commit_finds_is_repaired_before_that_commit_returns():
    """The trainer may be idle for long afterwards, and nobody could join through it meanwhile."""
    world = group([Host("w0", compute_s=0.05), Host("w1")], **GUARDED, step_s=40.0)
    take_steps(world, 1)
    run_briskly_until(world, lambda: world.workers["w0"].sidecar.node.replica.round.entered)
    damage(world, "w0", 2)
    world.timeline.run(5)
    assert not world.workers["w0"].corrupt


def test_a_pair_with_quick_steps_fetches_a_part_that_every_update_writes_only_once():
    """The log takes no roots from one of a pair alone, so a later copy could not be judged."""
    world = group([Host("w0", compute_s=0.001), Host("w1", "b", 0.001)], **GUARDED, step_s=0.0)
    take_steps(world, 6)
    said = listen(world)
    flip_at(world, "w1", 1)
    world.timeline.run(3)
    assert said("asks for part") == said("repairs part") == ["w1"]
