"""Writes a joiner's model part by part during the pull. See journal/a-join-in-one-pass.md."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable, Iterator, Sequence

from swarmfill import _native, shortage
from swarmfill.bulk.blocks import thread_count
from swarmfill.state.arrivals import Mirror
from swarmfill.torch.schemes.local.live import Live
from swarmfill.torch.schemes.streaming.synced import Synced

_PIECE_BYTES = 32 << 20


class Landing:
    """It knows which parts of the model equal the synced weights. The scheme writes the others.

    The streams write a part that lies in this process's host memory. Any other is copied as soon
    as it is complete.
    """

    def __init__(self, live: Live, synced: Synced) -> None:
        self._live, self._synced = live, synced
        self._parts = {name: part for part, name in enumerate(synced.names)}
        self._may_write = self._has_entered = False
        self._mirrored: set[int] = set()
        self._equal: set[int] = set()
        self.is_torn = False
        """A pull has begun to write the model, and no load has been completed since."""

    @contextlib.contextmanager
    def entering(self) -> Iterator[None]:
        """Spans the way into a group, during which the program does not use the model.

        A model that has been in a run may be its last copy, so that is left alone until the new
        state has been verified.
        """
        self._may_write, addresses = not self._has_entered, self._live.addresses()
        try:
            yield
        except BaseException:
            self.forget()
            raise
        finally:
            self._may_write = False
        self._has_entered = True
        if addresses != self._live.addresses():  # As after `share_memory()` in a callback.
            self.forget()

    def forget(self) -> None:
        """A load begins, which may write any part."""
        self._mirrored, self._equal = set(), set()

    def mirrors(self, tensor: str) -> Sequence[Mirror]:
        if not self._may_write or (part := self._parts.get(tensor)) is None:
            return ()
        if mirrors := self._live.mirrors(part, self._synced.weights(part).dtype):
            self._mirrored.add(part)
            self.is_torn = True
        return mirrors

    def landed(self, tensor: str, mirrored: bool) -> None:
        if self._may_write and (part := self._parts.get(tensor)) is not None:
            self._write(part, mirrored and part in self._mirrored)
            self._equal.add(part)

    def stepped(self, parts: Iterable[int]) -> None:
        """Keeps the model's parts current after these syncs. It runs in `apply`."""
        for part in parts:
            if not self._may_write:
                self._equal.discard(part)
            elif part in self._equal:
                self._write(part)

    def take(self) -> set[int]:
        """The parts that need no writing. It says so only once, since training changes them."""
        equal, self.is_torn = self._equal.copy(), False
        self.forget()
        return equal

    def write_together(self, parts: Iterable[int]) -> set[int]:
        """Writes those that have mirrors, and returns them. One set of threads does it all, which
        is three times as fast as a set for each parameter."""
        written, copies = set[int](), list[tuple[memoryview, memoryview]]()
        for part in parts:
            source = self._synced.arrays[part].data.cast("B")
            for mirror in self._live.mirrors(part, self._synced.weights(part).dtype):
                written.add(part)
                for at in range(0, len(mirror.buffer), _PIECE_BYTES):
                    to = mirror.buffer[at : at + _PIECE_BYTES]
                    start = mirror.start + (at >> mirror.widens)
                    copies.append((to, source[start : start + (len(to) >> mirror.widens)]))
        threads = thread_count(sum(len(to) for to, _ in copies))
        with shortage.Pool(threads, "swarmfill-write") as pool:
            for each in [pool.submit(_native.copy_values, *copy, 1) for copy in copies]:
                each.result()
        return written

    def _write(self, part: int, mirrored: bool = False) -> None:
        self.is_torn = True
        self._live.write_landed(part, self._synced.weights(part), mirrored)
