"""Restores a streaming checkpoint whose weights were cut into another number of parts."""

from __future__ import annotations

import bisect
import dataclasses
import itertools
from collections.abc import Sequence

import torch

from swarmfill.outer.screening import Memory
from swarmfill.state import contents
from swarmfill.state.layout import Description, Tensor
from swarmfill.state.restoring import Saved
from swarmfill.torch.memory import HostViews, tensor_over
from swarmfill.torch.schemes.streaming.synced import Synced
from swarmfill.torch.state import tensors
from swarmfill.torch.state.restoring import OWN, values_of


class Recut:
    """The parts are filled straight from the checkpoint, so no second state is in memory."""

    def __init__(self, synced: Synced) -> None:
        self._synced = synced
        self._stored: list[tuple[Tensor, contents.Content]] = []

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
        sources, outer = (
            [_overlaps(old, *ends) for ends in itertools.pairwise(new)],
            values["outer"],
        )
        outer["sizes"] = Memory.of(len(places), outer.get("sizes")).with_new_parts(sources).plain()
        outer.pop("padding", None)
        (flat := tensors.Flat()).encode(values)
        specs = tuple(spec for spec, _ in stream)
        description = Description(specs, flat.values, saved.description.seeded)
        return dataclasses.replace(saved, description=description, contents=[c for _, c in stream])

    def fill(self) -> None:
        """Writes the weights and their momentum, once the rest has been accepted."""
        stored, self._stored = self._stored, []
        if not stored:
            return
        parts = list(self._synced.tensors.values())
        old, new = (
            list(itertools.accumulate((each.nbytes // 2 for each in side), initial=0))
            for side in ([spec for spec, _ in stored], parts)
        )
        buffers = [HostViews([part]).buffers[0] if part.is_cpu else None for part in parts]

        def write(row: int, start: int, data: memoryview) -> None:
            """`start` counts bytes along that row of all parts."""
            for at in _overlaps(new, start, start + len(data)):
                low, high = max(start, new[at]), min(start + len(data), new[at + 1])
                piece = data[low - start : high - start]
                inner = row * (new[at + 1] - new[at]) + low - new[at]
                if buffer := buffers[at]:
                    contents.copy(buffer, inner, piece)
                elif piece:
                    flat = parts[at].view(-1).view(torch.uint8)
                    flat[inner : inner + len(piece)].copy_(tensor_over(piece))

        def take(place: int, start: int, data: memoryview) -> None:
            row_bytes = old[place + 1] - old[place]
            while data:
                row, inner = divmod(start, row_bytes)
                write(row, old[place] + inner, piece := data[: row_bytes - inner])
                start, data = start + len(piece), data[len(piece) :]

        contents.stream([content for _, content in stored], take)


def _edges(parts: Sequence[Tensor]) -> list[int]:
    return list(itertools.accumulate((spec.shape[-1] for spec in parts), initial=0))


def _overlaps(edges: Sequence[int], start: int, stop: int) -> range:
    """The parts that hold any of those values."""
    return range(bisect.bisect(edges, start) - 1, bisect.bisect_left(edges, stop))
