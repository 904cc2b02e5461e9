"""The trainer's half of a donor: it reads the state while it is safe to, and guards that window."""

from __future__ import annotations

import contextlib
import functools
import logging
import mmap
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from swarmfill.state.layout import Capture
from swarmfill.state.parts import Parts
from swarmfill.transfer.devices import Detachable
from swarmfill.transfer.rolling.reader import PartReader
from swarmfill.transfer.snapshot import ipc
from swarmfill.transfer.snapshot.freezer import Freezer, Urgency
from swarmfill.transfer.snapshot.slots import Slots

log = logging.getLogger(__name__)

_REMEMBERED_JOINS = 256


@dataclass
class _Publication:
    step: int
    capture: Capture


class Keeper:
    """Call its methods from the training thread. Its own threads do the reading."""

    def __init__(
        self,
        channel: socket.socket,
        budget_bytes: int | None = None,
        on_freezing: Callable[[bool], None] = lambda _: None,
        parts: Parts | None = None,
    ) -> None:
        self.max_pause_s = 0.0
        """The longest total time for which serving one join blocked `changing`."""
        self._channel = channel
        self._on_freezing = on_freezing
        reader = self._parts = PartReader(channel, parts, budget_bytes) if parts else None
        self._slots = Slots(channel, lambda: reader.pool if reader else None)
        self._freezer = Freezer(channel, self._slots, budget_bytes, bool(parts))
        self._lock = threading.Condition()
        self._current: _Publication | None = None
        self._last_step: int | None = None
        self._publications = 0
        self._waiting: dict[int, ipc.Take] = {}
        self._reading: list[bytes | None] = []  # For each read that is due, the join it serves.
        self._detached = 0  # How many of the first of those read a copy, and hold nobody up.
        self._pauses_s: dict[bytes, float] = {}
        self._closed = False
        self._reader = ThreadPoolExecutor(1, "swarmfill-freeze")
        self._listener = threading.Thread(target=self._listen, name="swarmfill-keeper", daemon=True)
        self._listener.start()

    def publish(self, step: int, capture: Capture) -> None:
        """The state is at this step, and read-only until `changing` or `withdraw`."""
        with self._lock:
            unchanged = self._current is not None and self._current.step == step
            if self._last_step is not None and step <= self._last_step and not unchanged:
                self._drop_all()  # Snapshots under these numbers would be of other bytes.
            self._current, self._last_step = _Publication(step, capture), step
            ipc.send(self._channel, ipc.Published(step))
            waiting, self._waiting = self._waiting, {}
            for order in waiting.values():
                self._consider(order)
            self._publications += 1
            # An optimizer's state appears in the first steps, so look again at the size.
            if prepare := self._publications.bit_count() == 1:
                self._read(None, lambda: self._freezer.measure(capture.describe().nbytes))
            if self._parts:
                self._parts.publish(step, capture, prepare)

    def expect_next(self) -> None:
        """Our gradient is sent, so any member may apply the next step at any moment."""
        with self._lock:
            if self._current:
                ipc.send(self._channel, ipc.Expecting())
                self._freezer.hurry(Urgency.BLOCKING)

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        """Waits for what is left of any read. Nothing is read again until `publish`."""
        with self._lock:
            current, self._current = self._current, None
            if current:
                ipc.send(self._channel, ipc.Changing())
            self._wait_for_reads(current.capture if current else None)
        yield

    def withdraw(self) -> None:
        """The state is suspect: drops every snapshot, and serves nothing until `publish`."""
        with self._lock:
            self._drop_all()
            self._wait_for_reads()

    def relay(self, run: bytes, step: int, state_bytes: int) -> tuple[mmap.mmap, mmap.mmap] | None:
        """For a `Puller`: an index and a slot that other joiners will be served from, if the
        budget allows. They are on offer until the next `relay` or `withdraw`, or until this worker
        has published and nobody reads them."""
        return None if self._freezer.used else self._freezer.relay(run, step, state_bytes)

    def close(self) -> None:
        with self._lock:
            self._closed, self._current = True, None
        if self._parts:
            self._parts.close()
        self._reader.shutdown()
        with contextlib.suppress(OSError):
            self._channel.shutdown(socket.SHUT_RDWR)
        self._listener.join()
        self._slots.close()
        self._channel.close()

    def _drop_all(self) -> None:
        if self._parts:
            self._parts.withdraw()
        self._current = self._last_step = None
        self._waiting.clear()
        ipc.send(self._channel, ipc.Withdrawn())

    def _wait_for_reads(self, capture: Capture | None = None) -> None:
        blocking, began = self._reading[self._detached :], time.monotonic()
        joins = {join for join in blocking if join}
        if blocking and isinstance(capture, Detachable):
            if not joins:  # Sizing a slot needs no bytes, so no copy is made for it.
                capture.describe()
            if not joins or capture.detach():
                self._detached = len(self._reading)
        self._freezer.hurry(Urgency.BLOCKING)
        joins |= self._parts.stop() if self._parts else set()
        self._lock.wait_for(lambda: len(self._reading) == self._detached)
        self._freezer.relax()
        for join in joins:
            pause_s = self._pauses_s.pop(join, 0.0) + time.monotonic() - began
            self._pauses_s[join] = pause_s
            self.max_pause_s = max(self.max_pause_s, pause_s)
        while len(self._pauses_s) > _REMEMBERED_JOINS:
            del self._pauses_s[next(iter(self._pauses_s))]

    def _listen(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                message, _ = ipc.receive(self._channel)
                if self._parts and isinstance(message, ipc.ToReader):
                    self._parts.hear(message)
                    continue
                if isinstance(message, ipc.Provide):
                    self._slots.provide(message)
                    continue
                with self._lock:
                    if isinstance(message, ipc.Take):
                        self._consider(message)
                    elif isinstance(message, ipc.Needed):
                        self._freezer.hurry(Urgency.NEEDED)
                        self._slots.hurry()
                    elif isinstance(message, ipc.Cancel):
                        self._waiting.pop(message.serial, None)

    def _consider(self, order: ipc.Take) -> None:
        if self._current and order.step == self._current.step:
            self._read(order.join, functools.partial(self._take, order, self._current))
        elif self._last_step is not None and order.step > self._last_step:
            self._waiting[order.serial] = order
        else:
            ipc.send(self._channel, ipc.Missed(order.serial))

    def _take(self, order: ipc.Take, current: _Publication) -> None:
        try:
            self._freezer.take(order, current.capture)
        except Exception as error:
            failure = f"it cannot read its state: {error}"[:400]
            ipc.send(self._channel, ipc.Missed(order.serial, failure))
            raise

    def _read(self, join: bytes | None, work: Callable[[], None]) -> None:
        """Queues work that reads the state. Needs the lock, so that `changing` cannot miss it."""

        def run() -> None:
            try:
                work()
            except Exception:
                log.exception("Could not read the state")
            finally:
                with self._lock:
                    self._reading.remove(join)
                    self._detached = max(0, self._detached - 1)
                    if not self._reading:
                        self._lock.notify_all()
                        self._on_freezing(False)

        if not self._closed:
            if not self._reading:
                self._on_freezing(True)
            self._reading.append(join)
            self._reader.submit(run)
