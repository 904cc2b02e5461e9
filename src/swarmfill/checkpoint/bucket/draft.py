"""A checkpoint on its way into a bucket. It exists from the moment that its manifest does."""

from __future__ import annotations

import contextlib
import dataclasses
import errno
import itertools
import logging
import os
import time
from collections.abc import Iterable, Sequence
from typing import NoReturn

import msgspec

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint import history, ranking
from swarmfill.checkpoint.bucket import manifest as manifests
from swarmfill.checkpoint.bucket import origin, pruning
from swarmfill.checkpoint.bucket.catalog import Catalog, Remote, current, data_of
from swarmfill.checkpoint.bucket.client import Bucket
from swarmfill.checkpoint.bucket.manifest import BucketManifest, part_key
from swarmfill.checkpoint.bucket.upload import Upload
from swarmfill.checkpoint.captures import read_tensors
from swarmfill.checkpoint.locations import Url
from swarmfill.checkpoint.retention import Placed, Rivalry
from swarmfill.errors import ConfigError, StorageFailed, SwarmfillError
from swarmfill.state.layout import Capture, Description
from swarmfill.state.store import Range

log = logging.getLogger(__name__)


def require_folder(url: Url) -> None:
    if url.endswith(manifests.SUFFIX):
        raise ConfigError(f"{url} would be one manifest. Name the folder to save in.")


def _is_history(new: Remote, best: Remote) -> bool:
    """It is as if `new` had been current for a moment, and its own URL may be gone already."""
    return ranking.supersedes(best, new)


