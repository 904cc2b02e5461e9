"""What both DiLoCos do for their inner optimizer, its schedule and its loss scale."""

import contextlib
import functools
import itertools
import math
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor
from types import MappingProxyType
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

import swarmfill
from swarmfill.errors import NotReproducible, UnsupportedValue
from swarmfill.torch import DiLoCo
from swarmfill.torch.schemes.local import schedules
from swarmfill.torch.schemes.local.optimizer import InnerOptimizer
from tests.torch.nodes import whole
from tests.torch.schemes.jobs import (
    SCHEMES,
    Anchored,
    Averaging,
    CallsBack,
    Job,
    Lookahead,
    Master,
    both_dilocos,
    every_scheme,
    plain_outer,
)
from tests.torch.schemes.streaming import wait_for
from tests.torch.support import send, together


def sampler_for(scheme, *arguments, **options):
    return swarmfill.Sampler(*arguments, inner_steps=4 if scheme == "diloco" else 1, **options)


class Listing(Master):
    def __init__(self, params, lr):
        super().__init__(params, lr)
        self.params = list(self.param_groups[0]["params"])


class Hidden(Master):
    declared = MappingProxyType({"masters": "follow"})

    def master(self, param):
        return self.state[param].setdefault("masters", [param.detach().clone()])[0]


class Choosy(Master):
    def master(self, param):
        assert len(param) == 3  # It steps no parameter of another shape.
        return super().master(param)


def with_and_without_a_master(config, scheme, kind, master=Master):
    jobs = [Job(scheme, optimizer, kind=kind) for optimizer in (master, torch.optim.SGD)]
    for job in jobs:
        with job.replica.found(config) as worker:
            job.run(worker, 24)
    torch.testing.assert_close(jobs[0].weights(), jobs[1].weights(), atol=0.005, rtol=0)


class Tabled(Listing):
    """As TRAC does, it has one table of copies, by parameter."""

    declared = MappingProxyType({"masters": "follow"})

    def master(self, param):
        return self.state["masters"].setdefault(param, param.detach().clone())


@both_dilocos
@pytest.mark.parametrize("master", [Master, Listing, Choosy, Tabled, Hidden])
def test_an_optimizers_own_copy_of_the_weights_follows_each_sync(configs, scheme, master):
    with_and_without_a_master(configs[0], scheme, "plain", master)


@both_dilocos
@pytest.mark.parametrize("kind", ["fsdp", "ddp"])
@pytest.mark.parametrize("master", [Master, Listing])
def test_so_it_does_on_each_rank(lab, scheme, kind, master):
    lab.run(2, with_and_without_a_master, lab.config("a"), scheme, kind, master)


@both_dilocos
def test_a_copy_that_was_made_before_a_restore_does_not_undo_it(configs, tmp_path, scheme):
    first, second = Job(scheme, Lookahead), Job(scheme, Lookahead, seed=1)
    with first.replica.found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
    step = swarmfill.restore(second.replica.state, path)
    with second.replica.found(configs[0], step=step) as worker:
        second.step(worker, 0.0)
    torch.testing.assert_close(second.weights(), first.weights())


@both_dilocos
@pytest.mark.parametrize(
    "settings",
    [{}, {"pull": 0.0}, {"warm_up": 20}, {"warm_up": 1000}, {"renewal": 1000}],
    ids=str,
)
def test_no_sync_moves_the_weights_that_an_optimizer_decays_towards(configs, scheme, settings):
    job = Job(scheme, functools.partial(Anchored, **settings))
    with job.replica.found(configs[0]) as worker:
        first = job.weights()
        job.optimizer.param_groups[0]["pull"] = 1.0
        job.run(worker, 24)
    assert torch.equal(job.optimizer.state[job.bare.weight]["first"], first)


@both_dilocos
@pytest.mark.parametrize("settings", [{}, {"pull": 0.0}, {"warm_up": 1000}], ids=str)
@pytest.mark.parametrize("held", ["parameters", "model", "optimizer"])
def test_no_sync_moves_the_reference_of_an_optimizer_that_holds_the_parameters(
    configs, scheme, held, settings
):
    def holding(params, lr):
        optimizer = Anchored(params := list(params), lr, **settings)
        kind = {"parameters": list, "model": nn.ParameterList, "optimizer": torch.optim.Adam}[held]
        optimizer.held = kind(params)
        return optimizer

    job = Job(scheme, holding)
    with job.replica.found(configs[0]) as worker:
        first = job.weights()
        job.optimizer.param_groups[0]["pull"] = 1.0
        job.run(worker, 24)
    assert torch.equal(job.optimizer.state[job.bare.weight]["first"], first)


