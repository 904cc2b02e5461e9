"""Each worker's last offer that has counted, in a run without a sampler.

A worker that pulls the state again may never hear what became of its last offers. It must neither
send them twice nor drop them, so the state says. See journal/work-through-a-pull.md.
"""

from __future__ import annotations

from collections.abc import Iterable

import msgspec

_MOST_NAMES = 4096
"""A fleet's instances have ever new names. Forgetting one too soon can only lose an offer."""
_FORGOTTEN = ""
"""It stands for every name that has been taken out, and has the latest of their syncs."""


class Counted:
    def __init__(self, stored: bytes = b"") -> None:
        self._last = msgspec.msgpack.decode(stored, type=dict[str, int]) if stored else {}

    def note(self, sync: int, names: Iterable[str]) -> None:
        self._last |= dict.fromkeys(names, sync)
        if len(self._last) > _MOST_NAMES:
            oldest = sorted(self._last.values())[_MOST_NAMES // 2]
            self._last = {name: last for name, last in self._last.items() if last > oldest}
            self._last[_FORGOTTEN] = oldest

    def has(self, name: str, sync: int) -> bool:
        """Of a sync for which that worker has made one of its last offers."""
        return sync <= self._last.get(name, self._last.get(_FORGOTTEN, -1))

    def stored(self) -> bytes:
        return msgspec.msgpack.encode(self._last, order="deterministic") if self._last else b""
