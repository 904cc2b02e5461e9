"""A route is avoided while its senders find it late, and filler shows when it has healed."""

import itertools
import random
from unittest import mock

import pytest

from benchmarks.group import fault_pairs, fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.allreduce import crossings
from swarmfill.group.allreduce.cell_planner import CellPlanner
from swarmfill.group.catchup.learner import Follower
from swarmfill.group.leader.detours import Detours
from swarmfill.group.leader.routes import Routes
from swarmfill.group.messages import LateEdge
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import assert_needs_its_rule, view


def run(regions="abcabca", overlap=16, seed=0):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    return streaming(hosts, 300_000, overlap, seed)


def avoided_within(world, seconds):
    """The routes that the log names at each half second."""
    seen = []
    for _ in range(2 * seconds):
        world.timeline.run(0.5)
        seen.append({"".join(sorted(route)) for route in view(world).apart})
    return seen


def a_slow_route_costs_nothing(regions="abcabca", route="ab", share=0.1):
    with run(regions) as world:
        world.timeline.run(5)
        fault_pairs.slow_route(world, route, share)
        world.timeline.run(8)
        before = len(world.ledger.contributors)
        assert avoided_within(world, 16) == [{route}] * 32  # No sum has been a trial.
        fault_pairs.heal(world)
        assert avoided_within(world, 15)[-6:] == [set()] * 6
        syncs = [names for _, names in world.ledger.contributors[before:]]
        assert len(syncs) > 70 and all(each == world.workers.keys() for each in syncs)
        assert not any(worker.all_waits() for worker in world.workers.values())


def test_a_slow_route_is_avoided_like_a_cut_one_and_only_until_it_has_healed():
    assert_needs_its_rule(a_slow_route_costs_nothing, crossings, "trials", lambda _: {})


@pytest.mark.parametrize(
    ("regions", "route", "share"), [("abc", "bc", 0.02), ("abcd" * 2, "bc", 0.3)]
)
def test_so_it_is_between_lone_members_and_if_it_is_nearly_fast_enough(regions, route, share):
    a_slow_route_costs_nothing(regions, route, share)


@pytest.mark.parametrize(("regions", "is_muted"), [("aaaaaaabbb", True), ("aaabbb", False)])
def test_with_no_way_round_a_slow_route_only_a_small_region_gives_way(regions, is_muted):
    with run(regions, overlap=33) as world:
        world.timeline.run(5)
        fault_pairs.slow_route(world, "ab", 0.3)
        assert avoided_within(world, 14)[8:] == [{"ab"} if is_muted else set()] * 20
        if is_muted:
            assert not any(world.workers[n].all_waits() for n in fault_table.region(world, "a"))


def test_a_route_that_was_cut_before_an_outage_is_used_soon_after_that():
    story = fault_pairs.Story("cut at leader", "outage", False, "abcabca", seed=60000108)
    with fault_pairs.warm_run(story) as world:
        for fault, calm_s in (story.first, 5), (story.second, fault_pairs.BACK_S):
            fault_pairs.FAULTS[fault](world)
            world.timeline.run(fault_pairs.FAULT_S)
            fault_pairs.heal(world)
            world.timeline.run(calm_s)
        assert not view(world).apart


def test_no_route_is_blamed_while_all_far_streams_stall():
    def story():
        with run("abc" * 3) as world:
            world.timeline.run(5)
            pairs = itertools.permutations(world.workers, 2)
            world.network.blocked |= {pair for pair in pairs if world.network.is_far(*pair)}
            world.timeline.later(3, world.heal)
            assert not any(avoided_within(world, 6))

    assert_needs_its_rule(story, Routes, "_is_everywhere", lambda *_: False)


def test_no_route_is_blamed_for_the_streams_that_back_off_after_an_outage():
    def story():
        with run() as world:
            world.timeline.run(5)
            world.cut(world.workers, world.workers)
            world.timeline.run(8)
            world.heal()
            regions = (fault_table.region(world, each) for each in "bc")
            world.network.blocked |= {*itertools.product(*regions)}  # Theirs retry last.
            world.timeline.later(6, world.heal)
            with mock.patch.object(
                Detours, "avoid", autospec=True, side_effect=Detours.avoid
            ) as avoid:
                world.timeline.run(10)
            assert not any(("b", "c") in routes for (_, routes), _ in avoid.call_args_list)

    assert_needs_its_rule(story, crossings, "note_outage", lambda *_: None)


