"""Moves a handover's copy from a holder to the trainer that is to found from it.

It travels as the file that it is, since only a restore can fit it to a new release or new settings.
That restore also checks every byte.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service, connect
from swarmfill.ops import wire
from swarmfill.start import threads
from swarmfill.transfer import wire as transfer

_LINKS, _AHEAD = 8, 2
"""One connection cannot fill a far link."""
_PATIENCE_S = 60.0
_WAITING = "it waits for a trainer to found the run after a handover"
_ANSWERS = msgspec.msgpack.Decoder(wire.Piece)
_REQUESTS = msgspec.msgpack.Decoder(wire.AskCopy)


async def serve(link: Link, request: wire.AskCopy, path: Path) -> None:
    """Until the asker hangs up. Raises `OSError` or `ProtocolError`."""
    while link.unsent_bytes <= _AHEAD * wire.PIECE_BYTES:
        read = functools.partial(_read, path, request.start)
        link.send(wire.Piece(), await threads.in_background(read))
        async with asyncio.timeout(_PATIENCE_S):
            request, _ = await link.receive(_REQUESTS)


async def decline_pull(link: Link) -> None:
    """Or a joiner or an operator could only tell that this port hangs up."""
    while True:
        async with asyncio.timeout(transfer.SILENCE_S):
            request, _ = await link.receive(transfer.REQUESTS)
        if isinstance(request, transfer.Open):
            link.send(transfer.Refused(request.session, _WAITING))
            return


async def fetch(
    address: str, credentials: Credentials, run: str, size: int, file: BinaryIO
) -> None:
    """Raises `NoAnswer` for the holder's fault, and `OSError` for the file's."""
    starts = iter(range(0, size, wire.PIECE_BYTES))

    async def work() -> None:
        with _blaming(address):
            link = await connect(address, Service.STATUS, credentials)
        with contextlib.closing(link):
            asked: list[int] = []
            while True:
                while len(asked) < _AHEAD and (start := next(starts, None)) is not None:
                    link.send(wire.AskCopy(run, start))
                    asked.append(start)
                if not asked:
                    return
                with _blaming(address):
                    data = await _receive(link)
                    if len(data) != min(wire.PIECE_BYTES, size - asked[0]):
                        raise ProtocolError("its copy has changed")
                _write(file, data, asked.pop(0))  # A thread could outlive the file.

    async with threads.tasks() as begin:
        await asyncio.gather(*(begin(work()) for _ in range(0, size, wire.PIECE_BYTES)[:_LINKS]))


async def _receive(link: Link) -> bytes:
    """However slow the link is, for as long as it carries anything."""
    while True:
        before = link.received_bytes
        try:
            async with asyncio.timeout(_PATIENCE_S):
                return (await link.receive(_ANSWERS))[1]
        except TimeoutError:
            if link.received_bytes == before:
                raise


@contextlib.contextmanager
def _blaming(address: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ProtocolError) as error:
        raise wire.NoAnswer(f"The copy of {address} did not arrive: {error!r}.") from None


def _read(path: Path, start: int) -> bytes:
    with path.open("rb") as file:
        file.seek(start)
        return file.read(wire.PIECE_BYTES)


def _write(file: BinaryIO, data: bytes, start: int) -> None:
    rest = memoryview(data)
    while rest:
        rest = rest[os.pwrite(file.fileno(), rest, start + len(data) - len(rest)) :]
