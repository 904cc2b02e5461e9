"""The group compares gradients by their largest values, so nothing else may stand above those."""

import pytest
import torch

from swarmfill.group.allreduce import peaks
from swarmfill.torch import Replica


def test_the_loss_the_flags_and_the_counts_hide_no_small_gradient():
    model = torch.nn.Linear(4, 1, bias=False)
    model.register_buffer("tokens", torch.zeros(1))
    replica = Replica(model, torch.optim.SGD(model.parameters()), summed_buffers=["tokens"])
    model.weight.grad, model.tokens[0] = torch.full_like(model.weight, 1e-5), 4096
    assert peaks.peak(replica.contribution(loss=11.0).tobytes(), "mean") == pytest.approx(1e-5)
