"""Tells data that a writer began in this folder from data that was copied into it.

Copied data has no manifest until that is copied too, which may be days later. So only the first
kind can be known to be abandoned. A copy of its note has another URL or a later date.
"""

from __future__ import annotations

import contextlib
from collections.abc import Mapping

import msgspec

from swarmfill.checkpoint.bucket.client import Bucket, ListedObject
from swarmfill.checkpoint.bucket.manifest import DATA, part_key

NAME = ".origin"
_MOST_BYTES = 1 << 14
_REQUEST_S = 3600.0
"""The note is stored within so long of the date that it holds."""


class _Origin(msgspec.Struct, frozen=True):
    url: str
    begun_at_s: float
    """By the server's clock."""


def key_of(identity: str) -> str:
    return f"{DATA}/{identity}/{NAME}"


def note(bucket: Bucket, identity: str, begun_at_s: float) -> None:
    bucket.put(key_of(identity), msgspec.json.encode(_Origin(str(bucket.url), begun_at_s)))


def is_here(bucket: Bucket, identity: str, objects: Mapping[str, ListedObject]) -> bool:
    """With no note, the empty first object shows a draft: a writer deletes it on finishing."""
    if not (listed := objects.get(key_of(identity))):
        return part_key(identity, 0) in objects
    with contextlib.suppress(FileNotFoundError, ValueError, RecursionError):
        origin = msgspec.json.decode(bucket.get(key_of(identity), _MOST_BYTES), type=_Origin)
        return origin.url == bucket.url and listed.written_at_s - origin.begun_at_s < _REQUEST_S
    return False


def is_elsewhere(bucket: Bucket, identity: str, objects: Mapping[str, ListedObject]) -> bool:
    """Whether its note shows that the data was copied here."""
    return key_of(identity) in objects and not is_here(bucket, identity, objects)
