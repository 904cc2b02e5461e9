"""Limits in the writing of checkpoints. Each test asserts what a user would wish for."""

import contextlib
import os
import subprocess
import sys

import pytest

import swarmfill
from swarmfill.checkpoint import file_format
from swarmfill.errors import StorageFailed
from swarmfill.net.authority import throwaway_run
from tests.checkpoint.buckets import save
from tests.checkpoint.donors import noise
from tests.checkpoint.folders import ALONE, limit
from tests.worker.rescue_files import rescue_files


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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/unclosed-exit-is-not-seen.md"
)
def test_a_program_with_no_with_block_that_exits_with_an_error_keeps_its_state(tmp_path):
    program = (
        "import sys, swarmfill.headroom\n"
        "swarmfill.headroom.is_in_memory = lambda folder: False\n"
        "config = swarmfill.Config(credentials=sys.argv[1], listen='127.0.0.1:0')\n"
        "(worker := swarmfill.found({}, id, config)).commit([1.0])\n"
        "sys.exit(7)"
    )
    line = [sys.executable, "-c", program, throwaway_run(tmp_path / "keys", "a")["a"]]
    assert subprocess.run(line, env=os.environ | {"TMPDIR": str(tmp_path)}).returncode == 7
    if not rescue_files(tmp_path):
        pytest.fail("No rescue file was written.")
