"""Restores a streaming checkpoint whose weights were cut into another number of parts."""

from __future__ import annotations

import bisect
import dataclasses
import itertools
from collections.abc import Sequence

import numpy as np
import torch

from swarmfill.data import resuming
from swarmfill.state.layout import Description, Tensor
from swarmfill.state.restoring import Saved
from swarmfill.torch.memory import HostViews
from swarmfill.torch.schemes.streaming.synced import Synced
from swarmfill.torch.state import tensors
from swarmfill.torch.state.restoring import OWN, values_of


class Recut:
    """The parts are filled one at a time from the mapped file, so no second state is in memory."""

    def __init__(self, synced: Synced) -> None:
        self._synced = synced
        self._stored: list[tuple[Tensor, memoryview]] = []

    def convert(self, saved: Saved) -> Saved:
        """The checkpoint with this program's parts, whose bytes are left for `fill`."""
        ours = [tensors.spec_of(*each) for each in self._synced.tensors.items()]
        stream = list(zip(saved.description.tensors, saved.contents, strict=True))
        places = [at for at, (spec, _) in enumerate(stream) if spec.name.startswith("synced.")]
        old, new = _edges([stream[at][0] for at in places]), _edges(ours)
        self._stored = []
        if old == new or old[-1] != new[-1]:  # The restore refuses another model by name.
            return saved
        cut = slice(places[0], places[-1] + 1)
        self._stored, stream[cut] = stream[cut], [(spec, memoryview(b"")) for spec in ours]

        def flags(trained: bytes) -> bytes:
            return trained and trained[: cut.start] + bytes(len(ours)) + trained[cut.stop :]

        values = values_of(saved.description)
        values[OWN]["trained"] = flags(values[OWN]["trained"])
        if began := values[OWN].get("began"):
            settings, trained = tensors.unpack(began)
            values[OWN]["began"] = tensors.pack((settings, flags(trained)))
        for by_part in ("sizes", "padding"):
            values["outer"].pop(by_part, None)
        if "sampler" in values:
            sources = [[*_overlaps(old, *each)] for each in itertools.pairwise(new)]
            values["sampler"] = resuming.with_new_parts(values["sampler"], sources)
        (flat := tensors.Flat()).encode(values)
        specs = tuple(spec for spec, _ in stream)
        description = Description(specs, flat.values, saved.description.seeded)
        return dataclasses.replace(saved, description=description, contents=[c for _, c in stream])

    def fill(self) -> None:
        """Writes the weights and their momentum, once the rest has been accepted."""
        stored, self._stored = self._stored, []
        old, start = _edges([spec for spec, _ in stored]), 0
        for part in self._synced.tensors.values() if stored else ():
            stop, size = start + part.shape[1], part.dtype.itemsize
            on_host = part if part.is_cpu else torch.empty_like(part, device="cpu")
            target = np.frombuffer(HostViews([on_host]).buffers[0], f"u{size}").reshape(2, -1)
            for at in _overlaps(old, start, stop):
                source = np.frombuffer(stored[at][1], f"u{size}").reshape(2, -1)
                low, high = max(start, old[at]), min(stop, old[at + 1])
                target[:, low - start : high - start] = source[:, low - old[at] : high - old[at]]
            if on_host is not part:
                part.copy_(on_host)
            start = stop


def _edges(parts: Sequence[Tensor]) -> list[int]:
    return list(itertools.accumulate((spec.shape[-1] for spec in parts), initial=0))


def _overlaps(edges: Sequence[int], start: int, stop: int) -> range:
    """The parts that hold any of those values."""
    return range(bisect.bisect(edges, start) - 1, bisect.bisect_left(edges, stop))
