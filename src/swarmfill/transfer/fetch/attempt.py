"""One attempt to load one step: describe, fill, verify, and fill again what was wrong."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, Protocol, TypeVar

from swarmfill import _native
from swarmfill.errors import LayoutMismatch, ProtocolError
from swarmfill.state.layout import Description, Load, State
from swarmfill.transfer import blocks, wire
from swarmfill.transfer.blocks import BLOCK_BYTES, HASH_BYTES
from swarmfill.transfer.devices import Uploads
from swarmfill.transfer.fetch.connections import AttemptFailed, Hearing
from swarmfill.transfer.fetch.filler import Filler
from swarmfill.transfer.schedule.planner import PlannerFactory

T = TypeVar("T")

_REUSED = _native.CLAIMED - 1


class OnCaller(Protocol):
    def __call__(self, function: Callable[..., T], /, *args: Any) -> Awaitable[T]:
        """Runs a function on the thread that asked for the pull."""


class Attempt:
    def __init__(
        self,
        hearing: Hearing,
        chosen: wire.Pinned,
        *,
        planner: PlannerFactory,
        shards: int | None,
        on_caller: OnCaller,
        on_progress: Callable[[int], Awaitable[None]],
    ) -> None:
        self.reused_bytes = 0
        self._hearing, self._pinning, self._chosen = hearing, hearing.pinning, chosen
        self._planner, self._shards = planner, shards
        self._on_caller, self._on_progress = on_caller, on_progress
        self._sources = bytearray()
        self._hashes = bytearray()
        self._state_bytes = 0
        self._reported_bytes = 0
        self._wanted_hashes: bytes | None = None
        self._uploads: Uploads

    async def run(self, state: State, reuse: bool) -> tuple[Load, Description, wire.Root]:
        """Returns once every byte is verified. Raises `AttemptFailed` or `LayoutMismatch`."""
        describer, description = await self._hearing.fetch(wire.Describe(), _description)
        try:
            load = await self._on_caller(state.load, description)
        except LayoutMismatch:  # Perhaps it is this one donor that differs.
            description = await self._confirm(describer, description)
            describer, load = "", await self._on_caller(state.load, description)
        self._uploads = uploads = Uploads(load, reuse)
        memory = _native.Memory(await self._on_caller(uploads.buffers), writable=True)
        if memory.nbytes != description.nbytes:
            raise LayoutMismatch("state", f"{memory.nbytes} bytes", f"{description.nbytes} bytes")
        self._state_bytes = memory.nbytes
        self._sources = bytearray(blocks.block_count(memory.nbytes))
        self._hashes = bytearray(len(self._sources) * HASH_BYTES)
        if reuse:
            await self._reuse(memory)
        sink = _native.Sink(memory, self._chosen.step, self._sources, self._hashes)
        filler = Filler(self._hearing, self._chosen, sink, self._sources, memory.nbytes)
        count = len(self._sources)
        shard_blocks = max(1, -(-count // (self._shards or count or 1)))
        try:
            while True:
                await filler.fill(self._planner(self._sources, shard_blocks), self._report)
                uploads.update(self._sources, memory.nbytes)
                verdict = await self._verdict()
                if blocks.root(verdict.description_digest, self._hashes) == verdict.root:
                    break
                await self._reject_wrong_blocks(verdict)
        finally:
            sink.seal()
        confirmed = await self._confirm(describer, description)
        if confirmed.tensors != description.tensors:
            raise AttemptFailed(f"{describer} described other tensors than the majority")
        return load, confirmed, verdict

    async def _verdict(self) -> wire.Root:
        return await self._hearing.until(lambda: self._pinning.verdict)

    async def _confirm(self, describer: str, description: Description) -> Description:
        """The description, or the majority's if it or its sender is outvoted."""
        digest = (await self._verdict()).description_digest
        suspect = describer and self._pinning.dissents(describer)
        if not suspect and blocks.digest(description) == digest:
            return description

        def read(payload: bytes) -> Description | None:
            found = _description(payload)
            return found if found and blocks.digest(found) == digest else None

        return (await self._hearing.fetch(wire.Describe(), read))[1]

    async def _hash_list(self, verdict: wire.Root) -> bytes:
        def read(hashes: bytes) -> bytes | None:
            return (
                hashes if blocks.root(verdict.description_digest, hashes) == verdict.root else None
            )

        if self._wanted_hashes is None:
            _, self._wanted_hashes = await self._hearing.fetch(wire.ListHashes(), read)
        if len(self._wanted_hashes) != len(self._hashes):
            raise AttemptFailed("the first donor's state differs in size from the majority's")
        return self._wanted_hashes

    async def _reuse(self, memory: _native.Memory) -> None:
        self._hashes[:] = await asyncio.to_thread(blocks.hashes_of, memory)
        self._sources[:] = bytes([_REUSED]) * len(self._sources)
        self.reused_bytes = memory.nbytes
        verdict = await self._verdict()
        if blocks.root(verdict.description_digest, self._hashes) != verdict.root:
            await self._reject_wrong_blocks(verdict)

    async def _reject_wrong_blocks(self, verdict: wire.Root) -> None:
        feeds = {feed.number: feed for feed in self._hearing.all_feeds()}
        wrong = blocks.differing(self._hashes, await self._hash_list(verdict))
        for number in {self._sources[block] for block in wrong} - {_REUSED}:
            self._hearing.drop_feed(feeds[number], "its blocks differ from the majority's")
        for block in wrong:
            size = min(BLOCK_BYTES, self._state_bytes - block * BLOCK_BYTES)
            if feed := feeds.get(self._sources[block]):
                feed.rejected_bytes += size
            else:
                self.reused_bytes -= size
            self._uploads.forget(block)
            self._sources[block] = 0

    async def _report(self) -> None:
        used_bytes = self.reused_bytes + sum(feed.used_bytes for feed in self._hearing.all_feeds())
        verified_bytes = min(used_bytes, self._state_bytes - 1)
        if verified_bytes - self._reported_bytes >= max(1, self._state_bytes // 100):
            self._reported_bytes = verified_bytes
            self._uploads.update(self._sources, self._state_bytes)
            await self._on_progress(verified_bytes)


def _description(payload: bytes) -> Description | None:
    try:
        return wire.unpack_description(payload)
    except ProtocolError:
        return None
