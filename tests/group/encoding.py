"""Gradients in the wire formats of the reductions."""

import numpy as np

TOPS = {"quantized4z": 14, "quantized4": 15, "quantized2": 3}


def encoded(values, reduction):
    """As docs/reference.md describes it."""
    top, blocks = TOPS[reduction], values.reshape(-1, 64)
    width = top.bit_length()
    halves = ((np.abs(blocks).max(1) * np.float32(2 / top)).view(np.uint32) + 0x8000) >> 16
    scales = (halves << 16).view(np.float32)[:, None]
    with np.errstate(invalid="ignore"):
        codes = np.nan_to_num(blocks / scales + (top + 1) / 2).clip(0, top).astype(np.uint8)
    lanes = codes.reshape(len(blocks), 8 // width, -1)
    packed = sum(lanes[:, lane] << lane * width for lane in range(8 // width))
    return np.hstack([halves.astype("<u2")[:, None].view(np.uint8), packed]).tobytes()
