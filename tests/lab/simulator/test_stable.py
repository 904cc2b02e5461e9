"""Stable workers and standbys, which hold the votes."""

from dataclasses import replace

import pytest

from swarmfill.group.catchup import learner
from swarmfill.group.leader import voters
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.log.records import Member
from swarmfill.group.members.reachability import Reports
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.story import play
from swarmfill.lab.simulator.world import World
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    gaps_s,
    group,
    hosts,
    take_steps,
    view,
)

LABS = "abcde"


def five_labs(size, standbys, seed=0, wanted_size=None, **job):
    """One stable host in each lab, named after it. Those in `standbys` do not train."""
    stable = [Host(lab, lab, stable=True, wanted_size=wanted_size) for lab in LABS]
    workers = [each for each in stable if each.name not in standbys]
    world = group([*hosts((LABS * size)[: size - len(LABS)]), *workers], seed, **job)
    for host in stable:
        if host.name in standbys:
            world.join(host, standby=True)
    world.timeline.run(7)
    return world


def preempt(world, victim):
    steps = len(world.checker.step_times)
    for each in world.live():
        if each.name == victim or each.name not in LABS:
            world.kill(each.name, silent=True)
    return steps - 1


def replace_all(world, count):
    """Through the stable hosts, one of which is dead."""
    joiners = [world.join(host, [*LABS]) for host in hosts((LABS * count)[:count], 1000)]
    world.run_until(lambda: all(each.training for each in joiners), "no replacement joins")
    take_steps(world, 3)
    assert not world.checker.recoveries
    assert all(each.life.pulls == 1 for each in joiners)


def test_the_proposer_and_155_others_die_at_once():
    world = five_labs(160, standbys="de")
    assert {*view(world).voters} == {*LABS}
    since = preempt(world, view(world).proposer)
    take_steps(world, 4)  # A step that was being voted on may come before the gap.
    *others, longest = sorted(gaps_s(world, since))
    assert longest < 3
    assert max(others) < 1
    replace_all(world, 10)
    assert len(view(world).members) == 14


@pytest.mark.parametrize("job", [{}, {"striped": True}, {"part_bytes": (1 << 18,) * 4}])
def test_standbys_alone_carry_the_run_to_its_replacements(job):
    def story():
        world = five_labs(15, standbys=LABS, **job)
        preempt(world, view(world).proposer)
        world.timeline.run(20)
        assert {each.sidecar.status.stall_cause for each in world.live()} == {"waiting"}
        replace_all(world, 3)
        assert len(view(world).ranked) == 3

    assert_needs_its_rule(story, voters, "LEAST_STABLE", 99)


def test_standbys_that_may_train_take_over_within_the_gap():
    def story():
        world = five_labs(30, standbys=LABS, wanted_size=25)
        since = preempt(world, view(world).proposer)
        take_steps(world, 4)
        assert max(gaps_s(world, since)) < 3
        assert len(view(world).ranked) == 4

    assert_needs_its_rule(story, Inquiry, "_deserted", lambda self: False)


def test_a_learner_does_not_try_every_dead_member_in_turn():
    def story():
        world = five_labs(50, standbys=LABS, wanted_size=5)
        spare = world.join(Host("spare", "z"), ["w0", "w1"], standby=True)
        world.timeline.run(2)
        for each in world.live():
            if each.name.startswith("w"):
                world.kill(each.name, silent=True)
        step = view(world).step
        world.timeline.run(6)
        assert spare.step >= max(view(world).step - 1, step + 6)

    assert_needs_its_rule(story, learner, "_MOST_MISSES", 99)


def test_a_standby_is_waited_for_only_if_it_is_stable():
    for stable in (False, True):
        world = group([Host("w0", stable=True)])
        for name in "ab":
            world.join(Host(name, stable=stable), standby=True)
        world.timeline.run(5)
        world.cut("ab", ["w0"])
        world.timeline.run(1)
        steps = len(world.checker.step_times)
        world.timeline.run(5)
        assert (len(world.checker.step_times) == steps) == stable
        world.settle()


