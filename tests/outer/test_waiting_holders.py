"""Holders and observers whose run is out of sight."""

import asyncio
import contextlib
import signal

import pytest

import swarmfill
from swarmfill.net.credentials import Credentials
from swarmfill.ops import trust
from swarmfill.outer.holder import Holder
from tests.cli.site import eventually
from tests.outer.holding import Run, kill
from tests.torch.conftest import one_thread as one_thread


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


def test_a_holder_that_knows_no_live_address_is_called_by_a_member(run):
    founder = run.trainer("w0")
    run.trainer("w1", "w0", "h0").train()
    founder.leave()
    run.holder("h0", "w0")


@pytest.mark.parametrize("place", ["checkpoint", "handover"])
def test_a_waiting_holder_knows_the_revocations_of_its_copy(run, place):
    """Its folder has no list, as if it were read-only."""
    founder = run.trainer("w0", handover_folder=run.folder / "kept")
    words, settings = ["--checkpoint", run.folder / "run.safetensors"], {}
    if place == "handover":
        words, settings = [], {"stable": "true", "handover_folder": run.folder / "kept"}
    authority = f"--authority={run.folder}/authority"
    assert not run.command("revoke", "old", "w0", authority, "--yes", "--absent").exit_code
    holder = run.holder("h0", "w0", *words, **settings)
    if place == "handover":
        eventually(lambda: len(run.status("h0")["group"]["members"]) == 2)
        assert not run.command("handover", "w0", "--yes").exit_code
    else:
        holder.send_signal(signal.SIGTERM)
    holder.wait()
    founder.leave()
    (run.config("h0").credentials / "revoked.json").unlink(missing_ok=True)

    run.start_holder("h0", "w0", *words, **settings)
    next_founder = Credentials.load(run.config("w2").credentials)
    eventually(lambda: asyncio.run(trust.exchange([run.addresses["h0"]], next_founder)))
    assert next_founder.revocations.covers("old")


def test_a_holder_that_has_its_copy_does_not_stay_for_a_checkpoint_whose_storage_is_away(run):
    (volume := run.folder / "volume").mkdir()
    run.trainer("w0", handover_folder=run.folder / "kept")
    log = run.folder / "log"
    with log.open("w") as run.stderr:
        holder = run.holder("h0", "w0", "--checkpoint", volume / "c", handover_folder=run.folder)
    assert holder.stdout.readline().startswith("Saved")
    volume.rename(run.folder / "away")
    assert not run.command("handover", "w0", "--yes").exit_code and holder.wait()
    assert "No checkpoint was saved at the handover" in log.read_text()
    assert "tries to save for" not in log.read_text()


def test_an_observer_says_that_another_run_has_taken_its_runs_place(run):
    run.issue("eye", "--role=observer")
    founder = run.trainer("w0")
    with Holder(run.config("eye", "w0", "w1")) as observer:
        kill(founder)
        run.trainer("w1")
        with pytest.raises(swarmfill.WorkerClosed, match="is in an unrelated run"):
            observer.wait(120)
