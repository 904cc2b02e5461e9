"""Finds a checkpoint in a bucket, and fetches and checks its bytes."""

from __future__ import annotations

import contextlib
import dataclasses
import itertools
import logging
import mmap
import os
import tempfile
import threading
from collections.abc import Iterator, Mapping
from concurrent.futures import as_completed
from pathlib import Path
from typing import NoReturn

import xxhash

from swarmfill import headroom
from swarmfill.checkpoint.bucket import manifest as manifests
from swarmfill.checkpoint.bucket import origin
from swarmfill.checkpoint.bucket.catalog import Catalog, Remote, current, data_of
from swarmfill.checkpoint.bucket.client import Bucket, ListedObject
from swarmfill.checkpoint.bucket.manifest import DataObject, part_key
from swarmfill.checkpoint.file_format import BadCheckpoint, Contents, NoCheckpoint
from swarmfill.checkpoint.locations import Url
from swarmfill.errors import SwarmfillError
from swarmfill.state import pages
from swarmfill.state.contents import Superseded, Take, Unfetched, copy
from swarmfill.state.store import Cutter, Piece, Range

log = logging.getLogger(__name__)

_LEFT_BEHIND = (
    "%s/%s was copied here without its data, so step %d is the folder's checkpoint. To go on from "
    "step %d, copy data/ again."
)
_MOST_NAMED = 4
_ALIGNMENT = 64


