"""An inner optimizer's copies of the weights are declared or refused, and it is never tried."""

import functools
from types import MappingProxyType
from unittest import mock

import pytest
import torch
from torch import nn

import swarmfill
from swarmfill.errors import ConfigError, LayoutMismatch, UnsupportedValue
from swarmfill.torch import DiLoCo, StreamingDiLoCo
from swarmfill.torch.schemes.local import likeness
from swarmfill.torch.schemes.local.optimizer import InnerOptimizer
from tests.torch.schemes.jobs import (
    Anchored,
    Averaging,
    CallsBack,
    Job,
    Lookahead,
    Master,
    both_dilocos,
)
from tests.torch.support import send


class AnchoredAtOnce(Anchored):
    declared = MappingProxyType({"first": "reference"})

    def __init__(self, params, lr):
        super().__init__(params, lr)
        for param in self.param_groups[0]["params"]:
            self.state[param]["first"] = param.detach().clone()


def saved_by(job, config, path):
    with job.replica.found(config) as worker:
        return worker.save(path)


@both_dilocos
def test_an_optimizer_does_not_decay_towards_a_random_start(configs, tmp_path, scheme):
    founder, other, same = (Job(scheme, AnchoredAtOnce, seed=seed) for seed in (0, 1, 0))
    path, before = saved_by(founder, configs[0], tmp_path / "saved"), other.weights()
    with pytest.raises(ConfigError, match=r"prefer=\{'reference\.first'"):
        swarmfill.restore(other.replica.state, path)
    with pytest.raises(LayoutMismatch, match=r"reference\.first"):
        send(founder.replica.state, other.replica.state)
    assert torch.equal(other.weights(), before)
    nn.init.zeros_(same.bare.weight)
    with same.replica.found(configs[0], step=swarmfill.restore(same.replica.state, path)) as worker:
        same.step(worker, 0.0)
    torch.testing.assert_close(same.weights(), founder.weights(), atol=0.005, rtol=0)


def test_a_restore_takes_a_new_reference_if_it_is_told_to_or_the_run_had_none(configs, tmp_path):
    for saved, prefer in ((AnchoredAtOnce, {"reference": "program"}), (torch.optim.SGD, None)):
        founder, later = Job("diloco", saved), Job("diloco", AnchoredAtOnce, seed=1)
        path = saved_by(founder, configs[0], tmp_path / saved.__name__)
        swarmfill.restore(later.replica.state, path, prefer=prefer)
        assert torch.equal(later.weights(), founder.weights())


def digests_of_a_reference(kind):
    return Job("diloco", AnchoredAtOnce, kind=kind).replica._inner.references


def test_a_references_digest_does_not_depend_on_the_ranks(lab):
    assert lab.run(2, digests_of_a_reference, "fsdp") == [digests_of_a_reference("plain")] * 2


@pytest.mark.parametrize(
    ("declared", "words"),
    [
        ({"first": "reference"}, "no such values yet"),
        ({"first": "stay"}, "'follow'"),
        ("a", "maps"),
    ],
)
def test_a_declaration_that_cannot_be_kept_is_refused(declared, words):
    model = nn.Linear(5, 3)
    with pytest.raises(ConfigError, match=words):
        DiLoCo(model, Anchored(model.parameters(), 0.1), inner_steps=4, weight_copies=declared)


class Late(torch.optim.SGD):
    """From its seventh step it keeps slow weights, in a tensor that it `has` or in a new one."""

    def __init__(self, params, lr, has):
        super().__init__(params, lr)
        self.steps, self.has, weight = 0, has, self.param_groups[0]["params"][0]
        self.kept = torch.zeros_like(weight) if has == "an attribute" else None
        if has == "state":
            self.state[weight]["kept"] = torch.zeros_like(weight)

    def step(self):
        super().step()
        self.steps += 1
        if self.steps < 7:
            return
        values = (weight := self.param_groups[0]["params"][0]).detach()
        if self.has == "an attribute":
            self.kept.copy_(values)
        elif self.has == "a group":
            self.param_groups[0]["kept"] = [values.clone()]
        else:
            self.state[weight].setdefault("kept", torch.empty_like(values)).copy_(values)


@both_dilocos
@pytest.mark.parametrize("has", ["nothing", "state", "an attribute", "a group"])
def test_an_undeclared_copy_is_refused_by_the_commit_in_which_it_appears(configs, scheme, has):
    job = Job(scheme, functools.partial(Late, has=has))
    with job.replica.found(configs[0]) as worker:
        job.run(worker, 6)
        with pytest.raises(UnsupportedValue, match=r"'Late'.*'kept'.*weight_copies"):
            job.step(worker)


def test_an_undeclared_copy_that_exists_is_refused_as_the_adapter_is_made():
    model = nn.Linear(5, 3)
    with pytest.raises(UnsupportedValue, match="'slow': 'follow'"):
        StreamingDiLoCo(model, Lookahead(model.parameters()))


def refusal_of_a_master(config):
    job = Job("streaming", Master, kind="fsdp", weight_copies=None)
    with pytest.raises(UnsupportedValue, match="'master'"), job.replica.found(config) as worker:
        job.step(worker)


