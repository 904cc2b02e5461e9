"""A spot fleet's holders find their run, and never begin a second one.

`SEQUENCE_SEEDS=FIRST:STOP` plays other seeds.
"""

import random

import pytest

from swarmfill.start import notes, runner
from tests.start.spot import LateFailure, Spot, TrainersShare, Unshared, lives
from tests.start.story import play, seeds

SEED = 6
UPGRADE = "hands_over_unattended", "replaces_all"


@pytest.mark.parametrize("seed", seeds("0:6"))
def test_any_life_ends_in_one_run_from_the_right_state(seed, tmp_path, caplog):
    play(tmp_path, caplog, seed, False, lives(seed), kind=Spot)


@pytest.mark.parametrize("seed", seeds("0:3"))
def test_so_does_an_upgrade_whose_founders_fail_while_machines_crash(seed, tmp_path, caplog):
    dice, script = random.Random(seed), (*UPGRADE, "breaks_founders", "settles") * 2
    play(tmp_path, caplog, seed, False, script, lambda: dice.random() < 0.03, Spot)


def test_holders_that_restart_together_find_their_run_with_no_disk(tmp_path, caplog):
    play(tmp_path, caplog, SEED, False, ["loses_the_holders"], kind=Spot)


def test_holders_follow_an_operator_who_has_gone_back_and_keep_their_copies(tmp_path, caplog):
    story = play(tmp_path, caplog, SEED, False, ["goes_back_from_a_handover"], kind=Spot)
    own = {story.notes(name): notes.read(story.notes(name)) for name in story.holders}
    assert "in place of the handover" in caplog.text
    assert any((folder / note.file).is_file() for folder, note in own.items() if note)


def test_a_founder_that_fails_before_its_run_returns_the_votes(tmp_path, caplog):
    story = play(tmp_path, caplog, SEED, False, [*UPGRADE, "breaks_founders", "settles"], kind=Spot)
    first, second, *_ = story.runs.values()
    assert not story.failures and (second.parent, second.replaces) == (first, ())


def test_one_that_fails_after_its_run_has_begun_keeps_them(tmp_path, caplog, monkeypatch):
    script = *UPGRADE, "fails_after_founding", "settles"
    play(tmp_path / "sound", caplog, SEED, False, script, kind=LateFailure)
    monkeypatch.setattr(runner.Runner, "note_founding", lambda _: None)
    with pytest.raises(AssertionError, match="second run"):
        play(tmp_path / "planted", caplog, SEED, False, script, kind=LateFailure)


def test_holders_whose_checkpoint_shows_a_later_run_elect_nobody(tmp_path, caplog):
    play(tmp_path, caplog, SEED, False, ["goes_on_without_the_holders"], kind=Spot)


@pytest.mark.parametrize("kind", [Unshared, TrainersShare])
def test_nor_do_holders_that_hear_of_it_from_a_trainer(tmp_path, caplog, kind):
    play(tmp_path, caplog, SEED, False, ["goes_on_without_the_holders"], kind=kind)


@pytest.mark.parametrize("seed", seeds("0:2"))
def test_what_the_trainers_know_stops_no_upgrade(seed, tmp_path, caplog):
    script = ("goes_back_to_a_file", "trains", *UPGRADE, "settles", "trains") * 2
    play(tmp_path, caplog, seed, False, script, kind=TrainersShare)
