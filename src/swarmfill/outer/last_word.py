"""The note by which the last member tells standbys that an exception ended it on a batch.

For any other member, that report is in the record that removes it. Nobody is left to remove the
last, so it takes one more step, with no gradient, which the sampler reads as its departure.
"""

from __future__ import annotations

import dataclasses
import struct

from swarmfill.updates.results import Update

PATIENCE_S = 10.0
"""The longest wait for that step. The group may have stalled, and the exception must get out."""
_MARK = b"\xc1the last word"
_NOTE = struct.Struct(f"<{len(_MARK)}sI")


def note(batch_seed: int) -> bytes:
    return _NOTE.pack(_MARK, batch_seed)


def heard(update: Update) -> tuple[Update, bool]:
    """Rewrites an update so that the senders of such a note count as absent.

    Also returns whether this is the last member's departure.

    A worker may have been admitted meanwhile. The record that removes the speaker then follows.
    """
    failed = dict(zip(update.nonfinite, update.nonfinite_ranks, strict=False))
    notes = {name: update.notes.get(rank, b"") for name, rank in failed.items()}
    seeds = {
        name: _NOTE.unpack(said)[1]
        for name, said in notes.items()
        if len(said) == _NOTE.size and said.startswith(_MARK)
    }
    if not seeds:
        return update, False
    speakers = {name: failed.pop(name) for name in seeds}
    alone = update.size == 1
    return dataclasses.replace(
        update,
        nonfinite=tuple(failed),
        nonfinite_ranks=tuple(failed.values()),
        declared=tuple(name for name in update.declared if name in failed),
        notes={rank: said for rank, said in update.notes.items() if rank not in speakers.values()},
        absent={**update.absent, **speakers},
        departed=(*update.departed, *seeds) if alone else update.departed,
        farewells={**update.farewells, **seeds} if alone else update.farewells,
    ), alone