class OfTheModel(torch.optim.Optimizer):
    """It finds the parameters through the model, whose head has no reference."""

    def __init__(self, model):
        super().__init__(model.parameters(), {"lr": 0.01})
        self.model = model

    @torch.no_grad()
    def step(self):
        rate = self.param_groups[0]["lr"]
        for param in self.model.body.parameters():
            first = self.state[param].setdefault("first", param.detach().clone())
            param.sub_(rate * (param.grad + param - first))
        for param in self.model.head.parameters():
            master = self.state[param].setdefault("master", param.clone())
            param.copy_(master.sub_(rate * param.grad))


def test_an_optimizer_that_walks_the_model_has_its_master_told_from_its_reference():
    model = nn.ModuleDict({"body": nn.Linear(5, 3), "head": nn.Linear(3, 1)})
    inner = InnerOptimizer(OfTheModel(model), False, {"master": "follow", "first": "ignore"})
    (model.head(model.body(torch.ones(5))) * 0).backward()
    inner.step()
    assert inner.copies.following(model.head.weight) and not inner.copies.following(
        model.body.weight
    )


def keeps_its_reference(config, scheme):
    def holding(params, lr):
        optimizer = Anchored(params := list(params), lr)
        optimizer.held = params
        return optimizer

    job = Job(scheme, holding, kind="fsdp")
    with job.replica.found(config) as worker:
        first = job.weights()
        job.run(worker, 12)
    return torch.equal(torch.tensor(whole(job.optimizer.state[job.bare.weight]["first"])), first)


@both_dilocos
def test_a_sharded_reference_stays_too(lab, scheme):
    assert lab.run(2, keeps_its_reference, lab.config("a"), scheme) == [True, True]


class KeepsAside(torch.optim.Optimizer):
    """It has a copy of the weights in an attribute, for some `use`."""

    def __init__(self, params, lr, use):
        super().__init__(params, {"lr": lr, "step": 0, "period": 1000})
        self.use, self.params = use, list(self.param_groups[0]["params"])
        self.kept = [each.detach().clone() for each in self.params]
        meaning = {"L2-SP": "reference", "L1-SP": "reference", "average": "ignore"}.get(use)
        self.declared = {"kept": meaning} if meaning else None

    @torch.no_grad()
    def step(self):
        group = self.param_groups[0]
        group["step"] += 1
        for param, kept in zip(self.params, self.kept, strict=True):
            pull = {"L2-SP": param - kept, "L1-SP": (param - kept).sign()}.get(self.use, 0)
            param.sub_(change := group["lr"] * (param.grad + pull))
            if self.use == "master" or (self.use == "real master" and len(param) == 3):
                param.copy_(kept.sub_(change))
            if "average" in self.use:
                kept.lerp_(param, 0.01)
            if "now and then" in self.use and not group["step"] % group["period"]:
                param.copy_(kept.lerp_(param, 0.5))


@both_dilocos
@pytest.mark.parametrize("use", ["L2-SP", "L1-SP", "average"])
def test_an_optimizer_may_keep_its_reference_in_an_attribute(configs, scheme, use):
    job = Job(scheme, functools.partial(KeepsAside, use=use))
    first = job.weights()
    with job.replica.found(configs[0]) as worker:
        assert (job.run(worker, 24).weights() < first).all()
    assert torch.equal(job.optimizer.kept[0], first) == (use != "average")


@pytest.mark.parametrize("use", ["master", "real master", "now and then", "average now and then"])
def test_an_attribute_that_is_written_to_the_model_is_refused(use):
    with pytest.raises(UnsupportedValue, match="'kept'"):
        Job("diloco", functools.partial(KeepsAside, use=use))


class MastersAside(torch.optim.Optimizer):
    def __init__(self, params):
        super().__init__(params, {"lr": 0.01})
        self.masters = [each.detach().clone() for each in self.param_groups[0]["params"]]

    @torch.no_grad()
    def step(self):
        group = self.param_groups[0]
        for param, master in zip(group["params"], self.masters, strict=True):
            param.copy_(master.sub_(group["lr"] * param.grad))


