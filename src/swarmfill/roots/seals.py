"""A worker's check of its own parts: each is hashed when it is written, and again when it is used.

Only `apply` may write such a state, so a part that no longer has its seal's root is damaged, and no
other worker has to be asked.
"""

from __future__ import annotations

import threading
from collections.abc import Collection, Iterable, Sequence
from typing import Protocol

COMMON = 0
"""The bundle of the plain values. Every step may write it."""


class Source(Protocol):
    """The state, cut into bundles. A bundle's hashes are those of its blocks, end to end."""

    def bundles(self) -> int: ...
    def home(self, tensor: str) -> tuple[int, bool]:
        """Its bundle, and whether it is all of that bundle."""

    def scan(self, bundles: Sequence[int]) -> dict[int, bytes]:
        """Their hashes, from the memory as it is now."""

    def root(self, hashes: bytes) -> bytes: ...
    def known(self, bundle: int) -> bytes | None:
        """The hashes by which a pull has verified it, if nothing has written it since."""

    def keep(self, bundle: int, hashes: bytes) -> None:
        """These have been sealed, so a donor may answer with them."""


class Seals:
    """A state whose own passes hash what they read and write reports that here, and is `fused`."""

    def __init__(self, fused: bool = False) -> None:
        self.fused = fused
        self._lock = threading.RLock()
        self._source: Source | None = None
        self._roots: dict[int, bytes] = {}
        """The least recently checked first. It is empty while the state is being loaded."""
        self._written: dict[int, bytes] = {}
        self._broken: set[int] = set()

    # For the state.

    def takes(self, tensor: str) -> bool:
        """Whether hashes of this tensor alone can be used. If not, `check` it before it changes."""
        with self._lock:
            return bool(self._source and self._roots and self._source.home(tensor)[1])

    def check(self, tensor: str, hashes: bytes | None = None) -> bool:
        """Whether the tensor is as it was sealed. Without its blocks' `hashes`, it is read now."""
        with self._lock:
            if not (self._source and self._roots):
                return True
            bundle, alone = self._source.home(tensor)
            if hashes is None or not alone:
                return self.verify([bundle])
            self._compare(self._source, bundle, hashes)
            return bundle not in self._broken

    def wrote(self, tensor: str, hashes: bytes) -> None:
        """Called inside `apply`, and saves hashing the tensor afterwards."""
        with self._lock:
            if self._source and self.takes(tensor):
                self._written[self._source.home(tensor)[0]] = hashes

    # For the worker.

    @property
    def broken(self) -> frozenset[int]:
        """They stay so until the state is loaded again, whatever is applied to them."""
        return frozenset(self._broken)

    @property
    def roots(self) -> dict[int, bytes]:
        with self._lock:
            return dict(sorted(self._roots.items()))

    @property
    def stalest(self) -> int | None:
        """The bundle that has gone unchecked for longest."""
        with self._lock:
            return next(iter(self._roots), None)

    def bind(self, source: Source | None) -> None:
        with self._lock:
            self._source = source
            self.clear()

    def clear(self) -> None:
        """A pull is about to write the state."""
        with self._lock:
            self._roots, self._written, self._broken = {}, {}, set()

    def seal(self, touched: Collection[int] = ()) -> None:
        """After an `apply` that wrote these. After a load it seals every bundle."""
        with self._lock:
            source = self._source
            assert source
            hashes, self._written = self._written, {}
            if not self._roots:
                touched = range(source.bundles())
                hashes = {n: known for n in touched if n != COMMON and (known := source.known(n))}
            hashes |= source.scan([n for n in sorted({COMMON, *touched}) if n not in hashes])
            for bundle, each in hashes.items():
                self._roots.pop(bundle, None)
                self._roots[bundle] = source.root(each)
                if bundle not in self._broken:
                    source.keep(bundle, each)

    def verify(self, bundles: Iterable[int] | None = None) -> bool:
        """Hashes these, or all of them, and says whether they are as they were sealed."""
        with self._lock:
            if not (self._source and self._roots):
                return True
            wanted = sorted(self._roots if bundles is None else {*bundles})
            for bundle, hashes in self._source.scan(wanted).items():
                self._compare(self._source, bundle, hashes)
            return self._broken.isdisjoint(wanted)

    def spoil(self, bundle: int) -> None:
        """Somebody else has found it damaged, such as a donor that was copying it."""
        self._broken.add(bundle)

    def _compare(self, source: Source, bundle: int, hashes: bytes) -> None:
        sealed = self._roots[bundle] = self._roots.pop(bundle)
        if source.root(hashes) != sealed:
            self._broken.add(bundle)
