import asyncio
import contextlib
import os
import random
import socket
import time
import types

import psutil
import pytest
import uvloop

from swarmfill.errors import ConfigError, CredentialsError
from swarmfill.net import link as linking
from swarmfill.net import listener as listening
from swarmfill.net.link import Service, TurnedAway, connect
from swarmfill.net.loop import Loop
from swarmfill.net.revocation import Revocation
from swarmfill.transfer.background import Background
from tests.net.keys import TEXT
from tests.net.keys import keys as keys
from tests.net.runs import showing
from tests.ports import free_port


@contextlib.asynccontextmanager
async def echo_server(credentials):
    async def echo(link):
        while True:
            text, payload = await link.receive(TEXT)
            link.send(f"{link.peer.name}: {text}", payload)

    listener = listening.Listener("127.0.0.1:0", credentials)
    listener.handle(Service.STATUS, echo)
    listener.start()
    try:
        yield f"127.0.0.1:{listener.port}"
    finally:
        listener.close()


async def assert_echoes(address, credentials, payloads=(b"",)):
    link = await connect(address, Service.STATUS, credentials)
    for payload in payloads:
        link.send("hello", payload)
    for payload in payloads:
        assert await link.receive(TEXT) == ("b: hello", payload)
    assert link.peer.name == "a"
    link.close()


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_small_and_large_frames_keep_their_order(keys, run):
    async def main():
        async with echo_server(keys["a"]) as address:
            payloads = [random.Random(size).randbytes(size) for size in (0, 20 << 20, 5, 300_000)]
            await assert_echoes(address, keys["b"], payloads)

    run(main())


def test_another_runs_certificate_is_named(keys):
    async def main():
        async with echo_server(keys["a"]) as address:
            with pytest.raises(CredentialsError, match="not valid for this run"):
                await connect(address, Service.STATUS, keys["stranger"])

    uvloop.run(main())


def test_a_malformed_message_drops_only_its_link(keys):
    async def main():
        async with echo_server(keys["a"]) as address:
            link = await connect(address, Service.STATUS, keys["b"])
            link.send(5)
            with pytest.raises(ConnectionError):
                await link.receive(TEXT)
            await assert_echoes(address, keys["b"])

    uvloop.run(main())


def test_silent_strangers_do_not_lock_members_out(keys, monkeypatch):
    monkeypatch.setattr(listening, "MAX_STRANGERS", 8)

    async def main():
        async with echo_server(keys["a"]) as address:
            strangers = []
            for opening in [Service.STATUS.value, b"S", b"GET / HTTP/1.1\r\n"] * 8:
                reader, writer = await asyncio.open_connection(*address.split(":"))
                writer.write(opening)
                strangers.append((reader, writer))
            await assert_echoes(address, keys["b"])
            assert await strangers[0][0].read() == b""
            for _, writer in strangers:
                writer.close()

    uvloop.run(main())


def test_callers_that_gave_up_in_the_queue_get_no_handshake(keys, monkeypatch):
    greeted, secure = [], listening.secure

    def counting(sock, *arguments, **options):
        greeted.append(sock)
        return secure(sock, *arguments, **options)

    async def main():
        async with echo_server(keys["a"]) as address:
            for _ in range(50):  # The loop is held up meanwhile.
                with socket.create_connection(address.split(":")) as sock:
                    sock.sendall(Service.STATUS.value)
            await assert_echoes(address, keys["b"])

    monkeypatch.setattr(listening, "secure", counting)
    uvloop.run(main())
    assert len(greeted) == 1


def test_a_port_in_use_is_named():
    with listening.bind("127.0.0.1:0") as taken, pytest.raises(ConfigError, match="in use"):
        listening.bind(f"127.0.0.1:{taken.getsockname()[1]}")


def test_a_dial_that_gets_no_answer_is_raced(keys, monkeypatch):
    call, calls = linking._call, []

    async def lose_the_first(*arguments):
        calls.append(arguments)
        if len(calls) == 1:
            await asyncio.Event().wait()
        return await call(*arguments)

    monkeypatch.setattr(linking, "_call", lose_the_first)

    async def main():
        async with echo_server(keys["a"]) as address:
            await assert_echoes(address, keys["b"])

    uvloop.run(main())


def test_a_closed_port_is_refused(keys):
    address = f"localhost:{free_port()}"
    with pytest.raises(OSError, match=r"refused|Connect call failed"):
        uvloop.run(connect(address, Service.STATUS, keys["b"]))


