"""Restores a streaming checkpoint whose weights were cut into another number of parts.

An older one may also hold a weight that is tied by its memory once under each of its names.
"""

from __future__ import annotations

import bisect
import dataclasses
import itertools
from collections.abc import Mapping, Sequence

import torch

from swarmfill.data.parts import moved
from swarmfill.outer.screening import Memory
from swarmfill.state import contents
from swarmfill.state.layout import Description, Tensor
from swarmfill.state.restoring import Saved
from swarmfill.torch.memory import HostViews, tensor_over
from swarmfill.torch.schemes.streaming.synced import Synced
from swarmfill.torch.state import tensors
from swarmfill.torch.state.restoring import OWN, values_of

_TRAINED = "the trained "


def trained_settings(params: Mapping[str, torch.Tensor]) -> dict[str, str]:
    return {
        f"{_TRAINED}{name}": f"number {at}, of shape {list(param.shape)}"
        for at, (name, param) in enumerate(params.items())
    }


class Recut:
    """The parts are filled straight from the checkpoint, so no second state is in memory."""

    def __init__(
        self, synced: Synced, params: Mapping[str, torch.Tensor], twins: Mapping[str, str]
    ) -> None:
        self._synced, self._params, self._twins = synced, params, twins
        self.stored_sizes = self._sizes = {name: param.numel() for name, param in params.items()}
        """The parameters as they lie in the last checkpoint's parts."""
        self._stored: list[tuple[Tensor, contents.Content]] = []

    def convert(self, saved: Saved) -> Saved:
        """The checkpoint with this program's parts, whose bytes are left for `fill`."""
        ours = [tensors.spec_of(*each) for each in self._synced.tensors.items()]
        stream = list(zip(saved.description.tensors, saved.contents, strict=True))
        places = [at for at, (spec, _) in enumerate(stream) if spec.name.startswith("synced.")]
        old, new = _edges([stream[at][0] for at in places]), _edges(ours)
        self._stored, values = [], values_of(saved.description)
        self.stored_sizes = (untied := self._tie(values[OWN]["settings"])) or self._sizes
        if (old == new and not untied) or old[-1] != sum(self.stored_sizes.values()):
            return saved  # The restore refuses another model by name.
        cut = slice(places[0], places[-1] + 1)
        self._stored, stream[cut] = stream[cut], [(spec, memoryview(b"")) for spec in ours]
        kept = [
            spec.name not in self._twins and spec.name not in self._params for spec, _ in stream
        ]
        stream = list(itertools.compress(stream, kept))

        def flags(trained: bytes) -> bytes:
            recut = trained[: cut.start] + bytes(len(ours)) + trained[cut.stop :]
            return trained and bytes(itertools.compress(recut, kept))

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

    def _tie(self, settings: dict[str, str]) -> dict[str, int] | None:
        """If these are the settings of this model with no ties, it ties them, and gives the sizes
        of the stored parameters. Of a weight's several copies, the first counts."""
        names = [key.removeprefix(_TRAINED) for key in settings if key.startswith(_TRAINED)]
        firsts = {name: self._twins.get(name, name) for name in names}
        if self._twins.keys() <= settings.keys() or {*firsts.values()} != self._params.keys():
            return None
        untied = trained_settings({name: self._params[first] for name, first in firsts.items()})
        if any(settings.pop(key) != repr(value) for key, value in untied.items()):
            return None
        settings |= {key: repr(value) for key, value in trained_settings(self._params).items()}
        settings |= {name: f"tied to {first!r}" for name, first in self._twins.items()}
        sizes: dict[str, int] = {}
        for name, first in firsts.items():
            sizes[name if first in sizes else first] = self._sizes[first]
        return sizes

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
        theirs, ours = (
            {name: size * parts[0].itemsize for name, size in side.items()}
            for side in (self.stored_sizes, self._sizes)
        )
        ends = list(itertools.accumulate(theirs.values()))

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
                first = old[place] + inner
                piece = data[: min(row_bytes - inner, ends[bisect.bisect(ends, first)] - first)]
                for target, _ in moved(first, first + len(piece), theirs, ours):
                    write(row, target, piece)
                start, data = start + len(piece), data[len(piece) :]

        contents.stream([content for _, content in stored], take)


def _edges(parts: Sequence[Tensor]) -> list[int]:
    return list(itertools.accumulate((spec.shape[-1] for spec in parts), initial=0))


def _overlaps(edges: Sequence[int], start: int, stop: int) -> range:
    """The parts that hold any of those values."""
    return range(bisect.bisect(edges, start) - 1, bisect.bisect_left(edges, stop))
