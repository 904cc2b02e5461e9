"""In which order donors send stripes that overlap, so that each has a share by its rate."""

from __future__ import annotations

import bisect
import itertools
from collections.abc import Mapping, Sequence

from swarmfill.transfer.blocks import Run

_ROUNDS, _MOST_WORK = 10, 4000


def choices(
    held: Mapping[int, Sequence[Run]], rates: Mapping[int, float], have: bytearray
) -> dict[int, list[Run]]:
    """Each donor's missing blocks, with those in front that the others can least well send.

    This is iterative proportional fitting: a run is shared among its holders by their weights,
    and a donor that would then finish late loses weight.
    """
    edges = sorted({edge for runs in held.values() for run in runs for edge in run})
    missing = {run: count for run in itertools.pairwise(edges) if (count := have.count(0, *run))}
    runs = list(missing)
    own = {
        key: [
            run
            for start, stop in stripe
            for run in runs[bisect.bisect(runs, (start,)) : bisect.bisect(runs, (stop,))]
        ]
        for key, stripe in held.items()
    }
    weights, totals = dict(rates), dict[Run, float]()
    for _ in range(min(_ROUNDS, 1 + _MOST_WORK // (1 + sum(map(len, own.values()))))):
        totals = dict.fromkeys(runs, 0.0)
        for key, each in own.items():
            for run in each:
                totals[run] += weights[key]
        weights = {
            key: rates[key] / sum(missing[run] / totals[run] for run in each)
            for key, each in own.items()
            if each
        }
    return {key: sorted(each, key=totals.__getitem__) for key, each in own.items()}
