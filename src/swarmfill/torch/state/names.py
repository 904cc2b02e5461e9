"""Tensors' names, which are those of the bare model whatever wraps it or its layers."""

from __future__ import annotations

import functools
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel

COMPILED = "_orig_mod"
CHECKPOINTED = "_checkpoint_wrapped_module"


def plain(path: str, wrappers: tuple[str, ...] = (COMPILED, CHECKPOINTED)) -> str:
    """A dotted path, or a pattern for one, without the wrappers' own steps."""
    return ".".join(part for part in path.split(".") if part not in wrappers)


def modules_of(root: torch.nn.Module) -> Iterator[tuple[str, torch.nn.Module]]:
    """Each with the prefix of its tensors' names."""
    for path, module in root.named_modules(remove_duplicate=False):
        yield plain(f"{path}.") if path else "", module


def peeled(model: torch.nn.Module) -> list[torch.nn.Module]:
    """The model, and then what each wrapper around the whole of it holds. The last is bare."""
    keys = ("module",) if isinstance(model, DistributedDataParallel) else (COMPILED, CHECKPOINTED)
    inner = (each for key, each in model._modules.items() if key in keys and each is not None)
    return [model, *(layer for each in inner for layer in peeled(each))]


def accept_plain_names(model: torch.nn.Module) -> None:
    """Its `load_state_dict` then takes the bare model's names beside its own.

    With `strict=False`, a compiled model or one in DDP would pass over them all in silence.
    """
    *wrappers, bare = peeled(model)
    # A module that is used twice goes by its first name.
    names = {id(module): prefix for prefix, module in reversed(list(modules_of(bare)))}
    for root in (*wrappers, bare):
        keys: dict[str, str] = {}
        for path, module in root.named_modules():
            # TorchScript's tables have no `__iter__`.
            for key, _ in (*module._parameters.items(), *module._buffers.items()):
                own = plain(f"{path}.{key}" if path else key, (CHECKPOINTED,))
                keys[names.get(id(module), "") + key] = own
        if moved := {name: key for name, key in keys.items() if name != key}:
            hook = root._register_load_state_dict_pre_hook(  # type: ignore[no-untyped-call]
                functools.partial(_rename, moved)
            )
            # That of `checkpoint_wrapper` expects the state dict's names.
            root._load_state_dict_pre_hooks.move_to_end(hook.id, last=False)  # type: ignore[attr-defined]


def _rename(keys: Mapping[str, str], state_dict: dict[str, Any], prefix: str, *_: object) -> None:
    own = set(keys.values())
    found = [name for name in keys if prefix + name in state_dict]
    # A model in DDP may have a layer that is itself called "module".
    if any(name not in own for name in found):
        state_dict.update({prefix + keys[name]: state_dict.pop(prefix + name) for name in found})
