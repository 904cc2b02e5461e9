"""The stories' judge notices when a safeguard is taken out of the rules."""

import dataclasses

import pytest

from swarmfill.ops import wire
from swarmfill.start import by_list, notes, rules
from swarmfill.start.facts import Sight
from swarmfill.start.holdings import Holdings
from swarmfill.start.voting import Voter
from tests.start.story import UNDO, contests, crash_at_each_write, play


def needs_no_votes(patch):
    patch.setattr(Voter, "votes_missing", 0)


def founds_without_a_last_look(patch):
    def found(facts, right, found=rules._found):
        return found(facts, dataclasses.replace(right, look=None))

    patch.setattr(rules, "_found", found)


def takes_silence_for_an_answer(patch):
    def decide(facts, doing, decide=by_list.decide):
        heard = {at: x for at, x in facts.answers.items() if isinstance(x, wire.Message)}
        return decide(dataclasses.replace(facts, sight=Sight(heard)), doing)

    patch.setattr(by_list, "decide", decide)


def begins_again_when_its_script_calls_found(patch):
    patch.setattr(rules, "_gives_way", lambda *_: True)


def overlooks_the_handovers_copies(patch):
    patch.setattr(Holdings, "_handed_over", lambda *_: ())


def stores_no_choice(patch):
    patch.setattr(notes, "note_run", lambda *_: None)


def never_passes_its_role_on(patch):
    patch.setattr(Voter, "_resigned", lambda voter, _: voter)


def forgets_a_used_force(patch):
    def used_up(note, vote, descent, used_up=rules._used_up):
        return used_up(note, vote, None)

    patch.setattr(rules, "_used_up", used_up)


def returns(seed):
    return ["goes_back_to_a_file", "requeues", "settles", *UNDO]


@pytest.mark.parametrize(
    ("plant", "is_closed", "script", "complaint"),
    [
        (needs_no_votes, False, contests, "second run"),
        (founds_without_a_last_look, False, contests, "second run"),
        (begins_again_when_its_script_calls_found, False, contests, "second run"),
        (takes_silence_for_an_answer, True, contests, "second run"),
        (overlooks_the_handovers_copies, True, contests, "behind"),
        (stores_no_choice, True, returns, "given up"),
        (never_passes_its_role_on, False, contests, "there is no run"),
    ],
)
def test_a_fault_is_caught(plant, is_closed, script, complaint, tmp_path, caplog, monkeypatch):
    plant(monkeypatch)
    for seed in range(100):
        try:
            play(tmp_path / f"{seed}", caplog, seed, is_closed, script(seed))
        except AssertionError as error:
            if complaint in str(error):
                return
    pytest.fail("No story has shown it.")


def test_a_fault_that_needs_a_crash_at_one_write_is_caught(tmp_path, caplog, monkeypatch):
    forgets_a_used_force(monkeypatch)
    with pytest.raises(AssertionError, match="choice was dropped"):
        for seed in range(2, 10):
            crash_at_each_write(tmp_path / f"{seed}", caplog, seed, True, UNDO)
