"""Steps go on while routes between regions are down, if most voters are still connected."""

import itertools
from dataclasses import replace

import pytest

from swarmfill.group.catchup.sharing import Sharers
from swarmfill.group.leader import detours, proposer
from swarmfill.group.leader.deadlines import Deadlines, Overdue
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.messages import Bridged, Prepare
from swarmfill.group.paxos import bridges
from swarmfill.group.paxos.instance import Paxos
from swarmfill.lab.simulator.story import play
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    group,
    hosts,
    run_briskly_until,
    view,
    watch,
)


def seated(regions, **job):
    world = group(regions, **job)
    world.timeline.run(5)
    return world


def names_in(world, regions):
    return {name for name, host in world.network.hosts.items() if host.region in regions}


def cut(world, routes, one_way=False):
    for a, b in routes.split():
        world.cut(sorted(names_in(world, a)), sorted(names_in(world, b)), one_way)


def keep_only(world, routes):
    regions = sorted({host.region for host in world.network.hosts.values()})
    pairs = map("".join, itertools.combinations(regions, 2))
    cut(world, " ".join(pair for pair in pairs if pair not in routes.split()))


def longest_gap_s(world, for_s):
    began_at = world.timeline.now
    world.timeline.run(for_s)
    times = [
        began_at,
        *(at for at in world.checker.step_times if at > began_at),
        world.timeline.now,
    ]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def leaders_since(world, index):
    views = world.checker.runs[view(world).run].views
    return [name for name, _ in itertools.groupby(views[n].proposer for n in views if n >= index)]


def leaders_route_fails(route="ab", one_way=False):
    world, elections = seated("acdbbac"), []
    members, index = view(world).members, view(world).index
    assert view(world).proposer == "w0"
    watch(world, lambda _, __, body, ___: elections.append(isinstance(body, Prepare)))
    cut(world, route, one_way)
    assert longest_gap_s(world, 10) < 3 and not any(elections)
    assert view(world).members == members and world.whole()
    assert len(leaders_since(world, index)) == 2 and view(world).proposer in names_in(world, "cd")


@pytest.mark.parametrize("route", ["ab", "ba"])
def test_a_route_that_fails_one_way_evicts_nobody_and_all_soon_count(route):
    leaders_route_fails(route, one_way=True)


def test_two_voters_that_are_cut_off_from_the_leader_begin_no_election():
    assert_needs_its_rule(leaders_route_fails, Paxos, "_could_win", lambda self: True)


def test_witnesses_in_the_leaders_own_region_do_not_get_another_evicted():
    def story():
        world = seated("aaabbcd")
        members = view(world).members
        assert {*view(world).voters[:3]} == names_in(world, "a")
        cut(world, "ab")
        assert longest_gap_s(world, 10) < 3 and view(world).members == members and world.whole()

    pick = Inquiry._pick_witnesses
    assert_needs_its_rule(story, Inquiry, "_pick_witnesses", lambda self: pick(self)[:2])


@pytest.mark.parametrize("regions", ["ccccbba", "aaaabbc"])
def test_a_member_does_not_ask_those_that_once_joined_beside_it_for_what_it_missed(regions):
    def story():
        world = seated(regions, striped=True, gives_early=True, sliced=True)
        cut(world, "ac")
        world.timeline.run(7)
        assert world.whole() and not view(world).slow_links

    def never_empty(sharers, addresses, *far):
        """Nor does it notice that they have never answered, which would end the waits too."""
        sharers.met |= {*addresses}
        return addresses and take(sharers, addresses, *far)

    take = Sharers.replace
    assert_needs_its_rule(story, Sharers, "replace", never_empty)


@pytest.mark.parametrize("down_s", [0.9, 2.0, 5.0])
def test_a_route_that_flaps_never_stops_the_steps(down_s):
    world = seated("abcdabc")
    for _ in range(4):
        cut(world, "ab")
        assert longest_gap_s(world, down_s) < 3
        world.heal()
        assert longest_gap_s(world, 1.1) < 1
    world.settle()


