"""When syncs are due, which values a part holds, and whom the group waits for."""

import math

import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmfill.outer.schedule import Schedule
from swarmfill.torch.schemes.local.live import Live
from swarmfill.torch.schemes.streaming.pace import GRACE_S, NEAR_S, SyncPace


@settings(derandomize=True, database=None, deadline=None)
@given(st.integers(1, 300), st.integers(1, 300), st.integers(0, 1000))
def test_each_part_syncs_once_in_any_round(inner_steps, parts, start):
    schedule = Schedule.of(inner_steps, min(parts, inner_steps), None, 10**6)
    syncs = range(schedule.syncs_by(start), schedule.syncs_by(start + inner_steps))
    assert sorted(map(schedule.part, syncs)) == list(range(schedule.parts))
    assert all(start < schedule.step_after(sync + 1) <= start + inner_steps for sync in syncs)
    assert schedule.overlap < inner_steps


@settings(derandomize=True, database=None, deadline=None, max_examples=40)
@given(st.lists(st.lists(st.integers(0, 4), max_size=3), max_size=5), st.integers(1, 9))
def test_the_parts_cover_every_value_once_whatever_the_memory_format(shapes, parts):
    params = [torch.zeros(shape[::-1]).permute([*range(len(shape))][::-1]) for shape in shapes]
    params.append(torch.zeros(9))
    live = Live(params, parts)
    values = torch.arange(float(sum(live.lengths)))
    for part, piece in enumerate(values.split(live.lengths)):
        live.write(part, piece)
        live.add(part, piece)
        live.read(part, read := torch.empty_like(piece))
        assert torch.equal(read, 2 * piece)
    assert torch.equal(torch.cat([param.flatten() for param in params]), 2 * values)
    assert max(live.lengths) - min(live.lengths) <= 1


def pace_at_zero(own_s, others_s, stride=1):
    """A sync has just been applied, and the trainer has just begun a step."""
    pace = SyncPace(stride, -own_s, founding=False)
    pace.stepped(0)
    pace.resumed(0)
    pace.heard(0, [(step_s, 0, 0) for step_s in (own_s, *others_s)], synced=True)
    return pace


@pytest.mark.parametrize("step_s", [0.01, 0.4, 30])
@pytest.mark.parametrize("stride", [1, 50])
def test_a_trainer_that_keeps_up_is_waited_for_and_a_hung_one_costs_the_grace(step_s, stride):
    pace, now = pace_at_zero(step_s, [step_s] * 2, stride), 0
    for left in range(stride, 0, -1):
        ends = now + step_s
        while not pace.near and (at := max(pace.send_at(now, left, False), now)) < ends:
            assert at - now <= NEAR_S + 1e-6
            pace.heard(now := at, [(*pace.timing(at, left), 0)] * 3, synced=False)
        if pace.near:
            assert ends < pace.send_at(now, left, False) <= stride * step_s + GRACE_S + 1e-6
        pace.stepped(now := ends)
        pace.resumed(now)
    assert pace.near


@pytest.mark.parametrize("others", [[1], [1, 1], [1, 1, 4]])
@pytest.mark.parametrize("step_s", [0.1, 0.4, 30])
def test_a_worker_four_times_slower_is_not_waited_for_and_prepares_ahead(step_s, others):
    pace = pace_at_zero(4 * step_s, [step_s * each for each in others])
    assert pace.send_at(0, 1, prepared=True) == pace.send_at(0, 1, prepared=False) == 0
    assert 4 <= pace.syncs_ahead(0, 1) < 8


def test_one_fast_worker_does_not_hurry_the_others():
    assert pace_at_zero(0.4, [0.4, 0.001]).send_at(0, 1, prepared=True) > 0.4


def test_a_joiner_in_the_middle_of_a_long_wait_prepares_just_before_its_end():
    pace = pace_at_zero(0.4, [0.4], stride=100)
    pace.resumed(30)
    assert pace.send_at(30, 100, prepared=False) <= 30
    assert (pace.syncs_ahead(30, 100), pace.syncs_ahead(38.4, 79)) == (0, 1)


def test_a_hung_trainer_has_no_say_in_the_pace():
    pace = pace_at_zero(0.4, [0.4])
    assert pace.timing(0.1, 2) == pytest.approx((0.4, 0.7))
    assert pace.timing(0.5 + GRACE_S, 2) == (0, 0)


def test_a_group_whose_trainers_all_pause_does_not_spin():
    pace = pace_at_zero(0.4, [0.4])
    pace.heard(5, [(0, 0, 0)] * 2, synced=False)
    assert pace.send_at(5, 1, prepared=True) == 5 + GRACE_S


