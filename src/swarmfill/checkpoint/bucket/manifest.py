"""The JSON object that completes a checkpoint. It holds all that is needed to rank one."""

from __future__ import annotations

import re
from typing import Annotated

import msgspec
import xxhash

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.finite import Worst
from swarmfill.state.layout import Count

VERSION = 1
SUFFIX = ".json"
DATA = "data"
ID = re.compile("[0-9a-f]{32}")
MAX_BYTES = form.MAX_HEADER_BYTES
_OPENING = re.compile(rb'\{"checksum":"(\w{32})","id":"([0-9a-f]{32})","version":(\d{1,9}),')
"""Every version must begin so, or an earlier release would take its data for a draft."""


class DataObject(msgspec.Struct, frozen=True):
    """One object of the state's bytes."""

    number: Count
    checksum: str
    """XXH3-128 of the whole object."""
    extents: list[tuple[Count | None, Count]]
    """For each stretch of the object, its offset in the state's byte stream and its size. A stretch
    that a pull fetched again has no offset."""

    @property
    def size(self) -> int:
        return sum(size for _, size in self.extents)


class BucketManifest(msgspec.Struct, frozen=True, kw_only=True):
    checksum: str = "0" * 32
    """XXH3-128 of the text that follows it."""
    id: Annotated[str, msgspec.Meta(pattern=rf"^{ID.pattern}\Z")]
    version: int = VERSION
    saved_at_s: float
    begun_at_s: float = 0.0
    """By the server's clock. Older manifests lack it."""
    objection: str = ""
    """Why its writer found that it must not become the current checkpoint, if it did."""
    disputed: bool = False
    """That objection is another run."""
    replaces: list[str] = []
    """If there was none, the ids of the checkpoints that its writer saw."""
    not_finite: dict[str, tuple[Worst, Worst]]
    """The worst value in each such tensor, with minus infinity and without it."""
    metadata: form.Metadata
    """As in a file's header."""
    parts: list[DataObject]
    doubted: bool | msgspec.UnsetType = msgspec.UNSET
    """Its writer doubted its bytes, whatever else it objected."""
    follows: list[str] = []
    """If there was an objection, the ids of the checkpoints that its writer saw."""
    spares: list[str] = []
    """Those that it saw, and whose own URLs are to go on working."""

    @property
    def was_only_outranked(self) -> bool:
        """It is sound, and another checkpoint was better. Every release words that so."""
        return self.objection.startswith("it holds ") and not (self.disputed or self.doubted)


def part_key(identity: str, number: int) -> str:
    return f"{DATA}/{identity}/{number:06}"


def encode(manifest: BucketManifest) -> bytes:
    text = msgspec.json.encode(manifest)
    opening = _OPENING.match(text)
    assert opening
    rest = text[opening.end(1) :]
    return text[: opening.start(1)] + xxhash.xxh3_128_hexdigest(rest).encode() + rest


def decode(text: bytes) -> tuple[BucketManifest, form.Contents]:
    """Raises `ValueError`, with the reason."""
    if not (opening := _OPENING.match(text)):
        raise ValueError("it is not a checkpoint's manifest, or it was rewritten")
    if (version := int(opening[3])) != VERSION:
        raise ValueError(f"its format is version {version}, and this release reads {VERSION}")
    if xxhash.xxh3_128_hexdigest(text[opening.end(1) :]).encode() != opening[1]:
        raise ValueError("it was altered: its checksum does not match")
    try:
        manifest = msgspec.json.decode(text, type=BucketManifest)
        contents = form.contents_of(manifest.metadata)
    except (msgspec.DecodeError, ValueError, RecursionError):
        raise ValueError("it is malformed") from None
    if not _covers(manifest.parts, contents.description.nbytes):
        raise ValueError("its objects do not add up to its tensors")
    return manifest, contents


def ids_in(key: str, text: bytes) -> set[str]:
    """The data that a manifest may need, even one that cannot be decoded."""
    opening = _OPENING.match(text)
    return {*ID.findall(key), *([opening[2].decode()] if opening else [])}


def _covers(parts: list[DataObject], state_bytes: int) -> bool:
    reached = 0
    for at, size in sorted((a, n) for part in parts for a, n in part.extents if a is not None):
        if at != reached:
            return False
        reached += size
    return reached == state_bytes
