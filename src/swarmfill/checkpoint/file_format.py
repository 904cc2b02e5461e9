"""A checkpoint is a safetensors file whose metadata holds the rest of the step.

The layout is safetensors': a little-endian 64-bit length, a JSON header of that length, the data.
The library cannot write into a file in place, which is what lets a pull need no memory.
"""

from __future__ import annotations

import base64
import itertools
import mmap
import os
import struct
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import IO

import msgspec
import xxhash

from swarmfill.descent import Descent
from swarmfill.errors import ConfigError
from swarmfill.net.revocation import Revocation
from swarmfill.state.layout import Count, Description, Tensor

VERSION, _WITH_TAIL = "2", "3"
_READABLE = ("1", VERSION, _WITH_TAIL)
_DAMAGED = "damaged"
"""The version of a file with damaged tensors, so that no release takes it for a checkpoint."""
MAX_INLINE_BYTES = 16 << 20
LENGTH = struct.Struct("<Q")
MAX_HEADER_BYTES = 1 << 31
LIBRARY_HEADER_BYTES = 100_000_000
"""The safetensors library opens no more, which is some 600,000 tensors."""

_CHUNK_BYTES = 1 << 20
_METADATA = "__metadata__"
_OPENING = b'{"__metadata__":{"swarmfill.checksum":"'
CHECKSUM = slice(LENGTH.size + len(_OPENING), LENGTH.size + len(_OPENING) + 32)
_DTYPES = {
    "bool": ("BOOL", 1),
    "bfloat16": ("BF16", 2),
    "complex64": ("C64", 8),
    "float8_e4m3fn": ("F8_E4M3", 1),
    "float8_e4m3fnuz": ("F8_E4M3FNUZ", 1),
    "float8_e5m2": ("F8_E5M2", 1),
    "float8_e5m2fnuz": ("F8_E5M2FNUZ", 1),
    **{f"float{8 * size}": (f"F{8 * size}", size) for size in (2, 4, 8)},
    **{f"int{8 * size}": (f"I{8 * size}", size) for size in (1, 2, 4, 8)},
    **{f"uint{8 * size}": (f"U{8 * size}", size) for size in (1, 2, 4, 8)},
}
"""Any other type is stored as bytes. The widths decide the offsets, so they belong to `VERSION`."""


class BadCheckpoint(ConfigError):
    """A file is not a whole checkpoint of a known version. Nothing was loaded."""


class NoCheckpoint(BadCheckpoint):
    """A bucket's folder could be listed, and holds none."""


@dataclass(frozen=True)
class Contents:
    description: Description
    step: int
    run: bytes
    root: bytes
    witnesses: tuple[str, ...] = ()
    """The workers that vouched for the root. Version 1 has none."""
    revocations: tuple[Revocation, ...] = ()
    unit: str = ""
    """What `step` counts. Empty if no donor said, and in files of earlier releases."""
    time_ms: int = 0
    """A time at which its run was the present one. 0 if none is known."""
    keep: int | None = None
    """How many earlier files a writer of this name was last told to keep."""
    linked_as: str = ""
    """The file's name, if it was saved through a link that has another."""
    damaged: tuple[tuple[str, int], ...] = ()
    """The tensors in which a bit may have flipped, each with the last step that wrote it."""
    descent: Descent = field(default_factory=Descent)
    written_ms: int = 0
    """When the file was written, by its file system's clock, or 0. A copy's own date is later."""
    doubted: bool = False
    """Its writer knew a reason why it must not become the current checkpoint."""
    second_hand: bool = False
    """Its seeded state is not a member's own of this step, and may be older."""
    limit: int | None = None
    """How many earlier files its writer kept, told or not. None up to release 0.6.0."""
    edits: int = 0
    """How many declared edits its writer had made since the step's update."""


class Metadata(msgspec.Struct, rename=lambda name: f"swarmfill.{name}"):
    checksum: str
    """XXH3-128 of every other byte of the file. First, so that its place is fixed."""
    version: str
    step: str = ""
    run: str = ""
    root: str = ""
    tensors: str = ""
    """Their true types and shapes, in the order of the state's byte stream."""
    values: str = ""
    seeded: str = ""
    witnesses: str = "[]"
    revocations: str = "[]"
    unit: str = ""
    tail: str = "[]"
    """The lengths of the `tail`'s two pieces."""
    time_ms: str = "0"
    keep: str = ""
    linked_as: str = ""
    damaged: str | msgspec.UnsetType = msgspec.UNSET
    descent: str | msgspec.UnsetType = msgspec.UNSET
    written_ms: str | msgspec.UnsetType = msgspec.UNSET
    doubted: str | msgspec.UnsetType = msgspec.UNSET
    second_hand: str | msgspec.UnsetType = msgspec.UNSET
    limit: str | msgspec.UnsetType = msgspec.UNSET
    edits: str | msgspec.UnsetType = msgspec.UNSET


