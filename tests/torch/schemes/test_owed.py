"""Under every scheme, what the last worker was spared is trained on by a restored pair."""

import collections
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import swarmfill
from swarmfill import Sampler
from swarmfill.data import quarantine
from tests.torch.nodes import SCHEMES
from tests.torch.support import together

LENGTH, EPOCHS = 120, 2


def build(scheme):
    make, options = SCHEMES[scheme]
    model = torch.nn.Linear(1, 1)
    sampler = Sampler(LENGTH, 4, epochs=EPOCHS, inner_steps=4 if scheme == "diloco" else 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    return model, make(model, optimizer, sampler=sampler, **options)


@pytest.mark.parametrize("scheme", SCHEMES)
def test_an_unrelated_exception_in_a_pair_loses_no_sample(configs, tmp_path, monkeypatch, scheme):
    monkeypatch.setattr(quarantine, "WAIT_STEPS", 2)
    first, second = [build(scheme) for _ in range(2)], [build(scheme) for _ in range(2)]
    owed, seen = [], collections.Counter()

    def train(model, worker, batch):
        model(torch.ones(1)).sum().backward()
        worker.commit()
        seen.update(batch.tolist())

    def until_one_raises(index, worker):
        with contextlib.suppress(OSError), worker:
            for batch in worker.batches(range(LENGTH)):
                if index:
                    owed.extend(batch.tolist())
                    raise OSError("the metrics server is away")
                train(first[index][0], worker, batch)
            worker.save(tmp_path / "saved")

    def make_up(index, worker):
        with worker:
            for batch in worker.batches(range(LENGTH)):
                train(second[index][0], worker, batch)

    together(configs, [each for _, each in first], until_one_raises)
    sampler = first[0][1].sampler
    assert (sampler.done, sampler.skipped) == (True, 0) and 4 <= sampler.owed <= 4 * EPOCHS
    assert {index for index in range(LENGTH) if seen[index] < EPOCHS} <= {*owed}

    seen.clear()
    step = swarmfill.restore(second[0][1].state, tmp_path / "saved")
    with ThreadPoolExecutor(1) as pool:
        joined = pool.submit(lambda: make_up(1, second[1][1].join(configs[1])))
        make_up(0, second[0][1].found(configs[0], size=2, step=step))
        joined.result()
    assert seen.keys() == {*owed} and seen.total() == sampler.owed
    assert (second[0][1].sampler.done, second[0][1].sampler.owed) == (True, 0)