def test_every_rank_is_told_of_an_undeclared_copy(lab):
    lab.run(2, refusal_of_a_master, lab.config("a"))


def test_a_look_reads_a_few_values_of_a_few_tensors(monkeypatch):
    monkeypatch.setattr(likeness, "_sample", spy := mock.Mock(wraps=likeness._sample))
    params = [nn.Parameter(torch.randn(1000)) for _ in range(200)]
    inner = InnerOptimizer(CallsBack(params, bool), False, {})
    assert not spy.called
    inner.optimizer.param_groups[0]["momentum"] = 0.9
    for param in params:
        param.grad = torch.randn(1000)
    inner.step()
    assert 0 < spy.call_count <= 32 and len(likeness._sample(params[0])) == 256


@pytest.mark.parametrize(
    ("name", "follows"),
    [
        *[(name, True) for name in ("A2Grad", "AccSGD", "AdaSmooth", "DAdaptSGD", "MADGRAD")],
        *[(name, True) for name in ("Ranger", "SRMM", "ScheduleFreeAdamW", "TRAC")],
        *[(name, False) for name in ("Kron", "Lion", "Prodigy", "SOAP", "SPlus")],
    ],
)
def test_a_known_librarys_optimizers_need_no_declaration(name, follows):
    kind = getattr(pytest.importorskip("pytorch_optimizer"), name)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8, bias=False), nn.RMSNorm(8), nn.Linear(8, 8, bias=False))
    optimizer = kind(
        torch.optim.AdamW(model.parameters()) if name == "TRAC" else model.parameters()
    )
    getattr(optimizer, "train", bool)()
    inner = InnerOptimizer(optimizer, False, {})
    for _ in range(12):
        optimizer.zero_grad()
        model(torch.randn(4, 8)).square().mean().backward()
        inner.step()
    assert bool(inner.copies.following(model[0].weight)) == follows


class AnchoredByIdentity(Anchored):
    def __init__(self, params, lr):
        super().__init__(params, lr)
        self.names = {id(each): at for at, each in enumerate(self.param_groups[0]["params"])}

    def step(self):
        assert all(id(each) in self.names for each in self.param_groups[0]["params"])
        super().step()


def test_no_sync_moves_the_reference_of_an_optimizer_that_no_trial_can_step(configs):
    job = Job("diloco", AnchoredByIdentity)
    first = job.weights()
    with job.replica.found(configs[0]) as worker:
        job.run(worker, 24)
    assert torch.equal(job.optimizer.state[job.bare.weight]["first"], first)


class SlowOnRequest(torch.optim.SGD):
    """It makes slow weights in its first step, and leaves it to the program to pull back."""

    declared = MappingProxyType({"slow": "follow"})

    def step(self):
        for param in self.param_groups[0]["params"]:
            self.state[param].setdefault("slow", param.detach().clone())
        super().step()


def test_idle_slow_weights_that_the_first_step_makes_follow_each_sync(configs):
    job = Job("diloco", SlowOnRequest)
    first = job.weights()
    with job.replica.found(configs[0]) as worker:
        job.run(worker, 24)
    assert not torch.equal(job.optimizer.state[job.bare.weight]["slow"], first)


class AnchoredAtItsOwnRate(torch.optim.Optimizer):
    declared = MappingProxyType({"first": "ignore"})

    def __init__(self, params, lr):
        super().__init__(params, {})
        self.rate = lr

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            first = self.state[param].setdefault("first", param.detach().clone())
            param.sub_(self.rate * (param.grad + param - first))


def test_no_sync_moves_the_reference_of_an_optimizer_whose_rate_is_an_attribute(configs):
    job = Job("diloco", AnchoredAtItsOwnRate)
    first = job.weights()
    with job.replica.found(configs[0]) as worker:
        job.run(worker, 24)
    assert torch.equal(job.optimizer.state[job.bare.weight]["first"], first)


def test_no_trial_of_an_inner_optimizer_calls_the_program():
    model, calls = torch.nn.Linear(5, 3), []
    DiLoCo(model, CallsBack(model.parameters(), lambda rate: calls.append(rate)), inner_steps=4)
    assert not calls


class AveragingByConfig(Averaging):
    def live(self):
        return super().live() if self.model.averaged else {}


def test_an_optimizer_that_keeps_an_average_may_read_the_models_settings():
    model = torch.nn.Sequential(torch.nn.Linear(8, 8))
    model.averaged = True
    DiLoCo(
        model,
        AveragingByConfig(model, "layers"),
        inner_steps=4,
        weight_copies={"average": "ignore"},
    )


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


def test_slow_weights_in_an_attribute_are_refused_if_another_optimizer_pulls_to_them():
    torch.manual_seed(0)
    model = torch.nn.Linear(5, 3)
    with pytest.raises(UnsupportedValue, match="'slow'"):
        DiLoCo(model, PullsByAnother(model.parameters()), inner_steps=4)


def test_no_trial_changes_the_model_through_a_partial_function():
    torch.manual_seed(0)
    model = torch.nn.Linear(5, 3)
    first = model.weight.detach().clone()
    after = functools.partial(lambda rate, by: model.weight.mul_(1 - by * rate), by=0.1)
    DiLoCo(model, CallsBack(model.parameters(), after), inner_steps=4)
    assert torch.equal(model.weight, first)