class _Header(msgspec.Struct):
    metadata: Metadata = msgspec.field(name=_METADATA)


class Stored:
    """A file that is read in slices. A bad sector in a mapping would kill the process."""

    def __init__(self, path: Path | str) -> None:
        with open(path, "rb") as stream:
            self._descriptor = os.dup(stream.fileno())
        weakref.finalize(self, os.close, self._descriptor)
        self.stat = os.fstat(self._descriptor)

    def __len__(self) -> int:
        return self.stat.st_size

    def __getitem__(self, where: slice) -> bytes:
        start, stop, _ = where.indices(len(self))
        spans = chunks(start, stop)
        return b"".join(os.pread(self._descriptor, at.stop - at.start, at.start) for at in spans)

    def has_changed(self) -> bool:
        """It was written to since it was opened. A rename over it is no change."""
        now = os.fstat(self._descriptor)
        return (now.st_mtime_ns, now.st_size) != (self.stat.st_mtime_ns, self.stat.st_size)

    def map(self) -> memoryview:
        return memoryview(mmap.mmap(self._descriptor, 0, access=mmap.ACCESS_READ))


File = memoryview | Stored


def chunks(start: int, stop: int) -> Iterator[slice]:
    return (slice(at, min(at + _CHUNK_BYTES, stop)) for at in range(start, stop, _CHUNK_BYTES))


def tail(description: Description) -> dict[str, bytes]:
    """Values and seeded state that are too large for the header follow the tensors."""
    pieces = {"swarmfill.values": description.values, "swarmfill.seeded": description.seeded}
    return pieces if sum(map(len, pieces.values())) > MAX_INLINE_BYTES else {}


def header(contents: Contents) -> bytes:
    """The JSON, with a blank checksum."""
    pieces = tail(contents.description)
    last = [Tensor(name, "uint8", (len(each),), len(each)) for name, each in pieces.items()]
    return index([*contents.description.tensors, *last], metadata_of(contents, last))


def metadata_of(contents: Contents, last: Sequence[Tensor] = ()) -> Metadata:
    """It holds the values and the seeded state, unless they are the `last` tensors of a file."""
    description, descent = contents.description, contents.descent
    values, seeded = (b"", b"") if last else (description.values, description.seeded)
    return Metadata(
        "0" * 32,
        _DAMAGED if contents.damaged else _WITH_TAIL if last else VERSION,
        str(contents.step),
        contents.run.hex(),
        contents.root.hex(),
        msgspec.json.encode(description.tensors).decode(),
        base64.b64encode(values).decode(),
        base64.b64encode(seeded).decode(),
        msgspec.json.encode(contents.witnesses).decode(),
        msgspec.json.encode(contents.revocations).decode(),
        contents.unit,
        msgspec.json.encode([each.nbytes for each in last]).decode(),
        str(contents.time_ms),
        "" if contents.keep is None else str(contents.keep),
        os.fsencode(contents.linked_as).hex(),
        msgspec.json.encode(contents.damaged).decode() if contents.damaged else msgspec.UNSET,
        msgspec.json.encode(descent).decode() if descent != Descent() else msgspec.UNSET,
        str(contents.written_ms) if contents.written_ms else msgspec.UNSET,
        "1" if contents.doubted else msgspec.UNSET,
        "1" if contents.second_hand else msgspec.UNSET,
        msgspec.UNSET if contents.limit is None else str(contents.limit),
        str(contents.edits) if contents.edits else msgspec.UNSET,
    )


def index(tensors: Sequence[Tensor], metadata: object) -> bytes:
    """The header of any safetensors file whose tensors follow in `order`."""
    entries: dict[str, object] = {_METADATA: metadata}
    for tensor, start in zip(tensors, offsets(tensors), strict=True):
        known = _DTYPES.get(tensor.dtype)
        name = tensor.name
        while name in entries:
            name += "_"
        entries[name] = {
            "dtype": known[0] if known else "U8",
            "shape": tensor.shape if known else [tensor.nbytes],
            "data_offsets": [start, start + tensor.nbytes],
        }
    return msgspec.json.encode(entries)


def views(file: memoryview, tensors: Sequence[Tensor]) -> list[memoryview]:
    """Each tensor's bytes in the file."""
    return [file[where] for where in places(file, tensors)]


def places(file: File, tensors: Sequence[Tensor]) -> list[slice]:
    data, starts = _data_start(file), offsets(tensors)
    return [slice(data + at, data + at + t.nbytes) for t, at in zip(tensors, starts, strict=True)]


def seal(file: memoryview, text: bytes) -> None:
    """Writes a `header` into the room that the file's first bytes declare, and the checksum."""
    (room,) = LENGTH.unpack_from(file)
    file[LENGTH.size : LENGTH.size + room] = text.ljust(room)
    file[CHECKSUM] = checksum(file)


