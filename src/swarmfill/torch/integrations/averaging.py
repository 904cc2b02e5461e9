"""Makes the average of Lightning's `WeightAveraging` callbacks a part of the group's state."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable
from typing import Any

from lightning.pytorch import callbacks

from swarmfill.errors import ConfigError
from swarmfill.torch.integrations.group import Group

_HOOKS = {"on_train_batch_end": "step_idx", "on_train_epoch_end": "epoch_idx"}


class Averaging:
    def __init__(self, trainer: Any, group: Group) -> None:
        self._module, self._group = trainer.lightning_module, group
        kind = getattr(callbacks, "WeightAveraging", ())
        self._callbacks: list[Any] = [each for each in trainer.callbacks if isinstance(each, kind)]
        own = [each for each in self._callbacks if group.size == 1 and _own_hooks(each)]
        if own and not group.founds:
            raise ConfigError(
                f"{type(own[0]).__name__} has its own {_own_hooks(own[0])[0]}, so the founder of a "
                "run of size 1 keeps that average by itself, and nobody can join. Nothing was "
                "started. Decide in should_update, and move the rest to another callback."
            )
        self._rules = [(each, each.should_update) for each in self._callbacks if each not in own]
        """The callbacks whose average is the group's."""
        self._undo, self._pause = contextlib.ExitStack(), contextlib.ExitStack()
        self._swapped: list[Callable[[Any], None]] = []
        """The `_swap_models` of each callback whose average is in the model."""
        self._updated: dict[tuple[int, str], int] = {}
        """By a callback's `id` and the kind of index: that of the group's last update."""
        self._asked = False
        self._show_latest: Callable[[], None] = lambda: None

    def options(self) -> dict[str, Any]:
        """For `Replica`."""
        if not self._rules:
            return {}
        ours = {f"average{at}": each._average_model for at, (each, _) in enumerate(self._rules)}
        extra = {**(self._group.options.get("extra") or {}), **ours}
        return {"extra": extra, "after_step": self._after_step}

    def take_over(self, leave: Callable[[], object]) -> None:
        """Until they `leave`, callbacks change the average and the weights only to validate."""
        for each in self._callbacks:
            rule = next((rule for shared, rule in self._rules if shared is each), None)
            own: dict[str, Any] = {
                "_swap_models": functools.partial(self._swap, each._swap_models),
                "_copy_average_to_current": functools.partial(
                    self._end, leave, each._copy_average_to_current
                ),
            }
            if rule:
                own["should_update"] = functools.partial(self._should_update, leave, rule)
                for hook in _own_hooks(each):
                    own[hook] = functools.partial(self._watch, each, hook)
            for name, method in own.items():
                setattr(each, name, method)
                self._undo.callback(delattr, each, name)

    def swap_back(self) -> None:
        """An exception may have ended a validation."""
        while self._swapped:
            self._swap(self._swapped[-1], self._module)

    def hand_back(self) -> None:
        self._undo.close()

    def _swap(self, swap_models: Callable[[Any], None], model: Any) -> None:
        """Lightning exchanges the values in place, so nobody may read the state meanwhile."""
        if not self._swapped and self._group.running:
            self._pause.enter_context(self._group.worker.core.controls.serving_paused())
        swap_models(model)
        if swap_models in self._swapped:
            self._swapped.remove(swap_models)
        else:
            self._swapped.append(swap_models)
        if not self._swapped:
            self._pause.close()

    def _end(self, leave: Callable[[], object], copy: Any, model: Any) -> None:
        leave()
        copy(model)

    def _should_update(
        self,
        leave: Callable[[], object],
        rule: Callable[..., bool],
        step_idx: int | None = None,
        epoch_idx: int | None = None,
    ) -> bool:
        """The group makes every update but that for an epoch which a request to stop cuts short."""
        self._asked = True
        self._show_latest()  # Lightning's hook has compared it by now.
        replica = self._group.replica
        cut = replica.epoch_step and (replica.stopped or replica.steps_left())
        if epoch_idx is None or not (cut and self._module.trainer.fit_loop.done):
            return False
        leave()
        return rule(epoch_idx=epoch_idx)

    def _watch(self, each: Any, hook: str, trainer: Any, *args: Any, **kwargs: Any) -> None:
        """A subclass's hook must ask `should_update` wherever the group has made an update."""
        by_step, latest = _HOOKS[hook] == "step_idx", each._latest_update_step
        index = trainer.global_step - 1 if by_step else trainer.current_epoch
        due = self._updated.pop((id(each), _HOOKS[hook]), None) == index
        due &= not (by_step and trainer.fit_loop._should_accumulate())
        self._asked = False
        self._show_latest = functools.partial(setattr, each, "_latest_update_step", latest)
        each._latest_update_step = index if due and by_step else latest
        try:
            getattr(type(each), hook)(each, trainer, *args, **kwargs)
        finally:
            self._show_latest()
            self._show_latest = lambda: None
        if due and not self._asked:
            raise ConfigError(
                f"The {hook} of {type(each).__name__} has left out an update of the average, which "
                "the group makes without that hook. Decide in should_update, by its arguments."
            )

    def _after_step(self, step: int) -> None:
        replica = self._group.replica
        epochs = list(replica.ended_epochs)
        if not (epochs or replica.steps_left()):  # Lightning ends the one that is cut short too.
            epochs.append(replica.sampler.epoch)
        places = [("step_idx", step - 1)]
        places += [("epoch_idx", epoch) for epoch in epochs]
        for each, is_due in self._rules:
            for kind, index in [(kind, at) for kind, at in places if is_due(**{kind: at})]:
                self._updated[id(each), kind] = index
                each._average_model.update_parameters(self._module)
                each._latest_update_step = step
        if own := self._group.options.get("after_step"):
            own(step)


def _own_hooks(callback: Any) -> list[str]:
    kind, base = type(callback), callbacks.WeightAveraging
    return [hook for hook in _HOOKS if getattr(kind, hook) is not getattr(base, hook)]
