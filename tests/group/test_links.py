"""Large payloads over several streams."""

import asyncio
import contextlib
import itertools
import math
import random
import time

import pytest
import uvloop

from swarmfill import _native
from swarmfill.bulk.streams import Counters
from swarmfill.group.io import connection, large_payloads, links, step_streams
from swarmfill.group.io.large_payloads import Piece, Sealed, Widen
from swarmfill.group.io.links import Hello
from swarmfill.group.messages import Aside, Envelope
from swarmfill.net import tcp
from swarmfill.net.authority import throwaway_run
from swarmfill.net.link import Link, Service, connect
from swarmfill.net.listener import Listener
from tests.group.link_ends import End, numbered, until


@pytest.fixture
def play(tmp_path):
    async def main(story):
        ends = [End(folder) for folder in throwaway_run(tmp_path, ["a", "b"]).values()]
        await story(*ends)
        for end in ends:
            end.links.close()
            end.listener.close()

    return lambda story: uvloop.run(main(story))


def pretend(monkeypatch, control, rtt_s=0.08):
    monkeypatch.setattr(tcp, "congestion_control", lambda _: control)
    monkeypatch.setattr(tcp, "rtt_s", lambda _: rtt_s)


def open_streams(made):
    return made.streams.outbound._outlet.counters()[0] if made.streams.outbound else 0


@pytest.mark.parametrize(("control", "count"), [("bbr", 9), ("cubic", 64)])
def test_payloads_keep_their_order_on_the_streams(play, monkeypatch, control, count):
    pretend(monkeypatch, control)
    monkeypatch.setattr(connection, "_LOST_S", 60)
    monkeypatch.setattr(tcp, "window_bytes", lambda _: 100_000)
    monkeypatch.setattr(large_payloads, "_SHARD_BYTES", 2 << 20)
    chance = random.Random(0)
    sizes = (9_000_001, 0, 5, 1 << 20, (1 << 20) + 1, 3_000_000, 7, 2 << 20)
    sent = [(number, chance.randbytes(size)) for number, size in enumerate(sizes)]

    async def story(a, b):
        a.links.send(b.address, numbered(0), sent[0][1])
        await until(lambda: b.got and open_streams(a.links._open[b.address][0]) == count)
        for number, payload in sent[1:]:
            a.links.send(b.address, numbered(number), payload)
        await until(lambda: len(b.got) == len(sent))
        assert b.got == sent
        assert a.links._open[b.address][0].link.sent_bytes < 1.1 * (1 << 20)

    play(story)


def test_an_aside_overtakes_a_payload_and_leaves_the_link_alone(play):
    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: b.got)
        bodies, (link,) = [], (each.link for each in b.links._open[a.address])
        b.on_message = lambda address, name, message, _: bodies.append((address, message.body))
        link._transport.pause_reading()
        a.links.send(b.address, numbered(1), bytes(100_000))
        a.links.send(b.address, Envelope(b"run", 1, aside := Aside(1.0, ("c",), None)), b"")
        await until(lambda: bodies)
        link._transport.resume_reading()
        await until(lambda: len(bodies) == 2)
        assert bodies == [(a.address, aside), (a.address, numbered(1).body)]
        assert not (link.closed or a.losses or b.losses)

    play(story)


def test_asides_for_a_peer_that_is_slow_to_shake_hands_share_one_connection(play, monkeypatch):
    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: b.got)
        dialled, is_free, reach, bodies = [], asyncio.Event(), a.links._reach, []

        async def slowly(address):
            dialled.append(address)
            await is_free.wait()
            return await reach(address)

        monkeypatch.setattr(a.links, "_reach", slowly)
        b.on_message = lambda address, name, message, _: bodies.append(message.body.at)
        for at in range(20):
            a.links.send(b.address, Envelope(b"run", 1, Aside(at, (), None)), b"")
            await asyncio.sleep(0)
        is_free.set()
        await until(lambda: 19 in bodies)
        assert len(dialled) == 1
        a.links.send(b.address, Envelope(b"run", 1, Aside(20, (), None)), b"")
        await until(lambda: 20 in bodies)

    play(story)


