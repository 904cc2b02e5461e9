"""AdamW, SGD and Muon whose steps give the same bits on every machine.

They follow PyTorch's formulas and defaults. Their state is float32 whatever the parameter's dtype.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.optim.optimizer import ParamsT

from swarmfill.errors import ConfigError
from swarmfill.torch import portable
from swarmfill.torch.state.sharding import is_sharded, local, rows_in

Group = dict[str, Any]

_PIECE_VALUES = 1 << 19
"""A step makes a dozen passes over its tensors; pieces of this size stay in the CPU's cache."""
_DTYPES = (torch.float32, torch.bfloat16, torch.float16)
_MOMENTS = ("exp_avg", "exp_avg_sq", "momentum_buffer")


class Portable(torch.optim.Optimizer):
    _elementwise = True

    def __init__(self, params: ParamsT, **defaults: Any) -> None:
        for name, value in defaults.items():
            if isinstance(value, int | float) and not 0 <= value < math.inf:
                raise ConfigError(f"{name} must be finite and at least 0, not {value}")
        super().__init__(params, defaults)

    def step(self, closure: Callable[[], float] | None = None) -> float | None:  # type: ignore[override]
        loss = closure() if closure else None
        with torch.no_grad():
            for group in self.param_groups:
                for param in group["params"]:
                    if param.grad is not None:
                        if param.dtype not in _DTYPES or param.grad.is_sparse:
                            raise ConfigError("a portable step needs dense fp32, bf16 or fp16")
                        self._step_one(param, group)
        return loss

    def _step_one(self, param: Any, group: Group) -> None:
        """Steps one parameter. Under DiLoCo with FSDP2, each rank has only some of its rows."""
        gathers = is_sharded(param) and not self._elementwise
        values, grad = (
            (t.full_tensor() if gathers else local(t)).float() for t in (param, param.grad)
        )
        self._update(values, grad, self.state[param], group)
        if gathers or param.dtype is not torch.float32:
            local(param).copy_(rows_in(values, param) if gathers else values)

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Keeps the state in float32, where the base class would round it to the parameter's."""
        super().load_state_dict({**state_dict, "state": {}})
        saved = (index for group in state_dict["param_groups"] for index in group["params"])
        params = (param for group in self.param_groups for param in group["params"])
        for index, param in zip(saved, params, strict=True):
            for key, value in state_dict["state"].get(index, {}).items():
                moved = value.to(param.device) if isinstance(value, torch.Tensor) else value
                self.state[param][key] = moved

    def convert_state(self) -> None:
        """Converts the state left by PyTorch's optimizer of the same name to this one's form."""
        for state in self.state.values():
            for key, value in list(state.items()):
                if key == "step":
                    state[key] = int(value)
                elif key in _MOMENTS and value is not None:
                    state[key] = value.float()
                else:
                    del state[key]

    def _update(self, param: torch.Tensor, grad: torch.Tensor, state: Group, group: Group) -> None:
        raise NotImplementedError


class AdamW(Portable):
    def __init__(
        self,
        params: ParamsT,
        lr: float = 1e-3,
        betas: tuple[float, float] = (0.9, 0.999),
        eps: float = 1e-8,
        weight_decay: float = 1e-2,
    ) -> None:
        if not all(0 <= beta < 1 for beta in betas):
            raise ConfigError(f"betas must be at least 0 and under 1, not {betas}")
        super().__init__(params, lr=lr, betas=betas, eps=eps, weight_decay=weight_decay)

    def _update(self, param: torch.Tensor, grad: torch.Tensor, state: Group, group: Group) -> None:
        if not state:
            state.update(
                step=0, exp_avg=torch.zeros_like(param), exp_avg_sq=torch.zeros_like(param)
            )
        state["step"] = step = int(state["step"]) + 1
        rate, (beta1, beta2) = float(group["lr"]), group["betas"]
        root = math.sqrt(1 - portable.power(beta2, step))
        size = rate * root / (1 - portable.power(beta1, step))
        for values, g, mean, square in _pieces(param, grad, state["exp_avg"], state["exp_avg_sq"]):
            work = g * (1 - beta1)
            mean.mul_(beta1).add_(work)
            square.mul_(beta2).add_(torch.mul(g, g, out=work).mul_(1 - beta2))
            portable.sqrt_(work.copy_(square)).add_(group["eps"] * root)
            _descend(values, torch.div(mean, work, out=work).mul_(size), rate, group)


