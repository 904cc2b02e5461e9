"""Under streaming, a bad link or machine costs only its own work. The ledger checks every sum."""

import contextlib
import itertools
import random
from dataclasses import replace

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group import bits, stops
from swarmfill.group.allreduce.tallies import Tallies
from swarmfill.group.events import Handover, Stage
from swarmfill.group.leader import deadlines, detours, judge, latecomers, remedies, routes
from swarmfill.group.leader.detours import Detours
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.leader.handover import Closing
from swarmfill.group.leader.latecomers import Latecomers
from swarmfill.group.leader.remedies import Remedies
from swarmfill.group.members.reachability import Knocker
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.own_work import costs_only_its_own_work, last_syncs, run, stops_and_goes
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    group,
    stable_standbys,
    take_steps,
    view,
)
from tests.lab.simulator.stripes import slow_down


@pytest.mark.parametrize("fault", ["black-hole", "stop-and-go", "thin-uplink"])
def test_whoever_keeps_missing_is_named_and_the_rest_never_wait(fault):
    def story():
        with run() as world:
            assert costs_only_its_own_work(world, fault) == view(world).slow_links.keys()

    assert_needs_its_rule(story, Latecomers, "_is_habitual", lambda *_: False)


@pytest.mark.parametrize("regions", ["aaaaaa", "ababab", "abcabcabc", "abcdefghij"])
@pytest.mark.parametrize(
    "fault", ["stop-and-go", "thin-uplink", "crawl", "black-hole", "black-hole-into"]
)
def test_it_does_not_matter_how_many_regions_there_are(regions, fault):
    # Between two equal regions, a hole into one is a hole out of the other.
    if len({*regions}) > fault.count("hole") + fault.count("into"):
        with run(regions, overlap=33) as world:
            costs_only_its_own_work(world, fault, 20)


@pytest.mark.parametrize("fault", ["stop-and-go", "thin-uplink", "crawl"])
@pytest.mark.parametrize("hidden", ["w5", "w1 w3 w6 w7"])
def test_it_does_not_matter_who_is_behind_nat(hidden, fault):
    hosts = [Host(f"w{n}", "ab"[n % 2], gbps=10) for n in range(8)]
    hosts = [replace(each, nat=each.name) if each.name in hidden else each for each in hosts]
    with streaming(hosts, 2_000_000, 33, 0) as world:
        world.timeline.run(8)
        costs_only_its_own_work(world, fault, 20)


def test_a_machine_that_stops_and_goes_is_found_within_a_few_stops():
    assert_needs_its_rule(lambda: stops_and_goes(2, 36_000_000, 3.2), stops, "_STARVED", 1)


@pytest.mark.parametrize("story", [(3, 2_000_000, 0, 14), (3, 36_000_000, 3), (2, 36_000_000, 3)])
def test_so_it_is_in_other_groups_and_at_other_moments(story):
    stops_and_goes(*story)


def test_a_voter_that_is_seated_during_a_cut_does_not_take_a_region_for_undialable():
    with run("abc" * 5, overlap=33) as world:
        world.cut(*(regions := fault_table.far_regions(world)))
        world.timeline.run(3)
        world.kill(next(name for name in view(world).voters if name in regions[0]))
        world.timeline.run(12)
        assert not view(world).undialable


def test_those_that_knock_during_a_cut_do_not_take_a_region_for_undialable():
    def story(after_s=0.3):
        with run("abcd" * 4, overlap=33) as world:
            world.join(Host("w99", "a", gbps=10))
            world.timeline.run(after_s)
            fault_table.cut_at_leader(world)
            world.timeline.run(10)
            assert len(view(world).undialable) <= 1  # It was tried before the cut was known.

    story(0)
    assert_needs_its_rule(story, Knocker, "_is_cut_off", lambda *_: False)


def test_a_black_hole_into_a_region_costs_only_its_own_work():
    with run(sync_bytes=300_000) as world:
        assert costs_only_its_own_work(world, "black-hole-into") == view(world).slow_links.keys()