def test_a_member_that_cannot_be_dialled_gets_its_aside_in_answer_to_its_own(play):
    async def story(a, b):
        b.links.send(a.address, numbered(0), b"")
        await until(lambda: a.got)
        bodies = []
        b.on_message = lambda address, name, message, _: bodies.append((address, message.body))
        a.on_message = lambda *_: None
        b.listener.close()
        a.links.send(b.address, Envelope(b"run", 1, aside := Aside(1.0, ("c",), None)), b"")
        b.links.send(a.address, Envelope(b"run", 1, Aside(1.0, (), None)), b"")
        await until(lambda: bodies)
        assert bodies == [(a.address, aside)]

    play(story)


def sealed(serial, size, streamed=False):
    return Sealed(serial, numbered(0), size, streamed), b""


@pytest.mark.parametrize(
    "frames",
    [
        [sealed(1, 1 << 50)],
        [sealed(1, 0)],
        [sealed(0, 3)],
        [sealed(1, 3), sealed(1, 3)],
        [sealed(serial + 1, 3) for serial in range(300)],
        [(Piece(1, 0), b"abc")],
        [sealed(1, 4), (Piece(1, 0), b"abc")],
        [sealed(1, 3), (Piece(1, 1), b"")],
        [sealed(1, 1 << 17), *[(Piece(1, 0), bytes(1 << 16))] * 2],
        [(Widen(b"short", 1), b"")],
        [(Widen(bytes(_native.KEY_BYTES), 1000), b"")],
        [(Widen(bytes(_native.KEY_BYTES), 1), b""), sealed(1, 3, True), (Piece(1, 0), b"abc")],
    ],
)
def test_a_payload_or_piece_that_does_not_fit_or_comes_twice_drops_the_link(play, frames):
    async def story(a, b):
        link = await connect(b.address, Service.GROUP, a.credentials)
        link.send(Hello(a.address, 0))
        for frame in frames:
            link.send(*frame)
        await until(lambda: link.closed)
        assert not b.got

    play(story)


@pytest.mark.parametrize(
    ("control", "rtt_s", "padded"),
    [("cubic", 0.08, True), ("cubic", 0.002, False), ("bbr", 0.08, False)],
)
def test_far_links_without_bbr_are_padded_for_a_while_and_nobody_seems_to_speak(
    play, monkeypatch, control, rtt_s, padded
):
    pretend(monkeypatch, control, rtt_s)
    monkeypatch.setattr(connection, "_PAD_S", 0.01)
    pads, pad = [], Link.pad
    monkeypatch.setattr(Link, "pad", lambda link: (pads.append(link), pad(link)))

    async def story(a, b):
        a.links.send(b.address, numbered(0), bytes(100_000))
        await until(lambda: b.got and (pads or not padded))
        b.links.survey()
        before = len(pads)
        await asyncio.sleep(0.05)
        await until(lambda: len(pads) > before + 2 or not padded)
        assert (bool(pads), b.links.survey(), b.losses, len(b.got)) == (padded, [], 0, 1)
        monkeypatch.setattr(connection, "_PADDED_S", 0.0)
        a.links.send(b.address, numbered(1), bytes(100_000))
        before = len(pads)
        await asyncio.sleep(0.05)
        assert len(pads) == before

    play(story)


def test_padding_comes_before_the_least_timeout_could_halve_a_window():
    assert connection._PAD_S * 1e6 <= connection.tcp._LEAST_TIMEOUT_US


@pytest.mark.parametrize("timeouts", [1, 2])
def test_a_link_that_is_backing_off_is_replaced_once_its_host_answers(play, monkeypatch, timeouts):
    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: b.got)
        monkeypatch.setattr(tcp, "timeouts", lambda _: timeouts)
        await asyncio.sleep(0.7)
        a.links.survey()
        await until(lambda: a.losses) if timeouts > 1 else await asyncio.sleep(0.2)
        a.links.send(b.address, numbered(1), b"")
        await until(lambda: len(b.got) == 2)
        assert a.losses == (timeouts > 1)

    play(story)


