"""A mask in a trained parameter is refused by name where it would spoil the training."""

import math

import pytest
import torch

import swarmfill
from tests.torch.schemes.dilocos import MAKERS, each_scheme


@each_scheme
@pytest.mark.parametrize(("mask", "decay"), [(-math.inf, 0), (-1e9, 0.01), (-1e9, 0), (-30, 0.01)])
def test_a_mask_is_refused_unless_its_neighbors_can_train(configs, scheme, mask, decay):
    model = torch.nn.Linear(16, 10)
    model.bias.data[8:] = mask
    replica = MAKERS[scheme](model, torch.optim.AdamW(model.parameters(), weight_decay=decay))
    if mask == -math.inf or (mask == -1e9 and decay and scheme != "diloco"):
        with pytest.raises(swarmfill.UnsupportedValue, match=r"model\.bias.*mask in a buffer"):
            replica.found(configs[0]).close()
        return
    with replica.found(configs[0]) as worker:
        while worker.step < 12:
            model(torch.ones(16)).log_softmax(0)[0].neg().backward()
            assert worker.commit().used
    assert model.bias[:8].abs().max() < 1


def test_large_weights_among_their_like_are_no_mask(configs):
    model = torch.nn.ParameterList([torch.linspace(30, 8000, 64), torch.randn(192)])
    with MAKERS["1 part"](model, torch.optim.AdamW(model.parameters())).found(configs[0]) as worker:
        sum(map(torch.sum, model)).backward()
        assert worker.commit().used
