"""The group's values of the model's floating-point buffers. See journal/buffers-under-diloco.md.

They lie end to end in float32. A sync adds the mean of how far the workers have moved them, with
no outer rate or momentum, so the result lies between the workers' own.
"""

from __future__ import annotations

import logging
import statistics
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmfill.outer.screening import Claim
from swarmfill.updates.quantized import top_code

log = logging.getLogger(__name__)

Values = NDArray[np.float32]

NOTE = "buffers"
"""The buffers' key among the replicated state's plain values."""
ROUNDING = 2.0**-5
"""More than a move loses on its way through a streaming sum, as a share of its size."""
_FAR, _LEAST_FAULT = 100, 1e4
"""A move of so many times the median and the largest value is taken for a flipped bit. A buffer
may start at zero and move on one worker alone, so no small move is."""
LARGEST = 1e17
"""The limit on any value or move. A larger one could make a whole offer count as not finite."""
_LEAST_VALUES, _SHARE_OF_ROWS = 1 << 18, 4
_SMALLEST = 1e-30
"""Processors treat subnormal numbers differently."""


class Windows(NamedTuple):
    """Which values each streaming sync carries. Each takes a whole row, so it has its own scale."""

    values: int
    syncs: int
    """How many syncs a round has. Each value is carried by one of them."""

    @property
    def rows(self) -> int:
        return -(-self.values // self.syncs)

    def at(self, sync: int) -> slice:
        turn = sync % self.syncs
        return slice(*(self.values * each // self.syncs for each in (turn, turn + 1)))


def too_large(sizes: Mapping[str, int], rows: int) -> list[str]:
    """The buffers to leave out, so that the rest add little to a round of this many `rows`."""
    most, total = max(_LEAST_VALUES, rows // _SHARE_OF_ROWS), 0
    for size in sorted(sizes.values()):
        if (total := total + size) > most:
            return [name for name, each in sizes.items() if each >= size]
    return []


def stored(notes: Mapping[str, Any], sizes: Mapping[str, int]) -> Values | None:
    """The group's values, or None if it has none of these sizes, as in an older checkpoint."""
    note = notes.get(NOTE)
    return np.frombuffer(note["values"], np.float32) if note and note["sizes"] == sizes else None


def store(
    notes: dict[str, Any], sizes: Mapping[str, int], ties: Mapping[str, str], values: Values
) -> None:
    """`ties` has the other names of a buffer, each with its first."""
    notes[NOTE] = {"sizes": dict(sizes), "ties": dict(ties), "values": values.tobytes()}


def outliers(notes: Mapping[str, Any], window: slice) -> Collection[str]:
    """The workers whose last move in this window was far out. They send none until one is not."""
    names: list[str] = notes.get(NOTE, {}).get("strays", {}).get(str(window.start), [])
    return names


def count(notes: Mapping[str, Any]) -> int:
    return sum(notes[NOTE]["sizes"].values()) if NOTE in notes else 0


def by_name(notes: Mapping[str, Any]) -> dict[str, Values]:
    if not (note := notes.get(NOTE)):
        return {}
    edges = np.cumsum([*note["sizes"].values()], dtype=int)
    pieces = np.split(np.frombuffer(note["values"], np.float32), edges)
    named = dict(zip(note["sizes"], pieces, strict=False))
    return named | {name: named[first] for name, first in note["ties"].items()}


def write_rows(rows: NDArray[np.uint8], moves: Values, bits: int) -> None:
    """Fills each quantized row with one value, as its highest or lowest level."""
    top, mask = top_code(bits), (1 << bits) - 1
    scales = (np.abs(moves) * np.float32(2 / top)).view(np.uint32) + 0x8000
    rows[:, 0], rows[:, 1] = scales >> 16 & 0xFF, scales >> 24
    rows[:, 2:] = np.where(moves > 0, 0xFF // mask * top, 0)[:, None]


def mean_in_rows(rows: NDArray[np.uint8], bits: int, weight: float) -> NDArray[np.float64]:
    """The first value of each quantized row of a sum, divided by the sum's weight."""
    scales = (rows[:, 0].astype(np.uint32) | rows[:, 1].astype(np.uint32) << 8) << 16
    scales[scales & 0x7F800000 == 0] = 0
    levels = (rows[:, 2] & (1 << bits) - 1) - top_code(bits) / 2
    mean: NDArray[np.float64] = levels * scales.view(np.float32) / weight
    return mean


def advance(
    notes: dict[str, Any],
    window: slice,
    mean: NDArray[np.floating],
    senders: Mapping[str, tuple[Claim, float]],
) -> None:
    """Adds the workers' mean move to the group's values, unless an outlier has spoiled it."""
    if window.start == window.stop:  # It begins where the next does, whose outliers must stay.
        return
    moves = {name: c.buffers for name, (c, _) in senders.items() if c.buffers or not c.idle}
    heard = {name: weight for name, (claim, weight) in senders.items() if not claim.muted}
    values = np.frombuffer(notes[NOTE]["values"], np.float32)
    old = values[window].astype(np.float64)
    known = np.isfinite(old)
    usual = max(statistics.median_low([*moves.values()] or [0]), np.abs(old[known]).max(initial=0))
    limit = max(_FAR * usual, _LEAST_FAULT)
    far = sorted(name for name, move in moves.items() if move > limit)
    if far != outliers(notes, window):
        by_window = {**notes[NOTE].get("strays", {}), str(window.start): far}
        notes[NOTE] = {**notes[NOTE], "strays": by_window}
    if spoilers := [name for name in far if name in heard]:
        log.warning(
            "The buffers stay as they were in this sync: %s moved them far more than the others. "
            "Such a worker is left out of their mean until its moves are in line.",
            ", ".join(spoilers),
        )
    elif heard and mean.any():
        whole = sum(weight for _, weight in senders.values())
        new = old + mean.astype(np.float64) * (whole / sum(heard.values()))
        with np.errstate(invalid="ignore", over="ignore"):
            # A variance that falls to almost nothing must not be rounded below zero.
            crossed = (new * old < 0) & (np.abs(new) < ROUNDING * np.abs(old))
            new[crossed | (np.abs(new) < _SMALLEST)] = 0
            rounded, values = new.astype(np.float32), values.copy()
        np.copyto(values[window], rounded, where=np.isfinite(rounded) & (mean != 0))
        notes[NOTE] = {**notes[NOTE], "values": values.tobytes()}


def merged(live: Values, offered: Values, before: Values, after: Values) -> Values:
    """A worker's values once a sync has taken the group's from `before` to `after`.

    It keeps what it has done since it `offered`, unless that would take a value across zero
    where nothing else has been. One that the group agrees with stays exact, as a counter must.
    """
    with np.errstate(invalid="ignore", over="ignore"):
        kept = after + (live - offered)
        alike = (np.sign(live) == np.sign(offered)) & (np.sign(after) * np.sign(live) >= 0)
        kept = np.where(alike & (np.sign(kept) * np.sign(live) < 0), after, kept)
        agrees = np.abs(after - offered) <= ROUNDING * np.abs(offered - before)
    return np.where(agrees, live, kept)
