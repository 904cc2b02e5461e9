"""Moves a handover's copy from the holders to the trainer that is to found from it.

It travels as the file that it is, since only a restore can fit it to a new release or new settings.
That restore also checks every byte.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import os
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service, connect
from swarmfill.ops import wire
from swarmfill.start import threads
from swarmfill.start.actions import Source
from swarmfill.transfer import wire as transfer

_LINKS, _AHEAD = 8, 2
"""One connection cannot fill a far link."""
_PATIENCE_S = 60.0
_LENGTH_BYTES = 8
"""A safetensors file begins with the length of its header."""
_ANSWERS = msgspec.msgpack.Decoder(wire.Piece)
_REQUESTS = msgspec.msgpack.Decoder(wire.AskCopy)


async def serve(link: Link, request: wire.AskCopy, path: Path) -> None:
    """Until the asker hangs up. Raises `OSError` or `ProtocolError`."""
    while link.unsent_bytes <= _AHEAD * wire.PIECE_BYTES:
        read = functools.partial(_read, path, request.start)
        link.send(wire.Piece(), await threads.in_background(read))
        async with asyncio.timeout(_PATIENCE_S):
            request, _ = await link.receive(_REQUESTS)


async def decline_pull(reason: str, link: Link) -> None:
    while True:
        async with asyncio.timeout(transfer.SILENCE_S):
            request, _ = await link.receive(transfer.REQUESTS)
        if isinstance(request, transfer.Open):
            link.send(transfer.Refused(request.session, reason))
            return


async def fetch(source: Source, credentials: Credentials, run: str, file: BinaryIO) -> None:
    """Raises `NoAnswer` for the source's fault, and `OSError` for the file's."""
    await _Fetch(source, credentials, run, file).run()


class _Fetch:
    """The holders' files have headers of their own, and then the same bytes as a rule.

    So the header comes from the source, and every other piece from whoever is free. Once all have
    been asked for, the slow ones are asked of the other holders too.
    """

    def __init__(self, source: Source, credentials: Credentials, run: str, file: BinaryIO) -> None:
        self._source, self._credentials, self._run, self._file = source, credentials, run, file
        self._data_at = 0
        self._fresh = deque(range(0, source.size_bytes, wire.PIECE_BYTES))
        self._asked: dict[int, set[str]] = {}
        """The pieces that are under way, by their starts, and from whom."""
        self._is_whole = asyncio.Event()

    async def run(self) -> None:
        address, size = self._source.address, self._source.size_bytes
        if self._source.others:
            self._data_at = await self._header_bytes(address)
        async with threads.tasks() as begin:
            links = range(min(_LINKS, len(self._fresh)))
            working = {begin(self._work(address, 0)) for _ in links}
            working |= {begin(self._help(*each, size)) for each in self._source.others}
            working.add(begin(self._is_whole.wait()))
            while not self._is_whole.is_set():
                ended, working = await asyncio.wait(working, return_when=asyncio.FIRST_COMPLETED)
                for each in ended:
                    each.result()

    async def _help(self, address: str, size: int, wanted_size: int) -> None:
        with contextlib.suppress(wire.NoAnswer):
            if (shift := size - wanted_size) == await self._header_bytes(address) - self._data_at:
                async with threads.tasks() as begin:
                    await asyncio.gather(
                        *(begin(self._work(address, shift)) for _ in range(_LINKS))
                    )

    async def _header_bytes(self, address: str) -> int:
        with contextlib.closing(await self._connect(address)) as link, _blaming(address):
            link.send(wire.AskCopy(self._run, 0, self._source.where))
            return _LENGTH_BYTES + int.from_bytes((await _receive(link))[:_LENGTH_BYTES], "little")

    async def _work(self, address: str, shift: int) -> None:
        with contextlib.closing(await self._connect(address)) as link:
            asked: list[int] = []
            while True:
                while len(asked) < _AHEAD and (start := self._next_for(address)) is not None:
                    link.send(wire.AskCopy(self._run, start + shift, self._source.where))
                    asked.append(start)
                if not asked:
                    return
                with _blaming(address):
                    data, start = await _receive(link), asked.pop(0)
                    if len(data) != min(wire.PIECE_BYTES, self._source.size_bytes - start):
                        raise ProtocolError("its copy has changed")
                if self._asked.pop(start, None):
                    _write(self._file, data, start)  # A thread could outlive the file.
                if not (self._asked or self._fresh):
                    self._is_whole.set()

    def _next_for(self, address: str) -> int | None:
        """The source goes from the front, and ends only once it has been asked for all that is
        missing. So no other holder's failure matters."""
        is_source = address == self._source.address
        if self._fresh and (is_source or self._fresh[-1] >= self._data_at):
            start = self._fresh.popleft() if is_source else self._fresh.pop()
            self._asked[start] = set()
        for start, holders in reversed(self._asked.items()):
            if address not in holders and (is_source or start >= self._data_at):
                holders.add(address)
                return start
        return None

    async def _connect(self, address: str) -> Link:
        with _blaming(address):
            return await connect(address, Service.STATUS, self._credentials)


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
