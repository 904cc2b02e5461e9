"""Reads what the workers said in a step of the group, under either DiLoCo."""

from __future__ import annotations

from typing import Any, TypeVar

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.outer.recipe import Recipe
from swarmfill.updates.results import Update

T = TypeVar("T")


def encoded(said: Any, own: Recipe | None, run: Recipe | None) -> bytes:
    """Adds the worker's `own` recipe if that replaces the run's. A full note puts that off."""
    if own and own.replaces(run):
        note = msgspec.msgpack.encode(said._replace(recipe=own))
        if len(note) <= MAX_NOTE_BYTES:
            return note
    return msgspec.msgpack.encode(said)


def notes_of(update: Update, kind: type[T]) -> dict[str, T]:
    """By name, what the sync threads said in this step."""
    names = (*update.contributors, *update.nonfinite)
    ranks = (*update.ranks, *update.nonfinite_ranks)
    try:
        return {
            name: msgspec.msgpack.decode(update.notes[rank], type=kind)
            for name, rank in zip(names, ranks, strict=False)
            if rank in update.notes
        }
    except msgspec.DecodeError as error:
        raise ProtocolError(f"a member's note is not this adapter's: {error}") from None
