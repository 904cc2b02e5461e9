"""A handover's vote is stored safely, and is neither erased nor counted twice."""

import asyncio
import errno
import fcntl
import os
import random
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import swarmfill
from swarmfill.descent import Origin, choosing, continuing
from swarmfill.ops import handover, looking, wire
from swarmfill.start import notes
from swarmfill.start.recovering import descent_of_recovery
from swarmfill.start.take_over import TakeOver
from tests.checkpoint.folders import run_id
from tests.ops.runs import run as run
from tests.start.voters import StoredVoter

RUN = run_id("r").hex()
NOTE = notes.Note("copy", RUN, 9, "a", (), 3, 8, "mean", True, electors=(*"abc",), heirs=(*"abc",))


@pytest.fixture
def site(run, tmp_path):
    def config(name):
        return swarmfill.Config(credentials=run.keys[name], handover_folder=tmp_path / "kept")

    def voter(name, has_copy=True, note=NOTE):
        notes.begin(notes.folder_of(config(name), name), note)
        return StoredVoter(config(name), has_copy)

    def take_over(name, forces=False):
        command = TakeOver(config(name), voter(name).credentials, forces)
        asyncio.run(command.look())
        return command

    return SimpleNamespace(config=config, voter=voter, take_over=take_over)


def votes(voter, founder):
    founder.take(wire.AskEmpty(ballot=voter.ballot), voter.name)
    if backs := voter.backs(founder.candidate):
        founder.take(wire.AskEmpty(founder.candidate, voter.ballot), voter.name)
    return backs


@pytest.mark.parametrize("teller", ["a shared folder", "a waiter", "a voter"])
def test_a_note_without_its_copy_does_not_rule_out_a_recovery(site, monkeypatch, teller):
    async def glance(*_):
        ballot = wire.Ballot("a", NOTE, copy.exists())
        waiter = wire.Empty("a", 1, "", None, True, False, ballot=ballot)
        told = {"a waiter": waiter, "a voter": replace(voter.candidate, ballot=ballot)}
        return [], {"a:1": told.get(teller)}

    def recover(cancels):
        return asyncio.run(descent_of_recovery(config, voter.credentials, stopped, False, cancels))

    monkeypatch.setattr(looking, "glance", glance)
    voter, config = site.voter("a"), site.config("a")
    if teller != "a shared folder":
        config = swarmfill.Config(credentials=config.credentials)
    copy = voter.folder / NOTE.file
    stopped = SimpleNamespace(run=RUN, origin=NOTE.origin, members=(), step=8)
    with pytest.raises(swarmfill.SwarmfillError, match="add `--cancel-handover`"):
        recover(cancels=False)
    assert recover(cancels=True) == continuing(NOTE.origin)
    copy.touch()
    with pytest.raises(swarmfill.SwarmfillError, match="has been handed over"):
        recover(cancels=True)


def test_take_over_keeps_a_vote_that_was_cast_while_it_looked(site):
    command = site.take_over("b")
    assert votes(site.voter("b"), site.voter("a"))
    command.do()
    assert votes(site.voter("c"), heir := site.voter("b"))
    assert heir.votes_missing == 1


@pytest.mark.parametrize("forces", [False, True])
def test_take_over_does_not_revive_a_note_that_was_used_while_it_looked(site, forces):
    command = site.take_over("a", forces)
    site.voter("a").change(notes.Note.spent)
    for step in command.do, lambda: site.take_over("a"):
        with pytest.raises(swarmfill.SwarmfillError, match="has gone on"):
            step()
    assert not site.voter("a").note.pending


def test_a_force_lapses_with_time_and_once_the_run_has_gone_on(site):
    site.take_over("b", forces=True).do()
    now_s = (forced := site.voter("b")).note.force.at_ms / 1000
    assert forced.has_won(now_s) and not forced.has_won(now_s + 3601)
    forced.weigh([wire.Saved(run_id("s"), 99, int(now_s * 1000) + 5, continuing(NOTE.origin))])
    assert not forced.has_won(now_s)


