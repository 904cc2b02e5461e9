"""Every founding passes one gate, whatever gave the right to it."""

import dataclasses

import pytest
from msgspec.structs import replace

import swarmfill
from swarmfill.checkpoint.ancestry import Ancestor
from swarmfill.descent import Descent, Origin, choosing, continuing
from swarmfill.group.events import Stage
from swarmfill.ops import wire
from swarmfill.start import answering, notes, rules
from swarmfill.start.actions import Asking, Found, Join, Load, Start, Vote, Wait
from swarmfill.start.choosing import Decision, Held
from swarmfill.start.facts import Call, Facts, Loaded, Sight, Storage
from swarmfill.start.runner import Means, Runner
from swarmfill.start.voting import Voter
from swarmfill.worker.joining.preparation import own_port
from tests.checkpoint.folders import run_id
from tests.ops.runs import run as run
from tests.ops.statuses import report_of, status_of

RUN = run_id("r")
NOTE = notes.Note("copy", RUN.hex(), 9, "a", (), 1, 0, "mean", True)
SAVED = wire.Saved(RUN, 20, 0)
CHOICE = Decision("", Held(wire.Empty("a", 1, "", SAVED, True, False), SAVED))
RESTORED = Ancestor(RUN, 20, is_restored=True)


@pytest.mark.parametrize("note", [None, NOTE.spent()])
def test_a_join_with_no_pending_handover_asks_nobody(note):
    voter = note and Voter.starting("a", note, True)
    assert rules.decide(Facts(Call(), ["b:1"], voter=voter)) == Join(start=Start())


@pytest.mark.parametrize(
    "source",
    [
        {"call": Call(step=20), "held": RESTORED},
        {"call": Call(step=0, is_told=True)},
        {"call": Call(step=20, is_closed=True, choice=CHOICE), "held": RESTORED},
        {"call": Call(), "loaded": Loaded(Load(file="copy", terms=NOTE))},
    ],
    ids=["program", "person", "list", "vote"],
)
def test_a_founder_looks_with_its_right_in_hand_and_then_uses_up_its_note(source):
    facts = Facts(**source, name="a", voter=Voter.starting("a", NOTE, True))
    assert isinstance(look := rules.decide(facts), Asking) and look.is_last

    def after(look, members=()):
        return rules.decide(dataclasses.replace(facts, doing=look, sight=Sight({}, members)))

    assert after(dataclasses.replace(look, is_last=False)) == look
    assert isinstance(joins := after(look, ["b:1"]), Join) and joins.start.members == ["b:1"]
    assert isinstance(founds := after(look), Found) and not founds.note.pending


@pytest.mark.parametrize("cause", ["", "majority"])
def test_a_worker_that_restarts_during_a_drain_is_never_told_to_restore(cause):
    note = replace(NOTE, file="", founder="", term=notes.PROVISIONAL)
    status = status_of(report_of("b"), handover=Stage.DRAINING, stall_cause=cause)
    status = replace(status, group=replace(status.group, run=note.run))
    voter, sight = Voter.starting("a", note, False), Sight({"b:1": status})
    facts = Facts(Call(), wait_s=60, voter=voter, doing=Vote(), sight=sight, now_s=500)
    action = rules.decide(facts)
    assert "the run at b:1" in action.warning and "restore" not in action.warning
    assert isinstance(action, Vote) == (not cause)


@pytest.mark.parametrize(("doing", "yields"), [(Wait(), True), (Vote(), False)])
def test_a_machine_either_yields_to_a_claim_or_stays_in_the_vote(doing, yields):
    voter, claim = Voter.starting("a", NOTE, True), wire.AskEmpty(claims=True)
    facts = Facts(Call(is_closed=True), voter=voter, doing=doing, storage=Storage((), ""))
    voter = answering.promised(facts, voter, claim, "b")
    answer = answering.answer(dataclasses.replace(facts, voter=voter), claim)
    assert (isinstance(answer, wire.Empty), voter.has_won(0)) == (yields, not yields)


@pytest.mark.parametrize("command", ["another founder", "a force"])
def test_a_note_that_changes_just_as_the_rules_allow_a_founding_stops_that(
    run, tmp_path, monkeypatch, command
):
    def decide(facts, decide=rules.decide):
        if isinstance(action := decide(facts), Found):
            notes.update(folder, NOTE.run, lambda _: changed)
        return action

    config = dataclasses.replace(run.config("a"), handover_folder=tmp_path, founder_wait_s=0)
    notes.begin(folder := notes.folder_of(config, "a"), NOTE)
    call, changed = Call(), replace(NOTE, founder="b", term=1)
    if command == "a force":
        call = Call(step=0, is_told=True)
        changed = NOTE.naming("a", 1, notes.Force(0, Descent("new"), {}))
    monkeypatch.setattr(rules, "decide", decide)
    with pytest.raises(swarmfill.JoinRefused, match="take-over"):
        Runner(config, call, Means(own_port, ancestor_at=lambda at: Ancestor(RUN, at))).settle()
    assert notes.read(folder) == changed


def test_no_run_is_founded_at_a_step_that_only_the_note_names(run, tmp_path):
    config = dataclasses.replace(run.config("a"), handover_folder=tmp_path, founder_wait_s=0)
    notes.begin(folder := notes.folder_of(config, "a"), replace(NOTE, step=8))
    (folder / NOTE.file).touch()
    means = Means(own_port, ancestor_at={9: Ancestor(RUN, 9)}.get)
    with pytest.raises(swarmfill.ConfigError, match="That note is damaged"):
        Runner(config, Call(), means).settle()


@pytest.mark.parametrize(
    ("descent", "heeds"),
    [(continuing(Origin(RUN)), True), (choosing(Origin(RUN), 9), True), (Descent(), False)],
    ids=["the next run", "a restore", "a fine-tune beside the live run"],
)
def test_a_holder_heeds_a_caller_only_if_its_run_follows_the_checkpoints(descent, heeds):
    group = replace(
        status_of(report_of("x")).group, run=(bytes(8) + RUN[8:]).hex(), descent=descent
    )
    assert rules.heeds_caller(Facts(Call(), storage=Storage([SAVED])), group) == heeds
