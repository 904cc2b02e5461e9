"""Keeps the seeded state that a standby serves as recent as its weights.

A standby runs no forward pass, so its own BatchNorm statistics stay those of the day it joined. It
fetches a juror's now and then, and describes itself with those to joiners and checkpoints. It takes
them on when it is promoted.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable
from typing import Any, NamedTuple, cast

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.state.layout import Capture, Description, State, Tensor, arrangement_of
from swarmfill.state.parts import finish
from swarmfill.transfer import Puller, wire
from swarmfill.transfer.fetch.join import Outline
from swarmfill.transfer.fetch.witness import Describing
from swarmfill.transfer.store import store_of

_SHARE_OF_AGE = 1 / 8
_LEAST_S, _MOST_S, _MOST_IF_SAME_S = 0.2, 10.0, 600.0
"""Between fetches. Most states have nothing seeded, and are asked ever more seldom."""
_BYTES_PER_S = 1e6
"""A description holds the plain values too, which may be large."""
_PATIENCE_S = 60.0


class _Form(NamedTuple):
    """Seeded state says how the tensors lie, so it fits only while that stays the same."""

    tensors: tuple[Tensor, ...]
    arrangement: bytes


class _Reseeded:
    """A capture with another's seeded state."""

    def __init__(self, capture: Capture, seeded: bytes, form: _Form) -> None:
        self._capture, self._seeded, self._form = capture, seeded, form

    def describe(self) -> Description:
        own = self._capture.describe()
        fits = _form_of(self._capture) == self._form
        return msgspec.structs.replace(own, seeded=self._seeded) if fits else own

    def __getattr__(self, name: str) -> Any:
        return getattr(self._capture, name)


class Reseeder:
    def __init__(self, open_puller: Callable[[], Puller]) -> None:
        self._open_puller = open_puller
        self._began = self._due_at = 0.0
        self._asking: tuple[Puller, Describing, _Form] | None = None
        self._fetched: tuple[bytes, _Form] | None = None

    @property
    def is_ahead(self) -> bool:
        """It holds newer seeded state than the standby itself."""
        return self._fetched is not None

    def over(self, capture: Capture, step: int) -> Capture:
        """What to serve of this step. It never waits."""
        now = time.monotonic()
        self._began = self._began or now
        if self._asking:
            _, describing, form = self._asking
            if (outline := describing.outline) and outline.step <= step:
                self._take(outline, capture, form, now)
                self._hang_up()
            elif not outline and now > self._due_at + _PATIENCE_S:
                self._hang_up()
        if not self._asking and now >= self._due_at:
            puller, self._due_at = self._open_puller(), now
            self._asking = puller, puller.describe(step), _form_of(capture)
        return cast(Capture, _Reseeded(capture, *self._fetched)) if self._fetched else capture

    def load_into(self, state: State) -> None:
        """Before it trains. Its tensors are loaded with the bytes that they have."""
        assert self._fetched
        description = _Reseeded(state.capture(), *self._fetched).describe()
        store_of(load := state.load(description))
        finish(load, description)

    def close(self) -> None:
        """The state has been loaded anew, or is being trained."""
        self._hang_up()
        self._fetched, self._began = None, 0.0

    def _take(self, outline: Outline, capture: Capture, form: _Form, now: float) -> None:
        self._fetched = None
        with contextlib.suppress(ProtocolError):
            theirs = wire.unpack_description(outline.description)
            if theirs.tensors == form.tensors and theirs.seeded != capture.describe().seeded:
                self._fetched = theirs.seeded, form
        most_s = _MOST_S if self._fetched else _MOST_IF_SAME_S
        wait_s = min((now - self._began) * _SHARE_OF_AGE, most_s)
        self._due_at = now + max(wait_s, _LEAST_S, len(outline.description) / _BYTES_PER_S)

    def _hang_up(self) -> None:
        asking, self._asking = self._asking, None
        if asking:
            asking[0].close()


def _form_of(capture: Capture) -> _Form:
    return _Form(capture.describe().tensors, arrangement_of(capture))
