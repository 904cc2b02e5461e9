"""Large payloads over several streams."""

import asyncio
import random

import pytest
import uvloop

from swarmfill.group.io import connection
from swarmfill.group.io.connection import Piece, Sealed
from swarmfill.group.io.links import Hello, Links
from swarmfill.group.messages import Envelope, Probe
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.net.listener import Listener


class End:
    def __init__(self, folder):
        self.credentials = Credentials.load(folder)
        self.listener = Listener("127.0.0.1:0", self.credentials)
        self.address = f"127.0.0.1:{self.listener.port}"
        self.links = Links(self.credentials, self.address, self)
        self.got, self.losses = [], 0
        self.listener.handle(Service.GROUP, self.links.accept)
        self.listener.start()

    def on_message(self, address, name, message, payload):
        self.got.append((message.body.index, bytes(payload)))

    def on_disconnected(self, address, refused):
        self.losses += 1


def numbered(number):
    return Envelope(b"run", 1, Probe(number, 0))


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.fixture
def play(tmp_path):
    async def main(story):
        ends = [End(folder) for folder in throwaway_run(tmp_path, ["a", "b"]).values()]
        await story(*ends)
        for end in ends:
            end.links.close()
            end.listener.close()

    return lambda story: uvloop.run(main(story))


def test_payloads_keep_their_order_over_lanes_and_a_lost_lane_is_reported(play, monkeypatch):
    monkeypatch.setattr(connection, "_CPU_BYTES_PER_S", 1e15)  # As if loopback were far.
    chance = random.Random(0)
    sizes = (9_000_001, 0, 5, 1 << 20, (1 << 20) + 1, 3_000_000, 7, 2 << 20)
    sent = [(number, chance.randbytes(size)) for number, size in enumerate(sizes)]

    async def story(a, b):
        a.links.send(b.address, numbered(0), sent[0][1])
        await until(lambda: b.got and len(a.links._open[b.address][0].outbound) == 4)
        for number, payload in sent[1:]:
            a.links.send(b.address, numbered(number), payload)
        await until(lambda: len(b.got) == len(sent))
        assert b.got == sent
        lanes = a.links._open[b.address][0].outbound
        assert all(lane.sent_bytes > 500_000 for lane in lanes)
        lanes[0].abort()
        await until(lambda: a.losses and b.losses)

    play(story)


@pytest.mark.parametrize(
    "message",
    [Piece(0, 0, 1 << 40), Piece(99, 0, 3), Piece(0, 1, 4), Piece(0, 0, 9), Sealed(0, numbered(0))],
)
def test_a_piece_that_does_not_fit_drops_the_link(play, message):
    async def story(a, b):
        link = await connect(b.address, Service.GROUP, a.credentials)
        link.send(Hello(a.address, 0))
        link.send(message, b"abc")
        await until(lambda: link.closed)
        assert not b.got

    play(story)
