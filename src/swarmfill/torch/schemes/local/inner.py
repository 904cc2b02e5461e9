"""The optimizers, schedulers and scaler with which a DiLoCo worker trains between syncs."""

from __future__ import annotations

import contextlib
import itertools
import logging
import math
import statistics
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.utils import _pytree as pytree

from swarmfill.errors import ConfigError
from swarmfill.torch.compat import stepping
from swarmfill.torch.compat.wrappers import bare, within
from swarmfill.torch.member import named, require_clip_norm
from swarmfill.torch.schemes.gradients import GradientWatch
from swarmfill.torch.schemes.local.checksum import Checksum
from swarmfill.torch.schemes.local.copies import reference_digests, require_meanings
from swarmfill.torch.schemes.local.kept_still import kept_still
from swarmfill.torch.schemes.local.known_optimizers import Meaning
from swarmfill.torch.schemes.local.live import mute_gradients
from swarmfill.torch.schemes.local.optimizer import InnerOptimizer
from swarmfill.torch.schemes.local.recipes import RecipeReader
from swarmfill.torch.schemes.local.schedules import Schedules
from swarmfill.torch.schemes.local.ties import twins_among
from swarmfill.torch.schemes.scaling import expects_overflow, undo_backoffs, unscale, update_scale
from swarmfill.torch.state.finite import all_finite, norm_of
from swarmfill.torch.state.sharding import local, speaks_for
from swarmfill.torch.state.weights import Weights

log = logging.getLogger(__name__)

_MOST_GIVEN = 16


class _Measured(NamedTuple):
    gradients: list[torch.Tensor]
    """This rank's rows."""
    norm: torch.Tensor
    """Of those that it speaks for. Nobody has waited for it yet."""