def write(file: IO[bytes], room: int, text: bytes, data: Iterable[bytes | memoryview]) -> None:
    """Like `seal`, for a writer that has the tensors in `order`, and then the `tail`."""
    head = LENGTH.pack(room) + text.ljust(room)
    digest = xxhash.xxh3_128(head[: CHECKSUM.start] + head[CHECKSUM.stop :])
    file.write(head)
    for piece in data:
        digest.update(piece)
        file.write(piece)
    file.seek(CHECKSUM.start)
    file.write(digest.hexdigest().encode())


def check(file: File, allow_damaged: bool = False) -> Contents:
    """Raises `ValueError`, with the reason, unless every byte is as it was sealed."""
    contents = read(file, allow_damaged)
    if not intact(file):
        raise ValueError("it was altered: its checksum does not match")
    return contents


def intact(file: File, on_piece: Callable[[], object] = bool) -> bool:
    return file[CHECKSUM] == checksum(file, on_piece)


def read(file: File, allow_damaged: bool = False) -> Contents:
    """What the header claims, without a look at the data. Raises `ValueError`, with the reason."""
    if file[LENGTH.size : CHECKSUM.start] != _OPENING:
        raise ValueError("it is not a checkpoint from `swarmfill pull`, or it was rewritten")
    start = _data_start(file)
    if start > min(len(file), LENGTH.size + MAX_HEADER_BYTES):
        raise ValueError("it is truncated within its header, or altered")
    try:
        metadata = msgspec.json.decode(file[LENGTH.size : start], type=_Header).metadata
        contents = contents_of(metadata) if metadata.version in (*_READABLE, _DAMAGED) else None
        lengths = msgspec.json.decode(metadata.tail, type=tuple[Count, ...]) if contents else ()
        values_bytes, seeded_bytes = lengths or (0, 0)
    except (msgspec.DecodeError, ValueError, RecursionError):
        raise ValueError("its header was altered") from None
    if contents is None:
        raise ValueError(
            f"its format is version {metadata.version[:20]!r}, and this release reads "
            f"{_READABLE[0]} to {_READABLE[-1]}"
        )
    if contents.damaged and not allow_damaged:
        raise ValueError(
            "it is the rescue file of a worker in whose state a bit had flipped, or a step had "
            "failed midway. Give it and any other worker's file to `swarmfill.checkpoint.mend`, "
            "which makes a checkpoint of them"
        )
    end = start + contents.description.nbytes
    if len(file) < (size := end + values_bytes + seeded_bytes):
        raise ValueError(f"it is truncated, to {len(file):,} of {size:,} bytes")
    if not lengths:
        return contents
    values, seeded = bytes(file[end : end + values_bytes]), bytes(file[end + values_bytes : size])
    return replace(contents, description=Description(contents.description.tensors, values, seeded))


def contents_of(metadata: Metadata) -> Contents:
    tensors = msgspec.json.decode(metadata.tensors, type=tuple[Tensor, ...])
    return Contents(
        Description(tensors, base64.b64decode(metadata.values), base64.b64decode(metadata.seeded)),
        int(metadata.step),
        bytes.fromhex(metadata.run),
        bytes.fromhex(metadata.root),
        msgspec.json.decode(metadata.witnesses, type=tuple[str, ...]),
        msgspec.json.decode(metadata.revocations, type=tuple[Revocation, ...]),
        metadata.unit,
        int(metadata.time_ms),
        int(metadata.keep) if metadata.keep else None,
        os.fsdecode(bytes.fromhex(metadata.linked_as)),
        msgspec.json.decode(metadata.damaged or "[]", type=tuple[tuple[str, Count], ...]),
        msgspec.json.decode(metadata.descent or "{}", type=Descent),
        max(int(metadata.written_ms or 0), 0),
        bool(metadata.doubted),
        bool(metadata.second_hand),
        int(metadata.limit) if metadata.limit else None,
        max(int(metadata.edits or 0), 0),
    )


def _data_start(file: File) -> int:
    return int(LENGTH.size + LENGTH.unpack(file[: LENGTH.size])[0])


def checksum(file: File, on_piece: Callable[[], object] = bool) -> bytes:
    digest = xxhash.xxh3_128(file[: CHECKSUM.start])
    for where in chunks(CHECKSUM.stop, len(file)):
        digest.update(file[where])
        on_piece()
    return digest.hexdigest().encode()


def order(tensors: Sequence[Tensor]) -> list[int]:
    """The widest types come first: safetensors allows no gaps, and readers need alignment."""
    widths = [_DTYPES.get(tensor.dtype, ("U8", 1))[1] for tensor in tensors]
    return sorted(range(len(tensors)), key=lambda index: -widths[index])


def offsets(tensors: Sequence[Tensor]) -> list[int]:
    indexes = order(tensors)
    starts = itertools.accumulate((tensors[index].nbytes for index in indexes), initial=0)
    return [start for _, start in sorted(zip(indexes, starts, strict=False))]
