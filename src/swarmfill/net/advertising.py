"""Chooses the address that others dial, for a worker that listens on every interface.

A host's name will not do. Debian gives it 127.0.1.1, and a container's is known to nobody else.
"""

from __future__ import annotations

import contextlib
import fcntl
import ipaddress
import itertools
import socket
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import quote

from swarmfill import shortage
from swarmfill.net import address as addresses
from swarmfill.net import names

_SIOCGIFADDR = 0x8915
_IPV6_ADDR_PREFERENCES, _IPV6_PREFER_SRC_PUBLIC = 72, 0x0002
_IFA_F_TEMPORARY, _IFA_F_DEPRECATED = 0x01, 0x20
_LOOKUP_S = 0.5


def advertised(listen: str, port: int, neighbors: Sequence[str] = ()) -> str:
    """This host's address on the way to its neighbors, or else that of its name or main route."""
    host, _ = addresses.parse(listen)
    if host not in addresses.WILDCARDS:
        return addresses.join(host, port)
    name = socket.gethostname()
    others = [*map(addresses.parse, neighbors), (name, port)]
    for family, target in names.resolve_soon(others, _LOOKUP_S):
        if (family == socket.AF_INET or host == "::") and (own := _source(family, target)):
            return addresses.join(own, port)
    rest = itertools.chain(_routed(), _lasting_ipv6() if host == "::" else ())
    return addresses.join(next(rest, name), port)


def labelled(address: str, worker: str) -> str:
    """Labs and containers may have one private address, and workers are told apart by theirs."""
    with contextlib.suppress(ValueError):  # A host's name may be shared as well.
        if ipaddress.ip_address(addresses.parse(address)[0]).is_global:
            return address
    return f"{address}#{quote(worker)}"


@contextlib.contextmanager
def _if_possible() -> Iterator[None]:
    """A shortage is raised, or it would leave the worker with a worse address for good."""
    try:
        yield
    except OSError as error:
        if shortage.is_shortage(error):
            raise


def _source(family: socket.AddressFamily, target: tuple[str, int]) -> str | None:
    """The kernel picks it for a datagram socket, which sends nothing."""
    with _if_possible(), socket.socket(family, socket.SOCK_DGRAM) as sock:
        if family == socket.AF_INET6:  # A temporary address would lapse within days.
            with contextlib.suppress(OSError):
                sock.setsockopt(
                    socket.IPPROTO_IPV6, _IPV6_ADDR_PREFERENCES, _IPV6_PREFER_SRC_PUBLIC
                )
        sock.connect(target)
        own = ipaddress.ip_address(sock.getsockname()[0])
        return None if own.is_loopback or own.is_link_local else str(own)
    return None


def _lasting_ipv6() -> Iterator[str]:
    """Those of the default route's device first."""
    with _if_possible():
        routes = [line.split() for line in Path("/proc/net/ipv6_route").read_text().splitlines()]
        defaults = {row[-1] for row in routes if not int(row[1], 16)}
        rows = [line.split() for line in Path("/proc/net/if_inet6").read_text().splitlines()]
        for digits, _, _, scope, flags, _ in sorted(rows, key=lambda row: row[-1] not in defaults):
            if not (int(scope, 16) or int(flags, 16) & (_IFA_F_TEMPORARY | _IFA_F_DEPRECATED)):
                yield str(ipaddress.IPv6Address(int(digits, 16)))


def _routed() -> Iterator[str]:
    """The IPv4 addresses of the devices that have routes, the default route's first."""
    with _if_possible(), socket.socket(type=socket.SOCK_DGRAM) as sock:
        routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
        for device, *_ in sorted(routes, key=lambda row: (int(row[7], 16) > 0, int(row[6]))):
            with contextlib.suppress(OSError):
                answer = fcntl.ioctl(sock, _SIOCGIFADDR, struct.pack("40s", device.encode()))
                if not (own := ipaddress.ip_address(answer[20:24])).is_loopback:
                    yield str(own)
