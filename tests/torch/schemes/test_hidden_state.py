"""Inner optimizers and schedulers with a past that their `state` does not show."""

import copy

import pytest
import pytorch_optimizer
import torch

from swarmfill import UnsupportedValue
from swarmfill.torch import DiLoCo, StreamingDiLoCo
from swarmfill.torch.schemes.local.optimizer import InnerOptimizer
from swarmfill.torch.schemes.local.schedules import Schedules


class Summing(torch.optim.Optimizer):
    """SGD, which works the weights out from a scrambled sum if it `hides` them."""

    def __init__(self, params, hides):
        super().__init__(params, {"hides": hides})

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            total = self.state[param].setdefault("sum", -100 * param.flip(0))
            total += param.grad.to_dense().flip(0)
            param.copy_(
                total.flip(0) / -100 if self.defaults["hides"] else param - param.grad / 100
            )


def train_with(config, scheme, hides, clamps=False):
    model = torch.nn.ParameterList([torch.linspace(-1, 1, 256).sin()])
    options = {"outer": lambda params: torch.optim.SGD(params, lr=0.7, momentum=0.9)}
    if scheme is StreamingDiLoCo:
        options = {"parts": 2, "overlap": 0, "outer_momentum": 0.9}
    adapter = scheme(model, Summing(model.parameters(), hides), inner_steps=10, **options)
    with adapter.found(config) as worker:
        while worker.step < 100:
            model[0].sum().backward()
            worker.commit()
            if clamps:
                model[0].data.clamp_(min=1)
        return worker.step


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_an_optimizer_that_undoes_each_sync_is_refused_by_name(configs, scheme):
    with pytest.raises(UnsupportedValue, match=r"Summing.*undoes each sync"):
        train_with(configs[0], scheme, hides=True)


@pytest.mark.parametrize("clamps", [False, True])
@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_one_that_steps_from_the_models_weights_is_not(configs, scheme, clamps):
    assert train_with(configs[0], scheme, hides=False, clamps=clamps) >= 100


def sync_away_from_the_optimum(hides, bound=None, layout=torch.strided):
    """Each step goes 0.8 of the way to 0. Gives how many values were ever stepped otherwise."""
    param, odd = torch.linspace(-1, 1, 16).requires_grad_(), 0
    inner = InnerOptimizer(Summing([param], hides), False, {"sum": "ignore"})
    if bound:
        inner.optimizer.register_step_post_hook(lambda *_: param.data.clamp_(max=bound))
    for _ in range(10):
        for _ in range(10):
            before = param.detach().clone()
            param.grad = 80 * (before if layout is torch.strided else before.to_sparse())
            inner.step()
            odd += int((~torch.isclose(param, before / 5, atol=1e-5)).sum())
        inner.undoing.before_write(param)
        param.data += 1
        inner.undoing.after_writes()
    return odd


@pytest.mark.parametrize("layout", [torch.strided, torch.sparse_coo])
def test_a_gradient_that_points_back_to_a_workers_own_optimum_is_no_hidden_state(layout):
    assert sync_away_from_the_optimum(hides=False, layout=layout) == 1
    with pytest.raises(UnsupportedValue, match="undoes each sync"):
        sync_away_from_the_optimum(hides=True, layout=layout)


def test_nor_is_a_bound_that_the_optimizer_keeps():
    assert sync_away_from_the_optimum(hides=False, bound=-2) == 100 * 16


@pytest.mark.parametrize("kind", ["stablespam", "magma"])
def test_a_reset_optimizer_steps_as_a_new_one_although_it_counts_in_attributes(kind):
    def train(model, inner):
        for step in range(8):
            torch.manual_seed(step)
            model.zero_grad()
            model(torch.randn(4, 8)).square().mean().backward()
            inner.step()

    def inner_of(model):
        return InnerOptimizer(pytorch_optimizer.load_optimizer(kind)(model.parameters()), False, {})

    used = inner_of(model := torch.nn.Linear(8, 8))
    used.optimizer.own_setting = 5
    train(model, used)
    used.reset()
    train(twin := copy.deepcopy(model), inner_of(twin))
    train(model, used)
    assert torch.equal(model.weight, twin.weight) and used.optimizer.own_setting == 5


def schedule(steps_before, chained=False):
    optimizer = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=1000)
    scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, 1000)
    if chained:
        scheduler = torch.optim.lr_scheduler.ChainedScheduler([scheduler])
    for _ in range(steps_before):
        optimizer.step()
        scheduler.step()
    return Schedules([scheduler], 10), optimizer.param_groups[0]


@pytest.mark.parametrize("chained", [False, True])
@pytest.mark.parametrize("own_steps", [0, 60])
@pytest.mark.parametrize("step", [0, 20, 700])
def test_a_schedule_that_has_had_steps_goes_on_and_a_joiner_follows_it(step, own_steps, chained):
    made = (schedule(steps, chained) for steps in (60, own_steps, 0))
    (founder, first), (joiner, second), (third, last) = made
    founder.wind(0)
    founder.wind(step)
    joiner.load(step, founder.shared)
    third.load(step, joiner.shared)
    for later in step, step + 5, 3:
        for each in founder, joiner, third:
            each.wind(later)
        assert [first["lr"], second["lr"], last["lr"]] == pytest.approx([940 - later] * 3)


def test_a_schedule_that_the_program_has_brought_to_the_founding_step_is_not_ahead():
    schedules, group = schedule(60)
    schedules.wind(60)
    schedules.wind(70)
    assert group["lr"] == pytest.approx(930)
