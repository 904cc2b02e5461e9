"""Reads the rows of a quantized run. docs/reference.md gives their format."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from swarmfill.group.allreduce import peaks
from swarmfill.group.events import ROW_FORMS, TOP_CODES, Reduction

FOR_BITS: dict[int, Reduction] = {4: "quantized4z", 2: "quantized2z"}
"""What the adapters send. Both keep a zero exact."""


def top_code(bits: int) -> int:
    return TOP_CODES[FOR_BITS[bits]]


def row_form(bits: int) -> int:
    return ROW_FORMS[FOR_BITS[bits]]


def decode(payload: bytes | memoryview, reduction: Reduction) -> NDArray[np.float32]:
    """Each product is exact, so every machine gets the same bits."""
    rows, top = peaks.rows(payload, reduction), TOP_CODES[reduction]
    bits = top.bit_length()
    mask = (1 << bits) - 1
    codes = np.hstack([rows[:, peaks.SCALE_BYTES :] >> shift & mask for shift in range(0, 8, bits)])
    scales = peaks.scales(rows)
    middles = np.where(np.signbit(scales), ROW_FORMS[reduction] / 2, top / 2).astype(np.float32)
    values: NDArray[np.float32] = np.subtract(codes, middles, dtype=np.float32) * scales
    return values.reshape(-1)


def scaled(payload: bytes | memoryview, reduction: Reduction, power: int) -> bytes:
    """The same rows, with their values multiplied by two to this power."""
    rows = peaks.rows(payload, reduction).copy()
    scales = np.ldexp(peaks.scales(rows), power).view(np.uint32) >> 16
    rows[:, : peaks.SCALE_BYTES] = scales.astype("<u2").view(np.uint8)
    return rows.tobytes()
