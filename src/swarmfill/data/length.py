"""How many samples a run will have had when it ends. See journal/length-of-a-run.md."""

from __future__ import annotations

import itertools
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmfill.data.supply import Supply


def expected(state: Mapping[str, Any]) -> int | None:
    """For a sampler's `state`, with what dropped sources have given. None if the run has no end.

    It is exact, unless a source has yet to lose its weight for good. That one is taken to get its
    share until then.
    """
    supply = Supply(state := dict(state))
    sources, now, reached = supply.catalog.sources, supply.count_in_force, supply.reached()
    rooms: dict[int, float] = {}
    for slot, source in enumerate(sources):
        end = source.end(state["epochs"])
        rooms[slot] = math.inf if end is None else max(end - reached[slot], 0)
    lasting = [slot for slot, each in enumerate(sources) if each.weight_at(1 << 63)]
    total = sum(reached.values()) + sum(rooms[slot] for slot in lasting)
    if len(lasting) < len(sources) and total < math.inf:
        given = _given_before_the_last_change(supply, np.array([*rooms.values()], float), now)
        total += round(np.delete(given, lasting).sum())
    total = min(total, state["samples"] or math.inf)
    return None if total == math.inf else int(total)


def _given_before_the_last_change(
    supply: Supply, rooms: NDArray[np.float64], now: int
) -> NDArray[np.float64]:
    """By slot, as if each weight were met exactly."""
    sources, changes = supply.catalog.sources, dict[int, dict[int, float]]()
    for slot, source in enumerate(sources):
        for count, weight in () if source.dropped else source.weights:
            changes.setdefault(max(count, now), {})[slot] = weight
    given, weights = np.zeros(len(sources)), np.zeros(len(sources))
    for begins, ends in itertools.pairwise(sorted(changes)):
        weights[[*changes[begins]]] = [*changes[begins].values()]
        while (left := ends - supply.dealt - given.sum()) > 0:
            if not len(live := np.flatnonzero((weights > 0) & (given < rooms))):
                break  # The next change comes early.
            shares = weights[live] / weights[live].sum()
            lasts = (rooms[live] - given[live]) / shares
            given[live] += shares * min(left, lasts.min())
            if left <= lasts.min():
                break
            given[live[lasts.argmin()]] = rooms[live[lasts.argmin()]]
    return given
