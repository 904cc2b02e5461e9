"""The notes by which a worker tells the group that it did not train on a batch."""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import NamedTuple

_MARK = b"\xba\x7c\xe1\x9d\xf5\xc8"
"""So long that no note of the program's own has it by chance."""
_ENTRY = struct.Struct(f"<{len(_MARK)}sI?B")
_MAX_SAMPLES, _MAX_UNREAD = 255, 4
_TOO_MANY = (1 << 64) - 1
"""No sample has this index. It stands for more than a note can name."""
_PUT_OFF = 1 << 63
"""Nor has any this, plus a time in seconds. It says that the batch is put off, and not blamed."""
LONGEST_BYTES = _ENTRY.size + 8 * _MAX_SAMPLES


class Note(NamedTuple):
    """A worker's word that it did not train on one of its batches."""

    faulty: bool
    samples: tuple[int, ...] = ()
    """Those that it blames, if it can tell."""

    @property
    def unread(self) -> tuple[int, ...]:
        """Some of the samples for which it puts the batch off."""
        return tuple(at for at in self.samples if at < _PUT_OFF)[:_MAX_UNREAD]

    @property
    def put_off_at(self) -> int:
        """0 unless the worker took its failed reads for an outage."""
        return max((at - _PUT_OFF for at in self.samples if _PUT_OFF < at < _TOO_MANY), default=0)


def putting_off(samples: Sequence[int], wall_clock_s: float) -> list[int]:
    """What a note names in place of these samples, if their storage may only be away."""
    return [*samples[:_MAX_UNREAD], _PUT_OFF + max(int(wall_clock_s), 1)]


def encode_note(inner_step: int, faulty: bool, samples: Sequence[int]) -> bytes:
    marks = [each for each in samples if each > _PUT_OFF][:1]
    named = samples if len(samples) <= _MAX_SAMPLES else marks or (_TOO_MANY,)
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
