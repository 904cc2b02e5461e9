"""The notes by which a worker tells the group that it did not train on a batch."""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import NamedTuple

_MARK = b"\xba\x7c\xe1\x9d\xf5\xc8"
"""So long that no note of the program's own has it by chance."""
_ENTRY = struct.Struct(f"<{len(_MARK)}sI?B")
_MAX_SAMPLES = 255
_TOO_MANY = (1 << 64) - 1
"""No sample has this index. It stands for more than a note can name."""
LONGEST_BYTES = _ENTRY.size + 8 * _MAX_SAMPLES


class Note(NamedTuple):
    """A worker's word that it did not train on one of its batches."""

    faulty: bool
    samples: tuple[int, ...] = ()
    """Those that it blames, if it can tell."""


def encode_note(inner_step: int, faulty: bool, samples: Sequence[int]) -> bytes:
    named = samples if len(samples) <= _MAX_SAMPLES else (_TOO_MANY,)
    head = _ENTRY.pack(_MARK, inner_step, faulty, len(named))
    return head + struct.pack(f"<{len(named)}Q", *named)


def decode_notes(data: bytes) -> dict[int, Note]:
    """By inner step. Whatever is around the entries is the program's own."""
    notes: dict[int, Note] = {}
    while (start := data.find(_MARK)) >= 0:
        data = data[start:]
        try:
            _, inner_step, faulty, count = _ENTRY.unpack_from(data)
            samples = struct.unpack_from(f"<{count}Q", data, _ENTRY.size)
        except struct.error:
            break
        earlier = notes.get(inner_step, Note(False))
        notes[inner_step] = Note(earlier.faulty or faulty, earlier.samples + samples)
        data = data[_ENTRY.size + 8 * count :]
    return notes