def test_masters_in_an_attribute_are_refused_although_the_largest_parameter_is_zero():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(5, 2, bias=False), nn.Linear(2, 8, bias=False))
    nn.init.zeros_(model[1].weight)
    with pytest.raises(UnsupportedValue, match="'masters'"):
        DiLoCo(model, MastersAside(model.parameters()), inner_steps=4)


@pytest.mark.parametrize("form", ["bfloat16", "state dict", "layers"])
def test_an_optimizer_may_keep_any_average_of_the_model_in_an_attribute(form):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Linear(8, 2))
    model.to(torch.bfloat16 if form == "bfloat16" else torch.float32)
    DiLoCo(model, Averaging(model, form), inner_steps=4, weight_copies={"average": "ignore"})


@pytest.mark.parametrize("holds_the_model", [False, True])
def test_no_trial_of_an_inner_optimizer_changes_the_model(holds_the_model):
    torch.manual_seed(0)
    model = nn.Linear(5, 3)
    first = model.weight.detach().clone()
    optimizer = CallsBack(model.parameters(), lambda rate: model.weight.mul_(1 - 0.1 * rate))
    if holds_the_model:
        optimizer.model = model
    DiLoCo(model, optimizer, inner_steps=4)
    assert torch.equal(model.weight, first)


class AnchoredAround(torch.optim.Optimizer):
    """It adds the pull to the gradient, and leaves the step to another optimizer."""

    declared = MappingProxyType({"first": "reference"})

    def __init__(self, params, lr, scheduled):
        super().__init__(params := list(params), {"lr": lr})
        self.inner, self.schedule = torch.optim.SGD(params, lr), None
        if scheduled:
            self.param_groups = self.inner.param_groups
            self.schedule = torch.optim.lr_scheduler.LambdaLR(self.inner, lambda step: 1.0)
        for param in params:
            self.state[param]["first"] = param.detach().clone()

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            param.grad += param - self.state[param]["first"]
        self.inner.step()
        if self.schedule:
            self.schedule.step()


@pytest.mark.parametrize("scheduled", [False, True])
def test_no_sync_moves_the_reference_of_a_wrapper_with_its_own_rate(configs, scheduled):
    job = Job("diloco", lambda params, lr: AnchoredAround(params, lr, scheduled))
    first = job.weights()
    with job.replica.found(configs[0]) as worker:
        job.run(worker, 24)
    assert torch.equal(job.optimizer.state[job.bare.weight]["first"], first)


class PullsWhenCalled(torch.optim.SGD):
    declared = MappingProxyType({"slow": "follow"})

    def __init__(self, params, lr):
        super().__init__(params, lr)
        for param in self.param_groups[0]["params"]:
            self.state[param]["slow"] = param.detach().clone()


@both_dilocos
def test_slow_weights_that_only_the_program_pulls_back_to_follow_each_sync(configs, scheme):
    job = Job(scheme, PullsWhenCalled)
    with job.replica.found(configs[0]) as worker:
        first = job.optimizer.state[job.bare.weight]["slow"].clone()
        job.run(worker, 24)
    assert not torch.equal(job.optimizer.state[job.bare.weight]["slow"], first)


class MadeAtOnce(torch.optim.Optimizer):
    """Only `__init__` makes its state: master weights, a reference, a moment and a count."""

    declared = MappingProxyType({"master": "follow", "first": "reference"})

    def __init__(self, params, lr, key="mean"):
        super().__init__(params, {"lr": lr})
        self.key = key
        for param in self.param_groups[0]["params"]:
            copies = {each: param.detach().clone() for each in ("master", "first")}
            self.state[param] = {**copies, key: torch.zeros_like(param), "step": 0}

    @torch.no_grad()
    def step(self):
        for param in self.params():
            state = self.state[param]
            state["step"] += 1
            mean = state[self.key].lerp_(param.grad + param - state["first"], 0.5)
            param.copy_(state["master"].sub_(self.param_groups[0]["lr"] * mean))

    def params(self):
        return self.param_groups[0]["params"]


class ByItsState(MadeAtOnce):
    def params(self):
        return list(self.state)


