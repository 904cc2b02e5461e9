"""A copy of a small state as it was sealed, for when every worker's has changed at once."""

from __future__ import annotations

import numpy as np

from swarmfill.state.layout import Capture, Description, State, keeping_seeded
from swarmfill.state.parts import finish
from swarmfill.state.store import Range, own_store
from swarmfill.transfer.store import store_of

MOST_BYTES = 1 << 20


class Spare:
    def __init__(self) -> None:
        self._kept: tuple[Description, bytearray] | None = None
        self._fits = True

    def keep(self, state: State) -> None:
        if self._fits:
            capture = state.capture()
            description = capture.describe()
            self._fits = description.nbytes <= MOST_BYTES and not own_store(capture)
            self._kept = (description, _read(capture)) if self._fits else None

    def undo_flip(self, state: State) -> None:
        """Puts the copy back if the state differs from it in just one bit."""
        if not self._kept or len(now := _read(state.capture())) != len(self._kept[1]):
            return
        description, data = self._kept
        if np.unpackbits(np.frombuffer(now, np.uint8) ^ np.frombuffer(data, np.uint8)).sum() == 1:
            load = state.load(description := keeping_seeded(state)(description))
            store_of(load).write([_whole(description)], [memoryview(data)])
            finish(load, description)


def _whole(description: Description) -> Range:
    return Range(range(len(description.tensors)), 0, description.nbytes)


def _read(capture: Capture) -> bytearray:
    whole = _whole(capture.describe())
    store_of(capture).scan([whole], [memoryview(data := bytearray(whole.size))]).run(1)
    return data
