"""The largest magnitude in a gradient or a sum. The sidecar imports it late, since it has numpy."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from swarmfill.group.events import TOP_CODES, UNIT_BYTES, Reduction

SCALE_BYTES = 2


def peak(payload: bytes | memoryview, reduction: Reduction) -> float:
    """NaN if any value is. For quantized rows it is the largest that their scales allow."""
    if reduction == "mean":
        values = np.frombuffer(payload, np.float32)
        # A NaN carries through `min` and `max`, which need no temporary array.
        return float(np.maximum(-values.min(initial=0), values.max(initial=0)))
    top = TOP_CODES[reduction]
    # Magnitudes are in the order of their bits, and a NaN's come after all.
    bits = rows(payload, reduction)[:, :SCALE_BYTES].view("<u2")[:, 0] & 0x7FFF
    return float((np.uint32(bits.max(initial=0)) << np.uint32(16)).view(np.float32)) * top / 2


def rows(payload: bytes | memoryview, reduction: Reduction) -> NDArray[np.uint8]:
    """Raises `ValueError` unless the quantized rows are whole."""
    if len(payload) % (size := UNIT_BYTES[reduction]):
        raise ValueError(f"{len(payload):,} bytes are not a whole number of rows of {size}.")
    return np.frombuffer(payload, np.uint8).reshape(-1, size)


def scales(rows: NDArray[np.uint8]) -> NDArray[np.float32]:
    return (rows[:, :SCALE_BYTES].view("<u2").astype(np.uint32) << 16).view(np.float32)
