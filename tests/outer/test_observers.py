"""An observer follows a streaming run, and is nothing to it."""

import contextlib
import dataclasses
import re

import pytest

import swarmfill
from tests.cli.site import eventually
from tests.outer.holding import Run, kill
from tests.torch.conftest import one_thread as one_thread


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


def test_it_follows_but_never_votes_serves_or_survives_even_if_it_is_stable(run, caplog):
    run.issue("eye", "--role=observer")
    founder = run.trainer("w0")
    config = dataclasses.replace(run.config("eye", "w0"), stable=True)
    with contextlib.closing(swarmfill.follow(config)) as steps:
        first, _ = next(steps)
        second = run.trainer("w1", "eye", "w0")
        assert second.worker.report.bytes_by_source.keys() == {"w0"}
        second.train()
        eventually(lambda: next(steps)[0] > first + 8)
        status = run.status("w0")
        assert {each["name"] for each in status["group"]["members"]} == {"w0", "w1"}
        assert not (status["standbys"] or status["group"]["learners"])
        assert status["observers"] == ["eye"]
        assert re.search(r"observing +eye", run.command("status", "w1").stdout)
        kill(founder, second)
        for words in ("recover", "eye", "-y"), ("pull", f"{run.folder}/x.safetensors", "eye"):
            result = run.command(*words)
            assert result.exit_code and "eye is an observer" in result.stderr
    assert "Refused a request" not in caplog.text


def test_one_that_claims_a_members_address_displaces_nobody(run):
    run.issue("eye", "--role=observer")
    run.trainer("w0")
    second = run.trainer("w1", "w0")
    config = dataclasses.replace(run.config("eye", "w0"), advertise=run.addresses["w1"])
    with contextlib.closing(swarmfill.follow(config)) as steps:
        first, _ = next(steps)
        eventually(lambda: next(steps)[0] > first + 8)
        second.train()
        assert not run.status("w0")["group"]["departures"]
