"""Any story of a job's starts has one run at a time, never goes back unasked, and starts again.

`SEQUENCE_SEEDS=FIRST:STOP` plays other seeds.
"""

import random

import pytest

from tests.start.story import UNDO, contests, crash_at_each_write, play, seeds

ONCE_FAILED = 224, 315, 429, 448, 911, 1502, 1507, 1803
closed_or_open = pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "open"])


@pytest.mark.parametrize("seed", sorted({*seeds("0:24"), *ONCE_FAILED}))
def test_any_sequence_ends_in_one_run_from_the_right_state(seed, tmp_path, caplog):
    play(tmp_path, caplog, seed)


@pytest.mark.parametrize("seed", seeds("0:8"))
def test_so_does_one_without_a_closed_list(seed, tmp_path, caplog):
    play(tmp_path, caplog, seed, is_closed=False)


@closed_or_open
@pytest.mark.parametrize("seed", seeds("0:8"))
def test_so_does_one_in_which_machines_crash_as_they_write(seed, is_closed, tmp_path, caplog):
    dice = random.Random(seed)
    play(tmp_path, caplog, seed, is_closed, crashes=lambda: dice.random() < 0.03)


@closed_or_open
@pytest.mark.parametrize("seed", seeds("0:8"))
def test_so_does_one_in_which_founders_compete(seed, is_closed, tmp_path, caplog):
    play(tmp_path, caplog, seed, is_closed, contests(seed))


@closed_or_open
@pytest.mark.parametrize("event", ["takes_over", "goes_back_to_a_file"])
@pytest.mark.parametrize("seed", seeds("2:3"))
def test_a_handover_outlasts_a_crash_at_each_write(seed, event, is_closed, tmp_path, caplog):
    crash_at_each_write(tmp_path, caplog, seed, is_closed, ["hands_over", event])


@pytest.mark.parametrize("seed", seeds("2:3"))
def test_a_forced_undo_outlasts_a_crash_at_each_write(seed, tmp_path, caplog):
    crash_at_each_write(tmp_path, caplog, seed, True, UNDO)
