"""A thin link sets no pace, whether its member leads or is the nearest source of missed updates."""

import contextlib
import itertools
import math
from dataclasses import replace

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.allreduce import attempts
from swarmfill.group.catchup.learner import Follower
from swarmfill.group.leader.drag import Drag
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import assert_needs_its_rule, view

THIN_GBPS = 0.045  # The syncs need 0.04.


@contextlib.contextmanager
def run(dialable, overlap, holders_gbps=(10, 10, THIN_GBPS)):
    hosts = [Host(f"w{n}", "abc"[n % 3], gbps=10) for n in range(5)]
    hosts[dialable:] = [replace(each, nat=each.region) for each in hosts[dialable:]]
    hosts += [Host(f"h{n}", "abc"[n], gbps=holders_gbps[n], stable=True) for n in range(3)]
    with streaming(hosts, 2_000_000, overlap, 0) as world:
        world.timeline.run(10)
        yield world


def syncs_in(world, seconds):
    before = len(world.ledger.contributors)
    world.timeline.run(seconds)
    return len(world.ledger.contributors) - before


def test_a_holder_with_a_thin_link_that_takes_the_lead_does_not_set_the_pace():
    with run(dialable=2, overlap=4) as world:
        for _ in range(4):
            if view(world).proposer != "h2":
                world.pause(view(world).proposer, 6)
                world.timeline.run(8)
        world.timeline.run(15)
        assert syncs_in(world, 15) >= 0.9 * 15 / 0.4
        assert view(world).slow_links.keys() <= {"h2"}


def test_a_leader_whose_link_falls_below_the_needed_rate_hands_over():
    def story():
        with run(dialable=5, overlap=8, holders_gbps=(10, 10, 10)) as world:
            fault_table.throttle(world, {(leader := view(world).proposer): 0.7 * THIN_GBPS})
            world.timeline.run(10)
            assert view(world).proposer != leader and syncs_in(world, 5) >= 0.9 * 5 / 0.4

    assert_needs_its_rule(story, Drag, "end_step", lambda *_: None)


@pytest.mark.parametrize("rates", [(0.1, 0.1, 10), (0.1, 10, 0.1), (10, 0.1, 0.1)])
def test_the_lead_finds_the_one_holder_whose_link_carries_every_stripe(rates):
    with run(dialable=1, overlap=8, holders_gbps=rates) as world:
        world.kill("w0")
        world.timeline.run(20)
        assert view(world).proposer == f"h{rates.index(10)}"
        assert syncs_in(world, 10) >= 0.9 * 10 / 0.4


def test_later_slots_that_move_do_not_keep_a_member_waiting_for_a_lost_stripe():
    def story():
        with run(dialable=5, overlap=33, holders_gbps=(10, 10, 10)) as world:
            world.network.is_metered, holder = False, world.workers["h1"]
            world.timeline.run(2)
            node, exchanger, bytes_moved = holder.node, holder.sidecar.exchanger, itertools.count()
            advanced, until = node.advanced, world.timeline.now + 3
            node.advanced = lambda of, said: advanced(
                of, said._replace(moved_bytes=next(bytes_moved))
            )
            receive = exchanger._receive
            exchanger._receive = lambda *given: world.timeline.now > until and receive(*given)
            world.timeline.run(5.5)
            assert view(world).step - node.context.view.step <= 2

    assert_needs_its_rule(story, attempts, "_period_s", lambda _: math.inf)
    assert_needs_its_rule(story, Follower, "_is_tight", lambda _: True)


def test_a_holder_that_has_paused_does_not_catch_up_through_the_leaders_thin_uplink():
    def story():
        with run(dialable=2, overlap=33, holders_gbps=(10, 10, 10)) as world:
            world.network.up_gbps[leader := view(world).proposer] = THIN_GBPS
            world.pause(name := min({"h0", "h1"} - {leader}), 3)
            world.timeline.run(4)
            assert view(world).step - world.workers[name].node.context.view.step <= 2

    assert_needs_its_rule(story, Follower, "_fetch_missed", lambda self, *_: self._stop_fetching())
