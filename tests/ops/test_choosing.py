"""A restarted job goes on from the latest sound state on its machines, or says what to choose."""

import shutil

import msgspec
import numpy as np
import pytest

from swarmfill.checkpoint.holdings import Holdings
from swarmfill.descent import Descent, Origin, choosing, continuing
from swarmfill.net.credentials import Credentials
from swarmfill.ops import notes, wire
from swarmfill.ops.choosing import decide
from swarmfill.ops.handover import note_entered
from swarmfill.state.tree import Tree
from swarmfill.worker.saving.saver import Saver
from tests.checkpoint.folders import run_id
from tests.ops.runs import run as run

FIRST = Origin(run_id("r"))


class Machine:
    def __init__(self, run, name):
        self.name, self._credentials = name, Credentials.load(run.keys[name])
        self.folder = run.file.parent / f"notes-{name}"
        self.file = run.file.parent / f"saved-{name}/c.safetensors"
        self.file.parent.mkdir()

    def save(self, letter, step, descent=None, value=1.0, at_s=1.0, path=None):
        descent = descent or Descent()
        saver = Saver(
            self._credentials, "step", lambda: run_id(letter), descent_of=lambda _: descent
        )
        saver.publish(step, Tree({"w": np.array([value, step] * 50)}).capture())
        saver.entered_at_s = at_s
        return saver.save(path or self.file, stalled=True)

    def hand_over(self, step):
        note = notes.Note("copy", FIRST.run.hex(), step, "a", (), 2, 1, "mean", True)
        notes.begin(self.folder, note.spent())
        self.save("r", step, path=self.folder / "copy")


@pytest.fixture
def pair(run):
    return Machine(run, "a"), Machine(run, "b")


def outcome(machines):
    """The chosen step, or the reason for the wait."""
    holdings, wanted = [Holdings(each.file, each.folder) for each in machines], []
    while True:
        answers = {}
        for life, (each, held) in enumerate(zip(machines, holdings, strict=True)):
            ballot = (note := notes.read(each.folder)) and wire.Ballot(each.name, note, True)
            own = each.name, life, "list", None, True, False, (*held.read(wanted),), ballot
            text = msgspec.msgpack.encode(wire.Empty(*own, entered=notes.last_run(each.folder)))
            answers[each.name] = msgspec.msgpack.decode(text, type=wire.Empty)
        decision = decide(answers, answers["a"])
        if not (wanted := [each.state.where for each in decision.unread]):
            return decision.chosen.state.step if decision.chosen else decision.reason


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


def test_a_handovers_copy_is_not_restored_once_a_checkpoint_has_followed_it(pair):
    a, b = pair
    a.save("r", 6), a.hand_over(83), b.hand_over(83)
    assert outcome(pair) == 83
    notes.note_saved(b.folder)
    assert "saved after it is missing" in outcome(pair)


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
