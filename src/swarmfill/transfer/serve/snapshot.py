"""Keeps one step readable while later updates write some of its parts, by copy on write.

A checkpoint then needs neither a pause nor a second copy: journal/copy-on-write.md.
"""

from __future__ import annotations

import functools
import itertools
import threading
from collections.abc import Iterable, Set

from swarmfill.bulk import blocks
from swarmfill.state import pages
from swarmfill.state.store import Range, Store
from swarmfill.transfer.division import Division
from swarmfill.transfer.store import HostStore


class Snapshot:
    """Its shards are those of the state taken `whole`, and updates write the `parted` groups."""

    def __init__(self, store: Store, whole: Division, parted: Division) -> None:
        self._store, self._whole, self._parted = store, whole, parted
        self._written: set[int] = set()
        self._copies: dict[int, memoryview] = {}
        self.lost: Set[int] = frozenset()
        """The shards that have been written, and that nobody wanted a copy of."""

    @property
    def saved(self) -> Iterable[int]:
        return self._copies.keys()

    def bytes_needed(self, part_groups: Iterable[int], wanted: Set[int]) -> int:
        """The size of all the snapshot's copies, once an update has written these part groups."""
        shards = (self._written | self._shards_of(part_groups)) & wanted
        return len(shards) * self._whole.shape.shard_bytes

    def expect(self, part_groups: Iterable[int], wanted: Set[int]) -> None:
        """An update is about to write these. Call `save` next."""
        self._written |= self._shards_of(part_groups)
        self.lost = self.lost | (self._written - wanted)

    def save(self, reading: threading.Lock) -> None:
        """Copies the shards that are about to be written, and waits for any read under way."""
        shards = sorted(self._written - self.lost - self._copies.keys())
        ranges = list(map(self._whole.shard, shards))
        try:
            copies = [memoryview(pages.zeroed_at_once(each.size)) for each in ranges]
        except OSError:  # The pull loses its step, and training goes on.
            with reading:
                self.lost = self.lost | {*shards}
            return
        self._store.scan(ranges, copies).run(blocks.thread_count(sum(map(len, copies))))
        kept = {shard: copy for shard, copy in self._copies.items() if shard not in self.lost}
        with reading:
            self._copies = kept | dict(zip(shards, copies, strict=True))

    def read_saved(self, shard: int, slot: memoryview) -> bytes | None:
        """Copies the shard and gives its blocks' hashes. None if the state itself still has it."""
        if (copy := self._copies.get(shard)) is None:
            return None
        return b"".join(HostStore([copy]).scan([Range((0,), 0, len(copy))], [slot]).run(1) or ())

    @functools.cached_property
    def _starts(self) -> list[int]:
        return list(itertools.accumulate((each.nbytes for each in self._whole.tensors), initial=0))

    def _shards_of(self, part_groups: Iterable[int]) -> set[int]:
        size, starts, shards = self._whole.shape.shard_bytes, self._starts, set[int]()
        for part_group in part_groups:
            for place in self._parted.part_groups[part_group].tensors:
                shards.update(range(starts[place] // size, -(-starts[place + 1] // size)))
        return shards
