"""Open bugs of checkpoints and revocation."""

from pathlib import Path

import pytest

from swarmfill import checkpoint
from tests.worker.test_trust import run  # noqa: F401


@pytest.mark.xfail(reason="Nothing there has the list.", raises=AssertionError, strict=True)
def test_a_run_founded_from_a_lone_older_file_knows_of_a_later_revocation(run):  # noqa: F811
    with run.found("a") as a:
        checkpoint.pull(run.config("timer", a), run.file)
        run.revoke("thief", a)
    with run.found("b", restore=True) as b:
        assert run.revoked_at(b) == ("thief",)


@pytest.mark.xfail(reason="It looks like a new volume.", raises=AssertionError, strict=True)
def test_a_new_machine_does_not_begin_at_step_0_beside_a_bare_mount_point(site):
    """Its volume is mounted by hand, so /etc/fstab does not list it."""
    site.issue("a")
    Path("a/volume").mkdir()
    Path("a/checkpoint.safetensors").symlink_to("volume/checkpoint.safetensors")
    site.launch("a")
    site.logged("a", "is a member|is missing")
    assert Path("a/found").exists()