def test_one_vacancy_promotes_one_standby_and_a_stable_one_last():
    world = five_labs(8, standbys="cde", wanted_size=5)
    spare = world.join(Host("spare", wanted_size=5), standby=True)
    world.timeline.run(3)
    assert view(world).standbys and len(view(world).ranked) == 5
    for victim, standing_by in (("w0", 3), ("w1", 2), ("w2", 1)):
        world.kill(victim)
        world.timeline.run(5)
        assert spare.training
        assert sum(each.join_s is None for each in world.live()) == standing_by
        assert (len(view(world).ranked), len(view(world).voters)) == (5, 5)


def test_a_stable_standby_that_was_dropped_gets_its_vote_back():
    world = five_labs(8, standbys="e")
    world.pause("e", 5)
    world.timeline.run(4.5)
    assert "e" not in view(world).members
    world.timeline.run(8)
    assert "e" in view(world).voters
    assert view(world).standbys == ["e"]


def test_a_stable_standby_is_no_founding_member():
    world = World(0, Job())
    world.launch(hosts("aaa"))
    world.pause("w2", 5)
    world.join(Host("spare", stable=True), ["w0"], standby=True)
    take_steps(world, 3)
    assert (sorted(view(world).slots), view(world).standbys) == (["w0", "w1", "w2"], ["spare"])


def test_with_fewer_than_three_stable_members_everybody_may_vote():
    world = group([replace(each, stable=each.name < "w3") for each in hosts("a" * 8)])
    world.timeline.run(5)
    assert {*view(world).voters} == {"w0", "w1", "w2"}
    world.kill("w0", silent=True)
    world.timeline.run(5)
    assert len(view(world).voters) == 7


def test_the_votes_do_not_pass_to_stable_members_that_are_mostly_silent():
    members = {name: Member(name, 1, name, "", name in "abcdefg") for name in "abcdefghi"}

    def story():
        chosen = voters.choose(members, members, tuple(members), {*"abcd"}, "i")
        assert 2 * len({*chosen} - {*"abcd"}) > len(chosen)

    assert_needs_its_rule(story, voters, "_sound", lambda pool, suspects: pool)


def test_the_votes_wait_until_the_stable_members_are_known_to_reach_each_other():
    def story(founding=False):
        walled = [Host(name, name, stable=True, nat=name) for name in "abc"]
        world = group([Host("w0", "a"), *walled[: 3 * founding]])
        for host in walled[3 * founding :]:
            world.join(host, standby=True)
        world.timeline.run(10)
        take_steps(world, 3)
        views = world.checker.runs[view(world).run].views.values()
        assert view(world).voters == ("w0",) and all("w0" in each.voters for each in views)

    story(founding=True)
    assert_needs_its_rule(story, Reports, "untried", lambda self, members: set())


def test_stable_members_behind_nat_need_one_that_can_lead():
    members = {name: Member(name, 1, name, "", name in "abcd") for name in "abcdxyz"}
    for undialable, chosen in ("abcd", "xyz"), ("bcd", "a"), ("cd", "abc"):
        assert voters.choose(members, members, (), (), "x", {*undialable}) == tuple(chosen)


def test_dead_standbys_do_not_hold_up_the_promotions_once_the_dead_trainers_are_evicted():
    play(910014601)


def test_a_standby_that_pauses_briefly_in_a_run_with_no_trainer_keeps_its_vote():
    world = group("a")
    for number in range(3):
        world.join(Host(f"s{number}", stable=True), standby=True)
    world.timeline.run(12)
    world.leave("w0")
    world.timeline.run(3)
    before = view(world)
    world.pause(next(name for name in before.voters if name != before.proposer), 1.6)
    world.timeline.run(6)
    assert len(before.voters) == 3 and view(world).index == before.index
