"""The optimizers, schedulers and scaler with which a DiLoCo worker trains between syncs."""

from __future__ import annotations

import logging
import warnings
from collections.abc import Callable, Sequence

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.utils import _pytree as pytree

from swarmfill.errors import ConfigError
from swarmfill.torch.finite import all_finite
from swarmfill.torch.gradients import GradientWatch
from swarmfill.torch.member import named, require_clip_norm
from swarmfill.torch.scaling import expects_overflow, unscale, update_scale
from swarmfill.torch.streaming.live import mute_gradients
from swarmfill.torch.weights import Weights
from swarmfill.torch.wrappers import bare

log = logging.getLogger(__name__)


class Inner:
    """All of it is local, so it may be of any kind on any hardware."""

    def __init__(
        self,
        weights: Weights,
        optimizer: Optimizer | Sequence[Optimizer],
        scheduler: LRScheduler | Sequence[LRScheduler] | None,
        scaler: GradScaler | None,
        clip_norm: float | None,
    ) -> None:
        optimizer, scheduler, scaler = bare(optimizer, scheduler, scaler)
        self._optimizers = list(named("optimizer", optimizer, Optimizer).values())
        self._schedulers = list(named("scheduler", scheduler, LRScheduler).values())
        if any(isinstance(each, ReduceLROnPlateau) for each in self._schedulers):
            raise ConfigError("DiLoCo needs a scheduler that depends on the step alone")
        self.scaler = scaler if scaler and scaler.is_enabled() else None
        self._lazy = [not optimizer.state for optimizer in self._optimizers]
        """Whether it makes its state in its first step. Adagrad has it from the start."""
        self._clip_norm = require_clip_norm(clip_norm)
        self.params = self._trained(weights)
        states = [list(each.state.values()) for each in self._optimizers]
        if any(torch.is_tensor(leaf) and leaf.is_meta for leaf in pytree.tree_leaves(states)):
            raise ConfigError(
                "The inner optimizer's state is on the meta device, and no join fills it. Call "
                "to_empty() on the model before making this optimizer."
            )
        self._watch = GradientWatch()
        self._scheduled = 0
        self.agree: Callable[[bool], bool] = bool
        """Whether a verdict holds on all of the worker's ranks."""
        self.keep_scale()

    def step(
        self, step: int, name: str, group_is_idle: bool, muted: Sequence[Sequence[int]] = ()
    ) -> bool:
        """False if the gradient is not finite. The weights and the optimizer never see that one.

        It does not count in the `muted` ranges of the parameters' values, laid end to end.
        """
        self._watch.check(self.params, group_is_idle)
        self.wind_schedulers(step)
        scaler = self.scaler
        gradients = [param.grad for param in self.params.values() if param.grad is not None]
        if not gradients:
            return True
        unscale(scaler, self._optimizers)
        if finite := self.agree(all_finite(gradients)):
            if self._clip_norm:
                torch.nn.utils.clip_grad_norm_(self.params.values(), self._clip_norm)
            if muted:
                mute_gradients(self.params.values(), muted)
            for optimizer in self._optimizers:
                optimizer.step()
        else:
            log.log(
                logging.DEBUG if expects_overflow(scaler) else logging.WARNING,
                "Skipped step %d on %s: the gradient is not finite.",
                *(step + 1, name),
            )
        update_scale(scaler, finite, gradients[0].device)
        return finite

    def zero_grad(self) -> None:
        self._watch.take(self.params)
        for optimizer in self._optimizers:
            optimizer.zero_grad()

    def wind_schedulers(self, step: int) -> None:
        with warnings.catch_warnings(action="ignore"):  # "called before optimizer.step()"
            for scheduler in self._schedulers:
                for _ in range(getattr(scheduler, "last_epoch", self._scheduled), step):
                    scheduler.step()
        self._scheduled = max(self._scheduled, step)

    def keep_scale(self) -> None:
        """Takes the scaler's present state as good."""
        self._good_scale = self.scaler.state_dict() if self.scaler else {}

    def reset_if_spoiled(self) -> bool:
        """A finite gradient can still overflow the optimizer, which would spoil every round."""
        states = [list(optimizer.state.values()) for optimizer in self._optimizers]
        if self.agree(all_finite([*self.params.values(), *pytree.tree_leaves(states)])):
            return False
        log.warning("Reset the inner optimizer: it or the weights were not finite.")
        self.reset()
        if self.scaler:  # It has backed off at every step since.
            self.scaler.load_state_dict(self._good_scale)
        return True

    def reset(self) -> None:
        for optimizer, lazy in zip(self._optimizers, self._lazy, strict=True):
            if lazy:
                optimizer.state.clear()
            for value in pytree.tree_leaves(list(optimizer.state.values())):
                if isinstance(value, torch.Tensor):
                    value.zero_()

    def _trained(self, weights: Weights) -> dict[str, torch.Tensor]:
        groups = [group for each in self._optimizers for group in each.param_groups]
        optimized = {id(param) for group in groups for param in group["params"]}
        if not optimized <= weights.names.keys():
            raise ConfigError("DiLoCo's inner optimizer may hold only the model's own parameters")
        trained = {
            n: p for n, p in weights.replicated.items() if id(p) in optimized and p.requires_grad
        }
        for name, param in trained.items():
            if not param.is_floating_point():
                raise ConfigError(f"DiLoCo cannot train {name!r}, which is {param.dtype}")
        return trained
