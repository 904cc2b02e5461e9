"""Repeats an outer step where no vote would find a bit that flips inside it.

The arithmetic has no side effects, unlike a program's `apply`. See journal/proof-by-parts.md.
"""

from __future__ import annotations

import logging
from collections.abc import Callable
from typing import TypeVar

from swarmfill.errors import NotReproducible

log = logging.getLogger(__name__)

Part = TypeVar("Part")
Digest = TypeVar("Digest")
_TRIES = 3


def confirmed(
    step: Callable[[Part], Digest], part: Part, spare: Part, copy: Callable[[Part, Part], object]
) -> Digest:
    """Steps `part` in place, to a result that has come twice. `copy` takes its target first."""
    copy(spare, part)
    results = [step(spare)]
    copy(spare, part)
    while len(results) < _TRIES:
        if (result := step(part)) in results:
            if len(results) > 1:
                log.error("A bit flipped in an outer step, which was repeated. Check this machine.")
            return result
        results.append(result)
        copy(part, spare)
    raise NotReproducible(
        "One outer step gave three different results, so this machine's memory or processor is "
        "faulty. None was kept. Go on from another worker or a checkpoint, on another machine."
    )
