"""Limits in the writing of checkpoints. Each test asserts what a user would wish for."""

import contextlib

import pytest

import swarmfill
from swarmfill.checkpoint import file_format
from swarmfill.errors import StorageFailed
from tests.checkpoint.buckets import save
from tests.checkpoint.donors import noise
from tests.checkpoint.folders import ALONE, limit


@pytest.mark.xfail(
    strict=True, raises=StorageFailed, reason="journal/bugs/one-save-stops-all-checkpoints.md"
)
def test_with_room_for_two_a_workers_save_stops_no_later_checkpoint(tmp_path, monkeypatch):
    save(file := tmp_path / "file", "x", 1, state=noise(1))
    save(file, "x", 2, witnesses=ALONE, state=noise(1))
    limit(monkeypatch, tmp_path, 2.5)
    assert save(file, "x", 3, state=noise(1)).path == file


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/save-outlasts-its-notice.md"
)
def test_a_step_survives_a_notice_in_which_the_disk_takes_half_of_it(tmp_path, monkeypatch):
    def until_the_machine_goes(draft, *given):
        write(draft, *given)
        draft.truncate(1 << 19)
        raise SystemExit

    save(file := tmp_path / "file", "x", 1, state=noise(1))
    write = file_format.write
    monkeypatch.setattr(file_format, "write", until_the_machine_goes)
    with contextlib.suppress(SystemExit):
        save(file, "x", 2, state=noise(1))
    assert swarmfill.restore(noise(1), file) == 2