def test_updates_take_turns_where_the_file_system_has_no_locks(site, monkeypatch):
    def unsupported(*_):
        raise OSError(errno.ENOLCK, "No locks available")

    def slowly(note):
        time.sleep(0.02)
        return replace(note, term=note.term + 1)

    folder = site.voter("a").folder
    monkeypatch.setattr(fcntl, "flock", unsupported)
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda _: notes.update(folder, RUN, slowly), range(8)))
    assert notes.read(folder).term == 8
    (folder / "turn").mkdir()  # Its writer was killed.
    monkeypatch.setattr(notes, "_TURN_S", 0.1)
    assert notes.update(folder, RUN, slowly).term == 9


def test_a_second_undo_covers_all_that_the_first_gave_up(site):
    undo = Origin(run_id("u"), choosing(NOTE.origin, NOTE.step))
    handover.note_entered(site.voter("b").folder, undo, is_draining=False)
    site.take_over("b", forces=True).do()
    requeued = continuing(Origin(run_id("s"), continuing(NOTE.origin)))
    assert site.voter("b").note.force.covers(Origin(run_id("t"), requeued))


def test_a_founder_that_was_replaced_on_disk_no_longer_wins(site):
    site.take_over("b", forces=True).do()
    now_s = (forced := site.voter("b")).note.force.at_ms / 1000
    site.voter("c").change(lambda note: replace(note, term=forced.note.term))
    site.take_over("c").do()
    forced.weigh([])
    assert not forced.has_won(now_s)


@pytest.mark.parametrize("note", [NOTE, replace(NOTE, founder="", term=notes.PROVISIONAL)])
def test_a_founder_with_no_copy_passes_its_role_on_and_votes(site, note):
    first, heir = site.voter("a", has_copy=False, note=note), site.voter("b")
    assert not votes(heir, first) and votes(first, heir)
    assert heir.has_won(0)


def test_a_member_that_was_dropped_before_the_end_has_no_vote(site):
    dropped = site.voter("thief", False, replace(NOTE, founder="", term=notes.PROVISIONAL))
    assert not votes(dropped, site.voter("a"))


def test_no_update_of_a_note_is_lost(tmp_path):
    def count(_):
        notes.update(tmp_path, RUN, lambda note: replace(note, term=note.term + 1))

    notes.begin(tmp_path, NOTE)
    with ThreadPoolExecutor(4) as pool:
        assert len([*pool.map(count, range(24))]) == notes.read(tmp_path).term


def test_a_note_is_stored_under_a_strict_umask_where_no_folder_can_be_synced(tmp_path, monkeypatch):
    def fsync(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(os, "fsync", fsync)
    before = os.umask(0o077)
    try:
        notes.begin(tmp_path, NOTE)
    finally:
        os.umask(before)
    assert notes.read(tmp_path) == NOTE
    assert all(each.stat().st_mode & stat.S_IROTH for each in tmp_path.iterdir())


def test_the_check_of_room_counts_all_on_the_volume_and_deletes_dead_drafts(site, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=250))
    view = SimpleNamespace(handover=None, members="abc", state_bytes=100)
    (draft := site.voter("a").folder / "01234567-step-9.safetensors.partial.0123456789ab").touch()
    for name in "ab":
        handover.prepare(site.config(name), name, view, enlists=False)
    with pytest.raises(swarmfill.SwarmfillError, match="c and 2 more need 300 bytes"):
        handover.prepare(site.config("c"), "c", view, enlists=False)
    assert not draft.exists()


def test_a_forced_note_of_22d16f27_is_read_and_an_altered_one_is_named(tmp_path):
    text = (
        f'{{"file":"copy","run":"{RUN}","step":9,"founder":"a","addresses":["a:1"],"size":3,'
        '"wait_s":8.0,"reduction":"mean","trained":true,"pending":true,"length":16,"prefer":{},'
        '"votes":true,"term":5000,"forced":true,"voted_for":""}'
    )
    (path := tmp_path / "handover.json").write_text(text)
    assert notes.read(tmp_path).force.is_fresh(5)
    dice = random.Random(1)
    for _ in range(1000):
        altered = [*text]
        altered[dice.randrange(len(text))] = dice.choice([*'"[]{},:-09z.', "", "null", "[" * 9999])
        path.write_text("".join(altered))
        try:
            assert not notes.read(tmp_path).spent().pending
        except swarmfill.ConfigError as error:
            assert str(path) in str(error)
