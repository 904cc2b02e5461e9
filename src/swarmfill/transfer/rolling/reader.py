"""The trainer's half of a rolling donor: it copies and hashes bundles between two `apply`s.

It gives way to the trainer. A read that a step interrupts is done again after it, and only one
that cannot be (a piece of an exact step) or that keeps being interrupted makes the trainer wait.
"""

from __future__ import annotations

import contextlib
import logging
import mmap
import socket
import threading
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from swarmfill import _native
from swarmfill.state.layout import Capture, Description
from swarmfill.state.parts import Parts
from swarmfill.transfer import blocks
from swarmfill.transfer.rolling import bundles, pool
from swarmfill.transfer.rolling.bundles import COMMON, Division, Hashing
from swarmfill.transfer.snapshot import ipc

log = logging.getLogger(__name__)

_INTERRUPTIONS = 2
"""After so many, the same read makes the trainer wait."""
_BYTES_PER_THREAD = 8 << 20
_COPY_THREADS = 4


@dataclass
class _Step:
    number: int
    capture: Capture
    opened: tuple[Description, Division, Sequence[memoryview]] | None = None
    hashed: set[int] = field(default_factory=set)


@dataclass(eq=False)
class _Read:
    join: bytes
    yields: bool
    freeze: _native.Freeze | None = None


