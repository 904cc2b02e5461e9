"""Members call their neighbors that are not in the run, since those may know no live address.

Holders that are each other's only neighbors would otherwise never find their run after a restart.
See journal/waiting-holders.md.
"""

from __future__ import annotations

import asyncio
import random
from collections.abc import Awaitable, Callable, Sequence

from swarmfill.group.log.records import View

_TURN_S = 2.0
_CALLERS, _MOST_CALLED = 2, 8
"""So many members call in one turn, on average, and each calls so many neighbors at most."""


def due(name: str, neighbors: Sequence[str], view: View | None, chance: random.Random) -> list[str]:
    """Whom this worker calls in one turn. Each may have other neighbors, so all take turns."""
    if not (view and name in view.members) or chance.random() * len(view.members) >= _CALLERS:
        return []
    absent = sorted({*neighbors} - {each.address for each in view.members.values()})
    return chance.sample(absent, min(len(absent), _MOST_CALLED))


async def keep_calling(
    name: str,
    neighbors: Sequence[str],
    view: Callable[[], View | None],
    call: Callable[[str], Awaitable[object]],
) -> None:
    chance = random.Random()
    while neighbors:
        await asyncio.sleep(_TURN_S * chance.uniform(0.5, 1.5))
        await asyncio.gather(*map(call, due(name, neighbors, view(), chance)))