def test_owners_whose_far_streams_stall_in_every_region_are_not_taken_for_broken_routes(
    monkeypatch,
):
    def story(seed=4):
        with run("abc" * 8, overlap=33, seed=seed) as world:
            hosts, slow = world.network.hosts, {f"w{n}" for n in range(18, 24)}
            pairs = itertools.permutations(world.workers, 2)
            far = ((a, b) for a, b in pairs if hosts[a].region != hosts[b].region)
            world.network.blocked |= {pair for pair in far if slow.intersection(pair)}
            syncs = len(world.ledger.contributors)
            world.timeline.run(6)
            counted = [names for _, names in world.ledger.contributors[syncs:]]
            assert len(counted) > 10 and all(names >= hosts.keys() - slow for names in counted)
            assert not view(world).apart

    story(0)
    monkeypatch.setattr(routes.Routes, "_is_everywhere", lambda *_: False)  # A second guard.
    assert_needs_its_rule(story, routes, "fewest_ends", lambda edges: len([*edges]))


def test_a_member_whose_streams_always_seem_lost_does_not_void_every_sum():
    def story():
        with run(sync_bytes=36_000_000, overlap=33) as world:
            node = world.workers["w7"].node
            advanced, syncs = node.advanced, len(world.ledger.contributors)
            node.advanced = lambda of, said: advanced(of, said._replace(has_lost_streams=True))
            fault_table.loss(world)
            world.timeline.run(8)
            assert len(world.ledger.contributors) - syncs >= 12

    assert_needs_its_rule(story, remedies, "_RENEWAL_S", 0)


def test_members_that_trail_say_what_they_lack(monkeypatch):
    def story(at_s=0.1):
        with run(sync_bytes=300_000, overlap=8) as world:
            world.timeline.run(at_s)  # The hole opens while the region is receiving a total.
            sound = world.workers.keys() - fault_table.black_hole_into(world)
            world.timeline.run(8)
            assert all(b - a < 1 for name in sound for a, b in world.workers[name].all_waits())

    story(0.2)
    monkeypatch.setattr(routes, "late_edges", lambda _: [])  # A second guard.
    assert_needs_its_rule(story, Tallies, "_earlier_lacks", lambda *_: {})


def test_a_region_that_cannot_count_under_two_cuts_is_named_with_both_routes(monkeypatch):
    monkeypatch.setattr(Inquiry, "relays", lambda *_: {})

    def story():
        with run("abcd" * 2, overlap=33) as world:
            assert costs_only_its_own_work(world, "two-cuts", 12) == view(world).slow_links.keys()
            assert len({frozenset(route) for route in view(world).apart}) == 2

    assert_needs_its_rule(story, Inquiry, "parted", property(lambda _: []))


@pytest.mark.parametrize(("regions", "blocked"), [("aaaaaabb", "ab"), ("abbbbbba", "ba")])
def test_a_small_region_gives_way_to_a_large_one_even_if_it_has_the_leader(regions, blocked):
    with run(regions, overlap=33) as world:
        large, small = (fault_table.region(world, each) for each in blocked)
        world.network.blocked |= {*itertools.product(large, small)}
        world.timeline.run(14)
        assert not any(world.workers[name].all_waits() for name in large)
        assert last_syncs(world, 3) == [{*large}] * 3 and view(world).slow_links.keys() == {*small}


def test_a_cut_between_regions_of_one_member_is_named_even_if_no_sum_crosses_it():
    def story():
        world = group("abcd")
        world.cut(["w1"], ["w2"])
        world.timeline.run(5)
        assert world.workers["w3"].sidecar.status.apart == (("b", "c"), ("c", "b"))
        world.heal()
        world.timeline.run(18)
        assert not view(world).apart

    assert_needs_its_rule(story, detours, "parted_regions", lambda _: [])


def test_a_route_that_is_slow_is_gone_round_and_everybody_counts(monkeypatch):
    monkeypatch.setattr(Remedies, "_stands_still", lambda *_: False)  # Real streams trickle.

    def story():
        with run("abc" * 5, 36_000_000, overlap=33) as world:
            world.timeline.run(3)
            usual_s, hosts = world.network.stream_s, world.network.hosts

            def stream_s(a, b, size):
                return usual_s(a, b, size) + 8.0 * ({hosts[a].region, hosts[b].region} == {*"bc"})

            world.network.stream_s = stream_s
            world.timeline.run(7)
            assert {frozenset(route) for route in view(world).apart} == {frozenset("bc")}
            assert last_syncs(world, 1) == [{*world.workers}]

    assert_needs_its_rule(story, routes, "late_edges", lambda _: [])


