"""A handover's copy comes from all holders at once, over real links."""

import asyncio
import collections
import contextlib
import random
import tempfile

import pytest
import uvloop

from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service
from swarmfill.net.listener import Listener
from swarmfill.ops import wire
from swarmfill.start import copies
from swarmfill.start.actions import Source
from tests.net.runs import run as run

PIECE = 1000
DATA = random.Random(0).randbytes(200 * PIECE + 17)


def file_with(header_bytes, data=DATA):
    header = random.Random(header_bytes).randbytes(header_bytes)
    return header_bytes.to_bytes(8, "little") + header + data


@pytest.fixture
def fetch(run, monkeypatch):
    """Each holder is a file, and what it does in place of sending a piece of its data."""
    monkeypatch.setattr(wire, "PIECE_BYTES", PIECE)
    credentials, sent = Credentials.load(run.worker(run.oslo, "a")), collections.Counter()

    def holder(stack, number, file, instead=None):
        async def serve(link):
            while True:
                request, _ = await link.receive(wire.REQUESTS)
                if instead and request.start >= 3 * PIECE:
                    return await instead()
                sent[number] += 1
                link.send(wire.Piece(), file[request.start : request.start + PIECE])

        listener = stack.enter_context(contextlib.closing(Listener("127.0.0.1:0", credentials)))
        listener.handle(Service.STATUS, serve)
        listener.start()
        return f"127.0.0.1:{listener.port}", len(file)

    async def main(*holders):
        with contextlib.ExitStack() as stack, tempfile.TemporaryFile() as file:
            first, *others = (holder(stack, n, *each) for n, each in enumerate(holders))
            await copies.fetch(Source("", *first, tuple(others), ()), credentials, "", file)
            return file.read(), sent

    return lambda *holders: uvloop.run(main(*holders))


async def hangs():
    await asyncio.Event().wait()


async def hangs_up():
    pass


def test_only_the_header_has_to_come_from_the_source(fetch):
    got, _ = fetch((own := file_with(2500), hangs), (file_with(40),), (file_with(7000),))
    assert got == own


@pytest.mark.parametrize("fault", [hangs, hangs_up])
def test_no_other_holders_failure_matters(fetch, fault):
    assert fetch((own := file_with(100),), (file_with(300), fault))[0] == own


def test_a_copy_with_other_tensors_gives_nothing(fetch):
    got, sent = fetch((own := file_with(100),), (file_with(100, bytes(len(DATA) + 1)),))
    assert got == own and sent[1] <= 1


def test_the_sources_failure_is_reported(fetch):
    with pytest.raises(wire.NoAnswer, match="did not arrive"):
        fetch((file_with(100), hangs_up), (file_with(100), hangs))
