"""Open bugs of an inner optimizer's trials.

Each test asserts what should happen.
"""

import functools

import pytest

pytest.importorskip("torch")

import torch

from swarmfill.errors import UnsupportedValue
from swarmfill.torch import DiLoCo
from tests.torch.test_inner import CallsBack


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(reason=reason, strict=True, raises=raises)


class PullsByAnother(torch.optim.Optimizer):
    """A Lookahead whose pull is the step of a second optimizer."""

    def __init__(self, params):
        super().__init__(params := list(params), {"lr": 0.01})
        self.outer = torch.optim.SGD(params, 0.5)
        self.slow = [each.detach().clone() for each in params]

    @torch.no_grad()
    def step(self):
        group = self.param_groups[0]
        for param, slow in zip(group["params"], self.slow, strict=True):
            param.grad.copy_(param.sub_(group["lr"] * param.grad) - slow)
        self.outer.step()
        for param, slow in zip(group["params"], self.slow, strict=True):
            slow.copy_(param)


@known("The trial makes the second optimizer's rate tiny too.", pytest.fail.Exception)
def test_slow_weights_in_an_attribute_are_refused_if_another_optimizer_pulls_to_them():
    torch.manual_seed(0)
    model = torch.nn.Linear(5, 3)
    with pytest.raises(UnsupportedValue, match="'slow'"):
        DiLoCo(model, PullsByAnother(model.parameters()), inner_steps=4)


@known("The weights are put back only if an attribute holds a bare function.")
def test_no_trial_changes_the_model_through_a_partial_function():
    torch.manual_seed(0)
    model = torch.nn.Linear(5, 3)
    first = model.weight.detach().clone()
    after = functools.partial(lambda rate, by: model.weight.mul_(1 - by * rate), by=0.1)
    DiLoCo(model, CallsBack(model.parameters(), after), inner_steps=4)
    assert torch.equal(model.weight, first)
