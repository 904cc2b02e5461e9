"""The process that shapes a rig's links, and that clears the rig away when its driver is gone."""

import asyncio
import contextlib
import os
import resource
import signal
import sys
from typing import Protocol

import msgspec

from swarmfill.lab import _forwarder
from swarmfill.lab.network import tenants
from swarmfill.lab.network.load import SAMPLE_S, LoadMeter, Sample
from swarmfill.lab.network.messages import (
    GetLoad,
    GetStats,
    Request,
    Seat,
    Shape,
    Start,
    Started,
    Stats,
)
from swarmfill.lab.network.packet import PacketShaper
from swarmfill.lab.network.relay import RelayShaper

_MAX_LINE_BYTES = 1 << 28


class Shaper(Protocol):
    seats: list[Seat]

    def shape(self, change: Shape) -> None: ...
    def stats(self, sender: int, receiver: int) -> Stats: ...
    def totals(self) -> Stats: ...


class _Service:
    def __init__(self, shaper: Shaper) -> None:
        self._shaper = shaper
        self._meter = LoadMeter(self._sample())

    async def watch_load(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_S * 1.05)
            self._meter.add(self._sample())

    def answer(self, request: Request) -> object:
        match request:
            case Shape():
                self._shaper.shape(request)
                return None
            case GetStats():
                return self._shaper.stats(request.sender, request.receiver)
            case GetLoad():
                if request.reset:
                    self._meter = LoadMeter(self._sample())
                return self._meter.load(self._sample())

    def _sample(self) -> Sample:
        return Sample.take(self._shaper.totals())


async def _serve() -> None:
    loop = asyncio.get_running_loop()
    requests = asyncio.StreamReader(_MAX_LINE_BYTES)
    pipe, _ = await loop.connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(requests), sys.stdin
    )
    # The pipe alone would not do: a fork of the driver may hold it open.
    loop.add_reader(_forwarder.pidfd_open(os.getppid()), pipe.close)
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        loop.add_signal_handler(number, pipe.close)
    start = msgspec.json.decode(await requests.readline(), type=Start)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        shaper: Shaper = PacketShaper(start) if start.shaping == "packet" else RelayShaper(start)
    except OSError as error:
        _reply(Started(refusal=error.strerror))
        return
    service = _Service(shaper)
    watching = asyncio.create_task(service.watch_load())
    decoder = msgspec.json.Decoder(Request)
    try:
        _reply(Started(shaper.seats))
        while (line := await requests.readline()).endswith(b"\n"):
            _reply(service.answer(decoder.decode(line)))
    finally:
        watching.cancel()
        tenants.evict(start.token)


def _reply(value: object) -> None:
    with contextlib.suppress(BrokenPipeError), open(1, "wb", closefd=False) as pipe:
        pipe.write(msgspec.json.encode(value) + b"\n")


if __name__ == "__main__":
    asyncio.run(_serve())