def test_the_hub_of_a_star_takes_over_from_a_leader_that_has_lost_its_majority():
    world = seated("abcde")
    keep_only(world, "ae be ce de")
    assert longest_gap_s(world, 10) < 3
    assert view(world).proposer == "w4" and world.whole()
    assert not any(each.sidecar.stalled for each in world.live())


def test_in_a_ring_the_lead_goes_to_whoever_loses_the_fewest_trainers_and_stays():
    world = seated("abcdabcbc")
    index = view(world).index
    cut(world, "ab cd")
    assert longest_gap_s(world, 15) < 3
    assert view(world).proposer in names_in(world, "c") and world.whole()
    assert len(leaders_since(world, index)) == 2 and len(view(world).members) == 9


def voters_around_a_member_with_no_vote():
    world = seated([replace(each, stable=each.region != "d") for each in hosts("abcd")])
    assert {*view(world).voters} == names_in(world, "abc")
    keep_only(world, "ad bd cd")
    return world


def test_voters_that_have_no_link_at_all_pass_the_lead_to_their_bridge_for_good():
    def story():
        world = voters_around_a_member_with_no_vote()
        index = view(world).index
        assert longest_gap_s(world, 12) < 3
        assert leaders_since(world, index) == ["w0", "w3"] and world.whole()
        assert not any(each.sidecar.stalled for each in world.live())
        world.settle()
        world.timeline.run(3)
        assert {*view(world).voters} == names_in(world, "abc")

    assert_needs_its_rule(story, bridges, "sought", lambda _: ())
    assert_needs_its_rule(story, proposer, "parted_members", lambda _: set())


def test_stable_voters_that_have_no_link_do_not_take_the_lead_back_from_two_others():
    """All five vote, so the stable three need no new seats to be the only voters again."""
    world = seated([replace(each, stable=each.region != "d") for each in hosts("abcdd")])
    index = view(world).index
    keep_only(world, "ad bd cd")
    assert longest_gap_s(world, 20) < 3 and world.whole()
    assert len(leaders_since(world, index)) == 2 and view(world).proposer in names_in(world, "d")
    world.settle()
    world.timeline.run(3)
    assert {*view(world).voters} == names_in(world, "abc")


def test_bridged_voters_replace_a_leader_that_has_died_with_the_routes():
    world = voters_around_a_member_with_no_vote()
    world.kill(view(world).proposer, silent=True)
    assert longest_gap_s(world, 10) < 3


def test_the_voters_say_that_they_have_no_majority_if_their_bridge_dies():
    world = voters_around_a_member_with_no_vote()
    run_briskly_until(world, lambda: world.workers["w0"].node.context.bridged)
    world.kill("w3", silent=True)
    world.timeline.run(4)
    assert {each.sidecar.status.stall_cause for each in world.live()} == {"majority"}


def chain(**job):
    world = seated("abcdefg", **job)
    keep_only(world, "ab bc cd de ef fg")
    assert longest_gap_s(world, 15) < 5
    return world


@pytest.mark.parametrize("job", [{}, {"striped": True}, {"update_bytes": 200 << 20}])
def test_steps_go_on_in_a_chain_in_which_nobody_reaches_a_majority(job):
    chain(**job).settle()


def test_a_bridge_is_given_up_once_the_routes_are_back():
    world, crossings = chain(), []
    world.settle()
    watch(world, lambda _, __, body, ___: crossings.append(isinstance(body, Bridged)))
    assert longest_gap_s(world, 3) < 1 and not any(crossings)


def test_regions_that_cannot_reach_each_other_exchange_no_stripes(monkeypatch):
    def story():
        world = seated("aaabbbcdd", striped=True)
        cut(world, "ab")
        assert longest_gap_s(world, 15) < 3 and world.whole()

    story()
    monkeypatch.setattr(Deadlines, "overdue", lambda *_: Overdue([], []))  # A second guard.
    assert_needs_its_rule(story, detours, "parted_regions", lambda _: [])


@pytest.mark.parametrize("seed", range(6))
def test_a_drawn_story_of_failed_routes_keeps_every_promise(seed):
    play(seed, cuts=True)
