"""A checkpoint holds no values that a loop has put into a few rows for a while."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

from swarmfill.torch import Replica
from swarmfill.torch.state.sentinel import Sentinel
from swarmfill.transfer import Puller
from swarmfill.transfer.serve.step_reader import StepReader


def built(is_trained):
    model = nn.Sequential(*(nn.Linear(16, 16) for _ in range(8)))
    model[1].requires_grad_(is_trained)
    return model[1].weight.data[:4], Replica(model, torch.optim.SGD(model.parameters(), 0.0))


@pytest.mark.parametrize("steps", [0, 2])
@pytest.mark.parametrize("is_trained", [True, False])
def test_a_pull_waits_until_the_rows_are_back(configs, monkeypatch, is_trained, steps):
    def read(self, work, read=StepReader._unswapped):
        found = read(self, work)
        if isinstance(found, dict):
            hashed.set()
        return found

    (rows, replica), (copied, joiner) = built(is_trained), built(is_trained)
    hashed = threading.Event()
    monkeypatch.setattr(StepReader, "_unswapped", read)
    with (
        replica.found(configs[0]) as worker,
        Puller(configs[1].credentials, [worker.address], salvage=True) as puller,
        ThreadPoolExecutor(1) as thread,
    ):
        for _ in range(steps):
            worker.commit()
        kept = rows.clone()
        rows.zero_()
        pulling = thread.submit(puller.pull, joiner.state)
        for _ in range(3):  # A donor that had given its root would hash no more.
            assert hashed.wait(60) and not pulling.done()
            hashed.clear()
        rows.copy_(kept)
        while not pulling.done():
            worker.commit()
            threading.Event().wait(0.05)
        pulling.result()
    assert torch.equal(copied, kept)


def test_an_adapter_that_is_merged_into_frozen_weights_counts_as_a_swap():
    model = nn.Linear(16, 16)
    kept = model.weight.requires_grad_(False).clone()
    capture = Replica(model, torch.optim.SGD([model.bias])).state.capture()
    model.weight.data += 1
    assert capture.swapped()
    model.weight.data.copy_(kept)
    assert not capture.swapped()


def test_a_step_that_is_sealed_is_not_hashed_once_more(configs, monkeypatch):
    with built(True)[1].found(configs[0]) as worker:
        monkeypatch.setattr(Sentinel, "watch", lambda _: pytest.fail("hashed"))
        assert worker.commit().step == 1
