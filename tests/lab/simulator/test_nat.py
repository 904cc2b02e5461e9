"""Groups in which some members accept no connections."""

from dataclasses import replace

import pytest

from swarmfill.group.leader import voters
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.log.records import Member
from swarmfill.group.members.reachability import Knocker, Reports
from swarmfill.group.node.heartbeats import Heartbeats
from swarmfill.group.paxos import bridges
from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.story import play
from swarmfill.lab.simulator.world import World
from swarmfill.transfer.fetch.roster import Roster
from swarmfill.transfer.fetch.wall import Wall
from swarmfill.worker.checking.verification import VerificationStatus
from tests.lab.simulator.nats import labs, one_open, unheard_standby
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    flip,
    gaps_s,
    group,
    hosts,
    listen,
    next_step,
    run_briskly_until,
    slow_step,
    take_steps,
    view,
)


def assert_all_train(world):
    for _ in range(5):
        next_step(world)
        world.timeline.run(0.15)
        assert world.whole()
    assert not world.checker.recoveries
    assert not any(each.sidecar.stalled for each in world.live())


@pytest.mark.parametrize("job", [{}, {"striped": True}, {"part_bytes": (1 << 18,) * 4}])
def test_one_member_that_can_be_dialled_is_enough_to_train_and_to_join(job):
    def story():
        world = labs("aBBBCCC", **job)
        assert_all_train(world)
        joiners = [world.join(Host("near", "b", nat="B")), world.join(Host("far", "d", nat="D"))]
        world.timeline.run(8)
        assert all(each.join_s < 2 for each in joiners)
        assert_all_train(world)
        assert {each.sidecar.status.single_point for each in world.live()} == {"w0"}

    assert_needs_its_rule(story, Knocker, "poll", lambda self: None)


@pytest.mark.parametrize("rejects", [False, True])
@pytest.mark.parametrize("regions", ["aaaBBBCCC", "aaBBBCCC", "a" * 12 + "BBCC" * 4])
def test_the_proposer_dies_and_no_undialable_member_is_lost_with_it(regions, rejects):
    world = labs(regions, rejects)
    undialable = {name for name, host in world.network.hosts.items() if host.nat}
    assert {*view(world).undialable} == undialable == view(world).attached.keys()
    assert not world.workers["w0"].sidecar.status.single_point
    steps, dead = len(world.checker.step_times), view(world).proposer
    world.kill(dead, silent=True)
    world.timeline.run(8)
    assert_all_train(world)
    assert max(gaps_s(world, steps - 1)) < 3
    assert [each.name for each in view(world).outcasts] == [dead]
    assert not any(each.life.pulls > 1 for each in world.live())
    assert len(undialable.intersection(view(world).voters)) <= 1


def test_the_first_outsider_joins_a_lab_that_has_one_open_port():
    def story():
        world = labs("AAAAA")
        assert not view(world).undialable
        joiner = world.join(Host("far", "b", nat="B"), ["w0"])
        world.timeline.run(20)
        assert joiner.join_s
        assert_all_train(world)
        assert {*view(world).members} - {*view(world).undialable} == {"w0"}

    assert_needs_its_rule(story, Roster, "_seems_walled", lambda self: False)


def test_the_first_outsider_has_every_undialable_member_marked_in_one_round_of_knocks():
    def story():
        world = labs("AAAAAAAA")
        joiner = world.join(Host("far", "b", nat="B"), ["w0"])
        run_briskly_until(world, lambda: "far" in view(world).members)
        world.timeline.run(3)
        assert {*view(world).members} - {*view(world).undialable} <= {"w0", "far"}
        world.timeline.run(2.5)
        assert joiner.training

    assert_needs_its_rule(story, Knocker, "walled", lambda self: None)


def test_an_outsider_that_pulls_again_waits_only_once_for_the_other_proven_members():
    """It pulls again only if its parts came at different steps, which varies by seed."""

    def pulls(seed):
        world = labs("AAA", seed=seed, part_bytes=(1 << 18,) * 4, separable=False, transfer_s=1.5)
        joiner = world.join(Host("far", "b", nat="B"), ["w0"])
        world.timeline.run(20)
        assert joiner.join_s < 10
        return joiner.life.pulls

    def story():
        assert max(map(pulls, range(7))) == 3

    assert_needs_its_rule(story, Wall, "begin", lambda self, now: self.__init__())


