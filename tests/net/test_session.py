"""The native TLS session, and how a link on it ends."""

import asyncio
import contextlib
import random
import ssl

import pytest
import uvloop

from swarmfill._native import Session, TlsError
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service, connect
from swarmfill.net.listener import Listener
from tests.net.keys import TEXT
from tests.net.keys import keys as keys
from tests.net.runs import run as run


def pair(keys, flights=4):
    ends = Session(keys["a"].trust, False), Session(keys["b"].trust, True)
    for flight in range(flights):
        ends[flight % 2].open(ends[1 - flight % 2].output())
    return ends


@pytest.mark.parametrize("seed", range(5))
def test_bytes_arrive_whole_however_they_are_cut(keys, seed):
    dice, (client, server) = random.Random(seed), pair(keys)
    sent = [dice.randbytes(dice.choice([0, 1, 16384, 16385, 300_000])) for _ in range(8)]
    wire, received = b"".join(map(client.seal, sent)) + client.goodbye(), []
    while wire:
        assert not server.has_ended
        size = dice.choice([1, 5, 16383, 16406, 100_000])
        received.append(server.open(wire[:size]))
        wire = wire[size:]
    assert b"".join(received) == b"".join(sent) and server.has_ended


def test_a_flipped_bit_anywhere_lets_no_changed_byte_through(keys):
    for seed in range(200):
        dice, (client, server) = random.Random(seed), pair(keys, 0)
        flips_at, received = dice.choice([0, 1, 2]), b""
        with contextlib.suppress(TlsError):
            client.open(b"")
            for flight, (one, other) in enumerate([(client, server), (server, client)] * 2):
                is_due = flight == 2 and client.is_established
                wire = bytearray(one.seal(b"secret") if is_due else one.output())
                if flight == flips_at:
                    wire[dice.randrange(len(wire))] ^= 1 << dice.randrange(8)
                received += other.open(wire)
        assert received in (b"", b"secret")  # Some bits of a record's header mean nothing.
        if not server.is_established:
            with pytest.raises(TlsError):
                server.peer()


def test_a_session_that_has_failed_stays_failed(keys):
    client, server = pair(keys)
    good = client.seal(b"good")
    for wire in good[:-1] + bytes([good[-1] ^ 1]), good:
        with pytest.raises(TlsError):
            server.open(wire)
    with pytest.raises(TlsError):
        server.seal(b"more")


def test_a_server_on_pythons_own_tls_is_understood(keys):
    """Earlier releases are such servers, and a handover asks across releases."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(keys["a"].run_path)
    context.load_cert_chain(keys["a"].certificate_path, keys["a"].key_path)
    up, down, client = ssl.MemoryBIO(), ssl.MemoryBIO(), Session(keys["b"].trust, False)
    server = context.wrap_bio(up, down, server_side=True)
    for _ in range(2):
        client.open(down.read())
        up.write(client.output())
        with contextlib.suppress(ssl.SSLWantReadError):
            server.do_handshake()
    server.write(b"hello")
    assert client.open(down.read()) == b"hello"
    assert keys["b"].identify(client) == keys["a"].identity


@contextlib.asynccontextmanager
async def serving(credentials, handler):
    with contextlib.closing(Listener("127.0.0.1:0", credentials)) as listener:
        listener.handle(Service.STATUS, handler)
        listener.start()
        yield f"127.0.0.1:{listener.port}"


@pytest.mark.parametrize("loop", [uvloop.run, asyncio.run])
def test_last_words_arrive_although_their_sender_has_left_bytes_unread(keys, loop):
    last = random.Random(0).randbytes(8 << 20)

    async def answer_and_close(link):
        await link.receive(TEXT)
        link.send("last", last)

    async def main():
        async with serving(keys["a"], answer_and_close) as address:
            link = await connect(address, Service.STATUS, keys["b"])
            for _ in range(20):
                link.send("unread", bytes(1 << 20))
            assert await link.receive(TEXT) == ("last", last)
            with pytest.raises(ConnectionError):
                await link.receive(TEXT)

    loop(main())


def test_a_caller_is_told_that_its_certificate_has_expired(run):
    server = Credentials.load(run.worker(run.oslo, "a"))
    old = Credentials.read(run.worker(run.oslo, "old", days=-1))

    async def main():
        async with serving(server, lambda _: asyncio.sleep(0)) as address:
            with pytest.raises(ConnectionResetError, match="certificate expired"):
                await (await connect(address, Service.STATUS, old)).receive(TEXT)

    uvloop.run(main())
