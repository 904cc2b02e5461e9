"""The shipped job trains, saves on a notice, and never starts a second history."""

import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from tests.checkpoint.buckets import bucket as bucket
from tests.checkpoint.buckets import s3_port as s3_port
from tests.cli.site import eventually, scrape
from tests.deploy.recipe import shipped as shipped
from tests.deploy.recipe import starts
from tests.ops.statuses import STREAMING_METRICS
from tests.ports import free_address, free_port


def test_a_job_that_lost_every_worker_restores_once_all_have_answered(shipped):
    def launch(name):
        settings = {"listen": shipped.addresses[name], "metrics": str(ports[name])}
        shipped.launch(name, "--closed", neighbors=everyone, **settings)

    def has_learned():
        seen = shipped.status("a")
        trains = [x and x["meters"] and x["meters"]["tokens"] for x in seen["workers"].values()]
        return (seen["loss"] or 9) < 4.5 and len(trains) == 2 and all(trains) and seen

    shipped.issue("a", "b", "h")
    shipped.addresses = {name: free_address() for name in "abh"}
    ports = {name: free_port() for name in "ab"}
    everyone = " ".join(shipped.addresses.values())
    Path("a/found").write_text("new")
    for name in "ab":
        launch(name)
    assert [starts(Path(name, "log"), 1)[0][1] for name in "ab"] == ["new", "join"]
    seen = eventually(has_learned)
    eventually(lambda: "\nswarmfill_loss " in scrape(ports["a"]))
    assert all(f"\nswarmfill_{name}" in scrape(ports["a"]) for name in STREAMING_METRICS)
    assert seen["total"]["tokens"] >= 64 * seen["total"]["steps"] > 0
    assert sum(seen["joins"]["b"]["phases_s"].values()) == pytest.approx(
        seen["joins"]["b"]["join_s"]
    )

    shipped.jobs["a"].terminate()
    assert shipped.jobs["a"].wait(120) == 0
    left_at = int(shipped.logged("a", r"Saved step (\d+)")[1])
    eventually(lambda: shipped.status("b")["training_step"] > left_at + 24)
    shipped.jobs["b"].terminate()
    assert shipped.jobs["b"].wait(120) == 0

    for name in "ab":
        launch(name)
    shipped.logged("b", f"run: {shipped.addresses['h']} may still hold the run")
    assert "it holds no state, and waits" in eventually(
        lambda: (x := shipped.run("status", "b").stderr) and "refused" in x and x
    )
    settings = {"SWARMFILL_LISTEN": shipped.addresses["h"], "SWARMFILL_NEIGHBORS": everyone}
    command = [sys.executable, "-m", "swarmfill", "wait", "--credentials=h"]
    subprocess.run(command, env=os.environ | settings, check=True, timeout=120)
    (a,), (b,) = (starts(Path(name, "log"), 1) for name in "ab")
    assert (a[1], b[1]) == ("join", "restore") and b[0] > left_at


@pytest.mark.parametrize(("found", "remedy"), [("", "Rename one of"), ("new", "checkpoints:")])
def test_the_shipped_job_does_not_begin_again_beside_an_earlier_checkpoint(shipped, found, remedy):
    shipped.issue("a")
    Path("a/checkpoint.0123abcd-7-4567cdef-earlier.safetensors").touch()
    shipped.launch("a", found=found)
    assert shipped.jobs["a"].wait(60) == 2
    shipped.logged("a", f"{remedy} checkpoint.0123abcd-7")


@pytest.mark.parametrize("missing", ["file", "volume", "mount"])
def test_the_shipped_job_begins_at_step_0_only_if_it_is_told_to(shipped, missing):
    """The machine has never trained, and a bare mount point looks just like a new volume."""
    shipped.issue("a")
    if missing != "file":
        Path("a/checkpoint.safetensors").symlink_to("volume/checkpoint.safetensors")
    if missing == "mount":
        Path("a/volume").mkdir()
    shipped.launch("a", found="")
    shipped.logged("a", "is a member|is missing")
    assert Path("a/found").exists() and shipped.jobs["a"].wait(60) == 2
    shipped.launch("a", found="new\n")
    shipped.logged("a", "is a member at step 0")


def test_the_file_found_guards_a_bucket_as_it_does_a_file(shipped, bucket):
    shipped.issue("a")
    arguments = f"--checkpoint={bucket.url}", "--steps=20"
    for found, status, said in (
        ("", 2, "is missing"),
        ("new", 0, "Saved step"),
        ("new", 2, "beside checkpoints"),
        ("", 0, r"at step [1-9].*\(restore\)"),
    ):
        shipped.launch("a", *arguments, found=found)
        assert shipped.jobs["a"].wait(180) == status
        shipped.logged("a", said)


def test_the_shipped_job_is_not_restarted_for_another_model(shipped):
    shipped.issue("a", "b")
    shipped.start("a")
    shipped.launch("b", "--width=32", neighbors=shipped.addresses["a"])
    assert shipped.jobs["b"].wait(60) == 2
    shipped.logged("b", "here but .* in the group")


def test_the_shipped_job_and_a_holder_are_restarted_until_their_secret_has_come(shipped):
    shipped.issue("a")
    shipped.launch("a", credentials="fetched-at-boot")
    assert shipped.jobs["a"].wait(60) == 1
    shipped.logged("a", "There is no run.pem")
    assert shipped.run("hold", "localhost:1", credentials="fetched-at-boot").exit_code == 1


def test_a_busy_port_lets_the_shipped_job_be_restarted_and_still_found(shipped):
    shipped.issue("a")
    with socket.create_server(("127.0.0.1", 0)) as busy:
        shipped.launch("a", listen=f"127.0.0.1:{busy.getsockname()[1]}")
        assert shipped.jobs["a"].wait(60) == 1  # The unit gives up on status 2.
    shipped.logged("a", "Cannot listen")
    assert Path("a/found").exists()
