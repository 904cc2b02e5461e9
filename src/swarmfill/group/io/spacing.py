"""Spaces a step's payloads out while blocks have the NIC's queue partly full.

A parent sends all its copies at once. What does not fit the queue is lost whole, which costs TCP a
timeout of several hundred ms, and leaves BBR with a tenth of the link's rate for many steps.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable

from swarmfill.group.messages import Send

_LEAST_S = 0.002
MOST_S = 0.05
"""The wait is worked out from the blocks' rate, which may be far below the NIC's."""


class Spacer:
    """Messages to one address keep their order."""

    def __init__(self, transmit: Callable[[Send], None]) -> None:
        self._transmit = transmit
        self._held: dict[str, list[Send]] = {}

    def send(self, message: Send, wait_s: float) -> None:
        if held := self._held.get(message.address):
            held.append(message)
        elif wait_s < _LEAST_S:
            self._transmit(message)
        else:
            self._held[message.address] = [message]
            loop = asyncio.get_running_loop()
            loop.call_later(min(wait_s, MOST_S), self._release, message.address)

    def _release(self, address: str) -> None:
        for message in self._held.pop(address):
            self._transmit(message)
