"""A checkpoint holds no values that a loop has put into a few rows for a while."""

import threading
from concurrent.futures import ThreadPoolExecutor

import torch
from torch import nn

from swarmfill.torch import Replica
from swarmfill.transfer import Puller
from swarmfill.transfer.serve.step_reader import StepReader


def built():
    model = nn.Sequential(*(nn.Linear(16, 16) for _ in range(8)))
    return model[1].weight.data[:4], Replica(model, torch.optim.SGD(model.parameters(), 0.0))


def test_a_pull_waits_until_the_rows_are_back(configs, monkeypatch):
    def read(self, work, read=StepReader._unswapped):
        found = read(self, work)
        if isinstance(found, dict):
            hashed.set()
        return found

    (rows, replica), (copied, joiner), hashed = built(), built(), threading.Event()
    monkeypatch.setattr(StepReader, "_unswapped", read)
    with (
        replica.found(configs[0]) as worker,
        Puller(configs[1].credentials, [worker.address], salvage=True) as puller,
        ThreadPoolExecutor(1) as thread,
    ):
        kept = rows.clone()
        rows.zero_()
        pulling = thread.submit(puller.pull, joiner.state)
        assert hashed.wait(60)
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