def test_a_link_that_has_timeouts_but_is_still_heard_is_kept(play, monkeypatch):
    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: b.got)
        monkeypatch.setattr(tcp, "timeouts", lambda _: 2)
        (crowded,) = a.links._open[b.address]
        crowded.link.last_heard = 1000.0
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", lambda: 1000.5)
            crowded.knocked_at = 0.0
            a.links.survey()
        await asyncio.sleep(0.3)
        assert not a.losses

    play(story)


def test_a_ping_is_answered_below_the_protocol(play):
    async def story(a, b):
        assert a.links.sound(b.address) == math.inf
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: a.links.sound(b.address) < math.inf)
        assert len(b.got) == 1 and not a.got and not a.losses

    play(story)


@pytest.mark.parametrize(("control", "count"), [("bbr", 1), ("cubic", 0)])
def test_bbr_starts_afresh_for_a_payload_but_not_for_each(play, monkeypatch, control, count):
    pretend(monkeypatch, control)
    restarts = []
    monkeypatch.setattr(tcp, "restart_bbr", restarts.append)

    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: b.got)
        await asyncio.sleep(1.05)
        for size in (10, 65536, 65536):
            a.links.send(b.address, numbered(1), bytes(size))
        assert len(restarts) == count

    play(story)


async def with_streams(a, b):
    """Returns a's connection, once a payload has come on its streams."""
    a.links.send(b.address, numbered(0), b"")
    await until(lambda: b.got)
    (made,) = a.links._open[b.address]
    while not (made.streams.is_open and made.streams.outbound.sent_bytes):
        b.got.clear()
        a.links.send(b.address, numbered(0), bytes(9_000_000))
        await until(lambda: b.got and not made._unconfirmed)
    b.got.clear()
    return made


async def heartbeating(ends, condition):
    def heartbeat():
        for end in ends:
            end.links.pulse()
            end.links.survey()
        return condition()

    await until(heartbeat)


class Swallowing:
    """Some of the blocks never arrive, and nobody is told, as behind a proxy."""

    def __init__(self, outlet, share):
        self._outlet, self._share, self._chance = outlet, share, random.Random(0)

    def __getattr__(self, name):
        return getattr(self._outlet, name)

    def ship(self, serial, label, data, hashes, _):
        blocks = range(0, len(data), _native.BLOCK_BYTES)
        lost = (self._chance.random() < self._share for _ in blocks)
        marks = b"".join(b"\xff" * 16 if each else b"\1" * 16 for each in lost)
        self._outlet.ship(serial, label, data, hashes, marks)


@pytest.mark.parametrize("fault", [0.2, 1.0, "closed"])
def test_lost_streams_lose_no_message_and_are_replaced(play, monkeypatch, fault):
    pretend(monkeypatch, "bbr")
    chance = random.Random(fault)
    sent = [(n, chance.randbytes(size)) for n, size in enumerate((5_000_001, 3, 3_000_000, 0))]

    async def story(a, b):
        ways = {(a, b): await with_streams(a, b), (b, a): await with_streams(b, a)}
        broken = [made.streams.outbound for made in ways.values()]
        for outbound in broken:
            if fault == "closed":
                outbound._outlet.stop()
            else:
                outbound._outlet = Swallowing(outbound._outlet, fault)
        for (sender, receiver), (number, payload) in itertools.product(ways, sent):
            sender.links.send(receiver.address, numbered(number), payload)
        await heartbeating((a, b), lambda: len(a.got) == len(b.got) == len(sent))
        assert a.got == b.got == sent
        await until(lambda: not any(made._unconfirmed for made in ways.values()))
        assert (await with_streams(a, b)).streams.outbound not in broken
        assert not (a.losses or b.losses)

    play(story)