class Inner:
    """The inner training. All of it is local, so it may be of any kind on any hardware."""

    def __init__(
        self,
        weights: Weights,
        optimizer: Optimizer | Sequence[Optimizer],
        scheduler: LRScheduler | Sequence[LRScheduler] | None,
        scaler: GradScaler | None,
        clip_norm: float | None,
        inner_steps: int,
        weight_copies: Mapping[str, Meaning] | None,
        streams: bool = False,
    ) -> None:
        optimizer, scheduler, scaler = bare(optimizer, scheduler, scaler)
        self._optimizers = list(named("optimizer", optimizer, Optimizer).values())
        schedulers = list(named("scheduler", scheduler, LRScheduler).values())
        if any(isinstance(each, ReduceLROnPlateau) for each in schedulers):
            raise ConfigError("DiLoCo needs a scheduler that depends on the step alone")
        self.scaler = scaler if scaler and scaler.is_enabled() else None
        self._clip_norm = require_clip_norm(clip_norm)
        self.stepped = self._trained(weights)
        """The parameters that get gradients."""
        self._names, self._held = weights.names, set(map(id, self._params_held()))
        self.twins = twins = twins_among(weights.replicated, self.stepped) if streams else {}
        moved = {twins.get(name, name) for name in self.stepped}
        self.params = {name: each for name, each in weights.replicated.items() if name in moved}
        """The values that they move. Of `twins`, which share their memory, only the first."""
        self._twins = [(self.params[twins[n]], p) for n, p in self.stepped.items() if n in twins]
        groups = (group for each in self._optimizers for group in each.param_groups)
        self.decayed = {
            weights.names[id(p)]
            for group in groups
            if group.get("weight_decay")
            for p in group["params"]
        }
        states = [list(each.state.values()) for each in self._optimizers]
        if any(torch.is_tensor(leaf) and leaf.is_meta for leaf in pytree.tree_leaves(states)):
            raise ConfigError(
                "The inner optimizer's state is on the meta device, and no join fills it. Call "
                "to_empty() on the model before making this optimizer."
            )
        self._watch = GradientWatch()
        declared = require_meanings(weight_copies)
        self._own = [InnerOptimizer(each, bool(schedulers), declared) for each in self._optimizers]
        self.references = reference_digests([each.copies for each in self._own], declared)
        """Settings that every worker must share, since no join or restore sets a reference."""
        firsts = {id(param): twins.get(name, name) for name, param in self.stepped.items()}
        self.recipes = RecipeReader(self._optimizers, schedulers, firsts)
        self._schedules = Schedules(schedulers, inner_steps)
        self.require_unstepped = self._schedules.require_unstepped
        self._stepping = self._stepped = False
        self._step_all: Callable[[], object] | None = None
        self._norm, self._had_gradient = 0.0, False
        self._rates: set[float] = set()
        self._is_by_recipe = False
        self._marked: list[Checksum] = []
        self._given: deque[Checksum] = deque(maxlen=_MOST_GIVEN)
        self.total: Callable[[float], float] = float
        """Adds up a number over the worker's ranks."""
        self.speaker: int | None = None
        self._speaks: list[bool] = []
        self._measured: _Measured | None = None
        self.keep_scale()

    def step(
        self,
        step: int,
        scheduled: int,
        name: str,
        group_is_idle: bool,
        backs_off: bool,
        muted: Sequence[Sequence[int]],
    ) -> bool:
        """Takes one inner step. If the gradient is not finite, it skips that and returns False.

        `scheduled` is its place in the schedule. The gradient is dropped in the `muted` ranges of
        the parameters' values, laid end to end. A skipped step lowers the loss scale only if
        `backs_off`.
        """
        self._watch.check(self.stepped, group_is_idle)
        (gradients, own_norm), self._measured = self._measured or self._measure(), None
        self.wind_schedulers(scheduled)
        scaler = self.scaler
        if not gradients:
            self._norm, self._had_gradient = 0.0, False
            return True
        self._norm = math.sqrt(self.total((own := float(own_norm)) * own))
        self._had_gradient = self._norm != 0
        if finite := math.isfinite(self._norm) or self.agree(all_finite(gradients)):
            if self._clip_norm:
                _clip(gradients, self._norm, self._clip_norm)
            with self._muting(muted) if muted else contextlib.nullcontext():
                self._step_optimizers()
        else:
            log.log(
                logging.DEBUG if backs_off and expects_overflow(scaler) else logging.WARNING,
                "Skipped step %d on %s: the gradient is not finite.",
                *(step + 1, name),
            )
        update_scale(scaler, finite or not backs_off, gradients[0].device)
        return finite

    def step_by(self, step: Callable[[], object] | None) -> None:
        """From now on, that function steps all the optimizers."""
        self._step_all = step

    def agree(self, holds: bool) -> bool:
        """Whether a condition holds on all of the worker's ranks."""
        return not self.total(float(not holds))

    @contextlib.contextmanager
    def measuring(self) -> Iterator[None]:
        """Spans a commit. It does what it can while a GPU is still in the backward pass.

        Only `step` may unscale the gradients, or refuse them.
        """
        with contextlib.suppress(ConfigError):
            self._measured = None if self.scaler else self._measure()
        try:
            yield
        finally:
            self._measured = None

    def _measure(self) -> _Measured:
        """Each value counts on one rank, so the whole norm needs no collective, on any meshes."""
        self._require_same_trained()
        params = self.stepped.values()
        self._speaks = self._speaks or [speaks_for(each, self.speaker) for each in params]
        given = [each.grad is not None for each in params]
        if any(given):
            unscale(self.scaler, self._optimizers)
        gradients = [local(each.grad) for each in itertools.compress(params, given)]
        speaks = itertools.compress(self._speaks, given)
        return _Measured(gradients, norm_of(itertools.compress(gradients, speaks)))

    def gradient_norm(self) -> float:
        """Of the last step, before any clipping."""
        return self._norm

    def highest_rate(self) -> float:
        """Of the last step's."""
        return max(self._rates, default=0.0)

    def adaptive_rate(self) -> tuple[float, bool]:
        """One figure for the last step's rates, or 0 if no optimizer keeps more than a momentum.

        With it comes whether this worker's recipe accounts for them.
        """
        rates = [rate for rate in self._rates if 0 < rate < math.inf]
        adapts = rates and any(each.adapts for each in self._own)
        return statistics.geometric_mean(rates) if adapts else 0.0, self._is_by_recipe

    def had_gradient(self) -> bool:
        """Whether the last step's was not all zeros."""
        return self._had_gradient

    def zero_grad(self) -> None:
        self._watch.take(self.stepped)
        unscale(self.scaler, ())  # The loop may have unscaled a gradient that was then dropped.
        for optimizer in self._optimizers:
            optimizer.zero_grad()

    def wind_schedulers(self, step: int) -> None:
        """Brings the schedulers to `step`. It ends every commit, so it also drops old checksums."""
        self._marked.clear()
        self._given.clear()
        for each in self._own:
            each.undoing.after_writes()
        self._schedules.wind(step)

    def scheduled_step(self) -> int:
        return self._schedules.step

    def shared_schedules(self) -> bytes:
        return self._schedules.shared

    def undo_backoffs(self, count: int) -> None:
        undo_backoffs(self.scaler, count)

    def keep_scale(self) -> None:
        """Takes the scaler's present state as good."""
        self._good_scale = self.scaler.state_dict() if self.scaler else {}

    def reset_if_spoiled(self, reads_weights: bool = True) -> bool:
        """Resets the optimizer if it or the weights are not finite, and returns whether it did."""
        weights = list(self.params.values()) if reads_weights else []
        states = [list(layer.state.values()) for each in self._optimizers for layer in within(each)]
        if self.agree(all_finite([*weights, *pytree.tree_leaves(states)])):
            return False
        log.warning("Reset the inner optimizer: it or the weights were not finite.")
        self.reset()
        if self.scaler:  # It has backed off at every step since.
            self.scaler.load_state_dict(self._good_scale)
        return True

    def reset(self) -> None:
        """Resets the optimizers, and sets their own copies of the weights to the model's."""
        for each in self._own:
            each.reset()
        self._stepped = False

    def load(self, step: int, schedules: bytes) -> None:
        """The model has been given the weights of this step, which may be an earlier one.

        What the program has put in an optimizer that has yet to step here is left to it.
        """
        if self._stepped:
            self.reset()
        for each in self._own:
            each.take_weights()
        self._schedules.load(step, schedules)

    def mark_given(self, weights: Iterable[torch.Tensor]) -> None:
        """The program has been given these weights of the group's, in the parameters' order.

        It may load them next, so the worker's own are marked now.
        """
        self._mark_weights()
        self._given.append(Checksum(weights))

    def _mark_weights(self) -> None:
        """Records the worker's own weights, for a second `found`. This reads all of them."""
        if not self._marked:
            self._marked.append(Checksum(self.params.values()))

    def checksums(self) -> tuple[list[Checksum], deque[Checksum]]:
        """Of the weights that are marked, and of those that were given. Both stay up to date."""
        return self._marked, self._given

    def has_marked(self) -> bool:
        """Whether the model still has the weights with which the worker stopped training."""
        return self._has(self._marked)

    def has_given(self) -> bool:
        """Whether the model has weights that `synced()` has given since the last commit."""
        return self._has(self._given)

    def _has(self, known: Iterable[Checksum]) -> bool:
        return self.agree(any(map(Checksum(self.params.values()).matches, list(known))))

    def copies(self, param: torch.Tensor) -> list[torch.Tensor]:
        """This rank's rows of the optimizers' own copies of a parameter that a sync will write."""
        same = [param, *(twin for first, twin in self._twins if first is param)]
        for each, one in itertools.product(self._own, same):
            each.undoing.before_write(one)
        return [copy for each in self._own for one in same for copy in each.copies.following(one)]

    def begin_write(self) -> None:
        """Between this and `end_write`, the parameters are written, and their copies follow."""
        for param in self.params.values():
            for each in self.copies(param):
                each.sub_(local(param).to(each.device))

    def end_write(self) -> None:
        for param in self.params.values():
            for each in self.copies(param):
                each.add_(local(param).to(each.device))

    @contextlib.contextmanager
    def guarded(self) -> Iterator[None]:
        """Spans a worker's life, in which only `step` may step the optimizers."""

        def check(*_: object) -> None:
            if not self._stepping:
                stepping.refuse_own_step()

        with contextlib.ExitStack() as hooks:
            for optimizer in self._optimizers:
                # Some wrappers are `Optimizer`s that never ran its `__init__`.
                if hasattr(optimizer, "_optimizer_step_pre_hooks"):
                    hooks.enter_context(optimizer.register_step_pre_hook(check))
            try:
                yield
            finally:
                with contextlib.suppress(
                    RuntimeError
                ):  # A failed device must not stop the leaving.
                    self._mark_weights()

    def _step_optimizers(self) -> None:
        # After the step, reading a rate that is a tensor would wait for the device.
        rates = [rate for each in self._own for rate in each.rates]
        self._rates, self._is_by_recipe = set(rates), self.recipes.covers(rates)
        self._stepping = self._stepped = True
        try:
            if self._step_all:
                with contextlib.ExitStack() as steps:
                    for each in self._own:
                        steps.enter_context(each.stepping())
                    self._step_all()
            else:
                for each in self._own:
                    each.step()
        finally:
            self._stepping = False

    @contextlib.contextmanager
    def _muting(self, muted: Sequence[Sequence[int]]) -> Iterator[None]:
        params = list(self.params.values())
        gradients = {id(each): each.grad for each in (*params, *self.stepped.values())}
        twins = (
            [twin if each is first else each for each in params] for first, twin in self._twins
        )
        with contextlib.ExitStack() as stack:
            for laid_out in (layouts := [params, *twins]):
                mute_gradients(laid_out, muted)
            for laid_out in layouts:
                stack.enter_context(kept_still(self._optimizers, laid_out, muted, gradients))
            yield

    def _params_held(self) -> list[torch.Tensor]:
        return [param for each in self._optimizers for param in stepping.params_of(each)]

    def _require_same_trained(self) -> None:
        """The optimizer would step any other parameter too, which no sync would ever send."""
        for param in self._params_held():
            name, is_new = self._names.get(id(param), "a tensor"), id(param) not in self._held
            if is_new or (param.grad is not None and name not in self.stepped):
                now, then = (
                    ("is in the optimizer", "not") if is_new else ("has a gradient", "frozen")
                )
                raise ConfigError(
                    f"{name!r} {now}, but was {then} when the adapter was made, and DiLoCo cannot "
                    "change its trained parameters. Nothing was committed. To train a layer only "
                    "later, give it to the optimizer from the start, and freeze it after making "
                    "the adapter."
                )

    def _trained(self, weights: Weights) -> dict[str, torch.Tensor]:
        optimized = set(map(id, self._params_held()))
        if not optimized <= weights.names.keys():
            raise ConfigError("DiLoCo's inner optimizer may hold only the model's own parameters")
        trained = {
            n: p for n, p in weights.replicated.items() if id(p) in optimized and p.requires_grad
        }
        for name, param in trained.items():
            if not param.is_floating_point():
                raise ConfigError(f"DiLoCo cannot train {name!r}, which is {param.dtype}")
        return trained


def _clip(gradients: Sequence[torch.Tensor], norm: float, most: float) -> None:
    """As `clip_grad_norm_` does, in float32. Most steps need no pass over the gradients."""
    factor = float(most / (torch.tensor(norm, dtype=torch.float32, device="cpu") + 1e-6))
    if factor < 1:
        torch._foreach_mul_(list(gradients), factor)
