"""Watches a wait that no notice of preemption can end, in which the program cannot save."""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

from swarmfill.worker import notice
from swarmfill.worker.keeping.overhearing import Overhearer
from swarmfill.worker.keeping.rules import Keeper


class Watch:
    """Calls `on_overdue` on a thread of its own, since one read may block for minutes."""

    def __init__(
        self, heard: notice.Notice, keeper: Keeper, on_overdue: Callable[[str], object]
    ) -> None:
        self._notice, self._keeper, self._on_overdue = heard, keeper, on_overdue
        self._since: float | None = None
        self._reason, self._is_watching = "", False
        heard.on_signal = self._begin
        self._overhearer = Overhearer(self._watch_this_wait)

    @contextlib.contextmanager
    def waiting(self, reason: str) -> Iterator[Callable[[], None]]:
        """What it gives is to be called whenever the work that is waited for moves on."""

        def note_progress() -> None:
            self._since = self._since and time.monotonic()

        listening = self._overhearer.listening if self._notice.listen() else contextlib.nullcontext
        self._since, self._reason = time.monotonic(), reason
        try:
            with listening():
                yield note_progress
        finally:
            self._since = None

    def overlook(self) -> None:
        """Leaves the present wait alone."""
        self._since = None

    def close(self) -> None:
        self._overhearer.close()

    def _begin(self) -> None:
        """Runs in the signal's handler."""
        if not self._is_watching:
            self._is_watching = True
            try:
                threading.Thread(target=self._watch, name="swarmfill-rescue", daemon=True).start()
            except RuntimeError:
                self._is_watching = False

    def _watch(self) -> None:
        heard, keeper = self._notice, self._keeper
        while not keeper.is_closed and heard.count > heard.answered:
            if (since := self._since) is not None and heard.presses(since) and keeper.is_savable:
                self._on_overdue(self._reason)
                break
            time.sleep(notice.LOOK_EVERY_S)
        self._is_watching = False

    def _watch_this_wait(self) -> None:
        """Stands in for `_watch` until the signal's handler has run, or can."""
        came_at, keeper = time.monotonic(), self._keeper
        while (since := self._since) and not (self._is_watching or keeper.is_closed):
            if time.monotonic() > max(came_at, since) + notice.WAIT_S and keeper.is_savable:
                self._on_overdue(self._reason)
                return
            time.sleep(notice.LOOK_EVERY_S)
