"""Open bugs in the writing of checkpoints."""

import contextlib
import errno

import pytest

import swarmfill
from swarmfill.checkpoint import file_store, writers
from swarmfill.net import files
from tests.checkpoint.buckets import save, state_of
from tests.checkpoint.donors import donor as donor
from tests.checkpoint.donors import noise
from tests.checkpoint.folders import limit, steps_in


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/woken-writer-takes-the-name.md"
)
def test_a_writer_that_wakes_at_its_rename_leaves_the_later_step_current(tmp_path, monkeypatch):
    def frozen_first(draft, path):
        if path == file:
            monkeypatch.setattr(files, "publish", publish)
            monkeypatch.setattr(writers, "TURN_S", 0.1)
            save(file, "x", 3)
        publish(draft, path)

    save(file := tmp_path / "file", "x", 1)
    publish = files.publish
    monkeypatch.setattr(files, "publish", frozen_first)
    save(file, "x", 2)
    if 3 not in steps_in(tmp_path):
        pytest.fail("The later step has been lost.")
    assert swarmfill.restore(state_of(0), file) == 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/whole-draft-goes-with-room-for-two.md"
)
def test_with_room_for_two_a_pull_that_fails_leaves_the_last_ones_whole_draft(donor, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    donor.pull(2, noise(1))
    aside = donor.path.rename(donor.path.with_name("aside"))
    donor.pull(1, noise(1))
    aside.rename(f"{donor.path}.partial")
    limit(monkeypatch, aside.parent, 2.5)
    monkeypatch.setattr(file_store, "write_at", fail)
    with contextlib.suppress(swarmfill.SwarmfillError):
        donor.pull(3, noise(1))
    assert 2 in steps_in(aside.parent)
