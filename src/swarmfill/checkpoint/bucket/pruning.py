"""Deletes superseded checkpoints and abandoned drafts. Any number of writers may do so at once.

A checkpoint goes only for a whole one that supersedes it. That order has no cycles, so two writers
can never each delete the one that the other relies on.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from swarmfill.checkpoint import history, ranking
from swarmfill.checkpoint.bucket.catalog import Catalog, Remote, contenders, current, data_of
from swarmfill.checkpoint.bucket.client import Bucket
from swarmfill.checkpoint.bucket.manifest import DATA, ID

ABANDONED_S = 86400.0
"""A draft goes once nothing has been added to it for so long."""


def prune(bucket: Bucket, catalog: Catalog, keep: int, now_s: float) -> None:
    """`now_s` is by the server's clock."""
    ages_s = {key: now_s - each.written_at_s for key, each in catalog.listed.items()}
    doomed = list(superseded(catalog.checkpoints, keep, ages_s))
    bucket.delete(each.key for each in doomed)
    for each in doomed:
        del catalog.listed[each.key]
    deleted, needed = {each.manifest.id for each in doomed}, catalog.ids()
    orphans = [each for each in bucket.list(DATA).folders if ID.fullmatch(each)]
    orphans = [each for each in orphans if each not in needed]
    listings = bucket.pool.map(lambda identity: data_of(bucket, identity), orphans)
    for identity, objects in zip(orphans, listings, strict=True):
        if identity in deleted or all(
            now_s - each.written_at_s > ABANDONED_S for each in objects.values()
        ):
            bucket.delete(objects)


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
        if old is best or not (new := next(later, None)):
            continue
        manifest = old.manifest
        kept = best if manifest.objection else None
        if mark := ranking.history_mark(old, new, kept, manifest.disputed):
            histories[mark, manifest.disputed and old.contents.run].append(old)
        else:
            yield old
    for each in histories.values():
        order = history.by_worth([ages_s[old.key] for old in each])
        yield from map(each.__getitem__, order[: -keep or None])
