"""A slow link costs no vote while it brings the updates, and keeps no voter from mediating."""

import pytest

from benchmarks.group import fault_pairs, fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.leader import voters
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.leader.proposer import Leader
from swarmfill.group.log.records import Member
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    group,
    run_briskly_until,
    take_steps,
    view,
)
from tests.lab.simulator.stripes import slow_down


def streamed(regions, holders=""):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    hosts += [Host(f"h{n}", region, gbps=10, stable=True) for n, region in enumerate(holders)]
    return streaming(hosts, 2_000_000, 16, 0)


def assert_survives(world, count, slow):
    """The dead are those that are needed most."""
    for name in [name for name in view(world).voters if name not in slow][:count]:
        world.kill(name, silent=True)
    step = view(world).step
    for _ in range(60):  # A voter that is behind must first catch up.
        if view(world).step < step + 5:
            world.timeline.run(1)
    assert view(world).step >= step + 5 and not world.checker.recoveries


@pytest.mark.parametrize(("regions", "slow"), [("abcab", ["w4"]), ("abcabca", ["w4", "w5"])])
def test_thin_uplinks_cost_no_votes(regions, slow):
    with streamed(regions) as world:
        world.timeline.run(5)
        world.network.up_gbps |= dict.fromkeys(slow, fault_table.needed_gbps(world) / 2)
        world.timeline.run(25)
        assert view(world).slow_links.keys() == {*slow}
        assert_survives(world, len(regions) // 2, slow)


@pytest.mark.parametrize(
    ("gbps", "job"),
    [
        (0.03, {"update_bytes": 2 << 20, "step_s": 0.8}),
        (0.4, {"striped": True, "update_bytes": 100 << 20, "step_s": 1.0}),
    ],
    ids=["it keeps up", "it falls behind"],
)
def test_five_survive_two_deaths_while_one_rests(gbps, job):
    take_steps(world := group("aaaaa", **job), 12)
    slow_down(world, "w1", gbps)
    run_briskly_until(world, lambda: view(world).resting)
    take_steps(world, 6)
    assert view(world).resting == ["w1"]
    assert_survives(world, 2, ["w1"])


def test_a_member_that_rests_yields_its_seat_if_another_can_take_it():
    take_steps(world := group("aaaaaa", update_bytes=2 << 20, step_s=0.8), 12)
    slow_down(world, name := view(world).voters[1], 0.03)
    run_briskly_until(world, lambda: view(world).resting)
    take_steps(world, 3)
    assert {*view(world).voters} == world.workers.keys() - {name}


def test_two_of_five_that_get_no_updates_lose_their_seats_so_that_another_may_die():
    def story():
        with streamed("aaabb") as world:
            world.timeline.run(5)
            deaf = fault_table.black_hole_into(world)
            world.timeline.run(40)
            assert {*view(world).voters}.isdisjoint(deaf)

    assert_needs_its_rule(story, voters, "spared", lambda *_: set())


def test_a_cut_does_not_make_the_steps_wait_for_a_voter_whose_link_is_too_narrow():
    def story():
        hosts = [Host(f"w{n}", at, gbps=1 if at == "c" else 10) for n, at in enumerate("aabbc")]
        with streaming(hosts, 280_000_000, 11, 0) as world:
            world.timeline.run(10)
            world.cut(["w0", "w1"], ["w2", "w3"])
            step = view(world).step
            world.timeline.run(fault_pairs.BACK_S)
            assert view(world).step > step + 5

    assert_needs_its_rule(story, Leader, "_is_overtaken", lambda *_: False)


def test_of_those_that_are_behind_one_may_keep_a_seat_and_a_holder_first():
    members = {name: Member(name, 0, "", "", stable=name < "f") for name in "abcdefg"}
    assert voters.spared(members, ["g", "e", "d"], (), {*members}) == {"g", "d"}
    assert voters.spared(members, ["g", "e", "d"], {"e"}, {*members}) == {"g", "e"}


def hub_and_cut(world):
    """The first leader is the only voter that will reach everybody, and was slow for a while."""
    world.timeline.run(10)
    fault_table.throttle(world, {(hub := view(world).proposer): 0.03})
    world.timeline.run(10)
    fault_table.throttle(world, {hub: 10})
    world.timeline.run(10)
    assert view(world).proposer != hub
    return hub


def cut_around(world, hub):
    regions = {*"abc"} - {world.workers[hub].host.region}
    world.cut(*(fault_table.region(world, each) for each in sorted(regions)))


def counted(world):
    return frozenset.intersection(*(names for _, names in world.ledger.contributors[-5:]))


def test_a_voter_that_was_slow_lately_leads_if_only_it_reaches_everybody():
    def story():
        with streamed("abcabc", holders="abc") as world:
            cut_around(world, hub := hub_and_cut(world))
            world.timeline.run(12)
            for _ in range(5):
                assert len(counted(world)) == 6 and view(world).proposer == hub
                world.timeline.run(2)

    assert_needs_its_rule(story, Inquiry, "losses", lambda _, names: dict.fromkeys(names, (0, 0)))


def test_the_leader_relays_through_a_voter_that_reaches_everybody_and_cannot_lead():
    with streamed("abcabc", holders="abc") as world:
        world.timeline.run(10)
        hub = min({*view(world).voters} - {leader := view(world).proposer})
        world.workers[hub].node.context.is_short = True
        world.timeline.run(2)
        cut_around(world, hub)
        world.timeline.run(12)
        assert len(counted(world)) == 6 and view(world).proposer == leader
