"""Receives the deposits that other members send to this owner, and keeps them as they say."""

from __future__ import annotations

import socket
import time
from collections.abc import Collection

from swarmfill import _native
from swarmfill.group.allreduce.depot import Stock
from swarmfill.group.io.shelves import Shelves
from swarmfill.group.io.step_streams import KEPT_S, Inbound, landed_in, open_sink
from swarmfill.group.messages import Crate, Manifest

_MOST_KEPT = 192


class _Dock:
    """The streams of one sender."""

    def __init__(self, address: str, key: bytes) -> None:
        self.inbound = Inbound(address, key)
        self.sinks: dict[int, tuple[_native.Sink, dict[int, tuple[int, memoryview]]]] = {}
        """By number, with the stripe and the memory of each shard that has yet to land."""

    def close(self, numbers: Collection[int]) -> None:
        for number in self.sinks.keys() & numbers:
            self.sinks.pop(number)[0].seal()
        self.inbound.forget(min(self.sinks, default=self.inbound.number + 1))


class Warehouse:
    def __init__(self, bell: socket.socket) -> None:
        self._bell, self._shelves = bell, Shelves(_MOST_KEPT)
        self._docks: dict[str, _Dock] = {}
        self.stocks: dict[str, Stock[memoryview]] = {}

    @property
    def inbound(self) -> dict[str, Inbound]:
        return {name: dock.inbound for name, dock in self._docks.items()}

    def listed(self, run: bytes, sender: str, address: str, manifest: Manifest) -> None:
        stock = self.stocks.get(sender)
        if not stock or (stock.run, stock.manifest.key) != (run, manifest.key):
            self._drop(sender)
            stock = self.stocks[sender] = Stock(run, manifest.key)
            self._docks[sender] = _Dock(address, manifest.key)
        opened, closed = stock.relist(manifest)
        dock = self._docks[sender]
        dock.close(closed)
        if opened and not dock.sinks:  # While it waits, it dials if the sender never gets through.
            dock.inbound.listen()
        for crate in opened:
            self._open(dock, crate)
        if not manifest.crates:
            dock.inbound.rest()

    def unload(self) -> int:
        """Enters what has landed in the stocks. Returns how many bytes."""
        size_bytes = 0
        for sender, dock in self._docks.items():
            for number, (sink, awaited) in [*dock.sinks.items()]:
                for shard, _ in landed_in(sink):
                    stripe, values = awaited.pop(shard)
                    self.stocks[sender].land(number, stripe, values)
                    size_bytes += len(values)
                if not awaited:
                    dock.close([number])
        return size_bytes

    def tick(self) -> None:
        """The sender lets go first. It would lose the blocks that it gave to a closed stream."""
        for sender, dock in [*self._docks.items()]:
            dock.inbound.look()
            if time.monotonic() - dock.inbound.used_at > 2 * KEPT_S:
                self._drop(sender)

    def keep_only(self, senders: Collection[str]) -> None:
        for sender in self._docks.keys() - senders:
            self._drop(sender)

    def _open(self, dock: _Dock, crate: Crate) -> None:
        sizes = [stop - start for start, stop in crate.spans]
        shelf = self._shelves.take(len(sizes) * max(sizes))
        memory, starts = _native.Memory([shelf], True), range(0, len(shelf), max(sizes))
        spans = [(memory, start, size) for start, size in zip(starts, sizes, strict=True)]
        views = (shelf[start : start + size] for _, start, size in spans)
        sink = open_sink(crate.sink, spans, self._bell)
        dock.sinks[crate.sink] = sink, dict(enumerate(zip(crate.stripes, views, strict=True)))
        dock.inbound.expect(crate.sink, sink)

    def _drop(self, sender: str) -> None:
        if dock := self._docks.pop(sender, None):
            dock.close([*dock.sinks])
            del self.stocks[sender]
        if not self._docks:
            self._shelves.free.clear()
