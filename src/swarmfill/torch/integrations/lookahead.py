"""Tells an Accelerate loop that fetches batches ahead from one that skips them."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable, Mapping
from typing import Any

import torch

from swarmfill.errors import ConfigError


class Lookahead:
    """Both take a batch without a backward pass. Only the first trains on it afterwards."""

    def __init__(self) -> None:
        self._hooks = contextlib.ExitStack()
        self.given: list[Any] = []
        """The batches of the present step."""
        self.may_hold = False
        """Whether the loop may still hold a batch that was committed as skipped."""

    def note_skipped(self, models: Iterable[torch.nn.Module]) -> None:
        """Until `close`, a model refuses the batches that were `given`."""
        skipped, self.may_hold = self.given, True

        def check(model: torch.nn.Module, *inputs: Any) -> None:
            used = _memory_of(inputs)
            is_old = used & _memory_of(skipped) and not used & _memory_of(self.given)
            if is_old and model.training and torch.is_grad_enabled():
                raise refusal()

        self.close()
        for model in models:
            self._hooks.enter_context(model.register_forward_pre_hook(check, with_kwargs=True))

    def close(self) -> None:
        self._hooks.close()


def refusal() -> ConfigError:
    return ConfigError(
        "The loop fetches batches ahead: it trains on one after it has asked for the next step's, "
        "so the group has counted that one as skipped. save_state() still works. Take one batch "
        "at a time from the prepared loader, and prefetch with its num_workers."
    )


def _memory_of(value: Any) -> set[int]:
    if isinstance(value, Mapping | list | tuple):
        items = value.values() if isinstance(value, Mapping) else value
        return set().union(*map(_memory_of, items))
    is_plain = type(value) is torch.Tensor and value.layout is torch.strided and value.numel()
    return {value.untyped_storage().data_ptr()} if is_plain else set()
