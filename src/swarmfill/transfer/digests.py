"""Keeps each bundle's block hashes for as long as the bundle keeps its version."""

from __future__ import annotations

import threading


class Digests:
    """It holds one version of each bundle, of one layout. Any thread may call it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._layout = b""
        self._hashes: dict[int, tuple[int, bytes]] = {}

    def put(self, layout: bytes, bundle: int, version: int, hashes: bytes) -> None:
        with self._lock:
            if layout != self._layout:
                self._layout, self._hashes = layout, {}
            self._hashes[bundle] = version, hashes

    def get(self, layout: bytes, bundle: int, version: int) -> bytes | None:
        """The hashes of the bundle's 64 KiB blocks, end to end."""
        with self._lock:
            kept = self._hashes.get(bundle) if layout == self._layout else None
        return kept[1] if kept and kept[0] == version else None

    def clear(self) -> None:
        with self._lock:
            self._hashes = {}
