"""Hashes the trainer's own state: on the spot if that is cheap, and else beside the training."""

from __future__ import annotations

import math
import time
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future

import xxhash

from swarmfill import shortage
from swarmfill.bulk import blocks
from swarmfill.group.events import AUDIT_SHARE, EVERYTHING, SEAL_SHARE, TURN, Spot
from swarmfill.state.layout import Capture, Description, State, is_swapped
from swarmfill.state.store import Range, Store, own_store
from swarmfill.transfer import root_of
from swarmfill.transfer.division import WHOLE, divided
from swarmfill.transfer.store import store_of

_ROW_BYTES = 32 << 20
_MOST_ROWS = 512
_THREAD_BYTES = 1 << 20
_WIDE = TURN // 16


class Hasher:
    def __init__(self) -> None:
        self._background = shortage.Pool(1, "swarmfill-hash")
        self._running: dict[Spot, Future[bytes]] = {}
        """At most one."""
        self._setups_s: deque[float] = deque(maxlen=3)
        self._costs_s: deque[float] = deque(maxlen=3)
        self._wide_costs_s: deque[float] = deque(maxlen=3)
        """A narrow spot that waits for a core looks very dear, and the next would be narrower."""
        self._published_at, self._step_s = time.monotonic(), 0.0

    @property
    def cost_s(self) -> float:
        """Of everything. The least of the last few, or a busy moment would thin out the audits."""
        return min(*self._costs_s, *self._wide_costs_s) if len(self._wide_costs_s) > 1 else 0.0

    @property
    def setup_s(self) -> float:
        """What any spot costs, however narrow: walking the state, or waiting for a device."""
        return min(self._setups_s) if len(self._setups_s) > 1 else 0.0

    def published(self, capture: Capture, spot: Spot) -> bool:
        """Says whether it has begun to hash. A cheap hash waits for the gradient, and so also
        covers the time spent computing it."""
        now = time.monotonic()
        took_s, self._published_at = now - self._published_at, now
        # A step counts by its length, so the quick ones of a replay do not make a hash seem dear.
        self._step_s = max(took_s, self._step_s - took_s)
        dear = min(self._costs_s, default=0.0) > AUDIT_SHARE * self._step_s
        if early := bool(spot.width) and (dear or spot != EVERYTHING):
            self.start(capture, spot)
        return early

    def start(self, capture: Capture, spot: Spot = EVERYTHING) -> None:
        if spot not in self._running:
            self.drop()
            self._running[spot] = self._background.submit(self._hash_beside, capture, spot)

    def root(self, state: State, spot: Spot = EVERYTHING) -> bytes:
        running = self._running.pop(spot, None)
        self.drop()
        return (running and running.result()) or self._hash(state.capture(), spot)

    def seal(self, state: State) -> bytes:
        """Empty if hashing at every step would be dear, or would have to wait for a device."""
        if min(self._costs_s, default=math.inf) > SEAL_SHARE * self._step_s:
            return b""
        capture = state.capture()
        return b"" if own_store(capture) or is_swapped(capture) else self._hash(capture, EVERYTHING)

    def drop(self) -> None:
        """The state is about to change, so nothing may still be reading it."""
        while self._running:
            if not (running := self._running.popitem()[1]).cancel():
                running.result()

    def close(self) -> None:
        self._background.shutdown()

    def _hash_beside(self, capture: Capture, spot: Spot) -> bytes:
        """Empty if the loop had other values in the state meanwhile."""
        root = b"" if is_swapped(capture) else self._hash(capture, spot)
        return b"" if is_swapped(capture) else root

    def _hash(self, capture: Capture, spot: Spot) -> bytes:
        began = time.monotonic()
        taken = _Taken(capture)
        setup_s = time.monotonic() - began
        root = root_of(taken) if spot == EVERYTHING else taken.root_of(spot)
        cost_s = setup_s + (time.monotonic() - began - setup_s) * TURN / spot.width
        self._setups_s.append(setup_s)
        self._costs_s.append(cost_s)
        if spot.width >= _WIDE or len(self._wide_costs_s) < 2:
            self._wide_costs_s.append(cost_s)
        return root


class _Taken:
    """A capture that has done all of its work which does not depend on the spot."""

    def __init__(self, capture: Capture) -> None:
        self._description, self._store = capture.describe(), store_of(capture)
        self._capture = capture
        division = divided(self._description.tensors, None)
        self._layout, self._whole = division.shape.layout, division.whole(WHOLE)
        self._store.scan([self._whole._replace(size=0)]).run(1)  # It lays the tensors out.

    def describe(self) -> Description:
        return self._description

    def buffers(self) -> Sequence[memoryview]:
        return self._capture.buffers()

    def store(self) -> Store:
        return self._store

    def root_of(self, spot: Spot) -> bytes:
        """It covers the layout and the plain values too."""
        places, _, size = self._whole
        wanted = [Range(places, start, stop - start) for start, stop in ranges(spot, size)]
        threads = min(blocks.thread_count(size), 1 + size * spot.width // TURN // _THREAD_BYTES)
        hashes = self._store.scan(wanted).run(threads) or ()
        return xxhash.xxh3_128_digest(b"".join((self._layout, self._description.values, *hashes)))


def ranges(spot: Spot, size_bytes: int) -> Iterator[tuple[int, int]]:
    """The state is laid out in rows, and a spot is the same columns of each.

    So every step samples all of the state, and an `apply` that differs widely is found at once.
    """
    rows = min(max(size_bytes // _ROW_BYTES, 1), _MOST_ROWS)
    for row in range(rows):
        for columns in spot.runs():
            start, stop = ((row * TURN + each) * size_bytes // (rows * TURN) for each in columns)
            if start < stop:
                yield start, stop
