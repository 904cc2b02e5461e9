"""What an operator sees of a streaming run."""

import contextlib
import logging
import math
import threading

import pytest

from swarmfill.transfer import Puller
from tests.cli.site import eventually
from tests.outer.holding import SAMPLES, Model, Run, build
from tests.torch.conftest import one_thread as one_thread
from tests.torch.support import in_background


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


def test_the_json_tells_a_loss_that_is_not_finite_from_an_unknown_one(run):
    def peak_loss():
        model(next(batches)).backward()
        worker.commit(math.nan)
        meters = run.status("w0")["workers"]["w0"]["meters"]
        return meters and meters["learning"]["peak_loss"]

    with build(model := Model()).found(run.config("w0")) as worker:
        batches = worker.batches(range(SAMPLES))
        eventually(lambda: peak_loss() == "inf")


def test_another_workers_region_stays_on_one_line_of_the_log(run, caplog):
    caplog.set_level(logging.INFO, "swarmfill")
    run.trainer("w0")
    run.trainer("w1", "w0", region="eu\x1b[2J\nWARNING The group has stopped")
    eventually(lambda: any("w1 joined" in each for each in caplog.messages))
    assert all(each.isprintable() for each in caplog.messages if "w1 joined" in each)


def test_an_observer_that_pulls_is_not_joining_and_can_be_revoked_by_its_name(run):
    def hold(_):
        is_pulling.set()
        is_over.wait()

    def pull():
        with Puller(run.config("oslo/eye").credentials, [run.addresses["w0"]]) as puller:
            puller.pull(build(Model()).state, on_progress=hold)

    run.issue("oslo/")
    run.issue("oslo/eye", "--role=observer", f"--authority={run.folder}/oslo")
    run.trainer("w0")
    is_pulling, is_over = threading.Event(), threading.Event()
    pulling = in_background(pull)
    try:
        eventually(lambda: is_pulling.is_set() or pulling.done())
        status = run.status("w0")
        assert (status["observers"], status["joining"]) == (["oslo/eye"], [])
        del run.addresses["oslo/eye"]  # Or the command would be given that for the name.
        revoked = run.command("revoke", "oslo/eye", "w0", f"--authority={run.folder}/authority")
        assert not revoked.exit_code, revoked.output
    finally:
        is_over.set()
        pulling.exception()
