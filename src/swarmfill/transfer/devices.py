"""What a state that lives on a device may offer beyond `Capture` and `Load`."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Protocol, runtime_checkable

from swarmfill import _native
from swarmfill.state.layout import Load
from swarmfill.transfer.blocks import BLOCK_BYTES, zero_runs

_ARRIVED = bytes(source not in (0, _native.CLAIMED) for source in range(256))


@runtime_checkable
class Detachable(Protocol):
    def detach(self) -> bool:
        """Called on the training thread. True if the capture no longer reads the live state."""


@runtime_checkable
class Staged(Protocol):
    """A load whose buffers are not the state's own memory."""

    def blank_buffers(self) -> Sequence[memoryview]:
        """`buffers`, without the trouble of fetching their present bytes."""

    def stored(self, start: int, end: int) -> None:
        """These bytes have arrived, or arrived again. Must not block. `finish` does the rest."""


class Uploads:
    """Tells a staged load of each block as it arrives. Does nothing for any other load."""

    def __init__(self, load: Load, reuse: bool) -> None:
        self._staged = load if isinstance(load, Staged) else None
        self.buffers = self._staged.blank_buffers if self._staged and not reuse else load.buffers
        self._told = bytearray()

    def update(self, sources: bytearray, state_bytes: int) -> None:
        if self._staged:
            arrived = sources.translate(_ARRIVED)
            missing = int.from_bytes(arrived) ^ int.from_bytes(b"\1" * len(sources))
            not_new = bytearray((missing | int.from_bytes(self._told)).to_bytes(len(sources)))
            self._told = arrived
            for start, stop in zero_runs(not_new, 0, len(not_new)):
                self._staged.stored(start * BLOCK_BYTES, min(stop * BLOCK_BYTES, state_bytes))

    def forget(self, block: int) -> None:
        """It is rejected. `update` may never see it missing, since a duplicate can refill it."""
        if self._told:
            self._told[block] = 0