class PartReader:
    def __init__(self, channel: socket.socket, parts: Parts, budget_bytes: int | None) -> None:
        self._channel, self._parts, self._budget_bytes = channel, parts, budget_bytes
        self._lock, self._opening = threading.Condition(), threading.Lock()
        self._step: _Step | None = None
        self._ending = self._closed = self._prepare_due = False
        self._orders: dict[int, ipc.Copy | ipc.Outline] = {}
        self._interruptions: dict[int, int] = {}
        self._watch = ipc.Watch(b"", ())
        self._hashes_interrupted = 0
        self._reads: set[_Read] = set()
        self._division: Division | None = None
        self.pool: mmap.mmap | None = None
        self._threads = [
            threading.Thread(target=self._work, args=[find], name="swarmfill-parts", daemon=True)
            for find in (self._next_copy, self._next_hash)
        ]
        for thread in self._threads:
            thread.start()
        ipc.send(channel, ipc.Parted())

    def publish(self, step: int, capture: Capture, prepare: bool) -> None:
        with self._lock:
            self._step, self._ending = _Step(step, capture), False
            self._prepare_due |= prepare
            self._lock.notify_all()

    def stop(self) -> set[bytes]:
        """Returns once nothing reads the state, with the joins that it had to wait for."""
        with self._lock:
            self._ending, joins = True, set[bytes]()
            while due := [read.join for read in self._reads] + [c.join for c in self._exact()]:
                joins.update(filter(None, due))
                for read in self._reads:
                    if read.yields and read.freeze:
                        read.freeze.cancel()
                self._lock.wait()
            self._step = None
            return joins

    def withdraw(self) -> None:
        self._drop_all()
        self.stop()
        self._drop_all()  # A read that was interrupted has queued itself again.

    def hear(self, message: ipc.Copy | ipc.Outline | ipc.Watch | ipc.Drop) -> None:
        with self._lock:
            if isinstance(message, ipc.Watch):
                self._watch = message
                self._hashes_interrupted *= bool(message.bundles)
            elif isinstance(message, ipc.Drop):
                self._drop(message.serial)
            else:
                self._orders[message.serial] = message
            self._lock.notify_all()

    def close(self) -> None:
        self.withdraw()
        with self._lock:
            self._closed = True
            self._lock.notify_all()
        for thread in self._threads:
            thread.join()
        self.pool = None

    def _drop(self, serial: int) -> None:
        """Every order is answered once, and only then is its room in the pool given to another."""
        self._interruptions.pop(serial, None)
        if self._orders.pop(serial, None):
            ipc.send(self._channel, ipc.Uncopied(serial))

    def _drop_all(self) -> None:
        with self._lock:
            for serial in list(self._orders):
                self._drop(serial)

    def _exact(self) -> list[ipc.Copy]:
        step = self._step.number if self._step else -1
        orders = (each for each in self._orders.values() if isinstance(each, ipc.Copy))
        return [each for each in orders if each.item.exact and each.item.step == step]

    # The two threads.

    def _work(self, find: Callable[[_Step], tuple[_Read, Callable[[], None]] | None]) -> None:
        while True:
            with self._lock:
                while not (found := self._step and find(self._step)):
                    if self._closed:
                        return
                    self._lock.wait()
                self._reads.add(found[0])
            try:
                found[1]()
            except Exception as error:
                log.exception("Could not read the state")
                ipc.send(self._channel, ipc.Unreadable(str(error)[:400]))
            with self._lock:
                self._reads.remove(found[0])
                del found  # It holds the step's buffers.
                self._lock.notify_all()

    def _next_copy(self, step: _Step) -> tuple[_Read, Callable[[], None]] | None:
        for order in list(self._orders.values()):
            if isinstance(order, ipc.Copy) and order.item.exact and order.item.step < step.number:
                self._drop(order.serial)
        waiting = () if self._ending else self._orders.values()
        for order in (*self._exact(), *waiting):
            exact = isinstance(order, ipc.Copy) and order.item.exact
            if order.step <= step.number:
                del self._orders[order.serial]
                patient = self._interruptions.get(order.serial, 0) < _INTERRUPTIONS
                read = _Read(order.join, patient and not exact)
                return read, lambda: self._serve(order, step, read)  # noqa: B023
        if self._prepare_due and not self._ending:
            self._prepare_due = False
            return _Read(b"", False), lambda: self._prepare(step)
        return None

    def _next_hash(self, step: _Step) -> tuple[_Read, Callable[[], None]] | None:
        wanted = [] if self._ending else [b for b in self._watch.bundles if b not in step.hashed]
        if not wanted:
            return None
        step.hashed.update(wanted)
        read = _Read(self._watch.join, self._hashes_interrupted < _INTERRUPTIONS)
        return read, lambda: self._witness(wanted, step, read)

    # The reads.

    def _prepare(self, step: _Step) -> None:
        with self._opening:
            self._divide(step.capture.describe())

    def _open(self, step: _Step) -> tuple[Description, Division, Sequence[memoryview]]:
        with self._opening:
            if step.opened is None:
                description = step.capture.describe()
                step.opened = description, self._divide(description), step.capture.buffers()
            return step.opened

    def _divide(self, description: Description) -> Division:
        """A new layout gets a new pool, whose pages are made ready if joiners will roll."""
        tensors, known = description.tensors, self._division
        if known and (known.tensors is tensors or known.tensors == tensors):
            return known
        division = bundles.divided(tensors, self._parts)
        largest = max(each.nbytes for each in division.bundles)
        usual, most = pool.sizes(division.nbytes, largest, self._budget_bytes)
        ready = bundles.worth_rolling(division.nbytes, self._budget_bytes) and not division.obstacle
        made = ipc.PoolMade(division.digest, usual, most, ready, division.obstacle)
        self.pool, self._division = ipc.share(self._channel, made, most), division
        if ready:
            ipc.prefault_later(memoryview(self.pool)[:usual])
        return division

    @contextlib.contextmanager
    def _running(self, read: _Read, freeze: _native.Freeze) -> Iterator[None]:
        with self._lock:
            read.freeze = freeze
            if read.yields and self._ending:
                freeze.cancel()
        yield
        read.freeze = None

    def _roots(self, of: Sequence[int], step: _Step, read: _Read) -> dict[int, bytes] | None:
        description, division, buffers = self._open(step)
        known = (bundle for bundle in of if bundle < len(division.bundles))
        hashing = Hashing(division, buffers, description.values, known)
        with self._running(read, hashing.freeze):
            return hashing.run()

    def _witness(self, wanted: Sequence[int], step: _Step, read: _Read) -> None:
        if (roots := self._roots(wanted, step, read)) is None:
            self._hashes_interrupted += 1
            return
        self._hashes_interrupted *= not read.yields
        layout = self._open(step)[1].digest
        ipc.send(self._channel, ipc.Rooted(step.number, layout, roots))

    def _serve(self, order: ipc.Copy | ipc.Outline, step: _Step, read: _Read) -> None:
        answer: ipc.Copied | ipc.Uncopied | None = ipc.Uncopied(order.serial)
        try:
            if isinstance(order, ipc.Outline):
                self._outline(order, step)
                answer = None
            elif order.layout == self._open(step)[1].digest:
                answer = self._copy(order, step, read)
        finally:
            if answer:
                self._interruptions.pop(order.serial, None)
                ipc.send(self._channel, answer)

    def _outline(self, order: ipc.Outline, step: _Step) -> None:
        description, division, buffers = self._open(step)
        packed = zlib.compress(msgspec.msgpack.encode(description), 1)
        size = 0 if division.obstacle else division.bundles[COMMON].nbytes
        content = b"".join([packed, *division.window(buffers, COMMON, 0, size)])
        outlined = ipc.Outlined(order.serial, step.number, division.digest, len(packed))
        ipc.share(self._channel, outlined, 0, content)

    def _copy(self, order: ipc.Copy, step: _Step, read: _Read) -> ipc.Copied | ipc.Uncopied | None:
        """None if it was interrupted, and is queued again."""
        _, division, buffers = self._open(step)
        item, size = order.item, order.item.stop - order.item.start
        if item.bundle >= len(division.bundles) or item.stop > division.bundles[item.bundle].nbytes:
            return ipc.Uncopied(order.serial)
        if item.root and self._roots([item.bundle], step, read) == {item.bundle: item.root}:
            return ipc.Copied(order.serial, step.number, same=True)
        slot = memoryview(self.pool or b"")
        memory = _native.Memory(division.window(buffers, item.bundle, item.start, item.stop))
        freeze = _native.Freeze(memory, pool.view(slot, order.index), slot, order.runs, True, True)
        most = _COPY_THREADS if read.yields else blocks.thread_count(size)
        with self._running(read, freeze):
            if freeze.run(max(1, min(most, blocks.cores(), size // _BYTES_PER_THREAD))):
                return ipc.Copied(order.serial, step.number, same=False)
        with self._lock:
            self._interruptions[order.serial] = self._interruptions.get(order.serial, 0) + 1
            self._orders = {order.serial: order} | self._orders
        return None
