"""Open bugs of checkpoints and revocation."""

import multiprocessing
import os
from pathlib import Path

import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint.draft import Draft
from swarmfill.state.tree import Tree
from tests.worker.test_checkpoint import noise
from tests.worker.test_trust import run  # noqa: F401


def fill_with_no_blocks_behind(path):
    """A page past the file's end gives the same signal as one that a full disk cannot back."""
    draft = Draft(path, resume=False).load(Tree(noise(1)).capture().describe())
    os.truncate(f"{path}.partial", 0)
    try:
        draft.buffers()[0][-1] = 1
    except (OSError, swarmfill.SwarmfillError):
        return


@pytest.mark.xfail(reason="A pull writes through a mapping.", raises=AssertionError, strict=True)
def test_a_disk_that_does_not_honor_a_reservation_does_not_kill_a_pull(tmp_path):
    spawn = multiprocessing.get_context("spawn")
    (pull := spawn.Process(target=fill_with_no_blocks_behind, args=[tmp_path / "file"])).start()
    pull.join()
    assert pull.exitcode == 0


@pytest.mark.xfail(reason="Nothing there has the list.", raises=AssertionError, strict=True)
def test_a_run_founded_from_a_lone_older_file_knows_of_a_later_revocation(run):  # noqa: F811
    with run.found("a") as a:
        checkpoint.pull(run.config("timer", a), run.file)
        run.revoke("thief", a)
    with run.found("b", restore=True) as b:
        assert run.revoked_at(b) == ("thief",)


@pytest.mark.xfail(reason="It looks like a new volume.", raises=AssertionError, strict=True)
def test_a_new_machine_does_not_begin_at_step_0_beside_a_bare_mount_point(site):
    site.issue("a")
    Path("a/volume").mkdir()
    Path("a/checkpoint.safetensors").symlink_to("volume/checkpoint.safetensors")
    site.launch("a")
    site.logged("a", "is a member|is missing")
    assert Path("a/found").exists()
