"""A model with TorchScript modules trains and joins like any other."""

import pytest
import torch
from torch import nn

from tests.torch.schemes.jobs import SCHEMES, every_scheme
from tests.torch.support import together


def scripted(kind):
    block = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.GELU())
    block = (
        torch.jit.trace(block, torch.randn(3, 4)) if kind == "traced" else torch.jit.script(block)
    )
    if kind == "whole":
        return block
    model = nn.Sequential(block, nn.Linear(4, 4))
    model.register_buffer("table", torch.arange(3.0), persistent=False)
    return model


@every_scheme
@pytest.mark.parametrize("kind", ["scripted", "traced", "whole"])
@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_two_workers_train_it_to_the_same_weights(configs, scheme, kind):
    models, (make, options) = [scripted(kind) for _ in "ab"], SCHEMES[scheme]
    replicas = [make(m, torch.optim.SGD(m.parameters(), 0.1), **options) for m in models]
    before = [each.detach().clone() for each in models[0].parameters()]

    def loop(index, worker):
        while worker.step < 8:
            models[index](torch.randn(3, 4)).square().mean().backward()
            worker.commit()

    together(configs, replicas, loop)
    for model, replica in zip(models, replicas, strict=True):
        if scheme == "streaming":
            model.load_state_dict(replica.synced(), strict=False)
    assert all(map(torch.equal, *(each.parameters() for each in models)))
    assert not torch.equal(before[0], next(models[0].parameters()))
