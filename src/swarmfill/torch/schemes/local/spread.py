"""DiLoCo's local training, in which each rank steps, and holds the state of, only its own rows."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterable
from typing import Any, cast

import torch

from swarmfill.torch.device import devices
from swarmfill.torch.device.ring import Ring, ring_bytes
from swarmfill.torch.memory import copy_values
from swarmfill.torch.ranks.node import name_of
from swarmfill.torch.ranks.team import Team
from swarmfill.torch.schemes.local.inner import Inner
from swarmfill.torch.schemes.local.live import Copies, Live
from swarmfill.torch.state.sharding import local

_ORDERS = ("step", "zero_grad", "wind_schedulers", "keep_scale", "undo_backoffs")
"""Those of every commit, for which rank 0 need not wait."""
_TASKS = (
    *("reset_if_spoiled", "reset", "load", "begin_write", "end_write"),
    *("has_marked", "has_given"),
)


class _SpreadInner:
    def __init__(self, team: Team, inner: Inner) -> None:
        self.params, self.scaler, self.references = inner.params, inner.scaler, inner.references
        self.stepped, self.twins, self.decayed = inner.stepped, inner.twins, inner.decayed
        self.copies, self.shared_schedules = inner.copies, inner.shared_schedules
        self.guarded, self.mark_given = contextlib.nullcontext, inner.mark_given
        self.gradient_norm, self.had_gradient = inner.gradient_norm, inner.had_gradient
        self.checksums, self.adaptive_rate = inner.checksums, inner.adaptive_rate
        self.recipes, self.highest_rate = inner.recipes, inner.highest_rate
        self.require_unstepped, self.scheduled_step = inner.require_unstepped, inner.scheduled_step
        self.measuring, self.step_by = inner.measuring, inner.step_by
        team.guard, inner.total, inner.speaker = inner.guarded, team.node.total, team.node.speaker
        for name in _ORDERS:
            setattr(self, name, team.node.order(getattr(inner, name)))
        for name in _TASKS:
            setattr(self, name, functools.partial(_first, team.node.task(getattr(inner, name))))


def _first(everywhere: Callable[..., list[Any]], *arguments: Any) -> Any:
    return everywhere(*arguments)[0]


def spread_inner(team: Team, inner: Inner) -> Inner:
    """Wraps `inner`, so that each call on rank 0 runs on every rank."""
    return cast(Inner, _SpreadInner(team, inner))


class SpreadLive(Live):
    """A part passes through shared memory, where each rank reads or writes its own rows.

    One that is not in the ring is copied to or from there, which takes rank 0 far longer.
    """

    def __init__(
        self, team: Team, params: Iterable[torch.Tensor], parts: int, copies: Copies
    ) -> None:
        super().__init__(params, parts, copies, team.node.speaker)
        self._team = team
        self._ask, self._order = team.node.task(self._move_own), team.node.order(self._move_own)
        self._in_use: list[torch.Tensor] = []
        """Keeps the slots taken that other ranks may still be reading."""
        self._write_elsewhere, self._half = team.node.task_for_others(self._write_own), 0

    def use_ring(self) -> Ring:
        pages = self._team.node.take_pages(ring_bytes(max(self.lengths)))
        self.ring = Ring(pages, devices.among(map(local, self._params)))
        return self.ring

    def read(self, part: int, out: torch.Tensor) -> None:
        self._move("read", part, shared := self._place_for(out))
        if shared is not out:
            copy_values(out, shared)

    def read_changed(self, part: int, out: torch.Tensor) -> bool:
        changed = self._move("read_changed", part, shared := self._shared(out))
        out.copy_(shared)
        return any(changed)

    def write(self, part: int, values: torch.Tensor) -> None:
        self._move("write", part, self._shared(values))

    def write_landed(self, part: int, values: torch.Tensor, mirrored: bool) -> None:
        """Rank 0 fills one half of the window while the others still read the other half."""
        self._half, dtype = 1 - self._half, name_of(values.dtype)
        copy_values(self._half_window(self._half, part, dtype), values)
        self._write_elsewhere(self._half, part, dtype)
        if not mirrored:
            super().write(part, values)

    def add(self, part: int, values: torch.Tensor) -> None:
        if (slot := self._slot_of(shared := self._shared(values))) is None:
            self._move("add", part, shared)
        else:
            self._in_use.append(shared)
            self._order("add", part, name_of(shared.dtype), slot)

    def _move(self, method: str, part: int, shared: torch.Tensor) -> list[Any]:
        answers = self._ask(method, part, name_of(shared.dtype), self._slot_of(shared))
        self._in_use.clear()
        return answers

    def _shared(self, values: torch.Tensor) -> torch.Tensor:
        """These values, where every rank can read them."""
        if (shared := self._place_for(values)) is not values:
            self._team.node.await_others()  # They may be reading the window.
            copy_values(shared, values)
        return shared

    def _place_for(self, values: torch.Tensor) -> torch.Tensor:
        """Their own slot, a pinned one for those of a device, or else the window."""
        if self._slot_of(values) is not None:
            return values
        if not values.is_cpu and self.ring and (slot := self.ring.take()) is not None:
            self._pin(slot)
            return slot.view(values.dtype)[: len(values)]
        return self._team.window(values.shape, values.dtype)

    def _slot_of(self, values: torch.Tensor) -> int | None:
        return self.ring.number_of(values) if self.ring else None

    def _write_own(self, half: int, part: int, dtype: str) -> None:
        super().write(part, self._half_window(half, part, dtype))

    def _half_window(self, half: int, part: int, dtype: str) -> torch.Tensor:
        window = self._team.window([2, max(self.lengths)], getattr(torch, dtype))
        return window[half, : self.lengths[part]]

    def _move_own(self, method: str, part: int, dtype: str, slot: int | None) -> Any:
        length, kind = self.lengths[part], getattr(torch, dtype)
        if self.ring and slot is not None:
            return getattr(super(), method)(part, self.ring.pinned(slot).view(kind)[:length])
        return getattr(super(), method)(part, self._team.window([length], kind))
