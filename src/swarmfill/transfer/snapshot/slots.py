"""The slots' memory, in the trainer's process. It is mapped and given back beside the training."""

from __future__ import annotations

import mmap
import socket
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from swarmfill.transfer import blocks
from swarmfill.transfer.snapshot import ipc

_HURRIED_THREADS = 4
"""More only wait for each other in the kernel."""


class Slots:
    """Carries out the donor's `Provide` orders, and answers each."""

    def __init__(self, channel: socket.socket, pool: Callable[[], mmap.mmap | None]) -> None:
        self._channel, self._pool = channel, pool
        self.memories: dict[int, mmap.mmap] = {}
        self._sizes: dict[int, int] = {}
        self._thread = ThreadPoolExecutor(1, "swarmfill-slots")
        self._wake = threading.Event()
        self._hurried = self._closed = False

    def provide(self, order: ipc.Provide) -> None:
        """Any later `Take` finds the new mapping, though its pages may have yet to come."""
        old = memory = self.memories.get(order.slot)
        if order.size_bytes and not order.size_bytes <= len(old or b"") <= order.most_bytes:
            try:
                memory = ipc.share(self._channel, ipc.SlotMade(order.slot), order.most_bytes)
            except OSError as error:
                self._answer(order, error)
                return
            self.memories[order.slot] = memory
        self._hurried = False
        if not self._closed:
            resized = self._thread.submit(self._resize, order, old, memory)
            resized.add_done_callback(lambda done: self._answer(order, done.exception()))

    def hurry(self) -> None:
        """A joiner waits, so the pages are no longer mapped in idle time alone."""
        self._hurried = True
        self._wake.set()

    def close(self) -> None:
        self._closed = True
        self._wake.set()
        for memory in list(self.memories.values()):
            ipc.stop_prefault(memory)
        self._thread.shutdown()
        self.memories.clear()

    def _resize(self, order: ipc.Provide, old: mmap.mmap | None, memory: mmap.mmap | None) -> None:
        pool = self._pool()
        if old and old is not memory:
            ipc.discard(old, 0, len(old))
        elif old:
            ipc.discard(old, order.size_bytes, self._sizes[order.slot])
        self._sizes[order.slot] = order.size_bytes
        if pool and order.pool_limit_bytes is not None:
            ipc.discard(pool, order.pool_limit_bytes, len(pool))
        if pool and order.pool_ready_bytes:
            ipc.prefault_later(memoryview(pool)[: order.pool_ready_bytes])
        if memory and order.size_bytes:
            self._prefault(memory, order.size_bytes)

    def _answer(self, order: ipc.Provide, error: BaseException | None) -> None:
        failure = f"it cannot get memory for a snapshot: {error}"[:400] if error else None
        ipc.send(self._channel, ipc.Provided(order.slot, failure))

    def _prefault(self, memory: mmap.mmap, size_bytes: int) -> None:
        view = memoryview(memory)[:size_bytes]
        idle = ipc.prefault_later(view)
        idle.add_done_callback(lambda _: self._wake.set())
        while not (idle.done() or self._hurried or self._closed):
            self._wake.wait()
            self._wake.clear()
        if not idle.done():
            ipc.stop_prefault(memory)
            count = min(_HURRIED_THREADS, blocks.thread_count(size_bytes))
            each = -(-size_bytes // count // mmap.PAGESIZE) * mmap.PAGESIZE + mmap.PAGESIZE
            with ThreadPoolExecutor(count, "swarmfill-prefault") as threads:
                for at in range(0, size_bytes, each):
                    threads.submit(ipc.prefault, view[at : at + each], lambda: self._closed)