@pytest.mark.parametrize(("regions", "seed"), [("abcabca", 0), ("abcabcabc", 1)])
def test_nor_for_the_links_that_come_back_last(regions, seed):
    with run(regions, seed=seed) as world:
        world.timeline.run(5)
        world.cut(world.workers, world.workers)
        world.timeline.run(8)
        world.heal()
        chance, blocked = random.Random(seed), world.network.blocked
        for pair in itertools.permutations(world.workers, 2):
            blocked.add(pair)
            world.timeline.later(chance.uniform(0, 6), blocked.discard, pair)
        assert not any(avoided_within(world, 6))


def test_a_black_hole_into_a_region_never_outlasts_a_short_overlap():
    for seed, at_s in (0, 5.2), (0, 5), (1, 5.2):
        with run("abcd" * 2, 8, seed) as world:
            world.timeline.run(at_s)
            sound = world.workers.keys() - fault_table.black_hole_into(world)
            world.timeline.run(14)
            assert not any(world.workers[name].all_waits() for name in sound)


def left_behind_a_slow_route(world):
    """Region b's own links crawl for a while too, so it has no owners, and trails."""
    world.timeline.run(5)
    behind = fault_table.region(world, "b")
    fault_pairs.slow_route(world, "ab", 0.02)
    fault_table.throttle(world, dict.fromkeys(behind, 0.03 * fault_table.needed_gbps(world)))
    world.timeline.run(10)
    fault_table.throttle(world, dict.fromkeys(behind, 10))
    world.heal()
    return [world.workers[name] for name in behind]


def draws_level():
    with run("abca", overlap=33) as world:
        behind, lags = left_behind_a_slow_route(world), []
        for _ in range(16):
            world.timeline.run(0.5)
            lags.append(max(view(world).step - each.step for each in behind))
        assert min(lags) < 4 and all(each.life.pulls == 1 for each in behind)


def test_a_region_that_is_behind_catches_up_through_a_third():
    assert_needs_its_rule(draws_level, Follower, "_far_suppliers", lambda *_: [])


def test_a_step_ends_although_a_member_that_it_awaits_cannot_get_the_last_total():
    with run("aaaa", overlap=33) as world:
        network, counted = world.network, world.ledger.contributors
        world.timeline.run(5)
        network.up_gbps["w3"] = fault_table.needed_gbps(world) / 2
        world.run_until(
            lambda: view(world).slow_links.get("w3") is False and "w3" in counted[-1][1], "unnamed"
        )
        stream_s, send = network.stream_s, network.send
        network.stream_s = lambda a, b, size: stream_s(a, b, size) + 60 * (b == "w3")
        network.send = lambda end, sent: (sent.payload and sent.address == "w3") or send(end, sent)
        since = len(world.checker.step_times) - 1
        world.timeline.run(12)
        times = *world.checker.step_times[since:], world.timeline.now
        assert max(b - a for a, b in itertools.pairwise(times)) < 8


def test_a_member_that_loses_its_stripes_is_not_put_on_an_avoided_route():
    def story():
        with run("abca", overlap=33) as world:
            world.timeline.run(5)
            fault_pairs.slow_route(world, "ab", 0.02)
            world.timeline.run(6)
            world.workers[view(world).proposer].node.replica.office._remedies._owners.unseat(["w1"])
            before = len(world.ledger.contributors)
            world.timeline.run(6)
            syncs = [names for _, names in world.ledger.contributors[before:]]
            assert len(syncs) > 12 and all(each == world.workers.keys() for each in syncs)

    assert_needs_its_rule(story, CellPlanner, "_stranded", lambda *_: [])


def test_members_with_no_owner_at_home_turn_to_a_region_that_they_reach_in_time():
    def story():
        regions = enumerate("abcabca")
        hosts = [Host(f"w{n}", at, gbps=10, nat="b" * (at == "b")) for n, at in regions]
        with streaming(hosts, 300_000, 33, 0) as world:
            world.timeline.run(10)
            fault_pairs.slow_route(world, "ab", 0.4)
            world.timeline.run(22)
            assert all(names == world.workers.keys() for _, names in world.ledger.contributors[-5:])

    assert_needs_its_rule(story, Routes, "strays", lambda _: set())


@pytest.mark.parametrize(("share", "is_late"), [(0.5, False), (0.0, True)])
def test_the_full_link_of_a_regions_only_owner_is_no_slow_route(share, is_late):
    with run("abc" * 3) as world:
        routes = Routes(context := world.workers["w0"].node.context, Detours(context, ()))
        edges = [LateEdge("w1", name, 2.0, share) for name in ("w0", "w3", "w6")]
        owners = world.workers.keys() - {"w4", "w7"}
        assert bool(routes._mostly({("b", "a"): edges}, owners, 0, 1.5)) == is_late
