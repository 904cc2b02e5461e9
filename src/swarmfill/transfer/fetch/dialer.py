"""A pull's event loop, and the links that may be opened on it before the pull begins."""

from __future__ import annotations

import asyncio
from collections.abc import Sequence

from swarmfill.net.credentials import Credentials
from swarmfill.transfer.background import Background
from swarmfill.transfer.fetch.peer import Peer

UNUSED_S = 600.0
"""Members are spared the pings of a program that is in no hurry to join."""


class Dialer:
    """Whoever pulls with it closes it."""

    def __init__(self, credentials: Credentials, name: str = "swarmfill-puller") -> None:
        self._credentials = credentials
        self.background = Background(name)
        self._early: dict[str, Peer] = {}

    def warm(self, addresses: Sequence[str]) -> None:
        """Does not wait. A link that fails or ends is dialled again when it is needed."""

        async def begin() -> None:
            self._early = {each: Peer(each, self._credentials) for each in dict.fromkeys(addresses)}
            asyncio.get_running_loop().call_later(UNUSED_S, self._hang_up)

        self.background.run(begin())

    def dial(self, address: str) -> Peer:
        """On the event loop."""
        peer = self._early.pop(address, None)
        if peer and peer.name and not peer.is_over:
            return peer
        if peer:  # A dial that has hung since before its host was up would be seconds late.
            peer.task.cancel()
        return Peer(address, self._credentials)

    def close(self) -> None:
        self.background.close(wait=False)

    def _hang_up(self) -> None:
        while self._early:
            self._early.popitem()[1].task.cancel()
