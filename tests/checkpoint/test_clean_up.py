"""A writer deletes or overwrites only the files that it has just seen to be unneeded."""

import contextlib
import errno
import fcntl
import os
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import swarmfill
from swarmfill.checkpoint import file_format, file_store, history, writers
from swarmfill.checkpoint.copies import Copy, beside
from swarmfill.checkpoint.draft import Draft, draft_at
from swarmfill.checkpoint.file_format import Contents
from swarmfill.checkpoint.locations import locate
from swarmfill.checkpoint.retention import Rivalry
from swarmfill.net import files
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.checkpoint.buckets import save, state_of
from tests.checkpoint.donors import donor as donor
from tests.checkpoint.donors import noise
from tests.checkpoint.folders import ALONE, Shelf, limit, refuse, run_id, steps_in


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


@pytest.mark.parametrize("has_links", [True, False])
@pytest.mark.parametrize(("woken", "other"), [(2, 3), (3, 2)])
def test_a_writer_that_wakes_at_its_rename_leaves_the_later_step_current(
    tmp_path, monkeypatch, woken, other, has_links
):
    def frozen_first(draft, path):
        if path == file:
            monkeypatch.setattr(files, call, rename)
            monkeypatch.setattr(writers, "TURN_S", 0.1)
            save(file, "x", other)
        return rename(draft, path)

    save(file := tmp_path / "file", "x", 1)
    if not has_links:
        monkeypatch.setattr(Path, "hardlink_to", refuse)
        monkeypatch.setattr(shutil, "copyfile", refuse)
    rename = getattr(files, call := "publish" if has_links else "exchange")
    monkeypatch.setattr(files, call, frozen_first)
    save(file, "x", woken)
    assert (swarmfill.restore(state_of(0), file), steps_in(tmp_path)) == (3, [1, 2, 3])


def test_a_writer_that_is_frozen_in_both_turns_costs_under_half_a_notice(tmp_path, monkeypatch):
    waits_s = []
    clock = SimpleNamespace(monotonic=lambda: sum(waits_s), time=time.time, sleep=waits_s.append)
    with writers.turn(file := tmp_path / "file"), writers.turn(file, ".renaming"):
        monkeypatch.setattr(writers, "time", clock)
        assert save(file, "x", 1).path == file
    assert sum(waits_s) < 15


def pull_into(path, step, doubt="", run="x"):
    """As a pull does, of a run that answers."""
    capture = Tree({"w": np.zeros(1 << 17)}).capture()
    with contextlib.closing(Draft(path, resume=False)) as draft:
        draft.rivalry = Rivalry(run_id(run))
        draft.load(description := capture.describe())
        draft.publish(Contents(description, step, run_id(run), root_of(capture)), doubt=doubt)


@pytest.fixture
def unrenamed(tmp_path, monkeypatch):
    """Leaves step 1 in the file and step 2 in a whole draft, with room for no third."""

    def prepare(doubt=""):
        pull_into(file := tmp_path / "file", 1)
        with monkeypatch.context() as patch, pytest.raises(swarmfill.SwarmfillError, match="whole"):
            patch.setattr(Path, "replace", fail(errno.EIO))
            pull_into(file, 2, doubt)
        limit(monkeypatch, tmp_path, 2.5)
        return file

    return prepare


@pytest.mark.parametrize("is_pull", [True, False])
def test_with_room_for_two_a_writer_that_fails_leaves_the_last_ones_whole_draft(
    unrenamed, monkeypatch, is_pull
):
    file, state = unrenamed(), {"w": np.zeros(1 << 17)}
    monkeypatch.setattr(file_store, "write_at", fail(errno.EIO))
    monkeypatch.setattr(file_format, "write", fail(errno.EIO))
    with pytest.raises(swarmfill.SwarmfillError, match="Input/output"):
        pull_into(file, 3) if is_pull else save(file, "x", 3, state=state)
    assert swarmfill.restore(state, file) == 2


def test_with_room_for_two_a_killed_savers_whole_draft_stops_no_pull(unrenamed):
    file = unrenamed()
    Path(f"{file}.partial").rename(f"{file}.partial.{'a' * 12}")
    pull_into(file, 3)
    assert steps_in(file.parent) == [2, 3]


@pytest.mark.parametrize(("doubt", "run"), [("it is tied", "x"), ("", "y")])
def test_a_draft_that_was_doubted_or_passed_over_does_not_take_the_name(
    unrenamed, monkeypatch, doubt, run
):
    file = unrenamed(doubt)
    monkeypatch.setattr(file_store, "write_at", fail(errno.EIO))
    with pytest.raises(swarmfill.SwarmfillError, match="Input/output"):
        pull_into(file, 3, run=run)
    assert swarmfill.restore({"w": np.zeros(1 << 17)}, file) == 1


