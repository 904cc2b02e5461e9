"""A batch that is dealt again, under an optimizer that needs every parameter's gradient."""

import copy

import pytest
import torch

from swarmfill.torch.schemes.local.inner import Inner
from swarmfill.torch.state.weights import Weights


class Insisting(torch.optim.Optimizer):
    """It has a count, a momentum and a state of another shape, and divides by its gradient."""

    def __init__(self, params):
        super().__init__(params, {"lr": 0.1})

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            gradient, state = param.grad / param.grad.norm(), self.state[param]
            state["count"] = state.get("count", 0) + 1
            state.setdefault("momentum", torch.zeros_like(param)).lerp_(gradient, 0.5)
            state["sums"] = state.get("sums", 0) / 2 + gradient.sum(0)
            param.mul_(0.9).sub_(state["momentum"], alpha=0.1)


@pytest.mark.parametrize("steps_before", [0, 2])
def test_the_muted_values_and_their_state_stay_as_they_were(steps_before):
    def step(muted):
        model(torch.rand(5, 4)).square().sum().backward()
        assert inner.step(0, 0, "a", False, False, muted)
        inner.zero_grad()

    model = torch.nn.Sequential(*(torch.nn.Linear(4, 4, bias=False) for _ in range(3)))
    params, optimizer = list(model.parameters()), Insisting(model.parameters())
    inner = Inner(Weights(model, (), (), None), optimizer, None, None, None, 4, None, True)
    for _ in range(steps_before):
        step([])
    before, state = torch.cat(params).flatten(), copy.deepcopy(optimizer.state[params[0]])
    step([(0, 24)])
    assert (torch.cat(params).flatten() == before).tolist() == [True] * 24 + [False] * 24
    torch.testing.assert_close(optimizer.state[params[0]], state, rtol=0, atol=0)
    step([])
    assert torch.cat(params).isfinite().all()
