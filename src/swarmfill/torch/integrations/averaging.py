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
        self._rules = [each.should_update for each in self._callbacks]
        self._undo = contextlib.ExitStack()
        self._updated: dict[tuple[int, str], int] = {}
        """By a callback's `id` and the kind of index: that of the group's last update."""
        self._asked = False

    def options(self) -> dict[str, Any]:
        """For `Replica`."""
        if not self._callbacks:
            return {}
        ours = {f"average{at}": each._average_model for at, each in enumerate(self._callbacks)}
        extra = {**(self._group.options.get("extra") or {}), **ours}
        return {"extra": extra, "after_step": self._after_step}

    def take_over(self, leave: Callable[[], object]) -> None:
        """The callbacks then change neither the average nor, until they `leave`, the weights."""
        for each in self._callbacks:
            self._undo.callback((swap := _Swap(each._average_model.module)).undo)
            own = {
                "should_update": self._decline,
                "_swap_models": swap,
                "_copy_average_to_current": functools.partial(
                    _after, leave, each._copy_average_to_current
                ),
            }
            for hook in _HOOKS:
                if getattr(type(each), hook) is not getattr(callbacks.WeightAveraging, hook):
                    own[hook] = functools.partial(self._watch, each, hook)
            for name, method in own.items():
                setattr(each, name, method)
                self._undo.callback(delattr, each, name)

    def hand_back(self) -> None:
        self._undo.close()

    def _decline(self, *_: object, **__: object) -> bool:
        self._asked = True
        return False

    def _watch(self, each: Any, hook: str, trainer: Any, *args: Any, **kwargs: Any) -> None:
        """A subclass's hook must ask `should_update` wherever the group has made an update."""
        by_step, latest = _HOOKS[hook] == "step_idx", each._latest_update_step
        index = trainer.global_step - 1 if by_step else trainer.current_epoch
        due = self._updated.pop((id(each), _HOOKS[hook]), None) == index
        due &= not (by_step and trainer.fit_loop._should_accumulate())
        self._asked = False
        each._latest_update_step = index if due and by_step else latest
        try:
            getattr(type(each), hook)(each, trainer, *args, **kwargs)
        finally:
            each._latest_update_step = latest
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
        places = [("step_idx", step - 1), *(("epoch_idx", epoch) for epoch in epochs)]
        for each, is_due in zip(self._callbacks, self._rules, strict=True):
            for kind, index in [(kind, at) for kind, at in places if is_due(**{kind: at})]:
                self._updated[id(each), kind] = index
                each._average_model.update_parameters(self._module)
                each._latest_update_step = step
        if own := self._group.options.get("after_step"):
            own(step)


class _Swap:
    """Lends the model the average's tensors. Its own keep their values, which joiners may read."""

    def __init__(self, average: Any) -> None:
        self._average = average
        self._own: list[tuple[dict[str, Any], str, Any]] = []

    def __call__(self, model: Any) -> None:
        if self._own:
            self.undo()
            return
        for ours, theirs in zip(model.modules(), self._average.modules(), strict=False):
            for kind in ("_parameters", "_buffers"):
                held, lent = getattr(ours, kind), getattr(theirs, kind)
                for key in held.keys() & lent.keys():
                    if held[key] is not None and lent[key] is not None:
                        self._own.append((held, key, held[key]))
                        held[key] = lent[key].to(held[key].device)

    def undo(self) -> None:
        while self._own:
            held, key, tensor = self._own.pop()
            held[key] = tensor


def _after(first: Callable[[], object], then: Callable[[Any], object], model: Any) -> None:
    first()
    then(model)
