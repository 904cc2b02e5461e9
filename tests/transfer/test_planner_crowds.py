"""The planner in a crowd, and at the tail, where what it measures says little of what will come."""

import random
import statistics

import pytest

from swarmfill.bulk.flow import JUMP_RATE, Flow, Intake, Reading
from tests.transfer.links import Donor, Run, lognormal
from tests.transfer.planning import hosts

SMALL_BYTES, FAR_BYTES = 30_000_000, 300_000_000


def crowded(seed, tuned):
    """The joiner's own link is the limit, and each donor attends to others by turns."""
    dice = random.Random(seed)
    donors = [Donor(dice.uniform(0.005, 0.04), 10, tuned=tuned, pauses=0.3) for _ in range(10)]
    return Run(lognormal(SMALL_BYTES, 60, seed), donors, seed, nic_gbps=0.1, late_s=0.02).finish()


def test_a_crowd_on_slow_links_wastes_little_and_is_no_worse_for_tuning():
    means_s = []
    for tuned in (False, True):
        runs = [crowded(seed, tuned) for seed in range(6)]
        assert all(run.now < 1.2 * run.bound_s and run.waste < 0.05 for run in runs)
        means_s.append(statistics.fmean(run.now for run in runs))
    assert means_s[1] < 1.02 * means_s[0]


@hosts
@pytest.mark.parametrize("seed", range(4))
def test_a_fast_pull_wastes_little_however_late_its_turns(seed, tuned):
    dice = random.Random(seed)
    donors = [
        Donor(25 ** dice.random(), dice.choice((4, 30, 50, 75)), tuned=tuned) for _ in range(8)
    ]
    run = Run(lognormal(FAR_BYTES, seed=seed), donors, seed, nic_gbps=100, late_s=0.02).finish()
    assert run.now < run.bound_s + (0.15 if tuned else 0.35) and run.waste < 0.04


@hosts
def test_a_peer_that_is_steps_behind_does_not_hold_the_joiner_back(tuned):
    peer = Donor(0.1, 10, tuned=tuned, lacking=frozenset(), lag_steps=4)
    run = Run([200_000] * 100, [Donor(0.05, 10, tuned=tuned), peer])
    assert run.finish().most_lag <= 2 and not run.paths["w1"].ever_held


def test_a_near_donor_makes_up_for_a_far_ones_last_blocks_when_they_only_trickle_in():
    part_groups, donors = [700_000] * 400, [Donor(2, 4), Donor(2, 70)]
    clear_s = Run(part_groups, donors).finish().now
    donors[1].slows_at = clear_s - 0.08
    assert Run(part_groups, donors).finish().now < clear_s + 0.1


@pytest.mark.parametrize(
    ("size_bytes", "crowd", "share"), [(FAR_BYTES, 1, 1), (SMALL_BYTES, 1, 0.1), (1e10, 20, 0.05)]
)
def test_a_small_load_or_a_crowd_starts_more_slowly(size_bytes, crowd, share):
    intake, reading = Intake(size_bytes), Reading(0.05, 12, 0, tuned=True)
    intake.observe(0.0, [], False, crowd)
    (flow := Flow(reading, intake)).observe(0.0, reading, False)
    assert flow.steering().rate == pytest.approx(share * JUMP_RATE)


def test_a_slow_sender_uses_one_stream_until_that_is_stuck():
    flow = Flow(Reading(0.01, 16, 0), intake := Intake())
    flow.expect(0.0)
    for tick in range(1, 100):
        intake.observe(tick / 100, [flow], True, 1)
        flow.observe(tick / 100, Reading(0.01, 16, tick * 10_000), True)
    assert flow.steering().width == 1
    for tick in range(100, 125):
        flow.observe(tick / 100, flow.reading, True)
    assert flow.steering().width > 1


@hosts
def test_a_joiner_that_is_short_of_a_core_still_fills_far_links(tuned):
    donors = [Donor(0.2, rtt_ms, tuned=tuned) for rtt_ms in (30, 40, 60)]
    run = Run(lognormal(FAR_BYTES), donors, late_s=0.15).finish()
    assert run.now < 1.25 * run.bound_s


def test_a_joiner_whose_own_link_is_the_limit_wastes_little():
    for seed in range(12):
        dice = random.Random(seed)
        links = [(0.06 * 25 ** dice.random(), dice.choice((3, 60, 70))) for _ in range(9)]
        donors = [Donor(*link, 15_000_000, seed % 2 == 0, pauses=0.1) for link in links]
        run = Run(lognormal(FAR_BYTES, seed=seed), donors, seed, nic_gbps=1.25, late_s=0.04)
        assert run.finish().now < 1.3 * run.bound_s and run.waste < 0.05


