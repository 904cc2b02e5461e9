"""A wrong rate does not pass in a worker's first offers, which hold few steps."""

import threading

import pytest
import torch

import swarmfill
from swarmfill.torch import StreamingDiLoCo
from tests.torch.schemes.streaming import PATIENCE_S
from tests.torch.support import together


def build(rate, parts):
    """A sound worker moves the first block in each part, and a wild one the second."""
    model = torch.nn.ParameterList([torch.zeros(40, 2, 64)])
    options = {"inner_steps": 40, "parts": parts, "overlap": 0, "outer_momentum": 0}
    optimizer, sampler = torch.optim.SGD(model.parameters(), rate), swarmfill.Sampler(10_000)
    return model, StreamingDiLoCo(
        model, optimizer, sampler=sampler, inner_differs=rate > 1, **options
    )


@pytest.mark.parametrize("parts", [40, 20])
def test_no_sample_counts_a_hundred_times_after_a_restore(configs, tmp_path, parts):
    model, replica = build(1, 40)
    with replica.found(configs[0]) as worker:
        for _ in worker.batches(range(10_000)):
            model[0][:, 0].sum().backward()
            if worker.commit().step == 40:
                break
        path = worker.save(tmp_path / "saved")
    (_, sound), (model, wild), ended = build(1, parts), build(100, parts), threading.Event()
    swarmfill.restore(sound.state, path)

    def loop(index, worker):
        for _ in worker.batches(range(10_000)) if index else ():
            model[0][:, 1].sum().backward()
            if worker.commit().step >= 50:
                break
        return ended.set() if index else ended.wait(PATIENCE_S)

    together(configs, [sound, wild], loop)
    assert not wild.synced()["0"][:, 1].any()
