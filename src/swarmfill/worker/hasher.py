"""Hashes the trainer's own state: on the spot if that is cheap, and else beside the training."""

from __future__ import annotations

import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor

from swarmfill.group.consensus.proposer import AUDIT_SHARE
from swarmfill.state.layout import Capture, State
from swarmfill.transfer import root_of


class Hasher:
    def __init__(self) -> None:
        self._background = ThreadPoolExecutor(1, "swarmfill-hash")
        self._running: Future[bytes] | None = None
        self._costs_s: deque[float] = deque(maxlen=3)
        self._published_at = time.monotonic()

    @property
    def cost_s(self) -> float:
        """The least of the last few, since a busy moment must not thin out the audits."""
        return min(self._costs_s) if len(self._costs_s) > 1 else 0.0

    def published(self, capture: Capture, audited: bool) -> None:
        """A cheap hash waits for the gradient, and so also covers the time spent computing it."""
        now = time.monotonic()
        step_s, self._published_at = now - self._published_at, now
        if audited and min(self._costs_s, default=0.0) > AUDIT_SHARE * step_s:
            self._running = self._running or self._background.submit(self._hash, capture)

    def start(self, state: State) -> None:
        self._running = self._running or self._background.submit(self._hash, state.capture())

    def root(self, state: State) -> bytes:
        running, self._running = self._running, None
        return running.result() if running else self._hash(state.capture())

    def drop(self) -> None:
        """The state is about to change, so nothing may still be reading it."""
        running, self._running = self._running, None
        if running and not running.cancel():
            running.result()

    def close(self) -> None:
        self._background.shutdown()

    def _hash(self, capture: Capture) -> bytes:
        began = time.monotonic()
        root = root_of(capture)
        self._costs_s.append(time.monotonic() - began)
        return root
