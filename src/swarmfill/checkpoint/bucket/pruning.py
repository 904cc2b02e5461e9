"""Deletes superseded checkpoints and abandoned drafts. Any number of writers may do so at once.

A checkpoint goes only for a whole one that supersedes it. That order has no cycles, so two writers
can never each delete the one that the other relies on.
"""

from __future__ import annotations

import logging
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence

from swarmfill.checkpoint import history, ranking
from swarmfill.checkpoint.bucket import origin
from swarmfill.checkpoint.bucket.catalog import Catalog, Remote, contenders, current, data_of
from swarmfill.checkpoint.bucket.client import Bucket
from swarmfill.checkpoint.bucket.manifest import DATA, ID

log = logging.getLogger(__name__)

ABANDONED_S = 86400.0
"""A draft goes once nothing has been added to it for so long."""
_UNCLAIMED = (
    "No manifest needs %s/%s/%s. It stays, since it may have been copied here ahead of one. Delete "
    "it if none is to follow."
)


def prune(bucket: Bucket, catalog: Catalog, keep: int, now_s: float) -> None:
    """`now_s` is by the server's clock."""
    ages_s = {each.key: now_s - _made_at_s(each, catalog) for each in catalog.checkpoints}
    doomed = list(superseded(catalog.checkpoints, keep, ages_s))
    bucket.delete(each.key for each in doomed)
    catalog.refresh()  # A user may have copied one of them, up to the moment that it went.
    deleted, needed = {each.manifest.id for each in doomed}, catalog.ids()
    orphans = [each for each in bucket.list(DATA).folders if ID.fullmatch(each)]
    orphans = [each for each in orphans if each not in needed]
    listings = bucket.pool.map(lambda identity: data_of(bucket, identity), orphans)
    for identity, objects in zip(orphans, listings, strict=True):
        is_old = all(now_s - each.written_at_s > ABANDONED_S for each in objects.values())
        if identity in deleted or (is_old and origin.is_here(bucket, identity, objects)):
            delete_data(bucket, identity, objects)
        elif is_old and objects:
            log.warning(_UNCLAIMED, bucket.url, DATA, identity)


def delete_data(bucket: Bucket, identity: str, keys: Collection[str]) -> None:
    """The note goes last, so that another writer can finish what this one could not."""
    note = {origin.key_of(identity)}.intersection(keys)
    bucket.delete({*keys} - note)
    bucket.delete(note)


def _made_at_s(checkpoint: Remote, catalog: Catalog) -> float:
    """A manifest that has been copied is listed with the date of the copy."""
    manifest, listed = checkpoint.manifest, catalog.listed[checkpoint.key]
    return min(manifest.begun_at_s or manifest.saved_at_s, listed.written_at_s)


def superseded(
    checkpoints: Sequence[Remote], keep: int, ages_s: Mapping[str, float]
) -> Iterator[Remote]:
    """Those that are not worth keeping, with `keep` of each kind of history left."""
    best, racing = current(checkpoints), contenders(checkpoints)
    histories: dict[object, list[Remote]] = defaultdict(list)
    ranked = sorted(checkpoints, key=lambda c: (c.contents.step, c.confirmed, c.sequence))
    for at, old in enumerate(ranked):
        later = (
            new
            for new in ranked[at + 1 :]
            if ranking.supersedes(new, old) and (new in racing or old not in racing) and new.whole
        )
        if old is best or _is_named(old, checkpoints) or not (new := next(later, None)):
            continue
        manifest = old.manifest
        kept = best if manifest.objection else None
        if mark := ranking.history_mark(old, new, kept, manifest.disputed):
            # A manifest whose PUT was repeated may have come back without its data.
            histories[mark, manifest.disputed and old.contents.run, old.whole].append(old)
        else:
            yield old
    for each in histories.values():
        order = history.by_worth([ages_s[old.key] for old in each])
        yield from map(each.__getitem__, order[: -keep or None])


def spared_by(new: Remote, catalog: Catalog, now_s: float) -> list[str]:
    """The ids of those whose URLs outlast this save. `now_s` is by the server's clock."""
    found = catalog.checkpoints
    return [
        old.manifest.id
        for old in found
        if _is_named(old, found)
        and ranking.spares(new, old, now_s - catalog.listed[old.key].written_at_s)
    ]


def _is_named(old: Remote, checkpoints: Sequence[Remote]) -> bool:
    """Its writer has returned its own URL, which holds until a save that has seen it ends that.

    The dates cannot tell that, since a manifest has its date before it is in the bucket.
    """

    def ends(new: Remote) -> bool:
        ours, theirs, manifest = new.contents, old.contents, new.manifest
        if ours.run != theirs.run:
            return old.manifest.id in manifest.replaces and ranking.takes_over(new, old)
        has_seen = old.manifest.id in (manifest.replaces or manifest.follows)
        return has_seen and ours.step > theirs.step and old.manifest.id not in manifest.spares

    return bool(old.manifest.objection) and not any(map(ends, checkpoints))
