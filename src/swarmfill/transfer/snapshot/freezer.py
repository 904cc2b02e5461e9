"""Turns one step of a state into a snapshot in shared memory."""

from __future__ import annotations

import enum
import mmap
import socket

import msgspec

from swarmfill import _native
from swarmfill.state.layout import Capture
from swarmfill.transfer import blocks
from swarmfill.transfer.blocks import BLOCK_BYTES, HASH_BYTES, INDEX_BYTES, Run
from swarmfill.transfer.rolling.bundles import worth_rolling
from swarmfill.transfer.serve import provisions
from swarmfill.transfer.snapshot import ipc
from swarmfill.transfer.snapshot.slots import Slots


class Urgency(enum.IntEnum):
    """A copy takes cores and memory bandwidth from training, so it goes no faster than it must."""

    HINTED = enum.auto()
    NEEDED = enum.auto()
    BLOCKING = enum.auto()


def _threads(state_bytes: int, urgency: Urgency) -> int:
    most = blocks.thread_count(state_bytes)
    return most if urgency is Urgency.BLOCKING else min(most, (2 + (state_bytes >> 28)) * urgency)


class Freezer:
    """One thread uses it, so a slot never has two writers."""

    def __init__(
        self, channel: socket.socket, slots: Slots, budget_bytes: int | None, parted: bool
    ) -> None:
        self._channel, self._slots = channel, slots
        self._budget_bytes, self._parted = budget_bytes, parted
        self._state_bytes: int | None = None
        self.used = False
        """A slot has been filled, so this member is one that joiners come to."""
        self._running: tuple[_native.Freeze, int] | None = None
        self._urgency = Urgency.HINTED

    def hurry(self, urgency: Urgency) -> None:
        """From any thread. It holds for the copy under way, or else for the next."""
        self._urgency = max(urgency, self._urgency)
        if running := self._running:
            running[0].hurry(_threads(running[1], urgency))

    def relax(self) -> None:
        self._urgency = Urgency.HINTED

    def measure(self, state_bytes: int) -> None:
        """Tells the donor what slots a state of this size may have."""
        if state_bytes != self._state_bytes:
            self._state_bytes, budget_bytes = state_bytes, self._budget_bytes
            pooled = self._parted and (budget_bytes is not None or worth_rolling(state_bytes, None))
            ipc.send(self._channel, provisions.plan_for(state_bytes, budget_bytes, pooled))

    def relay(self, run: bytes, step: int, state_bytes: int) -> tuple[mmap.mmap, mmap.mmap] | None:
        """From any thread: an empty index and slot, in the second slot's share of the budget."""
        if provisions.plan_for(state_bytes, self._budget_bytes, False).count == 1:
            return None
        count = blocks.block_count(state_bytes)
        slot = ipc.share(self._channel, ipc.SlotMade(None), count * BLOCK_BYTES)
        relaying = ipc.Relaying(run, step, state_bytes)
        return ipc.share(self._channel, relaying, count * INDEX_BYTES), slot

    def take(self, order: ipc.Take, capture: Capture) -> None:
        """Tells the donor as soon as there is something to serve."""
        description = capture.describe()
        memory = _native.Memory(capture.buffers())
        count = blocks.block_count(memory.nbytes)
        held: tuple[Run, ...] = ()
        slot: mmap.mmap | bytearray = bytearray()
        if order.slot is not None:
            self.measure(memory.nbytes)
            slot = self._slots.memories.get(order.slot, slot)
            room = order.slot_bytes if order.stripe or not order.slot_bytes else len(slot)
            if count and (not room or (not order.stripe and room < count * BLOCK_BYTES)):
                # The donor did not know this size. It orders again once the memory is ready.
                ipc.send(self._channel, ipc.Missed(order.serial))
                return
            held = blocks.stripe(count, room // BLOCK_BYTES, *(order.stripe or (0, 1)))
            self.used = True
        encoded = msgspec.msgpack.encode(description)
        started = ipc.Started(order.serial, memory.nbytes, held)
        record = ipc.share(self._channel, started, count * INDEX_BYTES, encoded)
        freeze = _native.Freeze(memory, record, slot, held, order.rooted)
        self._running = freeze, memory.nbytes
        freeze.run(_threads(memory.nbytes, self._urgency if held else Urgency.BLOCKING))
        self._running = None
        if order.rooted:
            digest = blocks.digest(description)
            root = blocks.root(digest, record[: count * HASH_BYTES])
            ipc.send(self._channel, ipc.Hashed(order.serial, root, digest))
