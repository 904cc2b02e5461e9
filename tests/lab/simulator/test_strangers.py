"""Only the very worker counts as a member, whoever else has its address."""

import logging
from dataclasses import replace

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, hosts, take_steps, view


def test_workers_that_were_restarted_at_dead_voters_addresses_are_no_sign_of_life():
    world = group("aaa")
    for name in ("w0", "w1"):
        world.kill(name)
        world.join(Host(name), ["w2"]).lane.stop(100)  # Its sidecar answers, and is in no run.
    world.timeline.run(4)
    for _ in range(200):
        world.timeline.run(0.1)
        assert world.workers["w2"].sidecar.status.stall_cause == "majority"


def test_a_survivor_that_wakes_after_the_recovery_joins_the_new_run():
    world = group("aaa")
    world.kill("w0", silent=True)
    world.cut(["w1"], world.workers)
    world.pause("w1", 6)
    world.timeline.run(4)
    world.recover([world.workers["w2"]])
    world.timeline.run(1)
    world.heal()
    world.timeline.run(15)
    assert {*view(world).ranked} == {"w1", "w2"}


def test_a_sole_voter_that_was_paused_during_the_recovery_joins_the_new_run():
    world = group("aa")
    world.pause("w0", 8)
    world.timeline.run(5)
    world.recover([world.workers["w1"]])
    world.timeline.run(15)
    assert {*view(world).ranked} == {"w0", "w1"}


def test_a_paused_lone_worker_takes_no_step_beside_the_run_that_its_standby_began():
    world = group([Host("w0", compute_s=0.02)], step_s=0.0)
    lone, spare = world.workers["w0"], world.join(Host("spare", "far"), standby=True)
    world.timeline.run(3)
    world.pause("w0", 25)
    world.cut(["w0"], ["spare"])
    world.timeline.run(5)
    old = world.checker.runs[view(world).run]
    decided = max(each.step for each in old.views.values())
    world.recover([spare])
    world.timeline.run(15)
    world.heal()
    world.timeline.run(15)
    assert max(each.step for each in old.views.values()) == decided
    assert lone.training and lone.life.run == spare.life.run


def test_a_sole_voter_that_still_has_a_partner_is_not_moved():
    world = group("aa", step_s=15)
    spare = world.join(Host("spare"), standby=True)
    world.timeline.run(2)
    run = view(world).run
    world.cut(["spare"], world.workers)
    world.timeline.run(5)
    world.recover([spare])
    world.heal()
    world.timeline.run(5)
    assert world.workers["w0"].sidecar.node.context.run == run != spare.life.run


def test_a_run_that_trains_on_beside_its_successor_says_so_once(caplog):
    world = group("aa")
    world.cut(["w0"], ["w1"])
    world.timeline.run(8)
    world.recover([world.workers["w1"]])
    world.heal()
    with caplog.at_level(logging.ERROR):
        world.timeline.run(15)
    assert sum("Two runs train apart" in each.message for each in caplog.records) == 1


def replace_the_founders(world):
    for host in hosts("aa", first=2):
        world.join(host, ["w0"])
    take_steps(world, 8)
    world.leave("w0"), world.leave("w1")
    take_steps(world, 8)


def test_a_standby_whose_members_have_all_left_asks_its_neighbors():
    world = group("aa")
    spare = world.join(Host("spare"), ["w0", "w1", "w2", "w3"], standby=True)
    world.timeline.run(3)
    world.cut(["spare"], ["w0", "w1"])
    world.pause("spare", 15)
    replace_the_founders(world)
    world.timeline.run(20)
    assert spare.step >= view(world).step - 1


@pytest.mark.parametrize("backlog_bytes", [1, 1 << 20])
def test_a_trainer_that_wakes_when_its_members_have_all_left_asks_its_neighbors(
    monkeypatch, backlog_bytes
):
    monkeypatch.setattr("swarmfill.lab.simulator.worker._BACKLOG_BYTES", backlog_bytes)
    world = group("aa", log_steps=2)
    late = world.join(Host("late"), ["w0", "w1", "w2", "w3"])
    take_steps(world, 8)
    world.pause("late", 30, trainer_only=True)
    world.run_until(lambda: "late" not in view(world).members, "it is not dropped")
    world.cut(["late"], ["w0", "w1"])
    replace_the_founders(world)
    world.timeline.run(45)
    assert late.training and late.step >= view(world).step - 1


def test_a_member_whose_address_lapses_is_found_undialable_and_the_lead_stays_with_another():
    world = group("aaaaa")
    world.timeline.run(5)
    network, lapsed = world.network, world.workers["w1"].sidecar
    world.fault("w1", "loses its address")
    network.hosts["w1"] = replace(network.hosts["w1"], nat="gone")
    for address in list(lapsed.links):
        network.disconnect(lapsed, address)
    world.timeline.run(8)
    assert view(world).undialable == ("w1",)
    world.kill("w0")
    take_steps(world, 5)
    assert view(world).proposer != "w1"