def test_the_first_outsider_stalls_no_sum_in_stripes_twice():
    world = labs("AAAAA", striped=True)
    steps, joiner = len(world.checker.step_times), world.join(Host("far", "a", nat="B"), ["w0"])
    world.timeline.run(20)
    assert joiner.training
    assert max(gaps_s(world, steps)) < 3
    assert_all_train(world)


def test_a_newcomer_that_only_its_own_lab_can_dial_costs_no_gradient():
    def story():
        """The leader would gladly hand over, and only the newcomer seems able to lead."""
        world = labs("AABBB")
        step, earlier = view(world).step, {*world.workers}
        world.join(Host("near", "a", nat="A"))
        world.timeline.run(6)
        world.workers["w0"].node.context.is_short = True
        world.timeline.run(8)
        assert all(earlier <= contributors(world, each) for each in range(step, view(world).step))

    play(320601000)
    assert_needs_its_rule(story, Knocker, "_newcomers", lambda self: [])


def test_a_newcomer_behind_the_only_voters_nat_is_found_undialable():
    def story():
        world = labs("AABBB")
        assert view(world).voters == ("w0",)
        world.join(Host("near", "a", nat="A"))
        world.timeline.run(5)
        assert {*view(world).members} - {*view(world).undialable} == {"w0"}
        assert "near" in view(world).undialable
        world.join(Host("open", "c"))
        world.timeline.run(5)
        assert {*view(world).members} - {*view(world).undialable} == {"w0", "open"}

    assert_needs_its_rule(story, Knocker, "_newcomers", lambda self: [])


@pytest.mark.parametrize("tried", [True, False])
def test_an_owner_that_only_its_own_lab_can_dial_loses_its_stripes_and_no_gradient(
    tried, monkeypatch
):
    if not tried:
        monkeypatch.setattr(Knocker, "_newcomers", lambda self: [])
    world = labs("AABBB", striped=True)
    assert view(world).voters == ("w0",)
    joiner = world.join(Host("near", "a", nat="A"))
    world.timeline.run(20)
    updates = world.checker.runs[view(world).run].updates
    used = [joiner.name in updates[step][0] for step in sorted(updates)]
    assert all(used[used.index(True) :])
    assert_all_train(world)


def test_outsiders_that_serve_each_other_still_find_that_they_reach_only_one_proven_member():
    world = labs("AA", part_bytes=(1 << 20,), transfer_s=1.5, shared_uplink=True)
    joiners = [world.join(each, ["w0"]) for each in hosts("bbbb", 2)]
    world.timeline.run(15)
    assert all(each.join_s for each in joiners)


def test_a_member_that_is_cut_off_does_not_vouch_alone():
    def story():
        world = group("aaaaa")
        take_steps(world, 3)
        world.cut(["w4", "new"], ["w0", "w1", "w2", "w3"])
        joiner = world.join(Host("new"), ["w4"])
        world.timeline.run(9)
        assert not joiner.sidecar.donor.held

    assert_needs_its_rule(
        story, Roster, "_seems_walled", lambda self: len(self.proven_members) == 1
    )


def test_copies_of_the_one_reachable_proven_member_do_not_second_its_flipped_bit():
    def story():
        world = labs("aBBCC", hash_s=4.0, seals=False, transfer_s=0.05)
        world.network.calls_back = lambda *_: False  # Or the outvoted are soon repaired.
        slow_step(world)
        flip(world, "w0")
        joiner = world.join(Host("new"))
        run_briskly_until(world, lambda: joiner.sidecar.donor.held)
        others = [world.workers[f"w{number}"] for number in range(1, 5)]
        assert joiner.state == world.workers["w0"].state != others[0].state
        next_step(world)
        world.timeline.run(5)
        assert all(each.training and each.life.pulls == 1 for each in others)
        assert view(world).proven_members == [
            name for name in view(world).members if name in view(world).undialable
        ]

    copied = VerificationStatus.copied
    assert_needs_its_rule(
        story, VerificationStatus, "copied", lambda self, step, *_: copied(self, step)
    )