@both_dilocos
@pytest.mark.parametrize("kind", [MadeAtOnce, ByItsState])
def test_of_the_state_that_an_optimizer_is_made_with_only_the_master_follows(configs, scheme, kind):
    job = Job(scheme, kind)
    first = job.weights()
    with job.replica.found(configs[0]) as worker:
        state = job.run(worker, 24).optimizer.state[job.bare.weight]
        assert torch.equal(state["first"], first)
        torch.testing.assert_close(state["master"], job.weights())


class Rebinding(MadeAtOnce):
    def step(self):
        for state in self.state.values():
            state[self.key] = state[self.key].clone()
        super().step()


def stepped_once(optimizer):
    sum(each.sum() for each in optimizer.params()).backward()
    optimizer.step()
    optimizer.zero_grad()
    return optimizer


@both_dilocos
@pytest.mark.parametrize("kind", [MadeAtOnce, Rebinding])
def test_a_used_optimizer_with_copies_and_a_state_of_unknown_start_is_refused(scheme, kind):
    with pytest.raises(UnsupportedValue, match=r"'mean' begins.*before its first step"):
        Job(scheme, lambda params, lr: stepped_once(kind(params, lr)))


def test_so_is_one_whose_step_sizes_a_reset_would_zero():
    (param := nn.Parameter(torch.arange(8.0))).grad = torch.ones(8)
    (optimizer := type("Own", (torch.optim.Rprop,), {})([param])).step()
    optimizer.state[param]["master"] = param.detach().clone()
    with pytest.raises(UnsupportedValue, match="before its first step"):
        InnerOptimizer(optimizer, False, {"master": "follow"})


@both_dilocos
@pytest.mark.parametrize("kind", [MadeAtOnce, Rebinding])
def test_a_reset_of_an_optimizer_that_was_used_before_keeps_its_reference(
    configs, tmp_path, scheme, kind
):
    firsts = []

    def warmed_up(params, lr):
        optimizer = kind(params := list(params), lr, "exp_avg")
        firsts.append(params[0].detach().clone())
        return stepped_once(optimizer)

    job = Job(scheme, warmed_up)
    for _ in range(2):
        with job.replica.found(configs[0]) as worker:
            path = worker.save(tmp_path / "saved")
            job.run(worker, 4)
        swarmfill.restore(job.replica.state, path)
        state = job.optimizer.state[job.bare.weight]
        assert torch.equal(state["first"], firsts[0])
        assert not state["exp_avg"].any() and not state["step"]


def used_before(kind, gradient=1.0):
    """A third party's optimizer that has taken a step, and its parameter."""
    (param := nn.Parameter(torch.randn(8))).grad = torch.full((8,), gradient)
    (optimizer := type("Own", (kind,), {})([param])).step()
    return InnerOptimizer(optimizer, False, {}), param


@pytest.mark.parametrize("kind", [torch.optim.Rprop, torch.optim.NAdam])
def test_one_whose_state_does_not_begin_at_zero_steps_as_it_did_when_it_came(kind):
    (inner, param), moves = used_before(kind), []
    first = param.detach().clone()
    for _ in range(3):
        inner.step()
        moves.append(param.detach() - first)
        param.data.copy_(first)
        inner.reset()
    assert moves[0].all() and all(torch.equal(each, moves[0]) for each in moves)


@pytest.mark.parametrize(
    ("kind", "gradient"), [(torch.optim.Adam, 1.0), (torch.optim.RMSprop, math.nan)]
)
def test_adams_moments_and_a_state_that_came_spoiled_start_from_zero(kind, gradient):
    inner, param = used_before(kind, gradient)
    inner.step()
    inner.reset()
    assert not any(each.any() for each in inner.optimizer.state[param].values())


@pytest.mark.parametrize("slow", ["MADGRAD", 200, 256, 257, 258, 300, 10_000])
def test_a_copy_that_is_slow_to_pull_the_weights_back_is_still_one(slow):
    third, params = pytest.importorskip("pytorch_optimizer"), nn.Linear(5, 3).parameters()
    if slow == "MADGRAD":
        optimizer = third.MADGRAD(params, momentum=0.99)
    else:
        optimizer = third.Lookahead(torch.optim.SGD(params), k=slow)
    inner, weight = InnerOptimizer(optimizer, False, {}), optimizer.param_groups[0]["params"][0]
    weight.sum().backward()
    inner.step()
    assert inner.copies.following(weight)


