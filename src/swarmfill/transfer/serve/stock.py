"""The parts that a donor keeps packed, so that a join costs it no copy, packing or hash. Pure.

A part is stocked once an update has left it alone, and only while nobody is being served. Its slots
lie behind the pool's. See journal/packed-stock.md.
"""

from __future__ import annotations

import itertools
from collections.abc import Sequence

from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.pool import ShardCopy, ShardPool
from swarmfill.transfer.versions import Versions


class Stock:
    def __init__(self, made: ipc.PoolMade, memory: memoryview) -> None:
        self.pool = ShardPool(made, memory, range(made.most, made.most + made.stocked))
        ends = itertools.accumulate(made.part_shards, initial=0)
        self._shards = list(itertools.starmap(range, itertools.pairwise(ends)))
        self._layout = made.parted_layout
        self._parts: dict[int, tuple[int, list[ShardCopy]]] = {}
        """By part group: the version that was last begun, and its copies unless they are gone."""
        self._filling: list[ShardCopy] = []

    @property
    def shard_count(self) -> int:
        return sum(len(own) for _, own in self._parts.values() if own and own[-1].hashes)

    def has(self, layout: bytes, shards: Sequence[int], version: int) -> bool:
        copies = self.pool.copies.get((layout, version), {})
        return all(shard in copies and copies[shard].hashes for shard in shards)

    def follow(self, step: int, versions: Versions) -> None:
        """Lets go of the parts that an update has written."""
        for part_group, (version, _) in list(self._parts.items()):
            if versions.of(self._layout, part_group, step) != version:
                self.drop(part_group)

    def drop(self, part_group: int) -> None:
        for copy in self._parts.pop(part_group, (0, []))[1]:
            self.pool.forget(copy)
            self.pool.release(copy)

    def clear(self) -> None:
        for part_group in list(self._parts):
            self.drop(part_group)

    def missed(self, copy: ShardCopy) -> None:
        """A part that could not be read is not tried again in the same version."""
        for part_group, (version, copies) in self._parts.items():
            if copy in copies:
                self.drop(part_group)
                self._parts[part_group] = version, []
                break
        self._filling = [] if copy in self._filling else self._filling

    def next_part(self, step: int, versions: Versions) -> tuple[int, int, list[ShardCopy]] | None:
        """Begins a part group, unless one is under way. Returns it, its version and its copies."""
        if not all(each.hashes for each in self._filling) or versions.layout != self._layout:
            return None
        for part_group, shards in enumerate(self._shards):
            if part_group in self._parts or not 0 < len(shards) <= self.pool.free:
                continue
            version = versions.of(self._layout, part_group, step)
            if version < step and (copies := self.pool.take(self._layout, shards, version)):
                self._parts[part_group], self._filling = (version, copies), copies
                return part_group, version, copies
        return None
