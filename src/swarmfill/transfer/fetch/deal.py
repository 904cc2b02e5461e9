"""Who holds which shards of a part group that several donors share. Pure."""

from __future__ import annotations

from collections.abc import Mapping, Sequence

from swarmfill.bulk.earliest_finish import Key


def stripes(
    shards: Sequence[int], shares: Mapping[Key, int], extents: Mapping[Key, int]
) -> dict[Key, list[int]]:
    """Assigns each donor its share, and then the least replicated shards up to its extent.

    Among those it prefers the end of the previous donor's share. That end is sent last, so it is
    what can be stolen if that donor is late.
    """
    holders, holds, start = [1] * len(shards), dict[Key, list[int]](), 0
    for key, extent in extents.items():
        share = shares[key]
        others = range(start - 1, start + share - len(shards) - 1, -1)
        spare = sorted(others, key=holders.__getitem__)[: max(0, extent - share)]
        for at in spare:
            holders[at] += 1
        holds[key] = [shards[at] for at in (*sorted(spare), *range(start, start + share))]
        start += share
    return holds