@pytest.mark.parametrize("step_s", [0.05, 0.4, 1.4])
@pytest.mark.parametrize("slower", [1, 1.2, 1.3, 4])
@pytest.mark.parametrize("phase", [0, 0.1, 0.3, 0.6, 0.99])
def test_a_sync_is_either_prepared_or_waited_for_whenever_a_step_begins(step_s, slower, phase):
    pace, began = pace_at_zero(slower * step_s, [step_s] * 2), phase * step_s
    prepared = pace.syncs_ahead(began, 1) > 0
    pace.resumed(began)
    assert prepared or pace.send_at(began, 1, prepared) > began + slower * step_s


def test_a_joiners_first_step_is_waited_for_only_if_it_is_an_ordinary_one():
    pace = SyncPace(1, -0.2, founding=False)
    pace.heard(0, [(0.4, 0, 0)], synced=True)
    assert 0.2 < pace.send_at(0, 1, prepared=False) < 0.4


def play(sum_s, steps=1000):
    """Equal trainers on the default settings, with steps of 0.4 s, against a clock.

    `sum_s` gives the time of a step of the group, from its number and its syncs. Gives the time
    that the trainers waited, and each step's syncs.
    """
    schedule, pace = Schedule.of(100, None, None, 10**9), pace_at_zero(0.4, [])
    step = applied = 0
    waited_s, step_ends, sum_ends, carried = 0.0, 0.4, math.inf, []
    wanted_syncs = timing = stopped_at = None
    while step < steps:
        if (now := min(step_ends, sum_ends)) == step_ends:
            step, step_ends, stopped_at = step + 1, math.inf, now
            pace.stepped(now)
        else:
            applied, sum_ends = applied + pace.syncs, math.inf
            pace.heard(now, [(*timing, 0)], pace.syncs)
            pace.syncs = min(max(wanted_syncs, 1), schedule.most_syncs(36_000_000))
        if step_ends == math.inf and step - applied <= schedule.overlap:
            waited_s, step_ends = waited_s + now - stopped_at, now + 0.4
            pace.resumed(now)
        left = applied + pace.syncs - step
        if sum_ends == math.inf and left <= 0:
            wanted_syncs, timing = pace.sending(now, left), pace.timing(now, applied + 1 - step)
            sum_ends = now + sum_s(len(carried), pace.syncs)
            carried.append(pace.syncs)
        elif sum_ends == math.inf:
            assert pace.send_at(now, left, False) > step_ends, "it is not waited for"
    return waited_s, carried


@pytest.mark.parametrize("crossings_s", [0, 0.1, 0.26, 0.5])
@pytest.mark.parametrize("gbps", [1, 2, 25])
def test_a_run_keeps_pace_if_its_links_carry_the_bytes(crossings_s, gbps):
    waited_s, carried = play(lambda _, syncs: crossings_s + syncs * 0.288 / gbps)
    fewest = math.ceil(crossings_s / (0.4 - 0.288 / gbps)) or 1
    assert waited_s == 0 and max(carried[20:]) <= fewest + (fewest > 1)


@pytest.mark.parametrize("gbps", [1, 10])
def test_a_stall_of_five_seconds_costs_nothing_and_the_steps_shorten_again(gbps):
    waited_s, carried = play(lambda at, syncs: 0.26 + syncs * 0.288 / gbps + 5 * (at == 50))
    assert waited_s == 0 and max(carried[50:60]) == 11 and carried[-1] <= carried[49] + 1


def test_trainers_that_were_stopped_in_a_backlog_do_not_slow_the_pace():
    pace = pace_at_zero(0.5, [0.5, 0.5])
    pace.sending(0, 0)
    pace.heard(5, [(0.5, -5, 0)] * 3, synced=5)  # The pace is now 15 steps past the coming sync.
    pace.resumed(5)
    assert (pace.behind(5, -15), pace.behind(5, -7)) == (0, 8)
    assert pace.sending(5, -7, behind=8) == pace.sending(5, -15) > pace.sending(5, -7)
    pace.heard(5, [(0.5, -3.5, 8), (0.5, -3.5, 8), (0.5, -7.5, 0)], synced=5)
    assert pace.behind(5, -2) == 8


def test_the_pace_is_never_ahead_of_every_trainer_nor_of_the_median_without_a_backlog():
    pace = pace_at_zero(0.5, [0.5, 0.5])
    assert pace.behind(0, 5) == 0
    pace.sending(0, 0)
    pace.heard(0, [(0.5, -3.5, 8)] * 3, synced=1)
    assert pace.behind(0, -6) == 0
