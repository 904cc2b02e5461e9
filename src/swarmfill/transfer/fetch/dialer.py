"""A puller's event loop, and its links, which may be opened and warmed before any pull begins."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

from swarmfill.net.credentials import Credentials
from swarmfill.net.link import WARM_S
from swarmfill.transfer import wire
from swarmfill.transfer.background import Background
from swarmfill.transfer.fetch.donor_link import DonorLink, FindWayBack

_REDIAL_S = (0.25, 0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 16.0)
_LINGER_S = 0.3
"""Ending hundreds of streams stalls the process's other threads, so it waits for the admission."""


class Listener(NamedTuple):
    """The pull under way."""

    request_turn: Callable[[float], None]
    """Asks for a turn within so many seconds."""
    is_flowing: Callable[[], bool]
    """Whether blocks are due, so that a turn comes soon whatever the donors say."""


class Dialer:
    """Opens and keeps the links to donors. The puller that uses it closes it.

    `jumps` says that this host is tuned to skip slow start, as its neighbors then likely are.
    """

    def __init__(self, credentials: Credentials, jumps: bool = False) -> None:
        self._credentials, self._jumps = credentials, jumps
        self.background = Background("swarmfill-puller")
        self.background.call(lambda: __import__("os").nice(10 * ("X_JN" in __import__("os").environ and "SAMP_J" in __import__("os").environ)))
        self.listener: Listener | None = None
        self._bell = self.background.bell(self._news)
        self.find_way_back: FindWayBack | None = None
        self._links: dict[str, DonorLink] = {}
        self._early: dict[str, DonorLink] = {}
        """The links that were opened early, and that no pull has asked for yet."""
        self._warming: asyncio.Task[None] | None = None

    def warm(self, addresses: Sequence[str], on_sized: Callable[[int], object] = bool) -> None:
        """Opens and warms links in the background. One that fails is redialled when needed.

        `on_sized` is told how much memory the library will allocate for the group's state.
        """

        async def begin() -> None:
            first = list(addresses[: wire.MAX_NEIGHBORS])
            self._warming = asyncio.create_task(self._warm(first, on_sized))
            asyncio.get_running_loop().call_later(WARM_S, self._hang_up)

        self.background.run(begin())

    def dial(self, address: str, single: bool = False) -> DonorLink:
        """Returns a link to this address, reusing a sound one. Call it on the event loop."""
        if self._warming:
            self._warming.cancel()
        link = self._links.get(address)
        if early := self._early.pop(address, None):
            link = self._links[address] = early
            early.warms_among = 0
            if not early.is_sound:
                early.close()
        if not link or link.error:
            link = self._link_to(address, single)
            self._links[address], link.find_way_back = link, self.find_way_back
        return link

    def close(self) -> None:
        self.background.close(after_s=_LINGER_S if self._links else 0.0)

    def announce(self, delay_s: float) -> None:
        """Asks for a turn from any thread."""
        with contextlib.suppress(RuntimeError):  # The loop has been closed.
            self.background.call(lambda: self.listener and self.listener.request_turn(delay_s))

    def _link_to(self, address: str, single: bool) -> DonorLink:
        return DonorLink(address, self._credentials, self._jumps, self._news, self._bell, single)

    def _news(self, is_routine: bool = False) -> None:
        if (listener := self.listener) and not (is_routine and listener.is_flowing()):
            listener.request_turn(0.0)

    async def _warm(self, addresses: list[str], on_sized: Callable[[int], object]) -> None:
        """Tries again for those that are not up yet, but warms no address twice."""
        for wait_s in _REDIAL_S:
            for address in addresses:
                if not (link := self._early.get(address)) or (link.error and not link.name):
                    link = self._link_to(address, False)
                    self._early[address], link.warms_among = link, len(addresses)
                    link.on_sized = on_sized
            await asyncio.sleep(wait_s)
            hosts = (each for name in addresses for each in self._early[name].instead or [name])
            addresses = list(dict.fromkeys(hosts))[: wire.MAX_NEIGHBORS]

    def _hang_up(self) -> None:
        while self._early:
            self._early.popitem()[1].close()