def test_nobody_else_is_blamed_for_slow_links_and_a_death():
    """Each remedy opens cold edges, which must not make the next holdouts."""

    def story():
        with run("abcd" * 4, 36_000_000, overlap=33) as world:
            world.timeline.run(5)
            slow = {*fault_table.slowest(world)}
            world.timeline.run(6)
            (dead,) = fault_table.death(world)
            world.timeline.run(8)
            plan = world.workers[view(world).proposer].node.context.last_plan
            unfit = {plan[1][rank] for rank in bits.ranks(int.from_bytes(plan[0].unfit, "little"))}
            assert unfit <= {*slow, dead} and view(world).slow_links.keys() <= slow
            sound = world.workers.keys() - slow - {dead}
            assert all(sound <= names for names in last_syncs(world, 35))

    assert_needs_its_rule(story, deadlines, "_DOUBTFUL", 0.25)


@contextlib.contextmanager
def behind_a_full_link(gbps, stop_s):
    """The syncs need 0.75 Gbit/s."""
    hosts = [Host(f"w{n}", "ab"[n % 2], gbps=gbps if n == 5 else 10) for n in range(6)]
    with streaming(hosts, 36_000_000, 33, 0) as world:
        world.timeline.run(16)
        assert last_syncs(world, 5) == [{*world.workers}] * 5
        for name in world.workers:  # No step can be decided meanwhile.
            world.workers[name].sidecar.lane.stop(stop_s)
        yield world


def test_a_full_link_keeps_counting_while_it_lets_a_backlog_be_repaid():
    def story():
        with behind_a_full_link(1.1, 10.0) as world:
            world.timeline.run(30)
            assert last_syncs(world, 70) == [{*world.workers}] * 70
            assert world.workers["w0"].lags[-1][1] < 8

    assert_needs_its_rule(story, judge, "_REPAYING", 0)


def test_a_link_that_lets_no_backlog_be_repaid_rests_and_counts_again_once_it_is_mended():
    def story():
        with behind_a_full_link(0.85, 8.0) as world:
            world.timeline.run(22)
            assert "w5" not in last_syncs(world, 1)[0] and world.workers["w0"].lags[-1][1] < 8
            fault_table.throttle(world, {"w5": 10})
            world.timeline.run(10)
            assert last_syncs(world, 5) == [{*world.workers}] * 5

    assert_needs_its_rule(story, judge, "_HABIT", 99)


@pytest.mark.parametrize("after_s", [0.05 + 0.13 * n for n in range(8)])
def test_the_holders_have_every_confirmed_step_when_all_the_workers_die(after_s):
    """Steps do not wait for the last third of the workers, nor for the slowest holders."""
    job = {"striped": True, "gives_early": True, "update_bytes": 36 << 20, "period_s": 0.4}
    world = group("abc" * 3, **job)
    stable_standbys(world, "stu")
    take_steps(world, 4)
    for name in "w4", "w8", "u":
        slow_down(world, name, 0.8)
    world.timeline.run(2 + after_s)
    workers = [each for each in world.live() if not each.standby]
    for each in workers:
        world.kill(each.name, silent=True)
    world.timeline.run(15)
    assert all(world.workers[name].step >= each.step for name in "stu" for each in workers)
    joiner = world.join(Host("new"), [*"stu"])
    world.run_until(lambda: joiner.training, "no replacement joins")
    take_steps(world, 2)
    assert not world.checker.recoveries


def test_the_members_below_a_head_whose_link_crawls_miss_nothing():
    for seed in range(3):
        with run("abc" * 5, 8_000_000, 3, seed) as world:
            world.victim = "head"
            sound = world.workers.keys() - fault_table.FAULTS["crawl"](world)
            world.timeline.run(7)
            assert all(sound <= names for names in last_syncs(world, 20))


def test_regions_that_are_cut_apart_all_count_and_send_no_more_than_before():
    def story():
        with run("abcd" * 4, 8_000_000) as world:
            costs_only_its_own_work(world, "cut", 5)
            syncs, world.network.far_bytes = len(world.ledger.contributors), 0
            world.timeline.run(4)
            assert world.network.far_bytes < 7 * 8e6 * (len(world.ledger.contributors) - syncs)
            assert {frozenset(route) for route in view(world).apart} == {frozenset("bc")}

    assert_needs_its_rule(story, detours, "detour", lambda *_: detours.Detour())