def stepped(model, optimizer, steps, declared=None):
    inner = InnerOptimizer(optimizer, False, declared or {})
    for _ in range(steps):
        optimizer.zero_grad()
        inputs = torch.randn(8, 8)
        (model(inputs) - inputs.flip(1) - 1).square().mean().backward()
        inner.step()


def two_layers(zeroed=()):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 8))
    for name in zeroed:
        nn.init.zeros_(model.get_parameter(name))
    return model


class Classical(torch.optim.Optimizer):
    """Its velocity is its update, and so equals a parameter that began at 0 after one step."""

    def __init__(self, params):
        super().__init__(params := list(params), {})
        self.velocities = [torch.zeros_like(each) for each in params]

    @torch.no_grad()
    def step(self):
        for param, velocity in zip(self.param_groups[0]["params"], self.velocities, strict=True):
            param.add_(velocity.mul_(0.9).sub_(param.grad, alpha=0.05))


@pytest.mark.parametrize("zeroed", ["0.bias", "2.weight"])
def test_the_first_update_of_weights_that_began_at_zero_is_no_copy(zeroed):
    model = two_layers([zeroed])
    stepped(model, Classical(model.parameters()), 20)


def test_a_master_of_weights_that_all_began_at_zero_is_noticed():
    model = nn.Linear(8, 8, bias=False)
    nn.init.zeros_(model.weight)
    with pytest.raises(UnsupportedValue, match="'master'"):
        stepped(model, Master(model.parameters()), 2)


class SlowAverage(torch.optim.SGD):
    def step(self):
        super().step()
        for param in self.param_groups[0]["params"]:
            average = self.state[param].setdefault("average", torch.zeros_like(param))
            average.lerp_(param.detach(), 0.05)


def test_an_average_that_nears_the_weights_late_does_not_end_the_run():
    model = two_layers()
    stepped(model, optimizer := SlowAverage(model.parameters(), 1e-3), 100)
    weight = model[0].weight
    assert (optimizer.state[weight]["average"] - weight).norm() < 0.05 * weight.norm()


class Flat(torch.optim.Optimizer):
    """Its master weights are one padded vector, which its first step makes."""

    def __init__(self, params, place):
        super().__init__(params, {})
        first = self.param_groups[0]["params"][0]
        self.table = lambda: {"attribute": vars(self), "state": self.state}.get(
            place, self.state[first]
        )

    @torch.no_grad()
    def step(self):
        params = self.param_groups[0]["params"]
        made = torch.cat([*(each.flatten() for each in params), torch.zeros(3)])
        pieces = self.table().setdefault("flat", made)[:-3].split([p.numel() for p in params])
        for param, piece in zip(params, pieces, strict=True):
            param.copy_(piece.view_as(param).sub_(param.grad, alpha=0.01))


@pytest.mark.parametrize("declared", [None, {"flat": "follow"}])
@pytest.mark.parametrize("place", ["attribute", "state", "a parameter's state"])
def test_master_weights_in_one_flat_vector_are_refused(place, declared):
    model = two_layers()
    with pytest.raises(UnsupportedValue, match=r"'flat'.*keep it in state\[param\]"):
        stepped(model, Flat(model.parameters(), place), 1, declared)


def test_a_flat_vector_in_which_the_parameters_lie_is_no_copy():
    model = two_layers()
    optimizer = Classical(model.parameters())
    optimizer.flat = nn.utils.parameters_to_vector(model.parameters()).detach()
    nn.utils.vector_to_parameters(optimizer.flat, model.parameters())
    stepped(model, optimizer, 3)


@pytest.mark.parametrize(
    ("name", "init"), [("AdaSmooth", nn.init.zeros_), ("Kron", nn.init.eye_), ("ASGD", id)]
)
def test_a_known_optimizers_statistics_are_no_copies_whatever_the_weights_began_as(name, init):
    library = torch.optim if name == "ASGD" else pytest.importorskip("pytorch_optimizer")
    torch.manual_seed(0)
    init((model := nn.Linear(8, 8, bias=False)).weight)
    stepped(model, type("Own", (getattr(library, name),), {})(model.parameters()), 10)


def test_a_copy_that_is_filled_late_is_noticed_after_a_warm_up_from_zero():
    """The bias joins the weights that are compared, which is no write to the copy."""
    model = two_layers(["0.bias"])
    optimizer = type("Own", (torch.optim.SGD,), {})(model.parameters(), 0.0)
    for param in model.parameters():
        optimizer.state[param]["slow"] = torch.zeros_like(param)
    inner = InnerOptimizer(optimizer, False, {})
    model(torch.ones(8)).sum().backward()
    for rate in (0.0, 0.01, 0.01, 0.01):
        optimizer.param_groups[0]["lr"] = rate
        inner.step()
    for param in model.parameters():
        optimizer.state[param]["slow"].copy_(param.detach())
    with pytest.raises(UnsupportedValue, match="'slow'"):
        inner.step()
