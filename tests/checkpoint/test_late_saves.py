"""The earlier checkpoints keep their number, and a late save its name, but not for ever."""

import contextlib
import errno
import shutil
from pathlib import Path

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import current, history, ranking, retention, seeded
from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.copies import Copy
from swarmfill.checkpoint.draft import draft_at
from swarmfill.checkpoint.locations import locate
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.checkpoint.buckets import save
from tests.checkpoint.folders import run_id


@pytest.fixture
def file(tmp_path):
    (tmp_path / "saves").mkdir()
    return tmp_path / "saves/checkpoint.safetensors"


@pytest.fixture(params=["disk", "bucket"])
def place(request, file):
    return file if request.param == "disk" else request.getfixturevalue("bucket").url


@pytest.fixture
def steps(request, place):
    if isinstance(place, Path):
        return lambda: sorted(map(step_of, place.parent.glob("*.safetensors")))
    return request.getfixturevalue("bucket").steps


def step_of(place):
    return checkpoint.read(place, "read")[0].step


def earlier(file):
    return [*file.parent.glob("*-earlier.*")]


def test_writers_that_die_before_they_thin_do_not_raise_the_number(file, monkeypatch):
    for step in range(1, 16):
        with monkeypatch.context() as killed:
            if step in range(9, 15):
                killed.setattr(history, "thin", lambda *_: None)
            save(file, "x", step)
    assert len(earlier(file)) == history.KEEP


@pytest.mark.parametrize("by", ["a user", "an earlier release"])
def test_a_higher_number_outlasts_a_file_from_elsewhere(file, tmp_path, monkeypatch, by):
    with monkeypatch.context() as older:
        if by == "a user":
            older.setattr(retention, "told_to_keep", lambda _: 10)
        else:
            older.setattr(history, "KEEP", 10)
            older.setattr(form, "Metadata", lambda *own, new=form.Metadata: new(*own[:-1]))
        for step in range(1, 13):
            save(file, "x", step)
    shutil.move(save(tmp_path / "other", "x", 13).path, file)
    for step in range(14, 30):
        save(file, "x", step)
        assert len(earlier(file)) == 10


def test_other_writers_spare_the_name_that_a_late_save_has_returned(place):
    save(place, "x", 10, witnesses=("b",))
    late = save(place, "x", 9, witnesses=("a",)).path
    for step in range(11, 22):
        save(place, "x", step, witnesses=("bc"[step % 2],))
        assert step_of(late) == 9


@pytest.mark.parametrize("ended_by", ["its writer", "time"])
def test_a_late_save_is_thinned_out_in_the_end(place, steps, monkeypatch, ended_by):
    save(place, "x", 10, witnesses=("b",))
    save(place, "x", 9, witnesses=("a",))
    if ended_by == "time":
        monkeypatch.setattr(ranking, "NAMED_S", -60.0)
    for step in range(11, 22):
        save(place, "x", step, witnesses=("a" if (ended_by, step) == ("its writer", 12) else "b",))
    assert len(steps()) == 1 + history.KEEP


def test_a_former_run_keeps_only_its_last_file_and_its_last_confirmed_one(place, steps):
    save(place, "x", 5)
    for step, name in (10, "a"), (8, "b"), (9, "c"):
        save(place, "x", step, witnesses=(name,))
    for step in range(11, 24):
        save(place, "y", step, witnesses=("a",))
    assert len(steps()) == 3 + history.KEEP and {5, 10, 23} <= {*steps()}


def test_a_doubted_save_never_passes_for_an_earlier_checkpoint(file):
    save(file, "x", 1)
    save(file, "x", 2, doubted=True).path.rename(kept := file.with_name("doubted"))
    save(file, "x", 3)
    kept.rename(file.with_name(f"checkpoint.{Copy(kept).label}.safetensors"))
    save(file, "x", 4)
    assert [*map(step_of, file.parent.glob("*-suspect.*"))] == [2]


def test_one_failed_read_does_not_take_a_file_out_of_the_history(file, monkeypatch):
    def fail_once(*_):
        monkeypatch.undo()
        raise OSError(errno.ESTALE, "Stale file handle")

    save(file, "x", 1)
    monkeypatch.setattr(form, "intact", fail_once)
    assert [save(file, "x", 2).kept] == earlier(file)


def test_only_a_whole_current_checkpoint_is_found(request, place):
    def found(step):
        return current.whole_if(locate(place), lambda contents: contents.step == step)

    assert not found(2)
    save(place, "x", 2), save(place, "x", 1)
    assert found(2) and not found(1)
    if isinstance(place, Path):
        place.write_bytes(place.read_bytes()[:-1] + b"\1")
    else:
        bucket = request.getfixturevalue("bucket")
        bucket.objects.delete([key for keys in bucket.data().values() for key in keys])
    assert not found(2)


def test_a_save_takes_no_seeded_state_from_a_damaged_checkpoint(file):
    def holders_save():
        capture = Tree(state, {"table": "a" * 99}).capture()
        own = form.Contents(capture.describe(), 1, run_id("x"), root_of(capture), ("h",))
        with contextlib.closing(draft_at(file, own=True)) as draft:
            draft.place(draft.write(seeded.second_hand(own, draft.last(), file), capture))

    state, own = {"w": np.ones(9)}, {"table": ""}
    holders_save()
    file.write_bytes(file.read_bytes().replace(b"YWFh", b"YWFi", 1))
    holders_save()
    swarmfill.restore(state, file, seeded=own)
    assert own == {"table": "a" * 99}


def test_a_manifest_without_its_data_takes_no_whole_ones_place(bucket):
    for step in 1, 2:
        bucket.save("x", step, keep=2)
    bucket.objects.delete(bucket.data()[bucket.manifests()[0][-37:-5]])
    for step in 3, 4:
        bucket.save("x", step, keep=2)
    assert {2, 3, 4} <= {*bucket.steps()}
