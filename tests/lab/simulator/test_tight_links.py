"""Under streaming, a link with little room costs no leader, no sum and no member."""

import collections
import contextlib

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.catchup import learner
from swarmfill.group.leader import eviction, link_delays
from swarmfill.group.messages import Fetch, Heartbeat
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    next_step,
    run_briskly_until,
    take_steps,
    view,
    watch,
)


@contextlib.contextmanager
def run(regions):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    with streaming(hosts, 14_000_000, 33, 0) as world:
        world.timeline.run(5)
        yield world


def tighten(world, *names, times_needed=1.4):
    fault_table.throttle(world, dict.fromkeys(names, times_needed * fault_table.needed_gbps(world)))


def has(ranks, rank):
    return bool(int.from_bytes(ranks, "little") >> rank & 1)


def plans(world):
    """By round and attempt, those that are made from now on."""
    found = {}

    def see(sender, receiver, body, size):
        if isinstance(body, Heartbeat) and (plan := body.state.plan):
            found.setdefault((plan.round, plan.attempt), plan)

    watch(world, see)
    return found


def test_a_full_link_that_the_leader_does_not_hear_for_a_while_moves_no_lead():
    def story():
        with run("aaaaaabbb") as world:
            tighten(world, "w5")
            world.timeline.run(5)
            leader, made = view(world).proposer, plans(world)
            assert "w5" in view(world).slow
            world.cut([leader], ["w5"])
            world.timeline.run(8)
            assert {plan.leader for plan in made.values()} == {leader}
            world.timeline.run(12)
            assert view(world).proposer != leader, "a route that stays broken is still mended"

    assert_needs_its_rule(story, eviction, "_FULL_MEDIATE_S", 0)


def test_a_member_that_has_fallen_silent_is_not_taken_back_within_the_step():
    with run("aaabbbccc") as world:
        made, rank = plans(world), view(world).slots.index("w8")
        tighten(world, *world.workers, times_needed=0.3)  # So the sum outlasts the silence.
        world.timeline.run(3)
        next_step(world)
        world.timeline.run(0.6)
        world.pause("w8", 2.3)  # Longer than is waited out, and too short for an eviction.
        number = view(world).round
        take_steps(world, 1)
        counts = [has(plan.contributors, rank) for plan in made.values() if plan.round == number]
        assert counts[0] and not any(counts[counts.index(False) :])


def test_a_newcomers_link_that_slows_down_soon_loses_its_stripes():
    def story():
        with run("aaaaaa") as world:
            world.join(Host("w6", "a", gbps=10))
            run_briskly_until(world, lambda: "w6" in view(world).ranked)
            take_steps(world, 4)
            tighten(world, "w6")
            take_steps(world, 3)
            assert "w6" in view(world).slow

    is_warm = link_delays.is_warm
    assert_needs_its_rule(story, link_delays, "is_warm", lambda v, name, *_: is_warm(v, name))


def rest(world, name):
    while name not in view(world).resting:
        world.pause(name, 0.9)
        world.timeline.run(1)
    world.timeline.run(1)


def test_a_new_leader_goes_on_sending_the_totals_to_a_member_that_rests():
    with run("aaaaaabbb") as world:
        rest(world, "w5")
        made, leader, rank = plans(world), view(world).proposer, view(world).slots.index("w5")
        world.kill(leader)
        world.timeline.run(1.5)
        assert "w5" in view(world).resting
        first = next(plan for plan in made.values() if plan.leader != leader)
        assert has(first.receivers, rank)


def test_a_tight_link_fetches_what_it_has_missed_from_few_members():
    def story():
        with run("a" * 8 + "bb") as world:
            tighten(world, "w5", times_needed=2.5)
            world.timeline.run(3)
            asked = collections.defaultdict(set)

            def see(sender, receiver, body, size):
                if sender == "w5" and isinstance(body, Fetch):
                    asked[body.index].add(receiver)

            watch(world, see)
            world.pause("w5", 2)
            world.timeline.run(12)
            assert max(map(len, asked.values())) <= 3 and "w5" in world.ledger.contributors[-1][1]

    assert_needs_its_rule(story, learner.Follower, "_is_tight", lambda _: False)
