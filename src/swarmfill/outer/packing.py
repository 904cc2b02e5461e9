"""Lays a worker's offers for several syncs end to end, as one contribution to the group's step."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from swarmfill import shortage
from swarmfill.outer.passes import SCALE_BYTES, Rows
from swarmfill.state import pages


class Packer:
    """The group's sum takes one weight from each worker, but each offer has its own.

    So the contribution gets the largest, and the other offers' scales are lowered in proportion.
    That rounds a scale by at most 0.4%, where the sum rounds its values by 7% or more.
    """

    def __init__(self) -> None:
        self._memory: Rows = np.empty(0, np.uint8)
        """It is kept, since a fresh page costs more than the copy into it."""

    def pack(self, offers: Sequence[tuple[Rows | None, float]]) -> tuple[Rows | None, float]:
        """Packs each sync's rows and weight into one. The result is valid until the next call."""
        if not (sent := [(rows, weight) for rows, weight in offers if rows is not None]):
            return None, 0.0
        if len(offers) == 1:
            return sent[0]
        like, largest = sent[0][0], max(weight for _, weight in sent)
        if len(self._memory) < (size := len(offers) * like.nbytes):
            self._memory = shortage.patiently(lambda: np.frombuffer(pages.zeroed(size), np.uint8))
        packed = self._memory[:size].reshape(len(offers), *like.shape)
        for place, (rows, weight) in zip(packed, offers, strict=True):
            place[:] = 0 if rows is None else rows
            if rows is not None and weight != largest:
                _scale(place, weight / largest)
        return packed, largest


def _scale(rows: Rows, factor: float) -> None:
    """Multiplies their bfloat16 scales, and rounds to the nearest."""
    scales = rows[:, :SCALE_BYTES].view(np.uint16)[:, 0]
    exact = (scales.astype(np.uint32) << 16).view(np.float32) * np.float32(factor)
    scales[:] = exact.view(np.uint32) + 0x8000 >> 16