def test_blocks_that_come_after_they_were_asked_for_again_change_nothing(play, monkeypatch):
    pretend(monkeypatch, "bbr")
    payload, kept = random.Random(0).randbytes(5_000_001), []

    async def story(a, b):
        outbound = (await with_streams(a, b)).streams.outbound
        inlet, outlet = b.links._open[a.address][0].streams.inbound._inlet, outbound._outlet
        outbound._outlet = Swallowing(outlet, 1.0)
        b.on_message = lambda *message: kept.append(message[-1])
        a.links.send(b.address, numbered(0), payload)
        await heartbeating((a, b), lambda: kept)

        def counted_bytes():
            counters = Counters(*inlet.counters())
            return counters.stored_bytes + counters.wasted_bytes

        goal = counted_bytes() + len(payload)
        outlet.ship(1 << 40, (outbound.sink, 0, 1, 0), bytes(len(payload)), b"", b"")
        await until(lambda: counted_bytes() >= goal)
        assert kept == [payload]

    play(story)


def test_streams_serve_the_connection_that_replaces_theirs_and_end_without_one(play, monkeypatch):
    pretend(monkeypatch, "bbr")
    payload = random.Random(0).randbytes(9_000_000)

    async def story(a, b):
        made = await with_streams(a, b)
        outbound, before = made.streams.outbound, made.streams.outbound.sent_bytes
        made.link.abort()
        await until(lambda: a.losses and b.losses)
        a.links.send(b.address, numbered(2), payload)
        a.links.send(b.address, numbered(3), b"")
        await until(lambda: len(b.got) == 2)
        assert b.got == [(2, payload), (3, b"")]
        assert outbound.sent_bytes == before + len(payload)
        monkeypatch.setattr(links, "_SPARE_S", 0.05)
        a.links._open[b.address][0].link.abort()
        await heartbeating([a], lambda: made.streams.outbound is None)

    play(story)


def test_streams_that_only_their_receiver_gave_up_are_not_used_again(play, monkeypatch):
    pretend(monkeypatch, "bbr")

    async def story(a, b):
        outbound = (await with_streams(a, b)).streams.outbound
        b.links.drop(a.address)
        await until(lambda: a.losses and b.losses)
        b.links.send(a.address, numbered(0), b"")
        await until(lambda: a.got)
        assert (await with_streams(a, b)).streams.outbound is not outbound

    play(story)


@pytest.mark.parametrize("dialer", [_native.Inlet, _native.Outlet])
def test_the_main_stream_does_without_streams_until_either_end_can_dial(play, monkeypatch, dialer):
    pretend(monkeypatch, "bbr")
    dial, allowed, payload = step_streams._dial, [], random.Random(0).randbytes(5_000_000)
    monkeypatch.setattr(step_streams, "_dial", lambda e, *to: type(e) in allowed and dial(e, *to))

    async def story(a, b):
        async def send():
            b.got.clear()
            a.links.send(b.address, numbered(0), payload)
            await heartbeating((a, b), lambda: b.got)
            assert b.got == [(0, payload)]

        await send()
        await send()
        allowed.append(dialer)
        async with asyncio.timeout(60):
            while not b.links._open[a.address][0].streams.inbound.received_bytes:
                await send()
        assert not (a.losses or b.losses)

    play(story)


def test_a_handshake_that_is_lost_is_made_again_and_loses_no_message(play, monkeypatch):
    read, callers = Listener._read_preamble, itertools.count()

    async def ignore_the_first(listener, sock):
        with contextlib.ExitStack() as stack:
            if not next(callers):
                stack.enter_context(sock)
                await asyncio.Event().wait()
        return await read(listener, sock)

    monkeypatch.setattr(Listener, "_read_preamble", ignore_the_first)

    async def story(a, b):
        a.links.send(b.address, numbered(0), b"")
        await until(lambda: b.got or a.losses)
        assert (b.got, a.losses) == ([(0, b"")], 0)

    play(story)
