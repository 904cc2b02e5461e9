"""A pull takes a turn only when something has come or is late."""

import threading
import time

import pytest

from swarmfill.bulk.flow import LONGEST_REST_S
from swarmfill.state.tree import Tree
from swarmfill.transfer import wire
from swarmfill.transfer.fetch import join
from swarmfill.transfer.fetch.alarm import Alarm
from tests.transfer.links import Donor, Run
from tests.transfer.planning import hosts
from tests.transfer.rig import blank, make_state, same

SIZES = [10_000_000] * 100


@pytest.fixture
def no_watch(monkeypatch):
    """A turn that nothing asks for then comes only once the test has failed."""
    monkeypatch.setattr(join, "LONGEST_REST_S", 3600)


@hosts
def test_a_long_pull_takes_few_turns(tuned):
    run = Run(SIZES, [Donor(0.25, rtt_ms, tuned=tuned) for rtt_ms in (6, 27, 70)]).finish()
    assert run.now < 1.03 * run.bound_s and run.turns < 20 * run.now


@hosts
def test_links_stay_full_while_the_joiner_takes_no_turn_for_half_a_second(tuned):
    run = Run(SIZES, [Donor(0.25, rtt_ms, tuned=tuned) for rtt_ms in (6, 27, 70)]).finish(2)
    run._late_s = 0.5
    assert run.finish(8).ledger.shape.nbytes - sum(run.ledger.left) > 0.9 * 8 * 0.75e9 / 8
    assert run.waste < 0 and not any(each.stalled for each in run.planner.donors.values())


@pytest.mark.parametrize("reuse", [False, True])
def test_a_healthy_pull_needs_no_turn_that_nothing_asks_for(rig, no_watch, reuse):
    members, ours = rig.start(*[make_state(5)] * 3), blank(make_state(5))
    with rig.puller(members) as puller:
        puller.pull(Tree(ours), reuse=reuse)
    assert same(ours, make_state(5))


def test_the_caller_sleeps_until_it_is_woken(rig, no_watch):
    with rig.puller(rig.start(make_state(5))) as puller:
        puller.description()
        drive, waits, woken = puller._drive, [], threading.Event()

        def wait():
            while not woken.is_set():
                waits.append(time.monotonic())
                yield

        def wake():
            woken.set()
            puller.wake()

        (timer := threading.Timer(3 * LONGEST_REST_S, wake)).start()
        drive.run(wait())
        timer.join()
    assert len(waits) < 10


def test_an_alarm_rings_for_the_first_time_that_is_yet_to_pass():
    (alarm := Alarm()).clear()
    assert [alarm.is_past(at, 2) for at in (1, 4, 3)] == [True, False, False] and alarm.at == 3


def test_only_news_that_changes_no_plan_waits_for_a_turn():
    reached = wire.Reached(1, 5, 0.0, 0.4, 10)
    assert wire.is_routine(wire.Reached(1, 6, 0.0, 0.4, 10), reached)
    assert not wire.is_routine(wire.Reached(1, 5, 0.0, 0.4, 11), reached)
    assert not wire.is_routine(wire.Reached(2, 6, 0.0, 0.4, 10), reached)
    assert not wire.is_routine(wire.Reached(1, 6, 0.0, 0.4, 10, lacking=()), reached)
    assert wire.is_routine(wire.Taken(1, {2: 5}), wire.Taken(1, {1: 5}))
    assert not wire.is_routine(wire.Taken(1, {2: None}), wire.Taken(1, {1: 5}))
