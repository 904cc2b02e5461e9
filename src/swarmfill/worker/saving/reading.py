"""One step's bytes on their way to a disk or a bucket, which may be slow or stall.

The save takes the pieces from the front. A holder that has an update to apply copies them from the
back, to memory or to a file with no name, until the two meet. So it waits for the faster of the
two, and its live copy never depends on the storage. See journal/holders.md.
"""

from __future__ import annotations

import contextlib
import errno
import logging
import os
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from io import BufferedRandom

import xxhash

from swarmfill.checkpoint import captures
from swarmfill.errors import StorageFailed, SwarmfillError
from swarmfill.state.layout import Capture
from swarmfill.transfer.store import store_of
from swarmfill.worker.saving import backup

log = logging.getLogger(__name__)

_LOOK_FOR_ROOM_S = 0.25
_NO_ROOM = (
    "This worker applies no update until its checkpoint is written, since it has no room for a "
    "copy of the rest. Give it more memory, or point TMPDIR at a disk with room."
)
_GIVEN_UP = (
    "The storage is too slow for this worker to both save and keep up with the run. No earlier "
    "checkpoint was lost. Give it more memory, or point TMPDIR at a disk with room."
)


class _Piece:
    """A copy, in memory until it has been moved to a file."""

    def __init__(self, data: memoryview) -> None:
        self._start, self._size, self._hash = 0, len(data), xxhash.xxh3_128_digest(data)
        self._held: memoryview | BufferedRandom = data

    def move_to(self, file: BufferedRandom) -> None:
        assert isinstance(self._held, memoryview)
        offset = file.tell()
        file.write(self._held)
        backup.write_out(file)
        self._start, self._held = offset, file

    def read(self) -> memoryview:
        try:
            if not isinstance(data := self._held, memoryview):
                data = memoryview(os.pread(data.fileno(), self._size, self._start))
            if xxhash.xxh3_128_digest(data) != self._hash:
                raise OSError(errno.EIO, "its bytes have changed")
        except OSError as error:
            raise StorageFailed(
                f"Cannot read the copy that was set aside for a checkpoint: {error.strerror}. No "
                "earlier checkpoint was lost."
            ) from None
        return data


class Reading:
    """`changed` is the lock that keeps the state at its step. `check` raises if that is damaged."""

    def __init__(
        self,
        capture: Capture,
        places: Sequence[int],
        state_bytes: int,
        changed: threading.Condition,
        check: Callable[[], None],
        sets_aside: bool,
    ) -> None:
        self._store, self._state_bytes = store_of(capture), state_bytes
        self._changed, self._check, self._sets_aside = changed, check, sets_aside
        self._unread = deque(captures.cut(places, state_bytes))
        self._aside = deque[_Piece]()
        self._file: BufferedRandom | None = None
        self._failure: SwarmfillError | None = None
        self._closed = self._is_releasing = self._has_warned = self._disk_failed = False
        self.thread = threading.current_thread()
        self.needs_state = True

    def pieces(self, on_piece: Callable[[], object]) -> Iterator[memoryview]:
        buffer = memoryview(bytearray(captures.piece_bytes(self._state_bytes)))
        while True:
            with self._changed:
                if self._failure:
                    raise self._failure
                if not (self._unread or self._aside):
                    return
                piece = (
                    captures.read(self._store, self._unread.popleft(), buffer)
                    if self._unread
                    else self._aside.popleft()
                )
                self._changed.notify_all()
            yield piece.read() if isinstance(piece, _Piece) else piece
            on_piece()

    def require_sound(self) -> None:
        """Raises if the state was damaged when its last piece had been read."""
        with self._changed:
            self._let_go()
        if self._failure:
            raise self._failure

    def release(self, is_pressed: Callable[[], bool]) -> None:
        """Returns once the state may change. It is called by another thread, without the lock.

        A holder with no room for a copy could not repair itself either. So it gives the save up
        before it would miss an update.
        """
        with self._changed:
            self._changed.wait_for(lambda: not self._is_releasing)
            self._is_releasing = True
        try:
            while self._unread:
                if self._sets_aside and self._set_aside():
                    continue
                with self._changed:
                    if self._sets_aside and self._unread and is_pressed():
                        self._failure = StorageFailed(_GIVEN_UP)
                        self.close()
                    self._changed.wait_for(lambda: not self._unread, _LOOK_FOR_ROOM_S)
            with self._changed:
                self._let_go()
        finally:
            with self._changed:
                self._is_releasing = False
                self._tidy()

    def close(self) -> None:
        with self._changed:
            self._closed, self.needs_state = True, False
            self._unread.clear()
            self._aside.clear()
            self._tidy()

    def _let_go(self) -> None:
        if self.needs_state:
            try:
                self._check()
            except SwarmfillError as damage:
                self._failure = damage
            self.needs_state = False

    def _tidy(self) -> None:
        self._changed.notify_all()
        if self._closed and self._file and not self._is_releasing:
            backup.discard_file(self._file)
            self._file = None

    def _set_aside(self) -> bool:
        """Copies the last unread piece. False if there is no room for now."""
        with self._changed:
            if not self._unread:
                return True
            last = self._unread[-1]
            left_bytes = last.start + last.size - self._unread[0].start
        # The updates that wait meanwhile may come to the state's size.
        memory = backup.allocate(last.size, self._state_bytes + backup.SPARE_BYTES)
        file = None if memory else self._disk(left_bytes)
        memory = memory or backup.allocate(
            last.size, 0 if file else left_bytes + backup.SPARE_BYTES
        )
        if not memory:
            if not self._has_warned:
                self._has_warned = True
                log.warning(_NO_ROOM)
            return False
        with self._changed:
            if not self._unread:
                return True
            piece = _Piece(captures.read(self._store, last, memoryview(memory)))
            self._unread.pop()
            self._aside.appendleft(piece)
        try:
            if file:
                piece.move_to(file)
        except OSError:
            self._disk_failed = True
        return True

    def _disk(self, size: int) -> BufferedRandom | None:
        if not self._file:
            with contextlib.suppress(OSError):
                self._file = backup.open_file(size)
        return None if self._disk_failed else self._file
