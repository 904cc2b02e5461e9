"""What the last member says as an exception ends it on a batch, for a standby that takes over.

Any other's farewell is in the record that removes it. Nobody is left to remove the last, so it
takes one more step, with no gradient, which the sampler reads as that departure.
"""

from __future__ import annotations

import dataclasses
import struct

from swarmfill.worker.results import Update

PATIENCE_S = 10.0
"""The group may have stopped, and the exception must still get out."""
_MARK = b"\xc1the last word"
_NOTE = struct.Struct(f"<{len(_MARK)}sI")


def note(batch_seed: int) -> bytes:
    return _NOTE.pack(_MARK, batch_seed)


def as_departure(update: Update) -> Update | None:
    """None for any other step."""
    if update.contributors or len(update.nonfinite) != 1:
        return None
    (name,), (rank,) = update.nonfinite, update.nonfinite_ranks
    if len(said := update.notes.get(rank, b"")) != _NOTE.size or not said.startswith(_MARK):
        return None
    return dataclasses.replace(
        update,
        nonfinite=(),
        nonfinite_ranks=(),
        declared=(),
        notes={},
        absent={**update.absent, name: rank},
        departed=(*update.departed, name),
        farewells={**update.farewells, name: _NOTE.unpack(said)[1]},
    )
