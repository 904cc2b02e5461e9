"""What Lightning's checkpoint holds of the program's own objects."""

from __future__ import annotations

import copy
from typing import Any

import lightning
from lightning.pytorch import callbacks

from swarmfill.torch.integrations.hooked import Kept


def kept_by(trainer: Any) -> list[Kept]:
    own = trainer.callbacks
    found = [_by_state_dict(each) for each in own if _overrides(each, "state_dict")]
    if trainer.datamodule is not None and _overrides(trainer.datamodule, "load_state_dict"):
        found.append(_by_state_dict(trainer.datamodule)._replace(is_costly=True))
    return found + [
        _by_hooks(each, trainer)
        for each in (*own, trainer.lightning_module)
        if _overrides(each, "on_save_checkpoint") and _overrides(each, "on_load_checkpoint")
    ]


def _overrides(target: Any, method: str) -> bool:
    return not _is_bundled(next(kind for kind in type(target).__mro__ if method in vars(kind)))


def _is_bundled(kind: type) -> bool:
    return kind.__module__.startswith("lightning.")


def _by_state_dict(target: Any) -> Kept:
    """The entries of Lightning's own class are the group's already, or are about this worker."""
    base: Any = next(filter(_is_bundled, type(target).__mro__))

    def read() -> Any:
        state, bundled = target.state_dict(), base.state_dict(target)
        if not (bundled or _folder_of(target)):
            return state
        return _without_files(target, {key: state[key] for key in state if key not in bundled})

    def write(state: Any) -> None:
        if state:  # Lightning loads no empty one.
            own = target.state_dict() if _folder_of(target) else base.state_dict(target)
            target.load_state_dict({**own, **state} if own else state)

    return Kept(target, read, write)


def _folder_of(target: Any) -> str:
    is_saver = isinstance(target, callbacks.Checkpoint)
    return str(getattr(target, "dirpath", None) or "") if is_saver else ""


def _without_files(target: Any, entries: dict[Any, Any]) -> dict[Any, Any]:
    """A `Checkpoint` that took the paths of another worker's files would go on to delete them."""
    folder = _folder_of(target)
    return {key: each for key, each in entries.items() if not (folder and folder in repr(each))}


def _by_hooks(target: Any, trainer: Any) -> Kept:
    """The state is whatever `on_save_checkpoint` adds to a checkpoint, or replaces in it."""
    given = () if target is trainer.lightning_module else (trainer, trainer.lightning_module)

    def read() -> Any:
        before = _checkpoint_of(trainer)
        target.on_save_checkpoint(*given, after := _outline(before))
        return list(_without_files(target, _added(before, after)).items())

    def write(added: Any) -> None:
        checkpoint = _outline(_checkpoint_of(trainer))
        for (*path, last), value in added:
            holder = checkpoint
            for key in path:
                holder = holder.setdefault(key, {}) if isinstance(holder, dict) else holder[key]
            holder[last] = value
        target.on_load_checkpoint(*given, checkpoint)

    return Kept(target, read, write, is_costly=True)


def _checkpoint_of(trainer: Any) -> dict[str, Any]:
    """Like Lightning's, before any hook has seen it."""
    return {
        "epoch": trainer.current_epoch,
        "global_step": trainer.global_step,
        "pytorch-lightning_version": lightning.__version__,
        "state_dict": trainer.lightning_module.state_dict(),
        "loops": {"fit_loop": trainer.fit_loop.state_dict()},
        "callbacks": {each.state_key: each.state_dict() for each in trainer.callbacks},
        "optimizer_states": [each.state_dict() for each in trainer.optimizers],
        "lr_schedulers": [each.scheduler.state_dict() for each in trainer.lr_scheduler_configs],
        "hyper_parameters": dict(trainer.lightning_module.hparams),
    }


def _items(value: Any) -> dict[Any, Any]:
    return value if isinstance(value, dict) else dict(enumerate(value))


def _outline(value: Any) -> Any:
    """New dicts and lists around the same values."""
    if isinstance(value, dict | list):
        value, items = copy.copy(value), _items(value)
        for key, each in items.items():
            value[key] = _outline(each)
    return value


def _added(before: Any, after: Any, path: tuple[Any, ...] = ()) -> dict[tuple[Any, ...], Any]:
    are_lists = type(before) is type(after) is list and len(before) == len(after)
    if not (are_lists or (isinstance(before, dict) and isinstance(after, dict))):
        return {} if before is after else {path: after}
    found: dict[tuple[Any, ...], Any] = {}
    old = _items(before)
    for key, each in _items(after).items():
        found |= _added(old.get(key, object()), each, (*path, key))
    return found
