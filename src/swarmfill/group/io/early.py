"""Links that a joiner opens and warms while its program loads. The group does not hear of them.

Cold, its first view takes three round trips, and an update of 256 KB four more.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Iterable, Iterator

import msgspec

from swarmfill.errors import ConfigError, ProtocolError
from swarmfill.group.io import dialing
from swarmfill.net.credentials import Credentials
from swarmfill.net.instances import Instance
from swarmfill.net.link import WARM_S, Link

_FILLER_BYTES = 256 << 10
_PAD_S = 0.025
"""Beyond a round trip. Without BBR, Linux starts to close an idle window at 40 ms beyond."""


class Early(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Comes ahead of a link's greeting. The answer has filler for its payload."""


_EARLY = msgspec.msgpack.Decoder(Early)


@contextlib.contextmanager
def holding(link: Link) -> Iterator[None]:
    """At the member's end, until the greeting comes."""

    async def keep_warm() -> None:
        while not link.has_bbr:
            await asyncio.sleep(link.rtt_s + _PAD_S)
            link.pad()

    link.hasten()
    link.send(Early(), bytes(_FILLER_BYTES))
    padding = asyncio.create_task(keep_warm())
    try:
        yield
    finally:
        padding.cancel()


class EarlyLinks:
    """At the joiner's end. A failure here costs nothing, since the join dials what is lacking."""

    def __init__(self) -> None:
        self._tasks: list[asyncio.Task[None]] = []
        self._links: dict[str, Link] = {}
        self._warm: set[str] = set()

    def open(self, neighbors: Iterable[str], folder: str, instance: Instance | None = None) -> None:
        with contextlib.suppress(ConfigError):
            dials = dialing.approach(neighbors, Credentials.read(folder, instance))
            self._tasks = [asyncio.create_task(self._await(*each)) for each in dials.items()]

    def take(self, neighbors: Iterable[str], credentials: Credentials) -> dict[str, Link]:
        """Those that are warm, still wanted and still trusted. The rest are closed."""
        for task in self._tasks:
            task.cancel()
        taken = {}
        for address in self._warm.intersection(neighbors):
            with contextlib.suppress(OSError, ConfigError):
                (link := self._links[address]).credentials = credentials
                link.authenticate()
                taken[address] = self._links.pop(address)
        for link in self._links.values():
            link.abort()
        return taken

    async def _await(self, address: str, dial: asyncio.Task[Link]) -> None:
        with contextlib.suppress(OSError, ConfigError, ProtocolError):
            link = self._links[address] = await dial
            link.send(Early())
            await link.receive(_EARLY)
            self._warm.add(address)
            await asyncio.sleep(WARM_S)
            link.abort()
