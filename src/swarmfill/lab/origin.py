"""The state at step 0: its tensors, and any chunk of its bytes on demand."""

from __future__ import annotations

import itertools
import math
import os
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from swarmfill.errors import ConfigError
from swarmfill.lab.workload import STREAMING_PARTS, Workload

CHUNK_BYTES = 4 << 20
"""With less, threads spend their time handing over the interpreter lock."""
SPREADS = (0.02, 1e-3, 1e-5)
"""The standard deviations of weights and of the two Adam moments, which take turns."""
NUMPY_TYPES = {
    **{f"F{bits}": f"float{bits}" for bits in (16, 32, 64)},
    **{f"I{bits}": f"int{bits}" for bits in (8, 16, 32, 64)},
    **{f"U{bits}": f"uint{bits}" for bits in (8, 16, 32, 64)},
    "BF16": "uint16",
}
"""Any other type is carried as its bytes."""


class Place(NamedTuple):
    """Where a tensor lies in the state's bytes."""

    name: str
    dtype: str
    shape: tuple[int, ...]
    start: int
    end: int


class Drawn:
    """fp32 tensors of uneven size. Each chunk has its own random stream, so nothing repeats."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        count, words = workload.tensors, workload.state_bytes // 4
        shares = np.cumsum(workload.generator("sizes").lognormal(0, 1.5, count))
        ends = (shares / shares[-1] * (words - count)).astype(np.int64) + np.arange(1, count + 1)
        self._edges = np.concatenate(([0], ends))
        self._spreads = np.resize(np.array(SPREADS, np.float32), count)
        edges = self._edges.tolist()
        self.places = [
            Place(f"t{index:07}", "float32", (end - start,), 4 * start, 4 * end)
            for index, (start, end) in enumerate(itertools.pairwise(edges))
        ]

    def fill(self, chunk: NDArray[np.uint8], start: int) -> None:
        values = chunk.view(np.float32)
        self._workload.generator("state", start).standard_normal(dtype=np.float32, out=values)
        low, high = start // 4, start // 4 + len(values)
        first, last = np.searchsorted(self._edges, (low, high - 1), side="right") - 1
        lengths = np.diff(self._edges[first : last + 2].clip(low, high))
        values *= np.repeat(self._spreads[first : last + 1], lengths)


class DrawnParts:
    """Equal parts, each a row of bfloat16 weights and a row of their momentum."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._row = row = workload.state_bytes // (4 * STREAMING_PARTS)
        self.places = [
            Place(
                f"p{part:03}", NUMPY_TYPES["BF16"], (2, row), 4 * row * part, 4 * row * (part + 1)
            )
            for part in range(STREAMING_PARTS)
        ]

    def fill(self, chunk: NDArray[np.uint8], start: int) -> None:
        """The chunk lies within one part."""
        generator = self._workload.generator("state", start)
        values = generator.standard_normal(len(chunk) // 2, np.float32)
        weights = max(0, self._row - start // 2 % (2 * self._row))
        values[:weights] *= SPREADS[0]
        values[weights:] *= SPREADS[1]
        chunk.view("<u2")[:] = values.view("<u2")[1::2]


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class Stored:
    """The tensors of a safetensors file, whatever their types."""

    def __init__(self, path: str) -> None:
        import safetensors

        try:
            # The library checks the header, but gives neither offsets nor types that numpy lacks.
            with safetensors.safe_open(path, "numpy"), open(path, "rb") as file:
                header = file.read(int.from_bytes(file.read(8), "little"))
        except (OSError, safetensors.SafetensorError) as error:
            raise ConfigError(f"Cannot read {path} as safetensors: {error}.") from None
        self._path, self._data_start = path, 8 + len(header)
        entries = msgspec.json.decode(header)
        entries.pop("__metadata__", None)
        places = (
            _place(name, entry)
            for name, entry in msgspec.convert(entries, dict[str, _Entry]).items()
        )
        self.places = sorted(places, key=lambda place: (place.start, place.end))
        if not self.places or self.places[-1].end < 4:
            raise ConfigError(f"Cannot train on {path}: its tensors hold less than one word.")

    def fill(self, chunk: NDArray[np.uint8], start: int) -> None:
        with open(self._path, "rb") as file:
            if os.preadv(file.fileno(), [chunk.data], self._data_start + start) != len(chunk):
                raise ConfigError(f"Cannot read {self._path}: it has become shorter.")


def _place(name: str, entry: _Entry) -> Place:
    start, end = entry.data_offsets
    shape = entry.shape
    if entry.dtype not in NUMPY_TYPES and math.prod(shape) != end - start:
        shape = (end - start,)
    return Place(name, NUMPY_TYPES.get(entry.dtype, "uint8"), shape, start, end)


def origin_of(workload: Workload) -> Drawn | DrawnParts | Stored:
    if workload.streaming:
        return DrawnParts(workload)
    return Stored(workload.state_file) if workload.state_file else Drawn(workload)
