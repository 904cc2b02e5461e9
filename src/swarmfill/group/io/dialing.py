"""Opens links to other members. It loads before the rest of the group, so that a joiner's first
round trips pass meanwhile."""

from __future__ import annotations

import asyncio
import errno
import socket
import time
from collections.abc import Callable, Iterable, Mapping

from swarmfill import shortage
from swarmfill.errors import ConfigError
from swarmfill.group.events import NEAR_SOURCES
from swarmfill.group.io import detours
from swarmfill.net import address as addresses
from swarmfill.net import names
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service, connect

KNOCK_S = 1.2
"""Time for six SYNs or more."""
_KNOCK_TURNS = 12
"""That time is taken in so many pieces, or this worker's own lag would pass for a closed port."""
_SYN_S = 3.9
"""The kernel backs off between tries, so a host that is back is found sooner by a new dial."""
_GREETING_S, _GREETING_TRIPS = 0.7, 4
"""A first handshake that takes longer may have been lost. The second gets all the time there is."""
_FIRST_WINDOW_BYTES = 1 << 20
"""For a joiner's first updates."""
_LOCAL_ERRORS = errno.ENOBUFS, errno.EADDRNOTAVAIL, socket.EAI_AGAIN

Dials = dict[str, "asyncio.Task[Link]"]


class Outrun(ConnectionAbortedError):
    """This neighbor is spared its handshake, since nearer ones have answered or it is swamped."""


def approach(
    neighbors: Iterable[str], credentials: Credentials, made: Mapping[str, Link] = {}
) -> Dials:
    """For a joiner that has no message yet. All but the first few to answer raise `Outrun`."""
    arrived = dict.fromkeys(made)

    def wins(address: str) -> bool:
        arrived[address] = None
        return address in [*arrived][:NEAR_SOURCES]

    async def reach(address: str) -> Link:
        return made.get(address) or await dial(address, credentials, wins)

    return {each: asyncio.create_task(reach(each)) for each in dict.fromkeys(neighbors)}


async def knock(name: str, address: str, credentials: Credentials) -> bool | None:
    """Whether that worker answers there. None if it cannot tell, as when a handshake is slow."""
    slow = False

    async def try_at(way: str) -> Link:
        nonlocal slow
        answered = False

        def on_tcp(_: object, rtt_s: float) -> None:
            nonlocal answered
            answered = True
            timer.cancel()

        async def expire() -> None:
            for _ in range(_KNOCK_TURNS):
                await asyncio.sleep(KNOCK_S / _KNOCK_TURNS)
            limit.reschedule(0)

        await names.resolve(*addresses.parse(way))  # A slow name server is not its fault.
        timer = asyncio.create_task(expire())
        try:
            async with asyncio.timeout(None) as limit:
                return await connect(way, Service.GROUP, credentials, on_tcp)
        except TimeoutError:
            slow |= answered
            raise
        finally:
            timer.cancel()

    try:
        (await detours.reach(address, [name], try_at)).close()
    except (OSError, ConfigError) as error:
        return None if slow or _is_own_fault(error, credentials) else False
    return True


def _is_own_fault(error: Exception, credentials: Credentials) -> bool:
    """This worker could have dialled nobody, so the failure says nothing of the other."""
    is_local = isinstance(error, OSError) and error.errno in _LOCAL_ERRORS
    has_expired = credentials.identity.expires_at_s < time.time()
    return is_local or has_expired or shortage.is_shortage(error)


async def dial(
    address: str,
    credentials: Credentials,
    wins: Callable[[str], bool] | None = None,
    hasty: bool = True,
) -> Link:
    loop, answered = asyncio.get_running_loop(), False

    def on_tcp(_: object, rtt_s: float) -> None:
        nonlocal answered
        answered = True
        if wins and not wins(address):
            raise Outrun
        limit.reschedule(loop.time() + _GREETING_S + _GREETING_TRIPS * rtt_s if hasty else None)

    try:
        async with asyncio.timeout(_SYN_S) as limit:
            window_bytes = _FIRST_WINDOW_BYTES if wins else 0
            return await connect(address, Service.GROUP, credentials, on_tcp, window_bytes)
    except TimeoutError:
        if not (hasty and answered):
            raise
        if wins:  # The pull may well be passed on to another member.
            raise Outrun from None
    return await dial(address, credentials, wins, hasty=False)
