"""Under streaming, stops that pass are waited out, and machines that stay starved rest."""

import contextlib
import itertools
import logging
import random

import pytest

from benchmarks.group import fault_pairs, fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group import context, stops
from swarmfill.group.context import Context
from swarmfill.group.leader.judge import Judge
from swarmfill.group.leader.lookahead import Lookahead
from swarmfill.group.leader.remedies import Remedies
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import assert_needs_its_rule, view


@contextlib.contextmanager
def run(regions, sync_bytes=300_000):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    with streaming(hosts, sync_bytes, 33, 0) as world:
        world.timeline.run(5)
        yield world


def syncs_in(world, seconds):
    before = len(world.ledger.contributors)
    world.timeline.run(seconds)
    return [names for _, names in world.ledger.contributors[before:]]


def stop_each_second(world, names, seconds, after_s=0.0, for_s=0.8):
    for name, second in itertools.product(names, range(seconds)):
        world.timeline.later(after_s + second, world.pause, name, for_s)


def test_bursts_that_wander_void_no_sum_and_keep_no_sound_trainer_waiting():
    def story():
        series, placed = set(), Lookahead.placed

        def noted(*given):
            series.add((plan := placed(*given)).series)
            return plan

        with run("abc" * 3) as world, pytest.MonkeyPatch.context() as patch:
            patch.setattr(Lookahead, "placed", noted)
            for burst, names in enumerate(["w3 w7", "w1 w5", "w4 w8", "w2 w6"]):
                for name, stop in itertools.product(names.split(), range(3)):
                    world.timeline.later(4 * burst + 1.4 * stop, world.pause, name, 1.2)
            world.timeline.run(20)
            assert len(series) == 1 and not world.workers["w0"].all_waits()
            assert not view(world).slow_links and world.workers["w0"].lags[-1][1] < 10

    assert_needs_its_rule(story, context, "STOP_S", 0.7)


def test_the_lead_leaves_a_machine_that_stops_and_goes():
    def story():
        with run("aaaaa") as world:
            stop_each_second(world, [first := view(world).proposer], 4, for_s=0.4)
            world.timeline.run(4)
            assert view(world).proposer != first

    assert_needs_its_rule(story, Context, "is_fitful", lambda *_: False)


def test_members_report_round_a_parent_that_stops_and_goes():
    def story():
        with run("aaabbb") as world:
            head, *below = view(world).trees["b"]
            stop_each_second(world, [head], 3, for_s=0.4)
            world.timeline.run(2.8)
            assert not any(world.workers[name].node.context.parent() for name in below)
            world.timeline.run(4)
            assert all(world.workers[name].node.context.parent() == head for name in below)

    assert_needs_its_rule(story, Context, "is_fitful", lambda *_: False)


def test_a_starved_machine_is_not_tried_again_until_it_says_that_it_runs():
    with run("abc" * 2) as world:
        stop_each_second(world, ["w4"], 25)
        world.timeline.run(12)
        assert not any("w4" in names for names in syncs_in(world, 13))
        world.timeline.run(fault_pairs.BACK_S)
        assert all("w4" in names for names in syncs_in(world, 2))


def test_nobody_rests_if_most_machines_are_starved():
    def story():
        with run("aaaaaa") as world:
            for number, name in enumerate(world.workers):
                stop_each_second(world, [name], 14, after_s=number / 6, for_s=0.6)
            world.timeline.run(14)
            assert not view(world).slow_links

    assert_needs_its_rule(story, Judge, "starved", lambda _, fitful: {*fitful})


@contextlib.contextmanager
def after_an_outage(back_off_s):
    """Links have 2.8 times the needed rate. Each stream is in TCP's back-off for a while."""
    with run("abcabca") as world:
        gbps = 2.8 * fault_table.needed_gbps(world)
        fault_table.throttle(world, dict.fromkeys(world.workers, gbps))
        world.timeline.run(3)
        world.cut(world.workers, world.workers)
        world.timeline.run(15)
        world.heal()
        for pair in itertools.permutations(world.workers, 2):
            world.network.blocked.add(pair)
            world.timeline.later(back_off_s(pair), world.network.blocked.discard, pair)
        yield world


def has_unfit(world):
    return any(world.workers[fault_table.leader(world)].node.context.last_plan[0].unfit)


def test_everybody_is_soon_back_after_an_outage():
    chance = random.Random(1)
    with after_an_outage(lambda _: chance.uniform(0, 6)) as world:
        world.timeline.run(6 + fault_pairs.BACK_S)
        fault_pairs.require_back(world, {*world.workers})
        assert not has_unfit(world)


def test_an_outage_has_all_streams_renewed_once_it_is_over(caplog):
    caplog.set_level(logging.DEBUG, "swarmfill.group.leader")
    with after_an_outage(lambda _: 0.0) as world:
        world.timeline.run(5)
    assert sum(text.endswith("an outage has ended") for text in caplog.messages) == 1


@pytest.mark.parametrize("away", ["w2", "w5"])
def test_one_that_stays_away_after_an_outage_does_not_have_the_sum_begun_again_and_again(
    caplog, away
):
    caplog.set_level(logging.DEBUG, "swarmfill.group.leader")
    with after_an_outage(lambda pair: 1.5 * ("w1" in pair)) as world:
        world.cut([away], world.workers)
        world.timeline.run(8)
    assert sum("stand still after an outage" in text for text in caplog.messages) < 4


def test_an_outage_costs_no_owner_its_stripes():
    def story():
        with after_an_outage(lambda pair: 8 * ("w1" in pair)) as world:
            world.timeline.run(10)
            assert not has_unfit(world)

    assert_needs_its_rule(story, Remedies, "_is_backing_off", lambda _: False)


def test_a_worker_with_small_offers_counts_soon_after_its_cut():
    with run("abcab", sync_bytes=100_000) as world:
        world.cut(["w2"], world.workers)
        world.timeline.run(12)
        world.heal()
        assert any("w2" in names for names in syncs_in(world, 12))


def test_a_machine_that_never_ceases_to_stop_counts_now_and_then():
    def story():
        with run("aabb") as world:
            stop_each_second(world, ["w3"], 64, for_s=0.6)
            world.timeline.run(50)
            assert sum("w3" in names for names in syncs_in(world, 14)) > 10

    assert_needs_its_rule(story, stops, "_TURN_S", 1000)