@both_dilocos
@pytest.mark.parametrize("eps", [1e-8, 1e-6])
def test_slow_weights_in_float16_do_not_undo_a_restore(configs, tmp_path, scheme, eps):
    lookahead = pytest.importorskip("pytorch_optimizer").Lookahead
    make, options = SCHEMES[scheme]

    def build(first):
        model = nn.ParameterList([torch.full((4,), first, dtype=torch.float16)])
        inner = torch.optim.AdamW(model.parameters(), eps=eps)
        return model[0], make(model, lookahead(inner), **options)

    (_, saved), (weights, replica) = build(1.0), build(0.0)
    with saved.found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
    with replica.found(configs[0], step=swarmfill.restore(replica.state, path)) as worker:
        for _ in range(6):
            weights.sum().backward()
            worker.commit()
    assert weights.tolist() == pytest.approx([1.0] * 4, abs=0.02)


class Early(Listing):
    def __init__(self, params, lr):
        super().__init__(params, lr)
        for param in self.params:
            self.master(param)


@both_dilocos
@pytest.mark.parametrize("garbage", [0.0, math.nan])
@pytest.mark.parametrize(("waits", "uses_bias"), [(5, True), (30, True), (5, False)])
def test_slow_weights_of_an_empty_model_do_not_shrink_what_it_loads(
    configs, tmp_path, scheme, garbage, waits, uses_bias
):
    lookahead = pytest.importorskip("pytorch_optimizer").Lookahead

    def of_an_empty_model(params, lr):
        inner = torch.optim.SGD([nn.init.constant_(each, garbage) for each in params], lr)
        inner.params = list(inner.param_groups[0]["params"])
        return lookahead(inner, k=waits)

    saved, job = Job(scheme), Job(scheme, of_an_empty_model)
    with saved.replica.found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
    with job.replica.found(configs[0], step=swarmfill.restore(job.replica.state, path)) as worker:
        for _ in range(2 * waits + 2):
            (0 * (job.model(torch.ones(5)) if uses_bias else job.bare.weight).sum()).backward()
            worker.commit()
    torch.testing.assert_close(job.weights(), saved.weights(), atol=0.005, rtol=0)


@both_dilocos
@pytest.mark.parametrize("garbage", [0.0, math.nan, 1e38])
def test_copies_of_an_empty_model_do_not_wipe_what_it_loads(configs, tmp_path, scheme, garbage):
    def of_an_empty_model(params, lr):
        params = list(params)
        for param in params:
            param.detach().fill_(garbage)
        return Early(params, lr)

    with Job(scheme).replica.found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
    jobs = Job(scheme, of_an_empty_model), Job(scheme)
    for job in jobs:
        with job.replica.found(configs[0], step=swarmfill.restore(job.replica.state, path)) as w:
            job.run(w, 8)
    torch.testing.assert_close(jobs[0].weights(), jobs[1].weights(), atol=0.005, rtol=0)


def FTRL(params, lr):
    """It works the weights out from two sums, which resemble nothing."""
    return pytest.importorskip("pytorch_optimizer").FTRL(params, lr, beta=1.0)


class Aside(Master):
    def __init__(self, params, lr):
        super().__init__(params, lr)
        self.masters = [each.detach().clone() for each in self.param_groups[0]["params"]]


@both_dilocos
@pytest.mark.parametrize("optimizer", [Aside, FTRL])
def test_an_optimizer_whose_copies_no_sync_can_reach_is_refused(scheme, optimizer):
    with pytest.raises(UnsupportedValue, match=optimizer.__name__):
        Job(scheme, optimizer)


@both_dilocos
def test_decay_in_an_optimizers_moments_is_not_taken_for_a_copy(configs, scheme):
    came = pytest.importorskip("pytorch_optimizer").CAME
    job = Job(scheme, lambda params, lr: came(params, lr, weight_decay=0.1, weight_decouple=False))
    before = job.weights()
    with job.replica.found(configs[0]) as worker:
        assert (job.run(worker, 8).weights() < before).all()


def adagrad(params, lr):
    return torch.optim.Adagrad(params, lr, initial_accumulator_value=99.0)


