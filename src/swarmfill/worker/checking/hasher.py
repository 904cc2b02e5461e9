"""Hashes the trainer's own state: at once if that is cheap, and otherwise beside the training."""

from __future__ import annotations

import math
import time
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future

import xxhash

from swarmfill import shortage
from swarmfill.bulk import blocks
from swarmfill.group.events import AUDIT_SHARE, EVERYTHING, FULL_PASS, SEAL_SHARE, ScrubRange
from swarmfill.state.layout import Capture, Description, State, is_swapped
from swarmfill.state.store import Range, Store, own_store
from swarmfill.transfer import root_of
from swarmfill.transfer.division import WHOLE, divided
from swarmfill.transfer.store import store_of

_ROW_BYTES = 32 << 20
_MOST_ROWS = 512
_THREAD_BYTES = 1 << 20
_WIDE = FULL_PASS // 16


class Hasher:
    def __init__(self) -> None:
        self._background = shortage.Pool(1, "swarmfill-hash")
        self._running: dict[ScrubRange, Future[bytes]] = {}
        """The hash that is running in the background. There is at most one."""
        self._setups_s: deque[float] = deque(maxlen=3)
        self._costs_s: deque[float] = deque(maxlen=3)
        self._wide_costs_s: deque[float] = deque(maxlen=3)
        """The costs measured on wide ranges.

        A narrow range that had to wait for a core looks very expensive, which would make the next
        one narrower still.
        """
        self._published_at, self._step_s = time.monotonic(), 0.0

    @property
    def cost_s(self) -> float:
        """The time to hash the whole state.

        It is the least of the last few, or one busy moment would make audits rarer.
        """
        return min(*self._costs_s, *self._wide_costs_s) if len(self._wide_costs_s) > 1 else 0.0

    @property
    def setup_s(self) -> float:
        """The fixed cost of any scrub range: walking the state, or waiting for a device."""
        return min(self._setups_s) if len(self._setups_s) > 1 else 0.0

    def published(self, capture: Capture, scrub_range: ScrubRange) -> bool:
        """Starts an expensive hash in the background, and returns whether it did.

        A cheap hash waits for the gradient, so that it also catches a flip during that computation.
        """
        now = time.monotonic()
        took_s, self._published_at = now - self._published_at, now
        # Steps are weighted by their length, or a replay's quick ones would make hashes seem slow.
        self._step_s = max(took_s, self._step_s - took_s)
        dear = min(self._costs_s, default=0.0) > AUDIT_SHARE * self._step_s
        if early := bool(scrub_range.width) and (dear or scrub_range != EVERYTHING):
            self.start(capture, scrub_range)
        return early

    def start(self, capture: Capture, scrub_range: ScrubRange = EVERYTHING) -> None:
        if scrub_range not in self._running:
            self.drop()
            self._running[scrub_range] = self._background.submit(
                self._hash_beside, capture, scrub_range
            )

    def root(self, state: State, scrub_range: ScrubRange = EVERYTHING) -> bytes:
        running = self._running.pop(scrub_range, None)
        self.drop()
        return (running and running.result()) or self._hash(state.capture(), scrub_range)

    def seal(self, state: State) -> bytes:
        """Returns the state's root, or b"" if hashing in every step is too slow or needs a
        device.
        """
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

    def _hash_beside(self, capture: Capture, scrub_range: ScrubRange) -> bytes:
        """Hashes in the background. Returns b"" if the loop had swapped other weights in."""
        root = b"" if is_swapped(capture) else self._hash(capture, scrub_range)
        return b"" if is_swapped(capture) else root

    def _hash(self, capture: Capture, scrub_range: ScrubRange) -> bytes:
        began = time.monotonic()
        taken = _Taken(capture)
        setup_s = time.monotonic() - began
        root = root_of(taken) if scrub_range == EVERYTHING else taken.root_of(scrub_range)
        cost_s = setup_s + (time.monotonic() - began - setup_s) * FULL_PASS / scrub_range.width
        self._setups_s.append(setup_s)
        self._costs_s.append(cost_s)
        if scrub_range.width >= _WIDE or len(self._wide_costs_s) < 2:
            self._wide_costs_s.append(cost_s)
        return root


class _Taken:
    """A capture that has done all of its work which does not depend on the scrub range."""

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

    def root_of(self, scrub_range: ScrubRange) -> bytes:
        """Hashes a scrub range, together with the layout and the plain values."""
        places, _, size = self._whole
        wanted = [Range(places, start, stop - start) for start, stop in ranges(scrub_range, size)]
        threads = min(
            blocks.thread_count(size), 1 + size * scrub_range.width // FULL_PASS // _THREAD_BYTES
        )
        hashes = self._store.scan(wanted).run(threads) or ()
        return xxhash.xxh3_128_digest(b"".join((self._layout, self._description.values, *hashes)))


def ranges(scrub_range: ScrubRange, size_bytes: int) -> Iterator[tuple[int, int]]:
    """The state is laid out in rows, and a scrub range is the same columns of each.

    So every step samples all of the state, and an `apply` that differs widely is found at once.
    """
    rows = min(max(size_bytes // _ROW_BYTES, 1), _MOST_ROWS)
    for row in range(rows):
        for columns in scrub_range.runs():
            start, stop = (
                (row * FULL_PASS + each) * size_bytes // (rows * FULL_PASS) for each in columns
            )
            if start < stop:
                yield start, stop
