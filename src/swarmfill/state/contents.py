"""The bytes of a checkpoint's tensors, whether they are mapped here or have yet to be fetched."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

import numpy as np
from xxhash import xxh3_128

from swarmfill import shortage
from swarmfill.errors import SwarmfillError

T = TypeVar("T")
Take = Callable[[int, int, memoryview], object]
"""Gets a tensor's place, an offset in it, and the bytes there. Several threads call it at once."""

_THREADS, _THREAD_WORTH_BYTES, _SLICE_BYTES = 8, 1 << 20, 16 << 20


class Superseded(SwarmfillError):
    """A writer deleted the current checkpoint while it was read, so there is a better one."""


class Source(Protocol):
    """`sizes` maps the place of each wanted tensor to how many of its first bytes are wanted."""

    def stream(self, sizes: Mapping[int, int], take: Take) -> None:
        """Passes each byte on once, after checking it. Its errors say that a state has changed."""

    def fetch(self, sizes: Mapping[int, int]) -> dict[int, memoryview]:
        """Copies in new memory."""


@dataclass(frozen=True)
class Unfetched:
    source: Source
    place: int
    nbytes: int
    digests: dict[tuple[int, int], bytes] = field(default_factory=dict)
    """Of each stretch that was streamed, by its start and its end."""


Content = memoryview | Unfetched


def in_memory(contents: Sequence[Content], sizes: Sequence[int] | None = None) -> list[memoryview]:
    """With `sizes`, only so many of each one's first bytes."""
    pairs = list(zip(contents, sizes or [each.nbytes for each in contents], strict=True))
    wanted = {each.place: size for each, size in pairs if isinstance(each, Unfetched)}
    fetched = source.fetch(wanted) if (source := _source_of(contents)) else {}
    return [fetched[c.place] if isinstance(c, Unfetched) else c[:size] for c, size in pairs]


def stream(contents: Sequence[Content], take: Take) -> None:
    """Passes on every byte, in any order. `take` gets places in `contents`."""
    unfetched = {c.place: (at, c) for at, c in enumerate(contents) if isinstance(c, Unfetched)}

    def arrived(place: int, start: int, data: memoryview) -> None:
        at, content = unfetched[place]
        content.digests[start, start + len(data)] = xxh3_128(data).digest()
        take(at, start, data)

    if source := _source_of(contents):
        source.stream({place: each.nbytes for place, (_, each) in unfetched.items()}, arrived)
    _on_threads(
        take,
        (
            (at, start, each[start : start + _SLICE_BYTES])
            for at, each in enumerate(contents)
            if not isinstance(each, Unfetched)
            for start in range(0, len(each), _SLICE_BYTES)
        ),
    )


def copy(buffer: memoryview, start: int, data: memoryview) -> None:
    """Unlike an assignment to a slice, it lets other threads run meanwhile."""
    np.copyto(np.asarray(buffer.cast("B")[start : start + len(data)]), np.asarray(data))


def differing(pairs: Iterable[tuple[memoryview, Content]]) -> list[int]:
    """The places of the buffers that do not hold their content, which must have been streamed."""

    def stretches(content: Content) -> Iterable[tuple[tuple[int, int], bytes | memoryview]]:
        if isinstance(content, Unfetched):
            return content.digests.items()
        starts = range(0, len(content), _SLICE_BYTES)
        return (((at, at + _SLICE_BYTES), content[at : at + _SLICE_BYTES]) for at in starts)

    def differs(_: int, saved: bytes | memoryview, held: memoryview) -> bool:
        digest = saved if isinstance(saved, bytes) else xxh3_128(saved).digest()
        return xxh3_128(held).digest() != digest

    return _on_threads(
        differs,
        (
            (at, saved, buffer.cast("B")[start:stop])
            for at, (buffer, content) in enumerate(pairs)
            for (start, stop), saved in stretches(content)
        ),
    )


def _source_of(contents: Iterable[Content]) -> Source | None:
    return next((each.source for each in contents if isinstance(each, Unfetched)), None)


def _on_threads(
    work: Callable[[int, T, memoryview], object], jobs: Iterable[tuple[int, T, memoryview]]
) -> list[int]:
    """Gives the place of each job for which `work` is true. Small jobs stay on this thread."""
    found, futures = [], []
    with shortage.Pool(_THREADS, "swarmfill-restore") as pool:
        for place, detail, data in jobs:
            if len(data) >= _THREAD_WORTH_BYTES:
                futures.append((place, pool.submit(work, place, detail, data)))
            elif work(place, detail, data):
                found.append(place)
        return found + [place for place, future in futures if future.result()]
