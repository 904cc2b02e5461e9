"""Which seeded state a checkpoint gets. The root does not cover it."""

from __future__ import annotations

import dataclasses

import msgspec

from swarmfill.checkpoint import current, finite
from swarmfill.checkpoint.file_format import Contents
from swarmfill.checkpoint.locations import Location


def preferring(contents: Contents, seeded: bytes) -> Contents:
    """Takes this seeded state of the same step, unless it has gained NaN or infinity."""
    own = contents.description
    if seeded == own.seeded or _worst(seeded) > _worst(own.seeded):
        return contents
    return dataclasses.replace(contents, description=msgspec.structs.replace(own, seeded=seeded))


def second_hand(contents: Contents, last: Contents | None, place: Location) -> Contents:
    """For a pull or a standby's save, whose seeded state may be older than its step.

    A member may have saved that very state with its own, as the `last` checkpoint at `place`. If
    one does so later, the ranking sees the mark that this leaves.
    """
    if last and (last.step, last.root) == (contents.step, contents.root):
        is_equal = last.description.seeded == contents.description.seeded
        if is_equal or current.whole_if(place, last.__eq__):
            taken = preferring(contents, last.description.seeded)
            return dataclasses.replace(taken, second_hand=last.second_hand)
    return dataclasses.replace(contents, second_hand=True)


def _worst(seeded: bytes) -> finite.Worst:
    values, tensors = finite.seeded_state(seeded)
    found = (finite.worst(dtype, memoryview(data)) for dtype, data in tensors.values())
    return max([finite.Worst.FINITE, *found, *finite.worst_values(values).values()])
