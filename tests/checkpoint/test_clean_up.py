"""A writer deletes or overwrites only the files that it has just seen to be unneeded."""

import contextlib
import errno
import fcntl
import os
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

import swarmfill
from swarmfill.checkpoint import file_store, history, writers
from tests.checkpoint.buckets import save, state_of
from tests.checkpoint.donors import donor as donor
from tests.checkpoint.donors import noise
from tests.checkpoint.folders import ALONE, Shelf, limit, steps_in


def fail(code):
    def call(*_):
        raise OSError(code, os.strerror(code))

    return call


def test_where_deleting_frees_nothing_one_file_goes_until_a_save_succeeds(donor, monkeypatch):
    folder = donor.path.parent
    for step in range(7):
        donor.pull(step, noise(1))
    with monkeypatch.context() as snapshot:
        snapshot.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
        snapshot.setattr(os, "posix_fallocate", fail(errno.ENOSPC))
        for _ in range(3):
            with pytest.raises(swarmfill.SwarmfillError, match="No space"):
                donor.pull(7, noise(1))
    assert len([*folder.glob("*-earlier*")]) == 5
    limit(monkeypatch, folder, 7.5)
    for step in 7, 8:
        donor.pull(step, noise(1))
    assert steps_in(folder)[-1] == 8


@pytest.fixture
def whole_draft(donor):
    donor.pull(2, noise(1))
    aside = donor.path.rename(donor.path.with_name("aside"))
    donor.pull(1, noise(1))
    return aside.rename(f"{donor.path}.partial")


@pytest.mark.parametrize("resume", [False, True])
@pytest.mark.parametrize("failing", [(file_store, "write_at"), (Path, "replace")])
def test_a_pull_that_fails_leaves_the_last_ones_whole_draft(
    donor, whole_draft, monkeypatch, resume, failing
):
    monkeypatch.setattr(*failing, fail(errno.EIO))
    with pytest.raises(swarmfill.SwarmfillError, match="Input/output"):
        donor.pull(3, noise(1), resume=resume)
    assert steps_in(whole_draft.parent) == [1, 2]


@pytest.mark.parametrize("quota", [False, True])
def test_with_room_for_two_a_whole_draft_stops_no_pull(donor, whole_draft, monkeypatch, quota):
    limit(monkeypatch, whole_draft.parent, 2.5, quota)
    donor.pull(3, noise(1))
    assert steps_in(whole_draft.parent)[-1] == 3


def test_a_writer_that_is_overtaken_at_its_link_overwrites_nothing(tmp_path, monkeypatch):
    def slow_link(spare, target):
        monkeypatch.undo()
        own = (tmp_path / "draft").rename(tmp_path / "slow")
        shelf.save("x", 3, witnesses=ALONE)
        own.rename(tmp_path / "draft")
        spare.hardlink_to(target)

    (shelf := Shelf(tmp_path)).save("x", 1)
    monkeypatch.setattr(Path, "hardlink_to", slow_link)
    shelf.save("x", 2, witnesses=ALONE)
    assert shelf.holds == [("x", 3), ("x", 1), ("x", 2)]


@contextlib.contextmanager
def turn_on_another_machine(target, monkeypatch):
    """Its lock is seen only there."""
    with contextlib.ExitStack() as stack:
        with monkeypatch.context() as there:
            there.setattr(fcntl, "flock", lambda *_: None)
            there.setattr(writers, "machine_id", lambda: -1, raising=False)
            assert stack.enter_context(writers.turn(target))
        yield


def test_writers_take_turns_though_each_machine_has_its_own_locks(tmp_path, monkeypatch):
    def wait_for_the_other(_):
        events.append("waited")
        other.close()

    events, target = [], tmp_path / "file"
    with contextlib.ExitStack() as other:
        other.enter_context(turn_on_another_machine(target, monkeypatch))
        clock = SimpleNamespace(monotonic=lambda: 0.0, sleep=wait_for_the_other)
        monkeypatch.setattr(writers, "time", clock)
        with writers.turn(target) as ours:
            events.append(ours)
    assert events == ["waited", True]


@pytest.mark.parametrize("is_own", [False, True])
def test_a_writer_that_was_killed_in_its_turn_costs_the_next_no_name(tmp_path, monkeypatch, is_own):
    monkeypatch.setattr(writers, "machine_id", lambda: 1)
    monkeypatch.setattr(writers, "TURN_S", 1e6 if is_own else 2.0)
    (tmp_path / ".file.held" / ("1" if is_own else "2")).mkdir(parents=True)
    assert save(tmp_path / "file", "x", 1).path == tmp_path / "file"
    assert steps_in(tmp_path) == [1]


def test_a_file_that_a_save_has_named_outlasts_a_pull_of_the_same_step(tmp_path):
    save(file := tmp_path / "file", "x", 2)
    named = save(file, "x", 1, witnesses=ALONE).path
    save(file, "x", 1)
    assert named.exists()


@pytest.mark.parametrize("kinds", [[""], ["", ".renaming"]])
def test_a_save_beside_a_stuck_writer_takes_the_name(tmp_path, monkeypatch, kinds):
    save(file := tmp_path / "file", "x", 1)
    with contextlib.ExitStack() as stuck:
        for kind in kinds:
            lock = stuck.enter_context((tmp_path / f".file{kind}.turn").open("w"))
            fcntl.flock(lock, fcntl.LOCK_EX)
        monkeypatch.setattr(writers, "TURN_S", 0.1)
        assert save(file, "x", 2).path == file
    assert swarmfill.restore(state_of(0), file) == 2


def test_files_that_are_copied_without_their_dates_keep_their_ages(tmp_path, monkeypatch):
    for step in 1, 2:
        save(tmp_path / "file", "x", step)
    tomorrow_s, ages_s = time.time() + 86400, []
    for each in tmp_path.iterdir():
        os.utime(each, (tomorrow_s, tomorrow_s))
    monkeypatch.setattr(history, "time", SimpleNamespace(time=lambda: tomorrow_s))
    monkeypatch.setattr(history, "by_worth", lambda given: ages_s.extend(given) or [])
    save(tmp_path / "file", "x", 3)
    assert len(ages_s) == 2 and min(ages_s) > 86000
