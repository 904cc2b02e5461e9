"""Revocations travel ahead of the messages on a link."""

import asyncio
import contextlib
import threading

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmfill.errors import CredentialsError, ProtocolError
from swarmfill.net import revocation
from swarmfill.net.authority import Authority
from swarmfill.net.channel import Channel
from swarmfill.net.link import Service, connect
from swarmfill.net.listener import Listener
from swarmfill.net.revocation import Revocation
from tests.net.keys import TEXT
from tests.net.keys import keys as keys


@pytest.fixture
def authority(keys, tmp_path):
    return Authority.load(tmp_path / "ours/authority")


@contextlib.asynccontextmanager
async def linked(keys, service=Service.GROUP):
    """A link from b to a, which echoes."""

    async def echo(link):
        while True:
            link.send((await link.receive(TEXT))[0])

    with contextlib.closing(Listener("127.0.0.1:0", keys["a"])) as listener:
        listener.handle(service, echo)
        listener.start()
        link = await connect(f"127.0.0.1:{listener.port}", service, keys["b"])
        with contextlib.closing(link):
            yield link


@pytest.mark.parametrize("service", [Service.GROUP, Service.TRANSFER])
@pytest.mark.parametrize(("knows", "learns"), ["ab", "ba"])
def test_whoever_reads_a_message_refuses_all_whom_its_sender_refused(
    keys, authority, service, knows, learns
):
    async def main():
        async with linked(keys, service) as link:
            for name in "x", "oslo/":
                keys[knows].revocations.add([authority.revoke(name)])
                link.send("hello")
                await link.receive(TEXT)
                assert keys[learns].revocations.covers(name)

    uvloop.run(main())


def test_entries_that_the_run_has_not_signed_revoke_nobody_and_cost_no_link(keys, tmp_path):
    keys["a"].revocations.add([Authority.load(tmp_path / "theirs/authority").revoke("x")])

    async def main():
        async with linked(keys) as link:
            link.send("hello")
            assert await link.receive(TEXT) == ("hello", b"")

    uvloop.run(main())
    assert not keys["b"].revocations.entries


def test_a_cancelled_reader_lets_no_message_overtake_the_revocations(keys, authority):
    checking, go_on = threading.Event(), threading.Event()
    keys["a"].revocations.add([authority.revoke("x")])
    keys["b"].revocations.on_added = lambda _: (checking.set(), go_on.wait(60))

    async def main():
        async with linked(keys) as link:
            link.send("hello")
            first = asyncio.create_task(link.receive(TEXT))
            assert await asyncio.to_thread(checking.wait, 20)
            first.cancel()
            second = asyncio.create_task(link.receive(TEXT))
            assert not (await asyncio.wait([second], timeout=0.1))[0]
            go_on.set()
            assert await second == ("hello", b"")

    uvloop.run(main())


def test_a_malformed_list_ends_its_link(keys):
    async def main():
        async with linked(keys) as link:
            Channel.send(link, True, b"\xc1")
            link.send("hello")
            with pytest.raises(ConnectionError):
                await link.receive(TEXT)

    uvloop.run(main())


ENTRIES = st.lists(st.builds(Revocation, st.text(), st.binary(), st.sampled_from(["", "a", "b"])))


@settings(derandomize=True, deadline=None)
@given(ENTRIES, st.integers(0, 100), st.binary(max_size=8))
def test_a_packed_list_comes_back_whole_and_a_damaged_one_is_a_protocol_error(entries, at, noise):
    packed = revocation.pack(entries)
    assert {*revocation.unpack(packed)} == {*entries}
    with contextlib.suppress(ProtocolError):
        revocation.unpack(packed[:at] + noise + packed[at + 1 :])


def test_a_deeply_nested_file_is_refused_by_name(tmp_path):
    (path := tmp_path / "revoked.json").write_bytes(b'[{"other":' + b"[" * 200_000)
    with pytest.raises(CredentialsError, match="not a list of revocations"):
        revocation.read(path)


def test_too_many_entries_are_refused_before_any_is_verified(keys):
    many = [Revocation(f"w{at}", b"") for at in range(revocation.MAX_ENTRIES + 1)]
    with pytest.raises(CredentialsError, match="at most 10,000"):
        keys["a"].revocations.learn(revocation.unpack(revocation.pack(many)))


def test_a_lab_that_fills_the_list_can_still_be_revoked(keys, authority):
    known = keys["a"].revocations
    known.add(Revocation(f"oslo/w{at}", b"", "oslo") for at in range(revocation.MAX_ENTRIES))
    assert known.learn([authority.revoke("oslo/")]) and known.covers("oslo/a1")
