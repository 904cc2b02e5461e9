"""Reads what the workers said in a step of the group, under either DiLoCo."""

from __future__ import annotations

import math
import struct
from typing import Any, TypeVar

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.outer.recipe import Recipe
from swarmfill.updates.results import Update

T = TypeVar("T")

_MEASURED, _LARGEST_SHORT = {"size", "step_s", "left_s"}, 1e38


def encoded(said: Any, own: Recipe | None, run: Recipe | None) -> bytes:
    """Adds the worker's `own` recipe if that replaces the run's. A full note puts that off."""
    if own and own.replaces(run):
        note = msgspec.msgpack.encode(_short(said._replace(recipe=own)))
        if len(note) <= MAX_NOTE_BYTES:
            return note
    return msgspec.msgpack.encode(_short(said))


def _short(value: Any, field: str = "") -> Any:
    """The shortest form that `notes_of` reads as the same, since a record has every member's.

    Only the `_MEASURED` fields are rounded.
    """
    if isinstance(value, float) and abs(value) < _LARGEST_SHORT:
        if value.is_integer() and abs(value) < 1 << 32:
            return int(value)
        (rounded,) = struct.unpack(">f", packed := struct.pack(">f", value))
        is_close = field in _MEASURED and math.isclose(rounded, value, rel_tol=1e-6)
        return msgspec.Raw(b"\xca" + packed) if is_close or rounded == value else value
    if not isinstance(value, tuple) or isinstance(value, Recipe):
        return value
    fields, defaults = getattr(value, "_fields", ()), getattr(value, "_field_defaults", {})
    items = list(map(_short, value, fields or [""] * len(value)))
    for name, each in zip(reversed(fields), reversed(value), strict=False):
        if name not in defaults or each != defaults[name]:
            break
        items.pop()
    return items


def notes_of(update: Update, kind: type[T]) -> dict[str, T]:
    """By name, what the sync threads said in this step."""
    names = (*update.contributors, *update.nonfinite)
    ranks = (*update.ranks, *update.nonfinite_ranks)
    decode = msgspec.msgpack.Decoder(kind).decode
    try:
        return {
            name: decode(update.notes[rank])
            for name, rank in zip(names, ranks, strict=False)
            if rank in update.notes
        }
    except msgspec.DecodeError as error:
        raise ProtocolError(f"a member's note is not this adapter's: {error}") from None
