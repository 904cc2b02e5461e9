"""Looks host names up, so that a slow or silent name server delays only the first dial."""

from __future__ import annotations

import asyncio
import contextlib
import os
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

from swarmfill import shortage

Target = tuple[socket.AddressFamily, Any]
"""A family, and an address that a socket of that family connects to."""

_PATIENCE_S = 0.2
"""For a name that was found before. A resolver waits 5 s for each server that does not answer."""
_REMEMBERED = 16384


@dataclass
class _Lookup:
    earlier: list[Target]
    began: float = field(default_factory=time.monotonic)
    answer: Future[list[Target]] = field(default_factory=Future)

    def best(self) -> list[Target]:
        """Once it has ended. A name that does not exist any more is forgotten."""
        error = self.answer.exception()
        if error is None:
            return self.answer.result()
        passing = getattr(error, "errno", None) == socket.EAI_AGAIN or shortage.is_shortage(error)
        return self.earlier if passing else []


_latest: dict[tuple[str, int], _Lookup] = {}
os.register_at_fork(after_in_child=_latest.clear)  # The threads that would answer are gone.


async def resolve(host: str, port: int) -> list[Target]:
    """Every address of the host, or the last that were found if no name server answers soon.

    Callers share a lookup, and it outlives one that gives up, so that the next try gains from it.
    """
    try:
        return _ask(host, port, socket.AI_NUMERICHOST)
    except socket.gaierror:
        lookup = _look_up(host, port)
    left_s = lookup.began + _PATIENCE_S - time.monotonic() if lookup.earlier else None
    try:
        return await asyncio.wait_for(asyncio.wrap_future(lookup.answer), left_s)
    except OSError:
        if found := lookup.best() if lookup.answer.done() else lookup.earlier:
            return found
        raise


def shuffled(targets: list[Target]) -> list[Target]:
    """Begins at a random address of the preferred family, since a name may stand for many workers.

    A resolver sorts the nearest first, which may be the caller itself, or a worker in no run.
    """
    preferred = [each for each in targets if each[0] == targets[0][0]]
    first = int.from_bytes(os.urandom(2)) % len(preferred) if len(preferred) > 1 else 0
    return [*preferred[first:], *preferred[:first], *(x for x in targets if x not in preferred)]


def resolve_soon(hosts: Iterable[tuple[str, int]], patience_s: float) -> Iterator[Target]:
    """For a caller with no event loop: the addresses of those that are found in time, in order."""
    give_up_at = time.monotonic() + patience_s
    for host, port in hosts:
        try:
            found = _ask(host, port, socket.AI_NUMERICHOST)
        except (socket.gaierror, UnicodeError):
            found = []
            with contextlib.suppress(OSError, UnicodeError):
                found = _look_up(host, port).answer.result(max(0.0, give_up_at - time.monotonic()))
        yield from found


def _look_up(host: str, port: int) -> _Lookup:
    last = _latest.get((host, port))
    if last and not last.answer.done():
        return last
    if len(_latest) >= _REMEMBERED:
        _latest.clear()
    lookup = _Lookup(last.best() if last else [])
    lookup.answer.set_running_or_notify_cancel()  # So that no caller can cancel it for the rest.
    asker = threading.Thread(target=_answer, args=(lookup.answer, host, port), daemon=True)
    if not shortage.try_start(asker):
        lookup.answer.set_exception(socket.gaierror(socket.EAI_AGAIN, "no thread to look it up"))
    _latest[host, port] = lookup
    return lookup


def _answer(answer: Future[list[Target]], host: str, port: int) -> None:
    try:
        answer.set_result(_ask(host, port))
    except Exception as error:
        answer.set_exception(error)


def _ask(host: str, port: int, flags: int = 0) -> list[Target]:
    found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)
    return [(family, target) for family, _, _, _, target in found]
