"""A one-layer job under each scheme, and optimizers that keep copies of the weights."""

from collections import OrderedDict, defaultdict
from types import MappingProxyType

import pytest
import torch
from torch import nn

from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo, optim
from tests.torch.nodes import spread, whole


def plain_outer(params):
    return optim.SGD(params, lr=0.5)


SCHEMES = {
    "replica": (Replica, {}),
    "diloco": (DiLoCo, {"inner_steps": 4, "outer": plain_outer}),
    "streaming": (
        StreamingDiLoCo,
        {"inner_steps": 4, "overlap": 0, "outer_rate": 0.5, "outer_momentum": 0},
    ),
}
every_scheme = pytest.mark.parametrize("scheme", SCHEMES)
both_dilocos = pytest.mark.parametrize("scheme", ["diloco", "streaming"])


class Master(torch.optim.Optimizer):
    """Steps its own copy, and writes that to the parameter."""

    declared = MappingProxyType({"master": "follow"})

    def __init__(self, params, lr=0.01):
        super().__init__(params, {"lr": lr})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            group["step"] = group.get("step", 0) + 1
            for param in group["params"]:
                param.copy_(self.master(param).sub_(group["lr"] * param.grad))
            if group["step"] > 15:  # As Prodigy's estimate does, it changes only after a while.
                group["d"] = 2.0

    def master(self, param):
        return self.state[param].setdefault("master", param.detach().clone())


class Lookahead(torch.optim.Optimizer):
    declared = MappingProxyType({"slow": "follow"})

    def __init__(self, params, lr=0.01):
        self.inner, self.defaults = torch.optim.SGD(params, lr, momentum=0.5), {}
        self.param_groups, self.state = self.inner.param_groups, defaultdict(dict)
        self._optimizer_step_pre_hooks = OrderedDict()
        self._optimizer_step_post_hooks = OrderedDict()
        self._patch_step_function()
        self.copy()

    def copy(self):
        for param in (each for group in self.param_groups for each in group["params"]):
            self.state[param].setdefault("slow", param.detach().clone())

    def add_param_group(self, group):
        self.inner.add_param_group(group)
        self.copy()

    @torch.no_grad()
    def step(self):
        self.inner.step()
        for param, state in self.state.items():
            param.copy_(state["slow"].lerp_(param, 0.5))


class Job:
    def __init__(self, scheme, optimizer=torch.optim.SGD, schedule=None, kind="plain", **options):
        torch.manual_seed(options.pop("seed", 0))
        self.bare = nn.Linear(5, 3)
        self.bare.block = {}
        self.model = spread(self.bare, kind)
        self.optimizer = optimizer(self.model.parameters(), lr=0.01)
        make, own = SCHEMES[scheme]
        self.scheduler = schedule and schedule(self.optimizer)
        if scheme != "replica":
            own = {**own, "weight_copies": getattr(self.optimizer, "declared", None)}
        self.replica = make(self.model, self.optimizer, self.scheduler, **own | options)

    def step(self, worker, factor=1.0, **given):
        (self.model(torch.ones(5)).sum() * factor).backward()
        return worker.commit(**given)

    def run(self, worker, total):
        while worker.step < total:
            self.step(worker)
        return self

    @property
    def rate(self):
        return self.optimizer.param_groups[0]["lr"]

    def weights(self):
        return torch.tensor(whole(self.bare.weight))


class Anchored(torch.optim.Optimizer):
    """It decays towards the first weights, as L2-SP does."""

    declared = MappingProxyType({"first": "ignore"})

    def __init__(self, params, lr, pull=1.0, warm_up=0, renewal=0):
        settings = {"lr": lr, "pull": pull, "warm_up": warm_up, "renewal": renewal, "step": 0}
        super().__init__(params, settings)

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            group["step"] += 1
            pull = group["pull"] * (group["step"] > group["warm_up"])
            for param in group["params"]:
                first = self.state[param].setdefault("first", param.detach().clone())
                if group["renewal"] and not group["step"] % group["renewal"]:
                    first.copy_(param)
                param.sub_(group["lr"] * (param.grad + pull * (param - first)))


class Averaging(torch.optim.SGD):
    def __init__(self, model, form):
        super().__init__(model.parameters(), 0.01)
        self.model, self.form = model, form
        self.average = {key: each.detach().clone() for key, each in self.live().items()}

    def live(self):
        if self.form == "state dict":
            return self.model.state_dict()
        layers = list(self.model) if self.form == "layers" else self.model.children()
        return dict(enumerate(each for layer in layers for each in layer.parameters()))

    @torch.no_grad()
    def step(self):
        super().step()
        live = self.live()
        for key, each in self.average.items():
            if each.is_floating_point():
                each.lerp_(live[key], 0.001)


class CallsBack(torch.optim.SGD):
    def __init__(self, params, after):
        super().__init__(params, 0.01)
        self.after = after

    @torch.no_grad()
    def step(self):
        super().step()
        self.after(self.param_groups[0]["lr"])
