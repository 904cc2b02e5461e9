"""A copy of one part group in spare memory, which a pull corrects before the state takes it."""

from __future__ import annotations

from array import array
from collections.abc import Iterable, Sequence

import xxhash

from swarmfill import _native, shortage
from swarmfill.bulk import blocks
from swarmfill.state import pages
from swarmfill.state.layout import State
from swarmfill.state.store import Range
from swarmfill.transfer.division import Division, Shape
from swarmfill.transfer.fetch.target import StateTarget
from swarmfill.transfer.store import HostStore, store_of


class SpareTarget:
    """Spare memory for one part group, with the methods of a `Target` that `PartPull` calls."""

    def __init__(self, state: State, division: Division, part_group: int) -> None:
        self._state, self._division, self._part_group = state, division, part_group
        self._size_bytes = size = division.part_groups[part_group].nbytes
        # A sink needs memory for every shard, even for those that it never expects.
        room_bytes = max(size, division.shape.shard_bytes)
        self._memory = memoryview(shortage.patiently(lambda: pages.zeroed(room_bytes)))

    def open(self, outline: None, whole: bool) -> Shape:
        scan = store_of(self._state.capture()).scan(
            [self._division.whole(self._part_group)], [self._memory]
        )
        scan.run(blocks.thread_count(self._size_bytes))
        return self._division.shape

    def own_hashes(self, shards: Iterable[int]) -> dict[int, bytes]:
        ranges = {shard: self._division.shard(shard)._replace(places=(0,)) for shard in shards}
        return dict(zip(ranges, self._hashes([*ranges.values()]), strict=True))

    def sink(self, number: int, left: array[int]) -> _native.Sink:
        division, memory = self._division, _native.Memory([self._memory], True)
        own = division.shape.shards[self._part_group]
        spans: list[blocks.Span | int] = [
            (memory, division.shard(shard).start if shard in own else 0, size)
            for shard, size in enumerate(division.shape.sizes)
        ]
        return _native.Sink(number, spans, left)

    def roots(self, outline: None, of: Sequence[int]) -> dict[int, bytes]:
        (hashes,) = self._hashes([Range((0,), 0, self._size_bytes)])
        return {self._part_group: xxhash.xxh3_128_digest(hashes)}

    def write_back(self) -> None:
        """Writes the copy into the state through `load`, so that an adapter sees the new bytes."""
        target, division = StateTarget(self._state), self._division
        target.open(None, whole=False)
        target.loading.settled.discard(self._part_group)
        contents = self._memory[: self._size_bytes]
        target.loading.store().write([division.whole(self._part_group)], [contents])
        target.settle([self._part_group])

    def _hashes(self, ranges: Sequence[Range]) -> list[bytes]:
        scan = HostStore([self._memory]).scan(ranges)
        return scan.run(blocks.thread_count(self._size_bytes)) or []
