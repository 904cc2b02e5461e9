"""Optimizers that can step some of their parameters alone, and ones that cannot."""

import torch
from torch.optim import Optimizer

from swarmfill.torch import optim


def with_muon(muon, adamw):
    def make(params):
        matrices, rest = ([p for p in params if (p.ndim == 2) is flat] for flat in (True, False))
        return [muon(matrices, lr=0.01), adamw(rest, lr=0.01)]

    return make


class Momentum(Optimizer):
    """Counts steps in plain numbers, for its groups and its parameters, as third parties do."""

    def __init__(self, params):
        super().__init__(params, {"lr": 0.05, "k": 0})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            group["k"] += 1
            params = [param for param in group["params"] if param.grad is not None]
            factor = self.factor(group, params)
            for param in params:
                state = self.state[param]
                if not state:
                    state.update(t=0, nested=[torch.zeros(param.shape)])
                state["t"] += 1
                state["nested"][0] = state["nested"][0] * 0.9 + param.grad
                param.sub_(state["nested"][0] * (group["lr"] * factor / (state["t"] + group["k"])))

    def factor(self, group, params):
        return 1.0


class Copying(Momentum):
    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        for state in self.state.values():
            state["nested"] = [state["nested"][0].clone()]


class Deriving(Momentum):
    """Its load reads the tensors, which a rolling join has yet to fill."""

    def load_state_dict(self, state_dict):
        super().load_state_dict(state_dict)
        self.seen = self.momenta()

    def momenta(self):
        return [state["nested"][0].tolist() for state in self.state.values()]


class Normalized(Momentum):
    def factor(self, group, params):
        return 1 / (1 + sum(param.grad.abs().sum().item() for param in params))


class Prodigious(Momentum):
    """Like Prodigy, it keeps a sum over all parameters, which does not change the first steps."""

    def factor(self, group, params):
        group["sum"] = group.get("sum", 0.0) + sum((p.grad * p).sum().item() for p in params)
        return max(1.0, group["sum"] / 1e6)


class Decaying(Momentum):
    def factor(self, group, params):
        for param in group["params"]:
            param.mul_(0.99)
        return 1.0


class Strict(Momentum):
    def factor(self, group, params):
        assert len(params) == len(group["params"]), "every parameter needs a gradient"
        return 1.0


class TwoFaced(Normalized):
    """Separable on tiny parameters, and on no real model."""

    def factor(self, group, params):
        large = any(param.numel() > 1000 for param in group["params"])
        return super().factor(group, params) if large else 1.0


SEPARABLE = {
    "AdamW": lambda params: [torch.optim.AdamW(params, lr=0.01, amsgrad=True)],
    "fused": lambda params: [torch.optim.AdamW(params, lr=torch.tensor(0.01), fused=True)],
    "foreach": lambda params: [torch.optim.NAdam(params, lr=0.01, foreach=True)],
    "SGD": lambda params: [torch.optim.SGD(params, lr=0.01, momentum=0.9, weight_decay=0.01)],
    "Adafactor": lambda params: [torch.optim.Adafactor(params)],
    "Muon": with_muon(torch.optim.Muon, torch.optim.AdamW),
    "portable": with_muon(optim.Muon, optim.AdamW),
    "counters": lambda params: [Momentum(params)],
    "copying": lambda params: [Copying(params)],
}
