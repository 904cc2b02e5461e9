"""Holders carry a run across fresh machines: one run at a time, and never from an earlier step.

`SEQUENCE_SEEDS=FIRST:STOP` plays other seeds.
"""

import dataclasses
import random

import pytest
from msgspec.structs import replace

from swarmfill.net.link import Service
from swarmfill.ops import wire
from swarmfill.start import notes, rules
from swarmfill.start.actions import Canvass
from swarmfill.start.facts import Call, Facts, Sight
from swarmfill.start.notes import Note
from swarmfill.start.voting import Voter
from tests.start.fleet import Fleet, upgrades
from tests.start.story import crash_at_each_write, play, seeds

UPGRADE = "hands_over_unattended", "replaces_all", "settles"
SEED = 6
"""Two trainers and three holders, of which some save their copies."""


@pytest.mark.parametrize("seed", seeds("0:8"))
def test_any_upgrade_ends_in_one_run_from_the_right_state(seed, tmp_path, caplog):
    play(tmp_path, caplog, seed, False, upgrades(seed), kind=Fleet)


def test_fresh_trainers_go_on_from_the_last_step_with_one_fetch_and_no_person(tmp_path, caplog):
    first, second = play(tmp_path, caplog, SEED, False, UPGRADE, kind=Fleet).runs.values()
    assert (second.parent, second.step, second.replaces) == (first, first.step, ())
    assert caplog.text.count("with the copy of") == 1


@pytest.mark.parametrize("seed", seeds("0:4"))
def test_so_does_one_in_which_machines_crash_as_they_write(seed, tmp_path, caplog):
    dice = random.Random(seed)
    play(tmp_path, caplog, seed, False, upgrades(seed), lambda: dice.random() < 0.03, Fleet)


@pytest.mark.parametrize("seed", seeds("0:4"))
def test_so_does_one_of_a_closed_job(seed, tmp_path, caplog):
    script = ["hands_over", "kills", "settles", "trains", "hands_over", "takes_over", "requeues"]
    play(tmp_path, caplog, seed, True, script, kind=Fleet)


@pytest.mark.parametrize("seed", seeds(f"{SEED}:{SEED + 1}"))
def test_an_upgrade_outlasts_a_crash_at_each_write(seed, tmp_path, caplog):
    crash_at_each_write(tmp_path, caplog, seed, False, UPGRADE, Fleet)


@pytest.mark.parametrize(
    "fault",
    [(Note, "quorum", 1), (wire.Offer, "candidacy", lambda _, name: f"{name}#")],
    ids=["one vote will do", "a restart may use the votes again"],
)
def test_the_stories_notice_a_missing_safeguard(fault, tmp_path, caplog, monkeypatch):
    monkeypatch.setattr(*fault)
    with pytest.raises(AssertionError, match=r"second run|behind"):
        for seed in range(100):
            play(tmp_path / f"{seed}", caplog, seed, False, upgrades(seed), kind=Fleet)


class OnlyHoldersSave(Fleet):
    def __init__(self, folder, dice, is_closed):
        super().__init__(folder, dice, is_closed)
        self.shares_file = False
        for name in self.names:
            self.file(name).parent.mkdir(exist_ok=True)

    async def outlives_the_trainers(self):
        self.train(self.live)
        self.save(self.holders[0])
        for name in self.names:
            await self.stop(name, saves=False)


@pytest.mark.parametrize("ending", ["hands_over_unattended", "outlives_the_trainers"])
def test_a_closed_job_goes_on_from_a_state_that_only_a_holder_has(ending, tmp_path, caplog):
    script = ending, "replaces_all", "settles"
    first, second, *_ = play(
        tmp_path, caplog, SEED, True, script, kind=OnlyHoldersSave
    ).runs.values()
    assert second.parent is first and not second.replaces


def test_a_trainer_that_no_holder_can_dial_gives_up():
    run, names = "ab" * 16, ("p", "q", "r")
    note = Note("copy", run, 9, "a", names, 4, 0, "mean", False, electors=names, is_carried=True)
    facts = Facts(Call(), names, 600, "t", carried=note, offer=wire.Offer(run, 1, "t:1"))

    def after_a_day(nominee):
        said = {
            x: wire.Candidate(run, "", 0, wire.Ballot(x, note, False), nominee, 9) for x in names
        }
        news = {"doing": Canvass(offers_to=("p",)), "sight": Sight(said), "now_s": 86_400}
        return rules.decide(dataclasses.replace(facts, **news))

    assert "p cannot dial this trainer" in str(after_a_day("").error)
    assert isinstance(after_a_day("other#1"), Canvass)


@pytest.mark.parametrize("speaks", [b"", b"SF\x10G", Service.GROUP.value])
def test_a_holder_votes_only_for_a_trainer_whose_run_it_could_join(speaks):
    run, names = "ab" * 16, ("p", "q", "r")
    note = Note("copy", run, 9, "a", names, 4, 0, "mean", False, electors=names, is_carried=True)
    offer = wire.Offer(run, 1, "t:1", is_ready=True, speaks=speaks)
    voter = Voter.starting("p", replace(note, votes=True), True)
    voter = voter.asked(wire.AskEmpty(offers=offer), "t", 100.0, 100.0)
    assert bool(voter.note.voted_for) == bool(voter.nominee) == (speaks == Service.GROUP)


class HiddenFounder(Fleet):
    has_gone_on = False

    async def hides_the_founder(self):
        """Nobody can dial it, and no other trainer has saved."""
        own = {name: notes.read(self.notes(name)) for name in self.trainers}
        for name in self.names:
            if name != (founder := own["a"].founder):
                self.machines[name].cut_off.add(founder)
                if name in own and own[name].file:
                    (self.notes(name) / own[name].file).unlink(missing_ok=True)
        await self.starts(self.names)
        self.has_gone_on = await self.until(lambda: len(self.runs) > 1, 120)


def test_holders_carry_a_run_whose_named_founder_is_behind_nat(tmp_path, caplog):
    script = "hands_over_unattended", "hides_the_founder"
    assert play(tmp_path, caplog, 6, False, script, kind=HiddenFounder).has_gone_on
