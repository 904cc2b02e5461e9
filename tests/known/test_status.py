"""Known bugs of what operators see and wait for. Each test asserts what should happen."""

import contextlib
import time

import pytest
import torch

import swarmfill
from swarmfill.net import signatures
from swarmfill.net.authority import Authority
from swarmfill.net.credentials import Credentials
from swarmfill.torch import StreamingDiLoCo
from tests.outer.holding import Run
from tests.torch.conftest import one_thread as one_thread


def known(reason, strict=True):
    return pytest.mark.xfail(reason=reason, strict=strict, raises=AssertionError)


@pytest.fixture
def run(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Run(tmp_path, stack)


@known("nothing tells `status` that the data has ended", strict=False)
def test_a_run_whose_data_has_ended_is_not_shown_as_stopped(run):
    model, sampler = torch.nn.Linear(4, 4), swarmfill.Sampler(40, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    replica = StreamingDiLoCo(model, optimizer, inner_steps=4, sampler=sampler)
    with replica.found(run.config("w0")) as worker:
        for batch in worker.batches(torch.ones(40, 4)):
            model(batch).sum().backward()
            worker.commit()
        for _ in range(20):
            assert not run.status("w0")["group"]["stalled"]
            time.sleep(1)


@known("the sums of `status` count every member and standby", strict=False)
def test_a_holder_is_not_counted_among_the_workers(run):
    run.trainer("w0")
    run.holder("h0", "w0")
    for _ in range(5):
        assert run.status("w0")["total"]["workers"] == 1
        time.sleep(1)


@known("each reading of a worker's folder verifies the whole list")
def test_a_process_verifies_each_revocation_once_at_most(tmp_path, monkeypatch):
    authority, verified, verify = (
        Authority.create(tmp_path / "run"),
        [],
        signatures.verify_revocation,
    )
    authority.issue(own := tmp_path / "a", "a")
    Credentials.read(own).revocations.adopt([authority.revoke(f"w{n}") for n in range(20)])
    monkeypatch.setattr(signatures, "verify_revocation", lambda *x: verified.append(verify(*x)))
    for _ in range(3):
        Credentials.read(own)
    assert len(verified) <= 20