class SGD(Portable):
    def __init__(
        self,
        params: ParamsT,
        lr: float = 1e-3,
        momentum: float = 0.0,
        weight_decay: float = 0.0,
        nesterov: bool = False,
    ) -> None:
        super().__init__(
            params, lr=lr, momentum=momentum, weight_decay=weight_decay, nesterov=nesterov
        )

    def _update(self, param: torch.Tensor, grad: torch.Tensor, state: Group, group: Group) -> None:
        momentum = group["momentum"]
        if momentum and not state:
            state["momentum_buffer"] = torch.zeros_like(param)
        for values, g, *buffers in _pieces(param, grad, *state.values()):
            if group["weight_decay"]:
                g = (values * group["weight_decay"]).add_(g)
            for buffer in buffers:
                buffer.mul_(momentum).add_(g)
                g = (buffer * momentum).add_(g) if group["nesterov"] else buffer
            values.sub_(g * float(group["lr"]))


class Muon(Portable):
    _elementwise = False

    def __init__(
        self,
        params: ParamsT,
        lr: float = 1e-3,
        weight_decay: float = 0.1,
        momentum: float = 0.95,
        ns_steps: int = 5,
    ) -> None:
        super().__init__(
            params, lr=lr, weight_decay=weight_decay, momentum=momentum, ns_steps=ns_steps
        )
        if any(param.ndim != 2 for group in self.param_groups for param in group["params"]):
            raise ConfigError("Muon takes only matrices; give the other parameters to AdamW")

    def _update(self, param: torch.Tensor, grad: torch.Tensor, state: Group, group: Group) -> None:
        if not state:
            state["momentum_buffer"] = torch.zeros_like(param)
        rate, momentum = float(group["lr"]), group["momentum"]
        fresh = grad * (1 - momentum)
        buffer = state["momentum_buffer"].mul_(momentum).add_(fresh)
        update = _orthogonalize(fresh.add_(buffer * momentum), group["ns_steps"])
        rows, columns = param.shape
        _descend(param, update.mul_(rate * math.sqrt(max(1, rows / columns))), rate, group)


def _orthogonalize(matrix: torch.Tensor, steps: int) -> torch.Tensor:
    """The quintic Newton-Schulz iteration, with the coefficients of `torch.optim.Muon`."""
    tall = matrix.shape[0] > matrix.shape[1]
    x = (matrix.T if tall else matrix) * (1 / max(portable.norm(matrix), 1e-7))
    for _ in range(steps):
        gram = portable.matmul(x, x.T)
        polynomial = portable.matmul(gram, gram).mul_(2.0315).add_(gram.mul_(-4.7750))
        x = portable.matmul(polynomial, x).add_(x.mul_(3.4445))
    return x.T if tall else x


def _descend(values: torch.Tensor, change: torch.Tensor, rate: float, group: Group) -> None:
    if group["weight_decay"]:
        values.mul_(1 - rate * group["weight_decay"])
    values.sub_(change)


def _pieces(*tensors: torch.Tensor) -> Iterator[tuple[torch.Tensor, ...]]:
    first = tensors[0]
    if first.is_cpu and first.numel() > _PIECE_VALUES and all(t.is_contiguous() for t in tensors):
        return zip(*(torch.split(t.view(-1), _PIECE_VALUES) for t in tensors), strict=True)
    return iter([tensors])