class Download:
    """The URL names one manifest, or a folder for its current checkpoint.

    Nothing is fetched before it is asked for, so of several ranks only one downloads.
    """

    def __init__(self, url: Url, purpose: str) -> None:
        self._url, self._purpose = url, purpose
        named = url.endswith(manifests.SUFFIX) and url.count("/") > 2
        folder, _, self._named = url.rpartition("/") if named else (url, "", "")
        self._folder, self._key, self._others = Url(folder), self._named, list[str]()
        self._has_loaded = False
        self._open = contextlib.ExitStack()

    def find(self) -> tuple[Contents, list[Unfetched], list[Contents]]:
        """Chooses the checkpoint anew. The last list has all that are in the folder."""
        with self._reading():
            self._bucket = self._open.enter_context(Bucket(self._folder))
            (catalog := Catalog(self._bucket)).refresh()
            found = catalog.checkpoints if self._named else self._moved_whole(catalog)
            self._others = [each.key for each in reversed(found)]
            self.chosen = chosen = self._choose(catalog, found)
            self.listed = [] if self._named else found
            self._key = self._named or chosen.key
            if not chosen.whole:
                self._incomplete()
        tensors = enumerate(chosen.contents.description.tensors)
        revocations = tuple({x for each in catalog.checkpoints for x in each.contents.revocations})
        beside = [each.contents for each in found]
        if len(found) < len(catalog.checkpoints):
            beside.append(dataclasses.replace(chosen.contents, revocations=revocations))
        return chosen.contents, [Unfetched(self, at, t.nbytes) for at, t in tensors], beside

    def stream(self, sizes: Mapping[int, int], take: Take) -> None:
        self._has_loaded = True
        with self._reading():
            self._read(self.chosen, sizes, take)

    def fetch(self, sizes: Mapping[int, int]) -> dict[int, memoryview]:
        edges = list(itertools.accumulate((n + -n % _ALIGNMENT for n in sizes.values()), initial=0))
        with self._reading():
            room = _room_for(edges[-1])
            views = {p: room[at : at + sizes[p]] for p, at in zip(sizes, edges, strict=False)}
            self._read(self.chosen, sizes, lambda place, at, data: copy(views[place], at, data))
        return views

    def url_of(self, found: Remote) -> str:
        return f"{self._folder}/{self._named or found.key}"

    def is_intact(self, found: Remote) -> bool:
        """Fetches and checks all of its bytes, and keeps none."""
        sizes = dict(enumerate(each.nbytes for each in found.contents.description.tensors))
        with self._reading(), contextlib.suppress(ValueError):
            self._read(found, sizes, lambda *_: None)
            return True
        return False

    def close(self) -> None:
        self._open.close()

    def _moved_whole(self, catalog: Catalog) -> list[Remote]:
        """The checkpoints, but for any that were saved elsewhere after `data/` had been moved here.

        Such a one has no object at all, or still the empty one of a draft, and its manifest came
        after all the copied data. Data that is missing in any other way may be lost or on its way,
        and a person has to say which.
        """
        found, bare = catalog.checkpoints, list[Remote]()
        begun: dict[str, ListedObject] = {}
        while (best := current(found)) and not best.whole:
            begun |= (objects := data_of(self._bucket, best.manifest.id))
            if objects and part_key(best.manifest.id, 0) not in objects:
                return catalog.checkpoints
            found.remove(best)
            bare.append(best)
        if not (best and bare):
            return catalog.checkpoints
        objects = data_of(self._bucket, best.manifest.id)
        came_at_s = min(catalog.listed[each.key].written_at_s for each in bare)
        is_later = any(each.written_at_s > came_at_s for each in (objects | begun).values())
        if is_later or not origin.is_elsewhere(self._bucket, best.manifest.id, objects):
            return catalog.checkpoints
        steps = best.contents.step, bare[0].contents.step
        log.warning(_LEFT_BEHIND, self._folder, bare[0].key, *steps)
        return found

    def _choose(self, catalog: Catalog, found: list[Remote]) -> Remote:
        if self._named:
            text = self._bucket.get(self._named, manifests.MAX_BYTES)
            return Remote(self._bucket, *manifests.decode(text))
        for key, error in catalog.unreadable.items():
            raise ValueError(f"{key} may be the current checkpoint, but {error}")
        if not (catalog.checkpoints or self._has_loaded):
            raise NoCheckpoint(self._refusal("it holds no checkpoint"))
        if not (best := current(found)):
            raise ValueError("it holds no current checkpoint")
        return best

    def _read(self, source: Remote, sizes: Mapping[int, int], take: Take) -> None:
        """Each object waits in its thread's one buffer until it has been checked."""
        own = threading.local()

        def read(part: DataObject, pieces: list[tuple[int, Piece]]) -> None:
            if len(getattr(own, "buffer", b"")) < part.size:
                own.buffer = _room_for(part.size)
            key, data = part_key(source.manifest.id, part.number), own.buffer[: part.size]
            fits = self._bucket.get_into(key, data)
            if not fits or xxhash.xxh3_128(data).hexdigest() != part.checksum:
                raise ValueError(f"{key} was altered: its checksum does not match")
            for at, (place, start, size) in pieces:
                take(place, start, data[at : at + size])

        jobs = [self._bucket.pool.submit(read, *each) for each in self._wanted(source, sizes)]
        try:
            for job in as_completed(jobs):
                job.result()
        except FileNotFoundError:
            for job in jobs:
                job.cancel()
            self._incomplete()

    def _wanted(
        self, source: Remote, sizes: Mapping[int, int]
    ) -> Iterator[tuple[DataObject, list[tuple[int, Piece]]]]:
        """The objects that hold any of those bytes, and where in the object each piece lies."""
        tensors = source.contents.description.tensors
        cutter, places = Cutter([each.nbytes for each in tensors]), range(len(tensors))
        for part in source.manifest.parts:
            pieces, end = [], 0
            for offset, length in part.extents:
                at, end = end, end + length
                if offset is None:
                    continue
                for place, start, size in cutter.pieces(Range(places, offset, length)):
                    if (needed := min(size, sizes.get(place, 0) - start)) > 0:
                        pieces.append((at, Piece(place, start, needed)))
                    at += size
            if pieces:
                yield part, pieces

    def _incomplete(self) -> NoReturn:
        if self._key not in self._bucket.list().objects:
            reason = "a writer replaced it while it was read, so try again"
            raise Superseded(self._refusal(reason)) from None
        raise ValueError(f"an object of {self._key} is missing, or was altered") from None

    @contextlib.contextmanager
    def _reading(self) -> Iterator[None]:
        """A program may start afresh after a `BadCheckpoint`, so an outage or a mixture is none."""
        try:
            with contextlib.ExitStack() as on_failure:
                on_failure.callback(self.close)  # No thread may go on writing to the state.
                yield
                on_failure.pop_all()
        except ValueError as error:
            others = [key for key in self._others if key != self._key][:_MOST_NAMED]
            hint = f" To read another, add its name to {self._folder}/: {', '.join(others)}."
            kind = SwarmfillError if self._has_loaded else BadCheckpoint
            raise kind(self._refusal(error) + (hint if others else "")) from None
        except OSError as error:
            raise SwarmfillError(self._refusal(error.strerror)) from None

    def _refusal(self, reason: object) -> str:
        mixture = "The state may be a mixture: do not train on it before a restore has succeeded"
        outcome = mixture if self._has_loaded else "Nothing was loaded"
        return f"Cannot {self._purpose} {self._url}: {reason}. {outcome}."


def _room_for(size: int) -> memoryview:
    """Memory, unless that would leave an export none for the copies that it makes.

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
    return memoryview(pages.zeroed_at_once(size))
