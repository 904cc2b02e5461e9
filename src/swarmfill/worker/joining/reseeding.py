"""Keeps a standby's seeded state as recent as its weights.

A standby runs no forward pass, so its own BatchNorm statistics stay those of the day it joined. It
fetches a proven member's now and then, and describes itself with those to joiners and checkpoints.
It takes them on when it is promoted, but for the entries that the program set before `wait`.
"""

from __future__ import annotations

import contextlib
import functools
import threading
import time
from collections.abc import Callable, Collection, Hashable, Iterator, Sequence
from typing import Any, Protocol, cast, runtime_checkable

import msgspec

from swarmfill.errors import ProtocolError, SwarmfillError
from swarmfill.state.layout import Capture, Description, State
from swarmfill.transfer import Puller, wire
from swarmfill.transfer.fetch.join import Outline
from swarmfill.transfer.fetch.witness import Describing

_SHARE_OF_AGE = 1 / 8
_LEAST_S, _MOST_S, _MOST_IF_SAME_S = 0.2, 10.0, 600.0
"""The limits on the time between fetches. The last is for states with nothing seeded to fetch."""
_BYTES_PER_S = 1e6
"""A description holds the plain values too, which may be large."""
_PATIENCE_S = 60.0


@runtime_checkable
class Reseedable(Protocol):
    """A state whose seeded values can be replaced alone.

    A description's `seeded` may also record the tensors' layout in memory, which is valid for one
    step only.
    """

    def copy_seeded(self) -> bytes:
        """Any bytes that change when the seeded state does."""

    def merge_seeded(self, own: bytes, theirs: bytes) -> bytes:
        """`own`, with what differs by worker taken from `theirs`. It may run on any thread."""

    def seeded_entries(self) -> dict[Hashable, bytes]:
        """For each value that is loaded or kept as one, any bytes that change when it does."""

    def take_seeded(self, theirs: bytes, kept: Collection[Hashable] = ()) -> None:
        """Loads what differs by worker, except the `kept` entries, and nothing else."""


class _Reseeded:
    """A capture with another's seeded state."""

    def __init__(self, state: Reseedable, capture: Capture, theirs: bytes) -> None:
        self._state, self._capture, self._theirs = state, capture, theirs

    def describe(self) -> Description:
        return self._description

    @functools.cached_property
    def _description(self) -> Description:
        own = self._capture.describe()
        seeded = self._state.merge_seeded(own.seeded, self._theirs)
        return msgspec.structs.replace(own, seeded=seeded)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._capture, name)


class Live:
    """A member's capture, whose seeded state the program may have changed since it was taken."""

    def __init__(self, state: State, capture: Capture) -> None:
        self._state, self._capture = state, capture
        self._thread = threading.current_thread()

    def present_seeded(self) -> bytes:
        """Another thread could read it in the middle of a change, unless the state keeps a copy."""
        state, own = self._state, self.describe().seeded
        is_safe = self._thread is threading.current_thread() or hasattr(state, "keep_seeded")
        if not (is_safe and isinstance(state, Reseedable) and hasattr(state, "without_seeded")):
            return own
        return state.merge_seeded(own, state.copy_seeded())

    def describe(self) -> Description:
        return self._capture.describe()

    def buffers(self) -> Sequence[memoryview]:
        return self._capture.buffers()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._capture, name)


class Reseeder:
    def __init__(self, open_puller: Callable[[], Puller]) -> None:
        self._open_puller = open_puller
        self._began = self._due_at = 0.0
        self._asking: tuple[Puller, Describing] | None = None
        self._last: dict[Hashable, bytes] | None = None
        """The standby's own seeded state, as it was last handed to the program."""
        self._chosen: set[Hashable] = set()
        """The entries that the program has set. Nothing loads a member's over them."""
        self.fetched = b""
        """A proven member's seeded state, if that differs from the standby's own."""

    def over(self, state: State, capture: Capture, step: int) -> Capture:
        """What to serve of this step. It never waits."""
        if not isinstance(state, Reseedable):
            return capture
        now = time.monotonic()
        self._began = self._began or now
        if self._asking:
            if (outline := self._asking[1].outline) and outline.step <= step:
                self._take(state, capture, outline, now)
                self._hang_up()
            elif not outline and now > self._due_at + _PATIENCE_S:
                self._hang_up()
        if not self._asking and now >= self._due_at:
            puller, self._due_at = self._open_puller(), now
            self._asking = puller, puller.describe(step)
        return cast(Capture, _Reseeded(state, capture, self.fetched)) if self.fetched else capture

    def refresh(self, state: State, capture: Capture, step: int) -> None:
        """For an early copy. Most are taken over before they are as old as a standby's may be."""
        self._began = self._began or time.monotonic()
        if time.monotonic() - self._began > _MOST_S:
            self.over(state, capture, step)

    def joined(self, state: State) -> None:
        self._last = state.seeded_entries() if isinstance(state, Reseedable) else None

    @contextlib.contextmanager
    def waiting(self, state: State) -> Iterator[None]:
        """Spans `wait`. A change before it is the program's, and one during it is not kept."""
        if self._last is not None and isinstance(state, Reseedable):
            self._chosen |= {key for key, _ in state.seeded_entries().items() ^ self._last.items()}
        try:
            yield
        except (SwarmfillError, KeyboardInterrupt):  # The program may call `wait` again.
            self.joined(state)
            raise

    @property
    def is_chosen(self) -> bool:
        return bool(self._chosen)

    def load(self, state: Reseedable) -> None:
        state.take_seeded(self.fetched, self._chosen)

    def close(self) -> None:
        """Forgets what was fetched, once the state has been loaded anew or is being trained."""
        self._hang_up()
        self.fetched, self._last, self._began = b"", None, 0.0

    def _take(self, state: Reseedable, capture: Capture, outline: Outline, now: float) -> None:
        with contextlib.suppress(ProtocolError):
            own = capture.describe().seeded
            theirs = wire.unpack_description(outline.description).seeded
            has_nan = getattr(state, "has_seeded_nan", lambda _: False)
            if not has_nan(lambda: theirs) or has_nan(lambda: own):
                self.fetched = b"" if state.merge_seeded(own, theirs) == own else theirs
        most_s = _MOST_S if self.fetched else _MOST_IF_SAME_S
        wait_s = min((now - self._began) * _SHARE_OF_AGE, most_s)
        self._due_at = now + max(wait_s, _LEAST_S, len(outline.description) / _BYTES_PER_S)

    def _hang_up(self) -> None:
        asking, self._asking = self._asking, None
        if asking:
            asking[0].close()
