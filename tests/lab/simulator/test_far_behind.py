"""Workers find their way back after an absence that outlasts the log, or all whom they knew."""

import pytest

from swarmfill.group.leader import eviction
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.nats import one_open
from tests.lab.simulator.staging import group, hosts, take_steps, view


@pytest.fixture(params=[0, 60], ids=["soon", "once the calls have become rare"])
def delay_s(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(eviction, "_CALL_S", 15.0)
    return request.param


def test_the_only_open_member_comes_back_although_it_is_too_far_behind_to_replay(delay_s):
    world = one_open("xxx", log_steps=4)
    world.pause("w0", 16, trainer_only=True)
    world.timeline.run(8)
    world.pause("w0", 20)
    world.timeline.run(60 + delay_s)
    assert world.whole()


@pytest.mark.parametrize("before_s", [0, 15])
def test_a_standby_finds_a_group_that_was_replaced_while_it_was_cut_off(before_s, delay_s):
    world = group("a")
    standby = world.join(Host("spare"), standby=True)
    take_steps(world, 4)
    world.cut(["spare"], ["w0", "w1"])
    world.timeline.run(before_s)
    replace_the_founder(world)
    world.timeline.run(30)
    world.heal()
    world.timeline.run(10 + delay_s)
    assert standby.step >= view(world).step - 2


def test_a_standby_finds_a_group_that_was_replaced_while_it_was_paused():
    world = group("a")
    standby = world.join(Host("spare"), standby=True)
    take_steps(world, 4)
    world.pause("spare", 30)
    world.timeline.run(15)
    replace_the_founder(world)
    world.timeline.run(60)
    assert standby.step >= view(world).step - 2


def test_a_standby_that_has_ended_is_forgotten():
    world = group("aaa")
    world.join(Host("spare"), standby=True)
    take_steps(world, 8)
    assert [each.name for each in view(world).followers] == ["spare"]
    world.kill("spare")
    world.timeline.run(25)
    assert not view(world).followers


def test_a_run_can_soon_be_recovered_again_after_its_origin_has_died():
    world = group("aaaaa")
    take_steps(world, 3)
    for name in ("w2", "w3", "w4"):
        world.kill(name)
    world.timeline.run(5)
    world.recover(world.live(), "w0")
    world.kill("w0")
    world.timeline.run(10)
    assert world.workers["w1"].sidecar.status.stall_cause == "stranded"
    assert not world.recover(world.live())
    take_steps(world, 3)


def replace_the_founder(world):
    world.join(*hosts("a", 1))
    take_steps(world, 8)
    world.leave("w0")
