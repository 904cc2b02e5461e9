"""Dials a member at the address that first reached it, if its own address leads elsewhere.

A worker in a container knows only its private address, while its neighbors list its machine's.
"""

from __future__ import annotations

from collections.abc import Awaitable, Callable, Collection

from swarmfill.net.link import Link

_REMEMBERED = 1024
_advertised: dict[str, str] = {}
"""What the worker that last answered at each neighbor's address calls itself."""
_needed: set[str] = set()
"""The neighbors' addresses that led to a worker when its own did not."""


class Impostor(ConnectionRefusedError):
    """Another worker has answered. Addresses are reused, and shared between labs."""


def note(dialled: str, advertised: str) -> None:
    if len(_advertised) >= _REMEMBERED:  # The addresses of members that have left add up.
        for each in _advertised.keys() - _needed:
            del _advertised[each]
    if _advertised.get(dialled) != advertised:
        _advertised[dialled] = advertised
        _needed.discard(dialled)


def answerer(dialled: str) -> str:
    return _advertised.get(dialled, dialled)


def way_to(address: str) -> str:
    """A service's name may lead to any worker, so a detour is taken only once it was needed."""
    return next((each for each in _needed if _advertised[each] == address), address)


async def reach(
    address: str,
    names: Collection[str],
    connect: Callable[[str], Awaitable[Link]],
    inherited: bool = False,
) -> Link:
    """A link to one of those workers, or to anybody if none is named. Raises `OSError`.

    If the address may be `inherited`, whoever answers at that very one will do.
    """
    detours = [each for each, advertised in _advertised.items() if advertised == address]
    errors: dict[str, OSError] = {}
    for way in dict.fromkeys((way_to(address), address, *detours)) if names else (address,):
        try:
            link = await connect(way)
            if names and link.peer.name not in names and not (inherited and way == address):
                link.close()
                raise Impostor(f"{link.peer.name} answers there")
        except OSError as error:
            errors[way] = error
        else:
            _needed.difference_update(detours)
            _needed.update({way} - {address})
            return link
    raise errors.get(way_to(address)) or errors[address]