@pytest.mark.parametrize(
    ("fault", "owner", "name", "mutant"),
    [
        ("black-hole", Detours, "end_sum", lambda *_: None),
        ("thin-uplink", Latecomers, "_keeps_up", lambda *_: False),
    ],
)
def test_all_count_again_once_the_fault_is_mended(fault, owner, name, mutant):
    def story():
        with run("abc" * 3, 8_000_000) as world:
            costs_only_its_own_work(world, fault, 8)
            world.network.up_gbps.clear()
            world.heal()
            world.timeline.run(16)
            assert last_syncs(world, 3) == [{*world.workers}] * 3
            assert not (view(world).slow_links or view(world).apart)

    assert_needs_its_rule(story, owner, name, mutant)


def test_a_rest_does_not_outlast_the_drain_of_a_handover(monkeypatch):
    """A drain waits 5 s for a member that misses the sums."""
    ask = Closing.ask  # These trainers would have nothing to drain.
    monkeypatch.setattr(Closing, "ask", lambda *a: a[1].stage is Stage.DRAINING and ask(*a))
    monkeypatch.setattr(latecomers, "_OVERLAPPED_REST_S", 60.0)  # As after four failed trials.
    with run("abc" * 2, overlap=33) as world:
        (name,) = fault_table.stop_and_go(world)
        world.timeline.run(20)  # It now stays starved for ten seconds after its last stop.
        assert name in view(world).resting
        world.pause = lambda *_: None
        world.timeline.run(2)
        world.workers["w0"].sidecar.submit(Handover(("w0",), 60, 8))
        world.timeline.run(3)
        assert name in last_syncs(world, 1)[0]


def test_a_new_leader_does_not_have_to_find_a_black_hole_again():
    with run("abcd" * 4, 8_000_000) as world:
        hit = costs_only_its_own_work(world, "black-hole", 5)
        hit |= {*fault_table.death(world, fault_table.leader(world))}
        plans, planned = [], Remedies.planned
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Remedies, "planned", lambda *a: (plans.append(a[1]), planned(*a)))
            world.timeline.run(5)
        assert plans and all(plan.remote == ("b",) for plan in plans)
        assert last_syncs(world, 1) == [world.workers.keys() - hit]


def storm(seed):
    """Faults of every kind come and go. Every sum is right, and in the end everybody counts."""
    chance = random.Random(seed)
    count = chance.choice((1, 2, 3, 4, 10))
    regions = [chr(97 + n % count) for n in range(chance.choice((4, 5, 7, 10)))]
    with run(
        regions, chance.choice((300_000, 8_000_000)), chance.choice((3, 8, 33)), seed
    ) as world:
        network, names = world.network, sorted(world.workers)
        for _ in range(chance.randrange(2, 7)):
            name, other = chance.sample(names, 2)
            near, far = (
                fault_table.region(world, world.workers[n].host.region) for n in (name, other)
            )
            match chance.randrange(7):
                case 0:
                    network.up_gbps[name] = fault_table.needed_gbps(world) * chance.choice(
                        (0.1, 0.6)
                    )
                case 1:
                    world.pause(name, chance.uniform(0.3, 3), trainer_only=chance.random() < 0.3)
                case 2:
                    network.blocked |= {(a, b) for a in near for b in far}
                case 3:
                    network.blocked |= {chance.choice([(name, b), (b, name)]) for b in names}
                case 4:
                    world.cut([name], far)
                case 5:
                    fault_table.throttle(world, {name: 1.3 * fault_table.needed_gbps(world)})
                case 6:
                    world.heal()
            world.timeline.run(chance.uniform(0, 6))
        network.up_gbps.clear()
        fault_table.throttle(world, dict.fromkeys(names, 10))
        world.heal()

        def is_whole():
            now_s, counted = world.ledger.contributors[-1]
            return counted == {*names} and now_s > world.timeline.now - 1 and not view(world).apart

        world.run_until(is_whole, "somebody is left out for good")


@pytest.mark.parametrize("seed", range(6))
def test_a_storm_of_bad_links_leaves_nobody_out_for_good(seed):
    storm(seed)