@pytest.mark.parametrize("restarts", [False, True])
def test_saves_that_cannot_rename_leave_one_draft_and_the_history(tmp_path, monkeypatch, restarts):
    for step in range(7):
        save(file := tmp_path / "file", "x", step, state=noise(1))
    limit(monkeypatch, tmp_path, 10)
    monkeypatch.setattr(files, "publish", fail(errno.EIO))
    monkeypatch.setattr(files, "exchange", fail(errno.EIO))
    state = noise(1)
    for step in 7, 7, 7, 8, 8, 9:
        if restarts:
            monkeypatch.setattr(writers, "_last_try", {})
        with pytest.raises(swarmfill.SwarmfillError, match="Input/output"):
            save(file, "x", step, state=state)
    assert steps_in(tmp_path) == [*range(7), 9]


def test_room_that_another_writer_has_used_was_not_made_in_vain(tmp_path, monkeypatch):
    def for_another_writer(*arguments, give_up=history._give_up):
        freed = give_up(*arguments)
        monkeypatch.setattr(history, "_give_up", give_up)
        save(file, "x", 4, state=noise(1))
        return freed

    for step in range(4):
        save(file := tmp_path / "file", "x", step, state=noise(1))
    limit(monkeypatch, tmp_path, 4.5)
    monkeypatch.setattr(history, "_give_up", for_another_writer)
    for step in 5, 6:
        assert save(file, "x", step, state=noise(1)).path == file


def save_seeded(file, step, mean, writer="a", **more):
    capture = Tree({"w": np.full(1 << 20, step, np.uint8)}, {"mean": mean}).capture()
    contents = Contents(capture.describe(), step, run_id("x"), root_of(capture), (writer,), **more)
    with contextlib.closing(draft_at(locate(file), own=True)) as draft:
        return draft.place(draft.write(contents, capture)).path


def test_a_full_disk_takes_new_seeded_state_of_a_step_that_is_saved(tmp_path, monkeypatch):
    limit(monkeypatch, tmp_path, 3.5)
    for step, mean in (1, 0), (2, 0), (3, 0), (3, 7):
        save_seeded(file := tmp_path / "file", step, mean)
    swarmfill.restore({"w": np.zeros(1 << 20, np.uint8)}, file, seeded=(seeded := {"mean": -1}))
    assert seeded == {"mean": 7}


def test_with_no_room_at_all_another_workers_file_of_that_step_serves(tmp_path, monkeypatch):
    limit(monkeypatch, tmp_path, 1.5)
    save_seeded(file := tmp_path / "file", 1, 0)
    assert save_seeded(file, 1, 7, "b") == file
    with pytest.raises(swarmfill.SwarmfillError, match="No space"):
        save_seeded(file, 1, 7)


@pytest.mark.parametrize("order", [1, -1])
def test_a_members_seeded_state_also_stays_beside_another_runs_checkpoint(tmp_path, bucket, order):
    for place in tmp_path / "file", bucket.url:
        save(place, "Y", 1)
        for mean, writer in [(7, "member"), (3, "standby")][::order]:
            saved = save_seeded(place, 1, mean, writer, second_hand=writer == "standby")
        swarmfill.restore({"w": np.zeros(1 << 20, np.uint8)}, saved, seeded=(seeded := {"mean": 0}))
        assert seeded == {"mean": 7}


def test_with_room_for_two_a_killed_pulls_link_stops_no_pull(donor, whole_draft, monkeypatch):
    beside(donor.path, Copy(donor.path), "-earlier").hardlink_to(donor.path)
    limit(monkeypatch, whole_draft.parent, 2.5)
    donor.pull(3, noise(1))
    assert steps_in(whole_draft.parent)[-1] == 3


def test_a_name_that_a_save_has_returned_outlasts_another_save_of_that_step(tmp_path):
    save_seeded(file := tmp_path / "file", 1, 7)
    returned = save_seeded(file, 1, 3, "holder", second_hand=True)
    assert returned != file == save_seeded(file, 1, 8, "b") and returned.exists()
    assert save_seeded(file, 2, 9, "holder") == file and not returned.exists()
    (kept,) = tmp_path.glob("*-earlier")
    swarmfill.restore({"w": np.zeros(1 << 20, np.uint8)}, kept, seeded=(seeded := {"mean": 0}))
    assert seeded == {"mean": 8}


def test_with_no_locks_a_save_spares_the_draft_of_a_pull_from_its_worker(tmp_path, monkeypatch):
    monkeypatch.setattr(fcntl, "flock", fail(errno.ENOLCK))
    pulled = save_seeded(tmp_path / "other", 1, 0, second_hand=True)
    pulled = pulled.rename(tmp_path / f"file.partial.{'0' * 12}")
    save_seeded(tmp_path / "file", 2, 0)
    assert pulled.exists()


def test_a_writer_that_nobody_saw_in_time_clears_the_mark_of_a_deletion(tmp_path, monkeypatch):
    mark = tmp_path / ".file.deleted-in-vain"
    monkeypatch.setattr(writers, "tidy", lambda _: mark.touch())
    save_seeded(tmp_path / "file", 1, 0)
    assert not mark.exists()
