"""Lets a restarted trainer wait for its port, which its predecessor's sidecar may still hold.

A sidecar outlives its trainer until it has left the group. Meanwhile it holds an abstract Unix
socket that is named after the port. Like the port, that name belongs to one network namespace.
"""

from __future__ import annotations

import contextlib
import errno
import socket
import time

from swarmfill.errors import AddressUnavailable
from swarmfill.net import address as addresses
from swarmfill.net import listener

_NOTICE_S = 1.0
"""How long a sidecar may take to notice that its trainer has died."""
_LEAVING_S = 60.0
_RETRY_S = 0.02


def announce_leaving(port: int) -> None:
    """Marks the port as about to be free. If this fails, a successor merely does not wait."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sign:
        sign.bind(_name(port))
        sign.detach()


def reserve(address: str) -> socket.socket:
    """As `listener.reserve`, but it waits while a sidecar that is leaving has the port."""
    began = seen_at = time.monotonic()
    while True:
        try:
            return listener.reserve(address)
        except AddressUnavailable as error:
            now = time.monotonic()
            if _is_leaving(addresses.parse(address)[1]):
                seen_at = now
            in_use = getattr(error.__context__, "errno", None) == errno.EADDRINUSE
            if not in_use or now > min(seen_at + _NOTICE_S, began + _LEAVING_S):
                raise
        time.sleep(_RETRY_S)


def _is_leaving(port: int) -> bool:
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as trial:
        trial.connect(_name(port))
        return True
    return False


def _name(port: int) -> str:
    return f"\0swarmfill-leaving-{port}"
