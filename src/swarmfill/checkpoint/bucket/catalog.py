"""The checkpoints under one URL, and which of them is the current one."""

from __future__ import annotations

import contextlib
import errno
import re
from collections.abc import Collection

from swarmfill.checkpoint import ranking
from swarmfill.checkpoint.bucket import manifest as manifests
from swarmfill.checkpoint.bucket import origin
from swarmfill.checkpoint.bucket.client import Bucket, ListedObject
from swarmfill.checkpoint.bucket.manifest import DATA, SUFFIX, BucketManifest, part_key
from swarmfill.checkpoint.displacement import was_displaced
from swarmfill.checkpoint.file_format import Contents
from swarmfill.checkpoint.finite import Worst
from swarmfill.descent import are_related

_LISTINGS = 10
_WRITERS_NAME = re.compile(r"\w+-\d+-[0-9a-f]{8}(-unconfirmed)?-(?P<id>[0-9a-f]{32})\.json")


class Remote(ranking.Checkpoint):
    """A checkpoint in a bucket. It counts as whole if each object is there, with its size."""

    def __init__(self, bucket: Bucket, manifest: BucketManifest, contents: Contents) -> None:
        super().__init__(contents, manifest.saved_at_s)
        self._bucket, self.manifest = bucket, manifest

    @property
    def key(self) -> str:
        """The name that a writer gives its manifest."""
        return f"{self.label}-{self.manifest.id}{SUFFIX}"

    @property
    def doubted(self) -> bool:
        return self.contents.doubted or bool(self.manifest.doubted)

    @property
    def sequence(self) -> tuple[float, str]:
        """An order that everybody agrees on."""
        return self.saved_at_s, self.manifest.id

    def _is_whole(self) -> bool:
        sizes = {key: each.size for key, each in data_of(self._bucket, self.manifest.id).items()}
        parts = self.manifest.parts
        return all(sizes.get(part_key(self.manifest.id, p.number)) == p.size for p in parts)

    def _worst_in(self, tensor: str, masks: bool) -> Worst:
        return self.manifest.not_finite.get(tensor, (Worst.FINITE, Worst.FINITE))[masks]


class Catalog:
    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket
        self._read: dict[str, tuple[Remote | ValueError, set[str]]] = {}
        self.listed: dict[str, ListedObject] = {}

    def refresh(self) -> None:
        """A listing is no snapshot, and can miss both a new manifest and the one it has replaced.

        So it lists until it finds nothing new. Among busy writers it settles for the last listing.
        """
        for attempt in range(_LISTINGS):
            found = self._bucket.list().objects
            self.listed = {key: each for key, each in found.items() if key.endswith(SUFFIX)}
            new = self.listed.keys() - self._read.keys()
            if attempt and not new:
                return
            for _ in self._bucket.pool.map(self._fetch, new):
                pass
            if 2 * attempt >= _LISTINGS and new <= self._read.keys():
                return
        self.listed = {key: each for key, each in self.listed.items() if key in self._read}
        if not self.listed:
            raise OSError(errno.EIO, "the manifests that the bucket lists cannot be found in it")

    @property
    def checkpoints(self) -> list[Remote]:
        """Oldest first. A manifest with a name of the user's own is not among them."""
        read = ((key, self._read[key][0]) for key in self.listed)
        own = (each for key, each in read if isinstance(each, Remote) and each.key == key)
        return sorted(own, key=lambda each: each.sequence)

    @property
    def unreadable(self) -> dict[str, ValueError]:
        """The writers' manifests that cannot be decoded, and that no later one has replaced."""
        replaced = _replaced(self.checkpoints)
        return {
            key: error
            for key in self.listed
            if isinstance(error := self._read[key][0], ValueError)
            and (name := _WRITERS_NAME.fullmatch(key))
            and name["id"] not in replaced
        }

    def ids(self) -> set[str]:
        """Of the data that any manifest may need."""
        return {each for key in self.listed for each in self._read[key][1]}

    def _fetch(self, key: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            text = self._bucket.get(key, manifests.MAX_BYTES)
            found: Remote | ValueError
            try:
                found = Remote(self._bucket, *manifests.decode(text))
            except ValueError as error:
                found = error
            self._read[key] = found, manifests.ids_in(key, text)


def data_of(bucket: Bucket, identity: str) -> dict[str, ListedObject]:
    """By key. Only objects with a writer's names count."""
    found = bucket.list(f"{DATA}/{identity}").objects
    own = (name for name in found if (len(name) >= 6 and name.isdigit()) or name == origin.NAME)
    return {f"{DATA}/{identity}/{name}": found[name] for name in own}


def contenders(checkpoints: Collection[Remote]) -> list[Remote]:
    """Each writer ranks its checkpoint against those it sees. Only a race leaves several."""
    replaced = _replaced(checkpoints)
    return [c for c in checkpoints if not c.manifest.objection and c.manifest.id not in replaced]


def current(checkpoints: Collection[Remote]) -> Remote | None:
    """The one that a restore loads. None if there is none, or if unrelated runs have raced."""
    best = None
    for each in contenders(checkpoints):
        if best and not are_related(each.contents.run, best.contents.run):
            return None
        if not best or not ranking.objection(each, best, ""):
            best = each
    replaced = _replaced(checkpoints)
    for each in checkpoints:  # What outranked it may have been deleted, by somebody who goes back.
        if not each.manifest.was_only_outranked or each.manifest.id in replaced:
            continue
        if not best or (
            are_related(each.contents.run, best.contents.run)
            and not (ranking.is_same(each, best) or ranking.outranked(each, best))
        ):
            best = each
    for each in checkpoints:
        if best and was_displaced(each, best):
            best = each
    return best


def _replaced(checkpoints: Collection[Remote]) -> set[str]:
    return {identity for each in checkpoints for identity in each.manifest.replaces}
