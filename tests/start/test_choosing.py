"""A restarted job goes on from the latest sound state on its machines, or says what to choose."""

import shutil

import numpy as np
import pytest

from swarmfill.descent import Origin, choosing, continuing
from swarmfill.ops.handover import note_entered
from swarmfill.start import notes
from tests.checkpoint.folders import run_id
from tests.ops.runs import run as run
from tests.start.machines import FIRST, Machine, outcome
from tests.start.machines import pair as pair


def damage(path):
    path.write_bytes(path.read_bytes()[:-1] + b"!")


def test_nan_loses_to_a_sound_checkpoint_and_infinity_is_a_persons_choice(pair):
    a, b = pair
    a.save("r", 6), b.save("r", 47, value=np.nan)
    assert outcome(pair) == 6
    b.file.unlink(), b.save("r", 47, value=np.inf)
    assert "gained infinity" in outcome(pair)


def test_a_state_that_has_always_held_nan_is_restored(pair):
    a, b = pair
    a.save("r", 6, value=np.nan), b.save("r", 47, value=np.nan)
    assert outcome(pair) == 47


def test_a_damaged_checkpoint_gives_way_but_not_to_one_that_was_given_up(pair):
    a, b = pair
    a.save("r", 6), damage(b.save("r", 47))
    assert outcome(pair) == 6
    damage(b.save("s", 50, choosing(FIRST, 3)))
    assert "was given up" in outcome(pair)


def test_a_later_file_beside_the_checkpoint_is_not_passed_over(pair):
    a, _ = pair
    shutil.copy(a.save("s", 70, continuing(FIRST)), recovered := a.file.with_name("kept"))
    a.save("r", 266)
    recovered.replace(a.file)
    assert "step 266" in (reason := outcome(pair)) and "step 70" in reason


@pytest.mark.parametrize("was_seen", [True, False])
def test_a_fast_clock_does_not_bring_back_what_the_operator_has_left(pair, was_seen):
    a, b = pair
    b.save("r", 900, at_s=5000)
    a.save("s", 510, choosing(Origin(FIRST.run, time_ms=5_000_000 * was_seen), 500), at_s=20)
    assert outcome(pair) == 510 if was_seen else "Nothing tells" in outcome(pair)


def test_a_later_file_of_the_run_that_was_left_does_not_win_after_a_crash(pair):
    a, b = pair
    a.save("r", 6, at_s=1), b.save("r", 208, at_s=9)
    notes.note_run(a.folder, Origin(run_id("u"), choosing(Origin(FIRST.run, time_ms=1000), 6)))
    assert "Nothing tells" in str(outcome(pair))


def test_a_handovers_copy_is_not_restored_once_a_checkpoint_has_followed_it(pair):
    a, b = pair
    a.save("r", 6), a.hand_over(83), b.hand_over(83)
    assert outcome(pair) == 83
    notes.note_saved(b.folder)
    assert "saved after it is missing" in outcome(pair)


def test_a_save_after_one_handover_does_not_count_for_the_next(pair):
    """22d16f27 leaves the mark of that save in place."""
    for each in pair:
        notes.begin(each.folder, notes.Note("", run_id("q").hex(), 5, "a", (), 2, 1, "mean", True))
        each.save("r", 6), notes.note_saved(each.folder), each.hand_over(83)
    assert outcome(pair) == 83


def test_an_undo_holds_even_if_its_run_is_lost_before_it_has_saved(pair):
    undo = Origin(run_id("u"), choosing(Origin(FIRST.run, time_ms=9000), 83))
    for each in pair:
        each.hand_over(83), each.save("s", 400, continuing(FIRST), at_s=9)
        notes.note_saved(each.folder)
        note_entered(each.folder, undo, is_draining=False)
    assert outcome(pair) == 83


def test_a_fast_clock_does_not_put_a_checkpoint_of_22d16f27_ahead_of_its_handover(pair):
    a, _ = pair
    a.save("q", 5, at_s=900), a.hand_over(9)
    assert "Nothing tells" in outcome(pair)


@pytest.mark.parametrize("order", [1, -1])
def test_two_different_states_of_one_step_are_a_persons_choice(pair, order):
    a, b = pair
    a.save("r", 47, value=1.0), b.save("r", 47, value=2.0, at_s=2)
    reason = str(outcome(pair[::order]))
    assert "differ" in reason and str(a.file) in reason and str(b.file) in reason
    damage(b.file)
    assert outcome(pair[::order]) == 47


def test_two_workers_saves_outvote_a_third_but_two_copies_of_one_save_do_not(run, pair):
    (a, b), c = pair, Machine(run, "c")
    a.save("r", 47, value=1.0), b.save("r", 47, value=2.0, at_s=2)
    shutil.copy(b.file, c.file)
    assert "differ" in str(outcome([a, b, c]))
    c.file.unlink(), c.save("r", 47, value=2.0, at_s=3)
    assert outcome([a, b, c]) == 47