@both_dilocos
@pytest.mark.parametrize(
    "optimizer", [torch.optim.AdamW, torch.optim.Rprop, adagrad, Lookahead, Master]
)
def test_a_roll_back_goes_on_as_a_new_process_would(configs, tmp_path, scheme, optimizer):
    def falling(optimizer):
        return lr_scheduler.ExponentialLR(optimizer, 0.9)

    old, new = (Job(scheme, optimizer, falling) for _ in range(2))
    old.optimizer.param_groups[0]["own"] = new.optimizer.param_groups[0]["own"] = 0.5
    with old.replica.found(configs[0]) as worker:
        old.run(worker, 8)
        path = worker.save(tmp_path / "saved")
        old.run(worker, 19).step(worker, 1e3)
    for job in (old, new):
        step = swarmfill.restore(job.replica.state, path)
        with job.replica.found(configs[0], step=step) as worker:
            job.run(worker, 12)
    for key in ("step", "d", "own"):
        assert old.optimizer.param_groups[0].get(key) == new.optimizer.param_groups[0].get(key)
    assert old.rate == new.rate
    torch.testing.assert_close(old.weights(), new.weights())


class Adapting(torch.optim.SGD):
    def step(self):
        self.param_groups[0]["lr"] *= 1.5
        super().step()


@both_dilocos
def test_a_reset_takes_back_a_rate_that_the_optimizer_has_adapted(configs, tmp_path, scheme):
    job = Job(scheme, Adapting)
    with job.replica.found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
        assert job.run(worker, 4).rate > 0.01
    swarmfill.restore(job.replica.state, path)
    assert job.rate == 0.01


class Counting(lr_scheduler.LinearLR):
    steps = 0

    def step(self):
        Counting.steps += 1
        super().step()


def two_schedules(optimizer, total=2000):
    cosine = lr_scheduler.CosineAnnealingLR(optimizer, total, eta_min=1e-3)
    return [cosine, Counting(optimizer, 1e-3, total_iters=20)]


@both_dilocos
@pytest.mark.parametrize("total", [2000, 3000], ids=["the same", "its own"])
def test_a_joiner_has_the_rate_of_its_schedules_without_playing_the_whole_run(
    configs, scheme, total
):
    options = {"inner_steps": 100} | ({"parts": 1} if scheme == "streaming" else {})
    founder = Job(scheme, schedule=two_schedules, **options)
    joiner, alone = (
        Job(scheme, schedule=lambda o: two_schedules(o, total), **options) for _ in "ab"
    )
    with founder.replica.found(configs[0]) as worker:
        founder.run(worker, 1200)
    Counting.steps = 0
    send(founder.replica.state, joiner.replica.state)
    assert Counting.steps < 400 if total == 2000 else Counting.steps == 1200
    alone.optimizer.step()
    for _, scheduler in itertools.product(range(1200), alone.scheduler):
        scheduler.step()
    assert joiner.rate == alone.rate


def one_cycle(optimizer):
    return lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=6, anneal_strategy="linear")


def warm_cycle(optimizer):
    phases = [lr_scheduler.ConstantLR(optimizer), one_cycle(optimizer)]
    return lr_scheduler.SequentialLR(optimizer, phases, [2])


def line(optimizer):
    return lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 6.5)


@every_scheme
@pytest.mark.parametrize("schedule", [one_cycle, warm_cycle, line])
def test_a_schedule_that_runs_out_holds_its_last_rate(configs, scheme, schedule):
    job = Job(scheme, schedule=schedule)
    with job.replica.found(configs[0]) as worker:
        last = job.run(worker, 7).rate
        assert job.run(worker, 16).rate == last > 0
    assert job.scheduler.last_epoch == 16


@every_scheme
def test_numbers_from_numpy_and_tensors_are_numbers(configs, scheme):
    job = Job(scheme, **{} if scheme == "replica" else {"inner_steps": np.int64(4)})
    with job.replica.found(configs[0]) as worker:
        for weight in [np.int64(3), torch.tensor(3), np.float32(3)] * 4:
            assert job.step(worker, loss=np.float64(2), weight=weight).used
        assert worker.loss == pytest.approx(2)


def steps_itself(config, scheme, kind):
    job = Job(scheme, kind=kind)
    with job.replica.found(config):
        before = job.weights()
        job.model(torch.ones(5)).sum().backward()
        with pytest.raises(NotReproducible, match=r"optimizer.step\(\)"):
            job.optimizer.step()
        assert torch.equal(job.weights(), before)
    job.optimizer.step()


