"""What a donor keeps for one joiner: its pin, its streams, and the record that they serve."""

from __future__ import annotations

import asyncio
import functools
import mmap
import time
import zlib
from dataclasses import dataclass

from swarmfill import _native
from swarmfill.errors import ProtocolError
from swarmfill.net.link import Link
from swarmfill.transfer import blocks, wire
from swarmfill.transfer.blocks import Run
from swarmfill.transfer.snapshot import ipc

MAX_UNSENT_BYTES = 1 << 20
"""A joiner that asks for more while this much is still queued for it is not reading."""


@dataclass(eq=False)
class Record:
    """One step as the trainer's process has shared it."""

    step: int
    state_bytes: int
    memory: mmap.mmap
    """The index of blocks, and then the description."""
    slot: mmap.mmap | bytes
    held: tuple[Run, ...] = ()
    hashed: ipc.Hashed | None = None

    @property
    def blocks(self) -> int:
        return blocks.block_count(self.state_bytes)

    @functools.cached_property
    def description(self) -> bytes:
        return zlib.compress(self.memory[self.blocks * blocks.INDEX_BYTES :], 1)


class Session:
    def __init__(self, link: Link) -> None:
        self.link = link
        self.opened_at = time.monotonic()
        self.pin: wire.Pin | None = None
        self.run = b""
        self.record: Record | None = None
        self.outlet: _native.Outlet | None = None
        self.may_pack = True
        self._bound = False  # The outlet serves `record`, and can serve no other.
        self._voted: Record | None = None  # A late copy of its step may have yet to be hashed.
        self.closed_bytes = 0
        self._told: wire.Pinned | wire.Fellows | None = None

    @property
    def sent_bytes(self) -> int:
        return self.closed_bytes + (self.outlet.counters()[1] if self.outlet else 0)

    def take(self, pin: wire.Pin) -> bool:
        """False if it only confirms the step that we have granted, or has crossed that grant."""
        self._require_reading()
        same = self.pin and self.pin.attempt == pin.attempt and self.pin.key == pin.key
        if same and self.record and pin.step in (None, self.record.step):
            return False
        if self._bound or not same:
            self.release()
        self.pin, self.record, self._voted = pin, None, None
        return True

    def release(self) -> None:
        if outlet := self.outlet:
            outlet.stop()
            self.closed_bytes = self.sent_bytes
            # Dropping it waits for its threads, so hold it until they have had time to end.
            asyncio.get_running_loop().call_later(0.25, outlet.stop)
        self.pin = self.record = self.outlet = self._told = self._voted = None
        self._bound = False

    def grant(self, record: Record, pinned: wire.Pinned) -> None:
        if not (pin := self.pin):
            return
        self.record = record
        self.link.send(pinned)
        count, (near, far) = record.blocks, pin.opening
        if near < far <= count // 4 and pinned.held == ((0, count),):
            self.answer(wire.Want(((count - far, count - near),), (), min(far - near, 255), True))
        self.send_root()
        if pin.describe:
            self.answer(wire.Describe())

    def tell(self, news: wire.Pinned | wire.Fellows) -> None:
        """Only if it has changed, and the last has gone out."""
        if news != self._told and not self.link.unsent_bytes:
            self._told = news
            self.link.send(news)

    def send_root(self) -> None:
        if self.pin and self.record and (hashed := self.record.hashed):
            step, self._voted = self.record.step, self.record
            self.link.send(
                wire.Root(self.pin.attempt, step, hashed.root, hashed.description_digest)
            )

    def answer(self, request: wire.Describe | wire.ListHashes | wire.Want) -> None:
        if not (pin := self.pin) or not (record := self.record):
            return  # It crossed our refusal.
        if isinstance(request, wire.Want):
            self._order(request, record)
            return
        self._require_reading()
        if isinstance(request, wire.Describe):
            self.link.send(wire.Described(pin.attempt, record.step), record.description)
        elif self._voted:
            hashes = self._voted.memory[: record.blocks * blocks.HASH_BYTES]
            self.link.send(wire.Hashes(pin.attempt, record.step), hashes)

    def _order(self, order: wire.Want, record: Record) -> None:
        if not self.outlet:
            return
        if blocks.length(order.want) + blocks.length(order.recall) > 4 * record.blocks:
            raise ProtocolError("it orders the same blocks over and over")
        if not self._bound:
            self.outlet.bind(record.step, record.state_bytes, record.memory, record.slot)
            self._bound = True
        try:
            self.outlet.order(order.want, order.recall, order.width, order.pack and self.may_pack)
        except ValueError as error:
            raise ProtocolError(str(error)) from None

    def _require_reading(self) -> None:
        allowance = MAX_UNSENT_BYTES + (2 * len(self.record.memory) if self.record else 0)
        if self.link.unsent_bytes > allowance:
            raise ProtocolError("it asks faster than it reads")
