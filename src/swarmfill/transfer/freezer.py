"""Turns one step of a state into a snapshot in shared memory."""

from __future__ import annotations

import enum
import mmap
import socket

import msgspec

from swarmfill import _native
from swarmfill.state.layout import Capture
from swarmfill.transfer import blocks, local
from swarmfill.transfer.blocks import BLOCK_BYTES, HASH_BYTES, INDEX_BYTES, Run

MAX_SLOTS = 2


class Urgency(enum.IntEnum):
    """A copy takes cores and memory bandwidth from training, so it goes no faster than it must."""

    HINTED = enum.auto()
    NEEDED = enum.auto()
    BLOCKING = enum.auto()


def _threads(state_bytes: int, urgency: Urgency) -> int:
    most = blocks.thread_count(state_bytes)
    return most if urgency is Urgency.BLOCKING else min(most, (2 + (state_bytes >> 28)) * urgency)


class Freezer:
    """Owns the slots. One thread uses it, so a slot never has two writers."""

    def __init__(self, channel: socket.socket, budget_bytes: int | None) -> None:
        self._channel = channel
        self._budget_bytes = budget_bytes
        self._slots: dict[int, mmap.mmap] = {}
        self._plan = local.Slots(1, False)
        self.used = False
        """A slot has been filled, so this member is one that joiners come to."""
        self._slot_blocks = 0
        self._running: tuple[_native.Freeze, int] | None = None
        self._urgency = Urgency.HINTED

    def hurry(self, urgency: Urgency) -> None:
        """From any thread. It holds for the copy under way, or else for the next."""
        self._urgency = max(urgency, self._urgency)
        if running := self._running:
            running[0].hurry(_threads(running[1], urgency))

    def relax(self) -> None:
        self._urgency = Urgency.HINTED

    def prepare(self, state_bytes: int, slot: int | None) -> None:
        """Sizes the slots for a state, and gets this one's memory ready in the background."""
        self._slot_blocks, count = blocks.block_count(state_bytes), MAX_SLOTS
        if self._budget_bytes is not None and self._budget_bytes < MAX_SLOTS * state_bytes:
            count = 1
            if self._budget_bytes < state_bytes:
                self._slot_blocks = blocks.block_count(self._budget_bytes)
        if (
            slots := local.Slots(count, self._slot_blocks * BLOCK_BYTES < state_bytes)
        ) != self._plan:
            self._plan = slots
            local.send(self._channel, slots)
        size_bytes = self._slot_blocks * BLOCK_BYTES
        if slot is None:
            return
        if slot < count and (slot not in self._slots or len(self._slots[slot]) < size_bytes):
            self._slots[slot] = local.share(self._channel, local.SlotMade(slot), size_bytes)
            local.prefault_later(self._slots[slot])

    def relay(self, run: bytes, step: int, state_bytes: int) -> tuple[mmap.mmap, mmap.mmap] | None:
        """From any thread: an empty index and slot, in the second slot's share of the budget."""
        if self._budget_bytes is not None and self._budget_bytes < MAX_SLOTS * state_bytes:
            return None
        count = blocks.block_count(state_bytes)
        slot = local.share(self._channel, local.SlotMade(None), count * BLOCK_BYTES)
        relaying = local.Relaying(run, step, state_bytes)
        return local.share(self._channel, relaying, count * INDEX_BYTES), slot

    def take(self, order: local.Take, capture: Capture) -> bytes:
        """Tells the donor as soon as there is something to serve. Returns the root."""
        description = capture.describe()
        memory = _native.Memory(capture.buffers())
        count = blocks.block_count(memory.nbytes)
        held: tuple[Run, ...] = ()
        slot: mmap.mmap | bytearray = bytearray()
        if order.slot is not None:
            self.prepare(memory.nbytes, order.slot)
            if order.slot < self._plan.count:
                held = blocks.stripe(count, self._slot_blocks, *order.stripe)
                slot, self.used = self._slots[order.slot], True
        encoded = msgspec.msgpack.encode(description)
        started = local.Started(order.serial, memory.nbytes, held)
        record = local.share(self._channel, started, count * INDEX_BYTES, encoded)
        freeze = _native.Freeze(memory, record, slot, held)
        self._running = freeze, memory.nbytes
        freeze.run(_threads(memory.nbytes, self._urgency if held else Urgency.BLOCKING))
        self._running = None
        digest = blocks.digest(description)
        root = blocks.root(digest, record[: count * HASH_BYTES])
        local.send(self._channel, local.Hashed(order.serial, root, digest))
        return root
