"""The slots of shared memory through which a donor's shards pass. Joiners share them. Pure."""

from __future__ import annotations

import heapq
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from swarmfill.transfer.division import shard_bytes
from swarmfill.transfer.serve.ipc import PoolMade

_USUAL_SHARE = 12
"""A state with parts gets a pool of one over this of its size.

That holds what the links carry during an `apply`, and a large part.
"""
_GRANTED_SHARE = 8
"""The same divisor where a budget allows more. Room is what limits a crowd of joiners."""
STOCKING_BUDGET = 2.2
"""A budget of so many times the state's size keeps all of its parts packed."""
_LEAST_BYTES = 128 << 20
"""What a far link of 10 Gbps has in flight."""


class Sizes(NamedTuple):
    """The fields of `PoolMade`."""

    slot_bytes: int
    usual: int
    spare: int
    most: int

    def serve_for(self, wanted: Sizes) -> bool:
        """Whether a pool of these sizes has the room, and not much more."""
        roomy = all(own >= each for own, each in zip(self, wanted, strict=True))
        return roomy and self.slot_bytes == wanted.slot_bytes and self.usual <= wanted.usual + 1

    def within(self, size_bytes: float) -> Sizes:
        """Caps the sizes, since the pool maps `most` slots at once, and `ulimit -v` counts that."""
        most = max(1, int(min(self.most, size_bytes / self.slot_bytes)))
        return Sizes(self.slot_bytes, min(self.usual, most), min(self.spare, most), most)


def sizes(
    state_bytes: int, shards: int, parted: bool, budget_bytes: int | None, on_device: bool = False
) -> Sizes:
    """Sizes the pool for a state. A state without parts has to be held whole for a join."""
    slot_bytes = shard_bytes(state_bytes)
    most = 2 * shards if budget_bytes is None else min(2 * shards, -(-budget_bytes // slot_bytes))
    usual_bytes = max(state_bytes // _USUAL_SHARE, _LEAST_BYTES)
    usual_bytes = max(usual_bytes, min(budget_bytes or 0, state_bytes // _GRANTED_SHARE))
    usual = min(most, shards, -(-usual_bytes // slot_bytes) if parted else shards)
    spare = usual if parted and budget_bytes is None else most
    if on_device and parted and budget_bytes is None:  # Its `apply` only queues the work.
        usual = min(usual, max(usual // 2, -(-_LEAST_BYTES // slot_bytes)))
    return Sizes(slot_bytes, usual, spare, most)


def stocked_slots(state_bytes: int, shards: int, budget_bytes: int | None) -> int:
    """What a budget has beyond room for a checkpoint and the usual pool keeps parts packed."""
    spare_bytes = (budget_bytes or 0) - state_bytes - state_bytes // _USUAL_SHARE
    return min(shards, max(0, spare_bytes // shard_bytes(state_bytes) - 1))


@dataclass(eq=False)
class ShardCopy:
    """One shard in one slot."""

    pool: ShardPool
    slot: int
    layout: bytes
    shard: int
    step: int | None = None
    """A step at which its bytes are current: their version, unless it was ordered ahead."""
    size: int = 0
    hashes: bytes | None = None
    """None until the state reader has copied it."""
    read: int | None = None
    """The serial under which the state reader was asked for it."""
    users: int = 0
    """Joiners that hold it, streams that send it, and the state reader while it writes."""

    @property
    def data(self) -> memoryview:
        start = self.slot * self.pool.made.slot_bytes
        return self.pool.memory[start : start + self.size]


class ShardPool:
    """It gives out the lowest free slots, so that the same few pages serve again and again."""

    def __init__(self, made: PoolMade, memory: memoryview, slots: range | None = None) -> None:
        """With `slots` it has just those, and keeps its size."""
        self.made, self.memory = made, memory
        self.ready = 0
        """How many slots can be used."""
        self.wanted = made.usual
        self._free: list[int] = list(slots or ())
        self.copies: dict[tuple[bytes, int], dict[int, ShardCopy]] = {}
        """By layout and step, and then by shard."""
        self.resized(made.usual * (made.is_lazy and not slots))

    @property
    def free(self) -> int:
        return len(self._free)

    def resized(self, slots: int) -> None:
        for slot in range(self.ready, ready := max(self.ready, min(slots, self.wanted))):
            heapq.heappush(self._free, slot)
        self.ready = ready

    def shrink(self) -> bool:
        """Shrinks the pool to its usual size. Returns False if a slot beyond that is in use."""
        kept = [slot for slot in self._free if slot < self.made.usual]
        if self.free - len(kept) < self.ready - self.made.usual:
            return False
        self._free, self.wanted = sorted(kept), self.made.usual
        self.ready = min(self.ready, self.wanted)
        return True

    def take(
        self, layout: bytes, shards: Sequence[int], step: int | None
    ) -> list[ShardCopy] | None:
        """The copies that there are of that step, and new ones for the rest if they fit."""
        found = {} if step is None else self.copies.get((layout, step), {})
        if sum(shard not in found for shard in shards) > self.free:
            return None
        copies = [
            found.get(shard) or ShardCopy(self, heapq.heappop(self._free), layout, shard)
            for shard in shards
        ]
        for copy in copies:
            copy.users += 1
            self.date(copy, step)
        return copies

    def date(self, copy: ShardCopy, step: int | None) -> None:
        """Records a copy's step, so that other joiners can share it."""
        if copy.step is None and step is not None:
            copy.step = step
            self.copies.setdefault((copy.layout, step), {}).setdefault(copy.shard, copy)

    def forget(self, copy: ShardCopy) -> None:
        """Stops offering a copy to other joiners."""
        key = copy.layout, copy.step or 0
        if (same := self.copies.get(key, {})).get(copy.shard) is copy:
            del same[copy.shard]
            if not same:
                del self.copies[key]

    def release(self, copy: ShardCopy) -> None:
        copy.users -= 1
        if not copy.users:
            self.forget(copy)
            heapq.heappush(self._free, copy.slot)
