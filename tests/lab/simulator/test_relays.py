"""If no region reaches all the others, the one that the leader has lost goes through a third."""

import contextlib

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.leader.owners import Owners
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import assert_needs_its_rule, group, take_steps, view


@contextlib.contextmanager
def two_cuts(size=8):
    hosts = [Host(f"w{n}", "abcd"[n % 4], gbps=10) for n in range(size)]
    with streaming(hosts, 300_000, 33, 0) as world:
        world.timeline.run(5)
        fault_table.two_cuts(world)
        world.timeline.run(12)
        yield world


def counted(world):
    return frozenset.intersection(*(names for _, names in world.ledger.contributors[-5:]))


def test_under_two_cuts_every_region_counts():
    def story():
        with two_cuts() as world:
            assert counted(world) == world.workers.keys() and not view(world).slow_links
            assert len({frozenset(route) for route in view(world).apart}) == 2
            assert not any(each.all_waits() for each in world.workers.values())

    assert_needs_its_rule(story, Inquiry, "relays", lambda *_: {})


def test_the_relay_ends_with_the_cuts():
    with two_cuts() as world:
        world.heal()
        world.timeline.run(8)
        assert counted(world) == world.workers.keys() and not view(world).relays


@pytest.mark.parametrize("who", ["the relayed head", "its parent", "a leaf", "the leader"])
def test_all_count_again_after_a_death(who):
    with two_cuts(12) as world:
        ((region, via),), trees = view(world).relays.items(), view(world).trees
        names = trees[region][0], trees[via][0], trees[region][-1], view(world).proposer
        dead = names[["the relayed head", "its parent", "a leaf", "the leader"].index(who)]
        world.kill(dead, silent=True)
        world.timeline.run(20)
        assert counted(world) == world.workers.keys() - {dead}
        assert not any(each.all_waits() for each in world.live())


def test_the_regions_that_a_relay_needs_keep_an_owner():
    def story():
        with two_cuts() as world:
            (region,) = view(world).relays
            office = world.workers[view(world).proposer].node.replica.office
            office._remedies._owners.unseat(world.workers.keys() - {*view(world).trees[region]})
            for _ in range(2):  # At first the open slots keep their owners.
                world.timeline.run(5)
                assert counted(world) == world.workers.keys()

    assert_needs_its_rule(story, Owners, "keep_one", lambda *_: None)


@pytest.mark.parametrize("striped", [False, True])
def test_trainers_that_wait_for_the_sums_all_count_too(striped):
    world = group("abcd" * 2, striped=striped)
    take_steps(world, 4)
    fault_table.two_cuts(world)
    world.timeline.run(15)
    assert world.whole()
