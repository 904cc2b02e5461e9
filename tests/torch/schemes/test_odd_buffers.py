"""Buffers that are fewer than the parts, or that resize themselves."""

import numpy as np
import torch

from swarmfill.outer import buffers
from swarmfill.outer.screening import Claim
from tests.torch.schemes.dilocos import MAKERS, each_scheme


def test_a_wild_worker_does_not_freeze_fewer_values_than_there_are_parts():
    notes, windows = {}, buffers.Windows(2, 10)
    buffers.store(notes, {"bias": 2}, {}, np.zeros(2, np.float32))
    for window in map(windows.at, range(30)):
        count, muted = window.stop - window.start, "c" in buffers.outliers(notes, window)
        senders = dict.fromkeys("ab", (Claim(buffers=1.0 * count), 1.0))
        senders["c"] = Claim(buffers=1e9 * count, muted=muted), 1.0
        buffers.advance(notes, window, np.full(count, 2 / 3 if muted else 3e8), senders)
    assert buffers.by_name(notes)["bias"].tolist() == [2, 2]


@each_scheme
def test_a_buffer_may_resize_itself_as_a_quantization_observers_does(configs, scheme):
    model = torch.nn.Linear(64, 4)
    model.register_buffer("scale", torch.ones(1))
    replica = MAKERS[scheme](model, torch.optim.SGD(model.parameters(), 0.01))
    with replica.found(configs[0]) as worker:
        while worker.step < 8:
            model.scale.resize_(64).fill_(2)
            model(model.scale).sum().backward()
            worker.commit()
    assert model.scale.tolist() == [2] * 64