@every_scheme
def test_a_step_in_the_loop_is_refused(configs, scheme):
    steps_itself(configs[0], scheme, "plain")


@both_dilocos
def test_a_step_in_the_loop_is_refused_on_every_rank(lab, scheme):
    lab.run(2, steps_itself, lab.config("a"), scheme, "fsdp")


@every_scheme
@pytest.mark.parametrize("told", [True, False], ids=["with the loss", "without"])
def test_bad_samples_do_not_lower_the_loss_scale_for_good(configs, scheme, told):
    scaler, data = torch.amp.GradScaler("cpu"), torch.ones(161, 5)
    data[[3, 20]] = math.nan
    job = Job(scheme, scaler=scaler, sampler=sampler_for(scheme, 161, 4, shuffle=False))
    with job.replica.found(configs[0]) as worker:
        for inputs in worker.batches(data):
            scaler.scale(loss := job.model(inputs).mean()).backward()
            worker.commit(loss if told else None)
        job.step(worker, 0.0)
    assert job.replica.sampler.skipped + job.replica.sampler.owed >= 2
    assert scaler.get_scale() >= (65536 if told else 256)


@both_dilocos
def test_a_warning_of_the_loop_is_shown_once(configs, scheme):
    job = Job(scheme, schedule=line)
    with job.replica.found(configs[0]) as worker, warnings.catch_warnings(record=True) as shown:
        warnings.simplefilter("default")
        for _ in range(3):
            warnings.warn("deprecated", FutureWarning, stacklevel=1)
            job.step(worker)
    assert [str(each.message) for each in shown] == ["deprecated"]


@both_dilocos
def test_a_loop_that_loads_its_own_batches_is_given_each_once(configs, scheme):
    job, seen = Job(scheme, sampler=(sampler := sampler_for(scheme, 50, 4))), []
    with job.replica.found(configs[0]) as worker:
        while not sampler.done:
            seen += (indices := sampler.batch(worker.rank, worker.size))
            job.step(worker) if indices else worker.commit()
    assert sorted(seen) == list(range(50))


@both_dilocos
def test_a_gradient_that_was_unscaled_and_then_dropped_leaves_no_trace(configs, scheme):
    job = Job(scheme, scaler=(scaler := torch.amp.GradScaler("cpu", 4.0)))
    with job.replica.found(configs[0]) as worker:
        for _ in range(2):
            scaler.scale(job.model(torch.ones(5)).sum()).backward()
            scaler.unscale_(job.optimizer)
            job.replica.discard(worker.core)


class Optimistic(torch.optim.Optimizer):
    def __init__(self, params, lr=0.01):
        super().__init__(params, {"lr": lr})

    @torch.no_grad()
    def step(self):
        for param in self.param_groups[0]["params"]:
            last = self.state[param].get("last", param.grad)
            param.sub_((2 * param.grad - last) * self.param_groups[0]["lr"])
            self.state[param]["last"] = param.grad


def test_an_optimizer_may_keep_a_gradient(configs):
    job, alone = Job("replica", Optimistic), Job("diloco", Optimistic)
    with job.replica.found(configs[0]) as worker:
        for factor in (1.0, 3.0, -2.0):
            job.step(worker, factor)
            (alone.model(torch.ones(5)).sum() * factor).backward()
            alone.optimizer.step()
            alone.optimizer.zero_grad()
    torch.testing.assert_close(job.weights(), alone.weights())


@every_scheme
def test_a_standby_learns_which_batch_ended_the_last_member(configs, scheme):
    job, spare = (
        Job(scheme, schedule=line, sampler=sampler_for(scheme, 40, 2, shuffle=False)) for _ in "ab"
    )
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        with pytest.raises(IndexError), job.replica.found(configs[0]) as worker:
            standby = stack.enter_context(spare.replica.standby(configs[1]))
            stack.callback(pool.submit(standby.wait).exception)
            stack.callback(standby.core.interrupt)
            for batch in worker.batches(range(40)):
                job.step(worker, [1.0][int(10 in batch)])
        wait_for(lambda: any(each.record.raised for each in spare.replica.sampler.returned()))
    assert 10 not in spare.replica.sampler.batch(0, 1)
    assert scheme != "replica" or spare.scheduler.last_epoch == worker.step == 5
    with job.replica.found(configs[0]) as worker:
        for _ in worker.batches(range(40)):
            job.step(worker)
    assert not job.replica.sampler.skipped