class BucketDraft:
    """It has the methods of a folder's `Draft`, and keeps nothing on this machine."""

    def __init__(self, url: Url) -> None:
        require_folder(url)
        self.description = Description((), b"", b"")
        self.rivalry = Rivalry()
        self._url, self._id, self._numbers = url, os.urandom(16).hex(), itertools.count()
        self._upload: Upload | None = None
        self._may_delete = True
        self._bucket = Bucket(url)
        self._catalog = Catalog(self._bucket)
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(self._bucket)
            try:  # Missing rights should show before a state is pulled or held still.
                self._bucket.put(part_key(self._id, next(self._numbers)))
                dates = (each.written_at_s for each in data_of(self._bucket, self._id).values())
                self._begun_at_s = max(dates, default=0.0)
                origin.note(self._bucket, self._id, self._begun_at_s)
                self._catalog.refresh()
                last = current(self._catalog.checkpoints)
            except OSError as error:
                raise self._failure(error) from None
            on_failure.pop_all()
        self._last = last.contents if last else None

    def last(self) -> form.Contents | None:
        return self._last

    def close(self) -> None:
        """Whatever it cannot delete is left to a later writer."""
        may_delete, self._may_delete = self._may_delete, False
        with self._bucket, contextlib.suppress(OSError):
            if may_delete:
                if self._upload:
                    self._upload.settle()
                pruning.delete_data(self._bucket, self._id, data_of(self._bucket, self._id))

    def capture(self) -> NoReturn:
        raise TypeError("a checkpoint that is being pulled has no step to serve")

    def load(self, description: Description) -> BucketDraft:
        """A retry at a newer step keeps what has arrived."""
        self.description, tensors = description, description.tensors
        if not self._upload or self._upload.tensors != tensors:
            self._upload = Upload(self._bucket, self._id, self._numbers, tensors, self._failure)
        return self

    def buffers(self) -> NoReturn:
        raise TypeError("a checkpoint that is being pulled is written through its store")

    def store(self) -> Upload:
        assert self._upload
        return self._upload

    def finish(self, description: Description) -> None:
        self.description = description

    def publish(self, contents: form.Contents, keep: int | None = None, doubt: str = "") -> Placed:
        return self.place(dataclasses.replace(contents, keep=keep), doubt)

    def write(self, contents: form.Contents, capture: Capture) -> form.Contents:
        description = contents.description
        return self.fill(contents, read_tensors(capture, description, self.order(description)))

    def order(self, description: Description) -> Sequence[int]:
        return range(len(description.tensors))

    def fill(self, contents: form.Contents, tensors: Iterable[memoryview]) -> form.Contents:
        store, start = self.load(contents.description).store(), 0
        places = self.order(contents.description)
        for piece in tensors:
            store.write([Range(places, start, len(piece))], [piece])
            start += len(piece)
        return contents

    def place(self, contents: form.Contents, doubt: str = "") -> Placed:
        try:
            new = self._ranked(contents, doubt)
            if twin := self._twin_of(new):  # `close` deletes this upload.
                where, own = Url(f"{self._url}/{twin.key}"), new.manifest
                return Placed(where, own.objection, unit=contents.unit, disputed=own.disputed)
            self._commit(new)
            best = current(self._catalog.checkpoints)
        except OSError as error:
            raise self._failure(error) from None
        keep = history.KEEP if new.contents.keep is None else new.contents.keep
        try:
            if entry := self._catalog.listed.get(new.key):
                pruning.prune(self._bucket, self._catalog, keep, entry.written_at_s)
        except OSError as error:
            log.warning("Cannot delete earlier checkpoints in %s: %s.", self._url, error.strerror)
        reason, disputed = new.manifest.objection, new.manifest.disputed
        if not reason and not best:
            reason, disputed = "an unrelated run was saved at the same time", True
        elif not reason and best and not (ranking.is_same(best, new) or _is_history(new, best)):
            reason = "another writer saved a better checkpoint at the same time"
        where = Url(f"{self._url}/{new.key}") if reason else self._url
        return Placed(where, reason, unit=contents.unit, disputed=disputed)

    def _twin_of(self, new: Remote) -> Remote | None:
        """On a disk, equal states that go beside the current one share a name. So they do here."""
        for each in self._catalog.checkpoints if new.manifest.objection else ():
            ours, theirs = new.contents, each.contents
            same = each.label == new.label and ours.run == theirs.run and ranking.is_same(each, new)
            knows_all = {*theirs.revocations} >= {*ours.revocations}
            same = same and ranking.serves_for(theirs, ours, or_anothers=True)
            if same and knows_all and each.manifest.objection and each.whole:
                return each
        return None

    def _current(self) -> Remote | None:
        """One that another writer has just replaced and deleted must not pass for damaged."""
        seen = None
        while True:
            self._catalog.refresh()
            found = current(self._catalog.checkpoints)
            if not found or found is seen or found.whole:
                return found
            seen = found

    def _ranked(self, contents: form.Contents, doubt: str) -> Remote:
        """Finishes the upload, and records how it compares with the current checkpoint."""
        parts, old = self.store().finish(), self._current()
        others = self._catalog.checkpoints
        if contents.keep is None and (told := ranking.last_keep(others)) >= history.KEEP:
            contents = dataclasses.replace(contents, keep=told)
        manifest = BucketManifest(
            id=self._id,
            # Later than all that it has seen, whatever their writers' clocks said.
            saved_at_s=max(time.time(), others[-1].saved_at_s + 0.001 if others else 0),
            begun_at_s=self._begun_at_s,
            not_finite=self.store().survey.not_finite(),
            metadata=form.metadata_of(contents),
            parts=parts,
        )
        new = Remote(self._bucket, manifest, contents)
        sound = (each for each in others if not each.manifest.objection)
        dispute, reason = ranking.verdict(new, old, doubt, self.rivalry.dispute, sound)
        seen = sorted(self._catalog.ids())
        new.manifest = msgspec.structs.replace(
            manifest,
            objection=reason,
            disputed=bool(dispute),
            replaces=[] if reason else seen,
            follows=seen if reason else [],
            doubted=bool(doubt),
            spares=pruning.spared_by(new, self._catalog, self._begun_at_s),
        )
        return new

    def _commit(self, new: Remote) -> None:
        bucket, text = self._bucket, manifests.encode(new.manifest)
        if len(text) > manifests.MAX_BYTES:
            raise SwarmfillError(
                f"Cannot save in {self._url}: the plain values and the seeded state take "
                f"{len(text):,} bytes, and a manifest holds {manifests.MAX_BYTES:,}."
            )
        objects = data_of(bucket, self._id)
        if not (objects and new.whole):
            raise OSError(errno.EIO, "some of its objects were deleted while it was written")
        self._may_delete = False  # The manifest may arrive even if the request fails.
        bucket.put(new.key, text)
        self._catalog.refresh()
        entry = self._catalog.listed.get(new.key)
        newest_s = max(each.written_at_s for each in objects.values())
        if entry and entry.written_at_s - newest_s > pruning.ABANDONED_S / 2:
            bucket.delete([new.key])
            raise OSError(errno.EIO, "it was paused for so long that its objects may be deleted")
        with contextlib.suppress(OSError):
            needed = {part_key(self._id, each.number) for each in new.manifest.parts}
            bucket.delete(objects.keys() - needed - {origin.key_of(self._id)})

    def _failure(self, error: OSError) -> SwarmfillError:
        self._may_delete = False  # It would only wait for the same error again.
        return StorageFailed(
            f"Cannot save in {self._url}: {error.strerror}. No earlier checkpoint was lost."
        )
