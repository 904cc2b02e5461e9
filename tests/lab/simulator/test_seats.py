"""Votes go to members that are alive and can be dialled, and a running voter keeps its own."""

import itertools
import random
from dataclasses import replace

import pytest

from swarmfill.group import events
from swarmfill.group.leader import voters
from swarmfill.group.log.records import Member
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, hosts, next_step, stable_standbys, take_steps, view


def goes_on(world):
    take_steps(world, 3)
    world.settle()
    assert not world.checker.recoveries


def incarnation(world, name):
    return world.workers[name].sidecar.node.context.me.incarnation


@pytest.mark.parametrize("regions", ["abc", "aaaaa", "aabbccc"])
@pytest.mark.parametrize("after_s", [0.0, 0.3, 0.9])
def test_a_leave_just_after_the_deaths_that_are_survived_stops_nothing(regions, after_s):
    count = len(regions) // 2
    for dead, leaver in ((slice(1, 1 + count), 0), (slice(1, 1 + count), -1)):
        world = group(regions)
        names = [*world.workers]
        for name in names[dead]:
            world.kill(name, silent=True)
        world.timeline.run(after_s)
        world.leave(names[leaver])
        goes_on(world)


def test_two_leaves_just_after_two_deaths_hand_the_run_to_the_one_that_lives():
    world = group("aaaaa")
    world.kill("w1", silent=True), world.kill("w2", silent=True)
    world.leave("w3"), world.leave("w4")
    goes_on(world)


def test_a_stable_standby_that_leaves_does_not_give_the_votes_to_dead_workers():
    world = group("aaaaaa")
    stable_standbys(world, "stu")
    world.leave(view(world).proposer if view(world).proposer == "u" else "t")
    for name in hosts("aaaaaa"):
        world.kill(name.name, silent=True)
    world.timeline.run(6)
    world.join(Host("new"), ["s"])
    goes_on(world)


def test_the_last_member_gets_the_run_even_if_it_is_paused():
    world = group("aa")
    world.pause("w1", 3.5)
    world.leave("w0")
    goes_on(world)


@pytest.mark.parametrize(("log_steps", "away_s"), [(1, 0), (400, 70)])
def test_a_voter_whose_records_are_no_longer_kept_still_votes(log_steps, away_s):
    world = group("aaa", log_steps=log_steps, step_s=0.0)
    take_steps(world, 5)
    world.cut(["w2"], world.workers)
    take_steps(world, 4)
    assert "w2" in view(world).voters
    world.kill("w1", silent=True)
    world.timeline.run(away_s)
    world.heal()
    goes_on(world)


def test_voters_whose_pins_come_too_late_keep_their_votes():
    world = group("a", log_steps=1)
    stable_standbys(world, "stu")
    before = [incarnation(world, name) for name in "stu"]
    for name in "stu":
        world.workers[name].tell(events.Follow(view(world).run, 1, ("w0",), 1 << 20))
    goes_on(world)
    assert [incarnation(world, name) for name in "stu"] == before


def test_stable_members_get_their_votes_without_a_step():
    world = group("aaa")
    next_step(world)
    for each in world.live():
        each.host = replace(each.host, compute_s=300)
    world.timeline.run(2)
    step = view(world).step
    stable_standbys(world, "stuvx")
    assert (view(world).step, {*view(world).voters}) == (step, {*"stuvx"})


def test_a_lone_worker_steps_although_its_link_to_the_proposer_has_failed():
    world = group("a")
    stable_standbys(world, "stu")
    world.cut(["w0"], [view(world).proposer])
    steps = len(world.checker.step_times)
    world.timeline.run(8)
    assert len(world.checker.step_times) > steps + 5


def test_the_proposer_may_die_before_two_newcomers_are_found_undialable():
    world = group([Host(name, "x", 0.02) for name in ("w0", "w1")], step_s=0.0)
    world.network.far_s = 0.01
    world.timeline.run(5)
    for name in "hi":
        world.join(Host(name, name, 0.02, nat=name), ["w0", "w1"])
    world.run_until(lambda: {*"hi"} & {*view(world).voters}, "neither votes", look_s=0.01)
    take_steps(world, 2)
    assert not view(world).undialable
    world.kill("w0")
    goes_on(world)


def test_when_seats_are_given_up_most_of_the_next_voters_are_no_suspects():
    chance = random.Random(0)
    for size, _ in itertools.product(range(1, 14), range(60)):
        members = {
            f"w{n}": Member(f"w{n}", n, f"w{n}", chance.choice("abc"), chance.random() < 0.4)
            for n in range(size)
        }
        seasoned, current, suspects, undialable, untried = (
            tuple(name for name in members if chance.random() < share)
            for share in (0.8, 0.5, chance.random(), 0.2, 0.2)
        )
        chosen = voters.choose(
            members, seasoned, current[:9], suspects, "", undialable, untried, True
        )
        heard = {*chosen} - {*suspects}
        assert len(chosen) % 2
        assert 2 * len(heard) > len(chosen) or len(suspects) == size


def test_members_that_give_no_gradient_yet_have_their_votes(monkeypatch):
    """As in a round of DiLoCo, whose roll calls are steps with no gradient."""
    world = group("a")
    monkeypatch.setattr(
        "swarmfill.lab.simulator.model.contribution",
        lambda serial, step, *_: events.Contribute(step, 1.0, b"", events.Flaw.DECLARED),
    )
    world.fault("everybody", "gives no gradient")
    for host in hosts("aaaa", first=1):
        world.join(host)
    take_steps(world, 12)
    assert len(view(world).voters) == 5
    world.kill("w0", silent=True)
    take_steps(world, 3)


@pytest.mark.parametrize("stable", [False, True])
def test_one_members_word_that_it_can_dial_nobody_unseats_nobody(stable):
    world = group([Host(name, stable=stable) for name in ("w0", "w1", "w2")])
    world.timeline.run(6)
    knock = world.network.knock

    def fails_for_one(source, address, done, *rest):
        if source.host.name == "spot":
            source.lane.later(0.01, done, False)
        else:
            knock(source, address, done, *rest)

    world.network.knock = fails_for_one
    world.fault("spot", "can open no connection")
    world.join(Host("spot"))
    world.timeline.run(12)
    assert {*view(world).voters} == {*view(world).undialable} == {"w0", "w1", "w2"}
    world.kill("spot", silent=True)
    goes_on(world)


@pytest.mark.parametrize(
    ("short", "leader"), [("w0", "w1 w2"), ("w0 w1", "w2"), ("w0 w1 w2", "w0")]
)
def test_a_leader_that_is_short_of_descriptors_hands_the_lead_to_one_that_is_not(short, leader):
    world = group("aaa")
    for name in reversed(short.split()):
        world.workers[name].sidecar.node.context.is_short = True
        take_steps(world, 2)
    assert view(world).proposer in leader.split() and len(view(world).voters) == 3


@pytest.mark.parametrize("stable", [False, True])
def test_joiners_vote_within_seconds_however_long_the_steps_take(stable):
    take_steps(world := group("a", step_s=20.0), 2)
    for number in range(1, 3 + stable):
        world.join(Host(f"w{number}", stable=stable))
    world.run_until(lambda: len(view(world).members) == 3 + stable, "they were not admitted")
    world.timeline.run(5)
    assert len(view(world).voters) == 3
    world.kill("w0", silent=True)
    take_steps(world, 2)
    assert not world.checker.recoveries
