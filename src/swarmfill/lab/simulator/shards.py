"""The modelled state as a pull sees it: each shard is some of the bits of its part group's
integers."""

from __future__ import annotations

import functools
from collections.abc import Iterable

from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.model import Blocks, Job
from swarmfill.transfer.division import Shape


class Cut:
    """Taken `whole`, the first integer stands for the plain values and the rest are one part
    group."""

    def __init__(self, job: Job, whole: bool) -> None:
        count = len(job.first_state)
        if whole:
            self.shape = Shape(b"whole", (0, job.state_bytes))
            self._places = [slice(0, 1), slice(1, count)]
        else:
            self.shape = Shape(b"parts", job.part_group_bytes)
            self._places = [slice(place, place + 1) for place in range(count)]
        self._masks = [
            (1 << bits * (at + 1) // len(shards)) - (1 << bits * at // len(shards))
            for place, shards in zip(self._places, self.shape.shards, strict=True)
            if (bits := 64 * (place.stop - place.start))
            for at in range(len(shards))
        ]

    def roots(self, state: Blocks, part_groups: Iterable[int]) -> dict[int, bytes]:
        return {
            part_group: model.root_of(state[self._places[part_group]]) for part_group in part_groups
        }

    def read(self, state: Blocks, shard: int) -> bytes:
        """Its bits, which also serve as its hash."""
        part_group = model.root_of(state[self._places[self.shape.owners[shard]]])
        return (int.from_bytes(part_group, "little") & self._masks[shard]).to_bytes(
            len(part_group), "little"
        )

    def written(self, state: Blocks, shard: int, bits: bytes) -> Blocks:
        place = self._places[self.shape.owners[shard]]
        others = int.from_bytes(model.root_of(state[place]), "little") & ~self._masks[shard]
        part_group = (others | int.from_bytes(bits, "little")).to_bytes(len(bits), "little")
        return (*state[: place.start], *model.state_of(part_group), *state[place.stop :])


cut_of = functools.lru_cache(8)(Cut)
