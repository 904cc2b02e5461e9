"""Learns who has saved its copy in a handover, so that no operator deletes the only one."""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Coroutine, Mapping
from typing import Any

from swarmfill.errors import SwarmfillError
from swarmfill.net.credentials import Credentials
from swarmfill.ops import wire

_AGAIN_S = 1.0
_MOST_SHOWN = 5


def is_settled(keepers: Collection[str], said: Mapping[str, wire.Kept]) -> bool:
    """One copy is enough. But the first to save need not be the one that comes back."""
    saved = sum(bool(said[name].file) for name in keepers if name in said)
    if 2 * saved > len(keepers):
        return True
    return bool(saved) and said.keys() >= {*keepers}


def verdict(keepers: Collection[str], said: Mapping[str, wire.Kept]) -> str:
    """What has been saved. Raises `SwarmfillError` unless the next run can begin from that."""
    if saved := [name for name in keepers if name in said and said[name].file]:
        return f"Saved by {', '.join(saved)}. The rest save if they can, and all exit."
    unsaved = (f"{x}: {said[x].trouble if x in said else 'it is still saving'}" for x in keepers)
    why = "; ".join(each.rstrip(".") for each in [*unsaved][:_MOST_SHOWN])
    copies = [f"{each.file} on {name}" for name, each in said.items() if each.file]
    copies += (f"the rescue file that the log of {x} names" for x in said if said[x].is_rescued)
    keep = f"Keep {copies[0]}" if copies else "Look for a copy in every member's log"
    raise SwarmfillError(
        f"No copy that the next run would find is known to be saved ({why}). Stop no worker, and "
        f"delete no machine or disk. {keep}. Unless one of those members turns out to have saved, "
        "put that file in the place of the checkpoint, and restore it."
    )


class Keeping:
    def __init__(
        self,
        places: Mapping[str, str],
        credentials: Credentials,
        run: str,
        begin: Callable[[Coroutine[Any, Any, Any]], asyncio.Task[Any]],
    ) -> None:
        """Asks the members at those addresses, by name."""
        self._credentials, self._question = credentials, wire.AskKept(run)
        self._said: dict[str, wire.Kept] = {}
        self._has_ended = False
        self._asked = {name: asyncio.Event() for name in places}
        self._tasks = {begin(self._ask(name, address)) for name, address in places.items()}

    async def until_asked(self) -> None:
        for each in self._asked.values():
            await each.wait()

    async def outcome(self, keepers: Collection[str], patience_s: float) -> str:
        """Once the run has ended. Before it fails, it hears out whoever else may have a copy."""
        self._has_ended, waiting = True, self._tasks
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                while waiting and not is_settled(keepers, self._said):
                    _, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        return verdict(keepers, self._said)

    async def _ask(self, name: str, address: str) -> None:
        asked = self._asked[name]
        while name not in self._said:
            try:
                question = address, self._credentials, self._question
                self._said[name] = await wire.ask(*question, wire.Kept, math.inf, asked.set)
            except SwarmfillError as error:
                asked.set()
                if self._has_ended:
                    self._said[name] = wire.Kept(trouble=f"it has gone. {error}")
                else:  # Its link may only have been cut.
                    await asyncio.sleep(_AGAIN_S)
