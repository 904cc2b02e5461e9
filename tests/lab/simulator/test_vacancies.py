"""What is done and said when workers have gone."""

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.worker.life import Life
from tests.lab.simulator.staging import group, next_step, stable_standbys, take_steps, view


@pytest.mark.parametrize("stable", [False, True])
def test_a_standby_does_not_wait_behind_one_that_would_not_fill_the_vacancy(stable):
    world = group("aaa")
    for name, wanted_size in (("copy", None), ("small", 2), ("spare", 3), ("next", 3)):
        world.join(Host(name, stable=stable, wanted_size=wanted_size), standby=True)
        world.timeline.run(2)
    world.kill("w2")
    world.timeline.run(8)
    assert {*view(world).ranked} == {"w0", "w1", "spare"}


@pytest.mark.parametrize("stable", ["", "stu"])
def test_a_standby_whose_trainer_hangs_loses_its_turn(stable):
    world = group("aaa", step_s=60.0)
    for name, wanted_size in (("s", 3), ("t", 3), ("u", 3)):
        world.join(Host(name, stable=name in stable, wanted_size=wanted_size), standby=True)
        world.timeline.run(3)
    world.pause("s", 60, trainer_only=True)
    world.kill("w2")
    world.timeline.run(12)
    assert [world.workers[name].life.is_promoted for name in "tu"] == [True, False]


def test_when_every_worker_has_gone_the_next_update_and_commit_say_so(monkeypatch):
    def commit(life, contribution):
        commits.append((yield from usual(life, contribution)))

    commits, usual, departed = [], Life.commit, []
    monkeypatch.setattr(Life, "commit", commit)
    world = group("aa")
    stable_standbys(world, "stu")
    next_step(world)
    world.timeline.run(0.05)
    world.kill("w1", silent=True)
    world.cut(["w0"], world.workers)
    world.timeline.run(6)
    assert not view(world).ranked
    applied = world.checker.applied

    def note(worker, stepped, scope):
        departed.extend(stepped.departed if worker.name == "s" else ())
        applied(worker, stepped, scope)

    world.checker.applied = note
    world.heal()
    take_steps(world, 4)
    assert departed == ["w0", "w1"]
    assert all(each.used is not None for each in commits)


def test_a_lone_worker_that_is_restarted_under_its_name_has_departed():
    def note(worker, stepped, scope):
        departed.extend(stepped.departed if worker.name == "s" else ())
        applied(worker, stepped, scope)

    world = group("a")
    stable_standbys(world, "stu")
    departed, applied = [], world.checker.applied
    world.checker.applied = note
    world.kill("w0")
    world.timeline.run(3)
    world.join(Host("w0"), ["s"])
    take_steps(world, 4)
    assert departed == ["w0"]


def test_a_standby_that_has_lost_its_turn_does_not_promote_itself_when_it_wakes():
    world = group("aaa")
    for name in "st":
        world.join(Host(name, wanted_size=3), standby=True)
        world.timeline.run(3)
    world.pause("s", 20, trainer_only=True)
    world.kill("w2")
    world.timeline.run(40)
    assert sum(world.workers[name].life.is_promoted for name in "st") == 1
