"""Moves a pull's blocks from a sink's stage into a store that the streams cannot write to."""

from __future__ import annotations

import threading
from collections.abc import Sequence

from swarmfill import _native, shortage
from swarmfill.state.store import Range, Store


class Uploader:
    """Its thread ends when the sink is sealed. While the stage is full, the streams wait."""

    def __init__(self, store: Store, shards: Sequence[Range]) -> None:
        memory = store.staging()
        self.stage = _native.Stage(memory, max(each.size for each in shards))
        self._failure: Exception | None = None
        arguments = store, shards, memory
        shortage.start(
            threading.Thread(None, self._work, "swarmfill-upload", arguments, daemon=True)
        )

    def flush(self) -> None:
        """Waits until every block that has arrived is in the store."""
        self.stage.flush()
        if self._failure:
            raise self._failure

    def _work(self, store: Store, shards: Sequence[Range], memory: memoryview) -> None:
        while (runs := self.stage.take()) is not None:
            if self._failure:  # The streams and `flush` must still be let go.
                continue
            try:
                store.write(
                    [
                        Range(shards[n].places, shards[n].start + at, size)
                        for n, at, size, _ in runs
                    ],
                    [memory[offset : offset + size] for _, _, size, offset in runs],
                )
            except Exception as error:
                self._failure = error