class WarmUp(lr_scheduler.LRScheduler):
    """It keeps the schedule that follows in an attribute, and so in its state dict."""

    def __init__(self, optimizer):
        self.after, self.lock = lr_scheduler.ExponentialLR(optimizer, 0.9), threading.Lock()
        super().__init__(optimizer)

    def step(self):
        self.last_epoch += 1
        if self.last_epoch > 2:
            self.after.step()


@both_dilocos
def test_a_scheduler_that_holds_another_goes_back_with_it(configs, tmp_path, scheme):
    job = Job(scheme, schedule=WarmUp)
    with job.replica.found(configs[0]) as worker:
        job.run(worker, 4)
        path = worker.save(tmp_path / "saved")
        rate = job.run(worker, 8).rate
    step = swarmfill.restore(job.replica.state, path)
    with job.replica.found(configs[0], step=step) as worker:
        assert job.run(worker, 8).rate == rate
    assert job.scheduler.after.optimizer is job.optimizer


RATES = [1 / (1 + step) for step in range(20_000)]


def lookup(optimizer):
    """PyTorch cannot make its state dict."""
    return lr_scheduler.LambdaLR(optimizer, RATES.__getitem__)


def late_lookup(optimizer):
    phases = [lr_scheduler.LinearLR(optimizer), lookup(optimizer)]
    return lr_scheduler.SequentialLR(optimizer, phases, [6])


class Table(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, kind=list):
        self.rates = kind(RATES)
        super().__init__(optimizer)

    def get_lr(self):
        return [float(self.rates[self.last_epoch])]


class UsedUp(Table):
    def get_lr(self):
        return [self.rates.pop(0)]


@both_dilocos
@pytest.mark.parametrize("schedule", [lookup, late_lookup, Table, UsedUp])
def test_a_schedule_that_is_a_table_goes_back_and_is_joined(configs, tmp_path, scheme, schedule):
    job, joiner, alone = (Job(scheme, schedule=schedule) for _ in range(3))
    alone.optimizer.step()
    rates = [alone.scheduler.step() or alone.rate for _ in range(12)]
    with job.replica.found(configs[0]) as worker:
        job.run(worker, 4)
        path = worker.save(tmp_path / "saved")
        job.run(worker, 600)
    for _ in range(2):
        with job.replica.found(configs[0], step=swarmfill.restore(job.replica.state, path)) as w:
            assert [job.run(w, step).rate for step in range(4, 13)] == rates[3:]
    send(job.replica.state, joiner.replica.state)
    assert joiner.rate == rates[-1]


@pytest.mark.parametrize(
    "kind", [list, tuple, np.array, torch.tensor, lambda rates: dict(enumerate(rates))]
)
def test_a_long_table_of_rates_is_neither_walked_nor_sent(monkeypatch, kind):
    monkeypatch.setattr(schedules, "_frozen", frozen := mock.Mock(wraps=schedules._frozen))
    wound = schedules.Schedules([Table(torch.optim.SGD(nn.Linear(1, 1).parameters()), kind)], 4)
    wound.wind(600)
    assert frozen.call_count < 1000 and len(wound.shared) < 4096


def test_a_joiner_that_plays_a_long_run_copies_its_table_only_twice(monkeypatch):
    wound = schedules.Schedules([Table(torch.optim.SGD(nn.Linear(1, 1).parameters()))], 4)
    monkeypatch.setattr(schedules, "_shallow", shallow := mock.Mock(wraps=schedules._shallow))
    wound.wind(10_000)
    assert shallow.call_count == 2


def test_the_only_worker_with_gradients_counts_beside_idle_ones(configs, unhurried):
    models = [nn.Linear(64, 1, dtype=torch.bfloat16) for _ in range(3)]
    replicas = [
        DiLoCo(each, torch.optim.SGD(each.parameters(), 0.1), inner_steps=1, outer=plain_outer)
        for each in models
    ]

    def loop(index, worker):
        while worker.step < 8:
            before = models[index].bias.item()
            if not index:
                sum(each.sum() for each in models[0].parameters()).backward()
            worker.commit()
        return before - models[index].bias.item()

    assert together(configs, replicas, loop)[0] > 0.01
