"""Finds a checkpoint in a bucket, and fetches and checks its bytes."""

from __future__ import annotations

import contextlib
import functools
import mmap
import os
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import xxhash

from swarmfill import headroom
from swarmfill.checkpoint.bucket import manifest as manifests
from swarmfill.checkpoint.bucket.catalog import Catalog, current
from swarmfill.checkpoint.bucket.client import Bucket
from swarmfill.checkpoint.bucket.manifest import Part, part_key
from swarmfill.checkpoint.file_format import BadCheckpoint, offsets
from swarmfill.checkpoint.locations import Url
from swarmfill.errors import SwarmfillError
from swarmfill.state.store import Cutter, Range

_MOST_NAMED = 4


class Superseded(SwarmfillError):
    """A writer deleted the current checkpoint while it was read, so there is a better one."""


class Download(Sequence[memoryview]):
    """Each tensor's bytes. All are fetched on first use, so that only one of several ranks does.

    The URL names one manifest, or a folder for its current checkpoint.
    """

    def __init__(self, url: Url, purpose: str) -> None:
        self._url, self._purpose = url, purpose
        named = url.endswith(manifests.SUFFIX) and url.count("/") > 2
        folder, _, self._key = url.rpartition("/") if named else (url, "", "")
        self._folder, self._others = Url(folder), list[str]()
        with self._reading() as bucket:
            (catalog := Catalog(bucket)).refresh()
            found = catalog.checkpoints
            self._others = [each.key for each in reversed(found)]
            self.revocations = [entry for each in found for entry in each.contents.revocations]
            """Those that any checkpoint in the folder holds."""
            if named:
                text = bucket.get(self._key, manifests.MAX_BYTES)
                self._manifest, self.contents = manifests.decode(text)
                return
            for key, error in catalog.unreadable.items():
                raise ValueError(f"{key} may be the current checkpoint, but {error}")
            if not (best := current(found)):
                raise ValueError(f"it holds no {'current ' if found else ''}checkpoint")
            self._key, self._manifest, self.contents = best.key, best.manifest, best.contents

    def __len__(self) -> int:
        return len(self.contents.description.tensors)

    def __getitem__(self, index: Any) -> Any:
        return self._views[index]

    @functools.cached_property
    def _views(self) -> list[memoryview]:
        tensors = self.contents.description.tensors
        sizes, places = [each.nbytes for each in tensors], range(len(tensors))
        with self._reading() as bucket:
            # They lie as in a file, since those who read them need them aligned.
            room, starts, cutter = _room_for(sum(sizes)), offsets(tensors), Cutter(sizes)
            views = [room[at : at + size] for at, size in zip(starts, sizes, strict=True)]

            def fetch(part: Part) -> None:
                buffers: list[memoryview] = []
                for start, size in part.extents:
                    if start is None:
                        buffers.append(_room_for(size))
                    else:
                        pieces = cutter.pieces(Range(places, start, size))
                        buffers += (views[place][at : at + n] for place, at, n in pieces)
                self._fill(bucket, part, buffers)

            try:
                for _ in bucket.pool.map(fetch, self._manifest.parts):
                    pass
            except FileNotFoundError:
                if self._key not in bucket.list().objects:
                    reason = "a writer replaced it while it was read, so try again"
                    raise Superseded(self._refusal(reason)) from None
                raise ValueError(f"an object of {self._key} is missing") from None
        return views

    def _fill(self, bucket: Bucket, part: Part, buffers: Sequence[memoryview]) -> None:
        key, digest = part_key(self._manifest.id, part.number), xxhash.xxh3_128()
        fits = bucket.get_into(key, buffers)
        for each in buffers if fits else ():
            digest.update(each)
        if not fits or digest.hexdigest() != part.checksum:
            raise ValueError(f"{key} was altered: its checksum does not match")

    @contextlib.contextmanager
    def _reading(self) -> Iterator[Bucket]:
        """An outage is no `BadCheckpoint`, or a program might start afresh because of one."""
        try:
            with Bucket(self._folder) as bucket:
                yield bucket
        except ValueError as error:
            others = [key for key in self._others if key != self._key][:_MOST_NAMED]
            hint = f" To read another, add its name to {self._folder}/: {', '.join(others)}."
            raise BadCheckpoint(self._refusal(error) + (hint if others else "")) from None
        except OSError as error:
            raise SwarmfillError(self._refusal(error.strerror)) from None

    def _refusal(self, reason: object) -> str:
        return f"Cannot {self._purpose} {self._url}: {reason}. Nothing was loaded."


def _room_for(size: int) -> memoryview:
    """Memory, unless that would leave none for a model that is yet to get its own.

    It is then a nameless temporary file, whose pages the kernel can take back.
    """
    if not size:
        return memoryview(b"")
    if 2 * size > headroom.free_memory_bytes():
        folder = Path(tempfile.gettempdir())
        if not headroom.is_in_memory(folder):
            with contextlib.suppress(OSError), tempfile.TemporaryFile() as file:
                os.posix_fallocate(file.fileno(), 0, size)
                return memoryview(mmap.mmap(file.fileno(), size))
        if size > headroom.free_memory_bytes():
            raise OSError(0, f"its {size:,} bytes fit neither in memory nor in {folder} (TMPDIR)")
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)