def test_a_member_gets_its_roles_back_once_its_port_is_opened():
    world = labs("aBBCC")
    assert view(world).voters == ("w0",)
    world.network.hosts |= {n: replace(host, nat="") for n, host in world.network.hosts.items()}
    world.timeline.run(15)
    assert (view(world).undialable, view(world).attached, len(view(world).voters)) == ((), {}, 5)
    assert_all_train(world)


def voters_with_no_link():
    """The knocks have not had their time, and the one that links them has lost its seat."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(
            voters, "choose", lambda members, *_: tuple(members)[-3:][: voters.seats(len(members))]
        )
        world = World(0, Job())
        world.launch([Host("w0"), *(Host(name, nat=name) for name in "abc")])
        world.timeline.run(10)
    assert "w0" not in view(world).voters
    return world


def test_voters_that_cannot_reach_each_other_vote_through_a_member_that_all_can_dial():
    world = voters_with_no_link()
    assert not any(each.sidecar.stalled for each in world.live())
    world.settle()
    assert not world.checker.recoveries


def test_voters_that_cannot_reach_each_other_can_be_recovered_from(monkeypatch):
    monkeypatch.setattr(bridges, "sought", lambda _: ())
    world = voters_with_no_link()
    assert {each.sidecar.status.stall_cause for each in world.live()} == {"majority"}
    world.settle()
    assert world.checker.recoveries == 1


def test_an_undialable_worker_in_mid_repair_finds_the_recovered_run():
    def story():
        world = labs("aaa", log_steps=10)
        spare = world.join(Host("spare", nat="B"), standby=True)
        run_briskly_until(world, lambda: spare.sidecar.donor.held)
        world.pause("spare", 9)
        run_briskly_until(world, lambda: not spare.sidecar.node.view)
        world.kill("w1")
        world.kill("w2")
        spare.sidecar.node.move = lambda *_: None  # The operator's word does not reach it.
        world.settle()
        assert world.checker.recoveries == 1
        assert spare.training

    idle = Heartbeats.idle
    assert_needs_its_rule(story, Heartbeats, "idle", lambda *given: idle(*given[:-2], [], False))


def test_a_member_that_dies_as_it_is_knocked_at_is_not_taken_for_undialable():
    world = group("aaa")
    knock, joiner = world.network.knock, world.join(Host("new"))

    def kill_first(source, address, *rest):
        if address == "new" and not joiner.lane.dead:
            world.kill("new")
        knock(source, address, *rest)

    world.network.knock = kill_first
    world.timeline.run(5)
    assert joiner.lane.dead
    assert not any(each.undialable for each in world.checker.runs[view(world).run].views.values())


def test_an_undialable_newcomer_does_not_stall_a_sum_in_stripes():
    def story():
        world = labs("aBBCC", striped=True)
        steps, joiner = len(world.checker.step_times), world.join(Host("new", "b", nat="D"))
        world.timeline.run(8)
        assert joiner.training
        assert max(gaps_s(world, steps)) < 1

    assert_needs_its_rule(story, Reports, "held_back", lambda self: set())


@pytest.mark.parametrize("on_events", [False, True])
def test_a_newcomer_with_no_link_to_the_proposer_is_not_evicted_before_it_can_say_so(on_events):
    def story():
        world = labs("AAAAA", rejects=True, on_events=on_events)
        assert view(world).proposer == "w0"
        world.network.hosts["w0"] = replace(world.network.hosts["w0"], forwarded=False)
        last = view(world).voters[-1]  # The proposer asks the first two about the silent.
        world.network.hosts[last] = replace(world.network.hosts[last], forwarded=True)
        joiner = world.join(Host("far", nat="B", rejects=True), [last])
        world.timeline.run(25)
        views = world.checker.runs[view(world).run].views.values()
        assert len({each.members["far"] for each in views if "far" in each.members}) == 1
        assert joiner.training
        assert view(world).proposer == last

    def refused(self, name):
        return self._context.peers.gone(self._context.view.members[name])

    assert_needs_its_rule(story, Inquiry, "_has_died", refused)


def test_a_mark_lapses_once_its_accuser_has_gone():
    world = labs("AAAAAb")
    assert len(view(world).undialable) == 4
    world.leave("w5")
    world.timeline.run(35)
    assert (view(world).undialable, len(view(world).voters)) == ((), 5)


def test_the_dead_do_not_become_a_majority_when_the_undialable_lose_their_seats():
    members = {name: Member(name, 1, name, "") for name in "abcdefg"}

    def story():
        chosen = voters.choose(members, members, tuple(members), {"b", "c"}, "a", "defg")
        assert 2 * len({*chosen} - {"b", "c"}) > len(chosen)

    assert_needs_its_rule(story, voters, "_sound", lambda pool, suspects: pool)


def test_an_evicted_worker_is_called_again_after_its_firewall_has_refused():
    world = group([*hosts("aaa"), Host("h", "h", nat="h", rejects=True)])
    world.timeline.run(5)
    world.cut(["h"], founders := [each.name for each in hosts("aaa")])
    world.timeline.run(6)
    world.join(Host("new"), ["w0"])
    take_steps(world, 8)
    for name in founders:
        world.leave(name)
    world.timeline.run(8)
    assert [*view(world).members] == ["new"]
    world.network.hosts["h"] = replace(world.network.hosts["h"], nat="")
    world.timeline.run(40)
    assert "h" in view(world).ranked


@pytest.mark.parametrize("job", [{}, {"striped": True}])
@pytest.mark.parametrize(("nats", "open_count"), [("x", 1), ("xxx", 1), ("xyz", 1), ("xyz", 2)])
def test_the_last_member_that_can_be_dialled_stays_while_its_trainer_is_busy(nats, open_count, job):
    world = one_open(nats, open_count, **job)
    step = view(world).step
    for each in hosts("a" * open_count):
        world.pause(each.name, 20, trainer_only=True)
    world.timeline.run(19)
    assert view(world).step > step + 10
    world.timeline.run(20)
    assert world.whole()


def test_an_undialable_member_goes_on_if_the_only_other_hangs_for_good():
    world = one_open("x")
    world.pause("w0", 1000, trainer_only=True)
    world.timeline.run(8)
    world.fault("h0", "has a gradient that is out of line")
    world.workers["h0"].spike = 100.0
    world.timeline.run(60)
    take_steps(world, 5)


def test_a_run_is_recovered_from_a_survivor_that_can_be_dialled():
    world = one_open("x", open_count=3)
    world.kill("w1"), world.kill("w2")
    world.timeline.run(5)
    world.recover(world.live())
    world.timeline.run(20)
    assert world.whole()


def test_a_paused_member_of_a_lab_comes_back_while_the_only_open_member_hangs():
    world = one_open("xxx")
    world.pause("w0", 1000, trainer_only=True)
    world.timeline.run(10)
    world.pause("h2", 6)
    world.timeline.run(5.9)
    assert "h2" not in view(world).members
    world.timeline.run(20)
    assert "h2" in view(world).ranked


@pytest.mark.parametrize("job", [{}, {"striped": True}])
@pytest.mark.parametrize("nats", ["x", "xx", "xxx", "xxxxxx"])
def test_a_lab_goes_on_if_the_only_open_member_hangs_and_is_then_killed(nats, job):
    world = one_open(nats, **job)
    world.pause("w0", 1000, trainer_only=True)
    world.timeline.run(12)
    world.kill("w0")
    world.timeline.run(15)
    take_steps(world, 5)


def test_a_member_of_a_lab_that_has_just_come_back_does_not_pass_for_the_open_one():
    world = one_open("xxx")
    world.pause("w0", 16, trainer_only=True)
    world.timeline.run(8)
    world.pause("h0", 6)
    world.timeline.run(38)
    assert world.whole()


def test_the_largest_lab_votes_while_the_only_open_member_hangs():
    world = one_open("xyyyyx")  # The first and the last are admitted before the rest.
    world.pause("w0", 25, trainer_only=True)
    world.timeline.run(10)
    world.kill("h0")
    world.kill("h5")
    world.timeline.run(25)
    take_steps(world, 5)


@pytest.mark.parametrize("nats", ["yzzzzz", "yyzzzz", "xyzzzz", "zzzyzx"])
def test_the_largest_lab_votes_although_it_shares_its_region_with_others(nats):
    undialable = [Host(f"h{n}", "far", nat=nat) for n, nat in enumerate(nats)]
    world = group([*hosts("a"), *undialable])
    world.timeline.run(8)
    world.pause("w0", 1000, trainer_only=True)
    world.timeline.run(10)
    world.kill("w0")
    world.timeline.run(15)
    take_steps(world, 5)
    assert {*view(world).members} == {each.name for each in undialable if each.nat == "z"}


def test_a_lab_takes_all_seats_once_the_hung_open_member_falls_silent():
    world = one_open("xxx")
    world.pause("w0", 1000, trainer_only=True)
    world.timeline.run(10)
    world.kill("w0", silent=True)
    world.timeline.run(6)
    assert "w0" not in view(world).members and {*view(world).voters} == {"h0", "h1", "h2"}
    world.kill(view(world).proposer)
    take_steps(world, 5)


@pytest.mark.parametrize("after_s", [4.25, 4.75, 5.25])
def test_two_open_members_come_back_after_a_hang_and_a_short_cut(after_s):
    world = one_open("xxy", open_count=2)
    world.pause("w0", 9, trainer_only=True)
    world.timeline.run(after_s)
    world.cut(["w0", "h2"], ["w1", "h0", "h1"])
    world.timeline.run(3)
    world.heal()
    world.timeline.run(30)
    assert world.whole()


def test_a_lab_trains_on_when_the_only_open_member_wakes_too_far_behind_to_replay():
    undialable = [Host(f"h{n}", "far", nat="x") for n in range(3)]
    world = group([*hosts("a"), *undialable], 0, log_steps=10)
    world.timeline.run(8)
    world.pause("w0", 16, trainer_only=True)
    world.timeline.run(8)
    world.pause("w0", 12)
    world.timeline.run(20)
    take_steps(world, 5)


@pytest.mark.parametrize("compute_s", [0.2, 1.5])
@pytest.mark.parametrize("lab", ["AAA", "AAAAA"])
def test_the_first_joiner_from_another_undialable_lab_is_not_taken_for_a_slow_link(lab, compute_s):
    world = labs(lab, striped=True)
    world.join(Host("far", "b", compute_s, nat="B"), ("w0",))
    run_briskly_until(world, lambda: "far" in view(world).ranked)
    first = view(world).step + 1
    take_steps(world, 6)
    assert all("far" in contributors(world, step) for step in range(first, first + 5))


def test_a_joiner_whose_dispute_never_reaches_the_proposer_is_refused():
    play(910013958)


def test_a_standby_whose_dispute_never_reaches_the_proposer_pulls_again():
    world, spare = unheard_standby()
    flip(world, "spare")
    world.timeline.run(100)
    assert not spare.corrupt and spare.life.pulls == 2
    assert spare.step >= view(world).step - 1
    world.timeline.run(100)
    assert spare.life.pulls == 2


def test_a_flipped_senior_and_its_copy_do_not_start_a_run_unasked():
    lab = [replace(each, nat="A", compute_s=20) for each in hosts("a" * 9)]
    world = group([replace(each, forwarded=each.name == "w0") for each in lab])
    take_steps(world, 3)
    world.timeline.run(2)
    flip(world, "w0")
    copy = world.join(Host("far", "b", nat="B"), ("w0",))
    world.timeline.run(9)
    for name in ("w1", "w2", "w3", "w4", "w5"):
        world.kill(name)
    world.timeline.run(5)
    assert copy.corrupt and copy.sidecar.donor.held
    said = listen(world)
    world.recover(world.live())
    assert said("different programs") and not world.checker.recoveries


@pytest.mark.parametrize("pause_s", [6, 40])
@pytest.mark.parametrize("nats", ["x", "xxx", "xyyyyx"])
def test_the_only_open_member_comes_back_after_a_lab_has_evicted_it(nats, pause_s):
    world = one_open(nats)
    world.pause("w0", 16, trainer_only=True)
    world.timeline.run(8)
    world.pause("w0", pause_s)
    world.timeline.run(80)
    assert world.whole()


def test_a_newcomer_that_all_can_dial_does_not_wait_for_its_knocks_to_fail():
    world = labs("aBBCC", striped=True)
    world.join(Host("new"))
    run_briskly_until(world, lambda: "new" in view(world).members)
    world.timeline.run(1.5)
    assert "new" in view(world).ranked