def test_donors_copy_little_that_they_do_not_send():
    donors = [Donor(gbps, 10, 400_000_000) for gbps in (4, 4, 3, 2)]
    run = Run([30_000_000] * 100, donors).finish()
    assert sum(len(path.ever_held) for path in run.paths.values()) < 1.4 * len(run.shape.sizes)


@hosts
def test_far_donors_are_left_out_while_near_ones_fill_the_joiners_link(tuned):
    donors = [Donor(10, rtt_ms, tuned=tuned) for rtt_ms in (2, 2, 70, 70, 80, 80, 80)]
    run = Run(lognormal(FAR_BYTES), donors, nic_gbps=5, late_s=0.02, queue_s=0.1).finish()
    assert run.now < 1.2 * run.bound_s and run.waste < 0.04


@pytest.mark.parametrize(
    ("cores", "check"),
    [
        pytest.param(
            8,
            test_a_crowd_on_slow_links_wastes_little_and_is_no_worse_for_tuning,
            marks=pytest.mark.xfail(strict=True, reason="with more streams, tuning costs it 3%"),
        ),
        (16, lambda: test_far_donors_are_left_out_while_near_ones_fill_the_joiners_link(False)),
    ],
    ids=["crowd", "far donors"],
)
def test_those_limits_hold_on_a_host_of_many_cores(cores, check, monkeypatch):
    monkeypatch.setattr("tests.transfer.links.CORES", cores)
    check()


@pytest.mark.parametrize(("rate", "jumps"), [(40e6, False), (125e6, True)])
def test_a_far_donor_does_not_jump_once_the_near_ones_have_proved_slow(rate, jumps):
    intake, near = Intake(FAR_BYTES), Reading(0.002, 4, 0, tuned=True)
    flows = [Flow(near, intake), Flow(near, intake)]
    for turn in range(20):
        intake.observe(now := turn * 0.005, flows, True, 1)
        for flow in flows:
            flow.observe(now, near._replace(received_bytes=round(rate * now)), True)
    (far := Flow(near._replace(rtt_s=0.08), intake)).observe(now, far.reading, False)
    assert far.window_bytes > 15e6 if jumps else far.window_bytes < 3e6


def first_flight(come_bytes, until_s):
    """The paces that a tuned sender, 60 ms away, is told from its first byte on."""
    flow, paces = Flow(reading := Reading(0.06, 12, 0, tuned=True), Intake(FAR_BYTES)), []
    flow.expect(1.0)
    for turn in range(-20, round(until_s / 0.003)):
        come = round(come_bytes(turn * 0.003)) if turn >= 0 else 0
        flow.observe(1.06 + turn * 0.003, reading._replace(received_bytes=come), True)
        flow.told = flow.steering()
        paces.append(flow.told.rate)
    return paces


def test_a_first_flight_that_begins_late_is_not_taken_for_a_slow_link():
    late = first_flight(lambda s: 70_000 + max(0, s - 0.02) * JUMP_RATE, 0.05)
    assert min(late) > JUMP_RATE / 2
    assert first_flight(lambda s: 70_000 + s * JUMP_RATE / 20, 0.05)[-1] < JUMP_RATE / 4


def test_bytes_that_waited_to_be_read_do_not_raise_the_pace():
    paces = first_flight(lambda s: JUMP_RATE * (0.04 if 0.04 < s < 0.064 else s), 0.07)
    assert max(paces) < 2.8 * JUMP_RATE


@pytest.mark.parametrize(("restarts", "again"), [(0, True), (1000, False)])
def test_a_part_group_that_was_often_begun_again_is_at_last_left_to_finish(restarts, again):
    run = Run([30_000_000], [Donor(1, 10), Donor(1, 10)])
    while not run.ledger.drafts:
        run.tick()
    (draft,) = run.ledger.drafts.values()
    run.planner._restarts[draft.part_group] = restarts
    run.planner._take_over(draft, 10.0, list(run.planner.donors.values()))
    assert (not run.ledger.drafts) == again


def test_the_last_part_groups_do_not_go_to_a_donor_that_would_end_later():
    run = Run([60_000] * 8, [Donor(0.1, 4), Donor(0.002, 4), Donor(0.002, 4)]).finish()
    assert run.now < 0.27  # Without that rule, 0.294.