def test_another_release_is_named_at_both_ends(keys, caplog):
    earlier = types.SimpleNamespace(value=b"SF\x01S")

    async def main():
        async with echo_server(keys["a"]) as address:
            for _ in range(2):
                with pytest.raises(TurnedAway, match="runs another release"):
                    await connect(address, earlier, keys["b"])

    uvloop.run(main())
    assert caplog.text.count("speaks version 1 of the protocol") == 1


def test_a_link_ends_in_good_order_before_its_key_is_worn_out(keys, monkeypatch):
    monkeypatch.setattr(linking, "_KEY_LIFE_BYTES", 1000)

    async def main():
        async with echo_server(keys["a"]) as address:
            link = await connect(address, Service.STATUS, keys["b"])
            link.send("first", bytes(900))
            assert await link.receive(TEXT) == ("b: first", bytes(900))
            link.send("last", bytes(900))
            await asyncio.sleep(0)
            link.send("too late")
            assert link.closed

    uvloop.run(main())


def test_the_refused_count_as_strangers_until_they_are_gone(keys, monkeypatch):
    monkeypatch.setattr(listening, "MAX_STRANGERS", 4)
    monkeypatch.setattr(listening, "_REFUSAL_S", 60)
    keys["a"].revocations.add([Revocation("b", b"")])

    def greet(address):
        """It never answers the goodbye, which would hold the descriptor."""
        sock = socket.create_connection(address.split(":"))
        sock.sendall(Service.STATUS.value)
        secured = showing(keys["b"].folder).wrap_socket(sock)
        assert b"revoked" in secured.recv(1000)
        return secured

    async def main():
        async with echo_server(keys["a"]) as address:
            with contextlib.ExitStack() as held:
                before = psutil.Process().num_fds()
                for _ in range(20):
                    held.enter_context(await asyncio.to_thread(greet, address))
                assert psutil.Process().num_fds() - before < 20 + 10

    uvloop.run(main())


def test_writing_to_a_peer_that_has_just_died_logs_nothing(keys, caplog):
    async def main():
        async def leave(link):
            await link.receive(TEXT)
            with socket.socket(fileno=os.dup(link.socket.fileno())) as bare:
                bare.shutdown(socket.SHUT_WR)  # As the kernel does for a process that is killed.
            await asyncio.sleep(60)

        listener = listening.Listener("127.0.0.1:0", keys["a"])
        listener.handle(Service.STATUS, leave)
        listener.start()
        link = await connect(f"127.0.0.1:{listener.port}", Service.STATUS, keys["b"])
        while not link.closed:
            for _ in range(10):
                link.send("hello")
            await asyncio.sleep(0)
        listener.close()

    uvloop.run(main())
    assert "SSL connection is closed" not in caplog.text


def test_a_handshake_that_is_given_up_as_it_ends_logs_no_error(keys, caplog, monkeypatch):
    made = linking.Link.connection_made

    async def lagging(loop, *arguments, **options):
        """The loop loses its core just after the hello, and so has the answer in that turn."""
        task = loop.create_task(uvloop.Loop.create_connection(loop, *arguments, **options))
        loop.call_soon(loop.call_soon, time.sleep, 0.2)
        return await task

    async def give_up(address):
        call = asyncio.create_task(connect(address, Service.STATUS, keys["b"]))

        def cancel(link, transport):
            made(link, transport)
            if link.credentials is keys["b"]:
                call.cancel()

        with monkeypatch.context() as patch:
            patch.setattr(linking.Link, "connection_made", cancel)
            patch.setattr(type(asyncio.get_running_loop()), "create_connection", lagging)
            await asyncio.wait([call])
        assert call.cancelled()
        await assert_echoes(address, keys["b"])

    def on_bare_loop(work):
        """A sidecar dials before it has loaded its own handler of errors."""
        with asyncio.Runner(loop_factory=Loop) as runner:
            runner.run(work)

    async def main():
        async with echo_server(keys["a"]) as address:
            with contextlib.closing(Background("swarmfill-puller")) as background:
                await asyncio.to_thread(background.run, give_up(address))
            await asyncio.to_thread(on_bare_loop, give_up(address))

    asyncio.run(main())
    assert not [each for each in caplog.records if each.levelname == "ERROR"]
