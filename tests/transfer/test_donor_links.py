"""Peers that are malformed, oversized, slow or broken, on the test's own loopback ports."""

import asyncio
import contextlib
import random
import socket
import zlib

import msgspec
import numpy as np
import pytest

from swarmfill import _native
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.errors import ProtocolError
from swarmfill.net import address as addresses
from swarmfill.net import frames
from swarmfill.net.link import Service, connect
from swarmfill.state.tree import Tree
from swarmfill.transfer import wire
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.step_reader import StepReader
from tests.transfer.proxy import Proxy
from tests.transfer.rig import blank, make_state, same
from tests.transfer.streams import counters

STATE = make_state(5, size=24_000_000)
KEY = bytes(range(_native.KEY_BYTES))
SAMPLES = [
    wire.Open(1, b"join", b"run", KEY, True, True, "a:1"),
    wire.Describe(5, True),
    wire.Order(
        1,
        b"l" * 16,
        (100, 4, 1e6, True),
        (wire.Take(7, (1, 2), 5, True),),
        (3,),
        (4,),
        ((1, 1, b"h" * 16),),
    ),
    wire.Reserve(4),
    wire.Stay(5),
    wire.Watch(b"l" * 16, (0, 2), 5),
    wire.Opened(
        1, b"run", wire.Credit(True, 3), ("a:1",), b"l" * 16, 100, 2, 4, 2, "no", True, ("b:1",)
    ),
    wire.Reached(1, 5, 0.1, 0.5, 4, (wire.Kept(4, 0.2, ((0, 2),)),), ((1, 2),)),
    wire.Described(1, 5, b"l" * 16, 100),
    wire.Taken(1, {7: 5, 8: None}),
    wire.Roots(1, 5, b"l" * 16, {0: b"r" * 16, 2: b"s" * 16}),
    wire.Passed(1, 5, True),
    wire.OtherLayout(1, b"l" * 16),
    wire.Refused(1, "no", ("a:1",), True),
]


def mutate(dice, data):
    data = bytearray(data)
    for _ in range(dice.randint(1, 4)):
        at = dice.randrange(len(data) + 1)
        data[at : at + dice.randrange(3)] = dice.randbytes(dice.randrange(3))
    return bytes(data)


def test_mutated_messages_and_descriptions_decode_or_raise_protocol_error():
    dice, refused = random.Random(1), 0
    description = msgspec.msgpack.encode(Tree(make_state(size=400)).capture().describe())
    for _ in range(12_500):
        data = mutate(dice, msgspec.msgpack.encode(dice.choice(SAMPLES)))
        for decoder in (wire.REQUESTS, wire.ANSWERS):
            with contextlib.suppress(ProtocolError):
                frames.decode(decoder, data)
        inner, outer = (
            zlib.compress(mutate(dice, description)),
            mutate(dice, zlib.compress(description)),
        )
        try:
            wire.unpack_description(dice.choice([inner, outer]))
        except ProtocolError:
            refused += 1
    assert refused > 6250


def test_a_description_is_not_inflated_past_its_limit(monkeypatch):
    monkeypatch.setattr(wire, "MAX_DESCRIPTION_BYTES", 1000)
    with pytest.raises(ProtocolError):
        wire.unpack_description(zlib.compress(msgspec.msgpack.encode([[], bytes(1 << 20), b""])))


@pytest.mark.parametrize(
    "requests",
    [
        [wire.Order(1, b"", takes=(wire.Take(0, (1 << 31,), 5, True),))],
        [wire.Order(1, b"", drops=(0,) * (wire.MAX_SHARDS + 1))],
        [wire.Order(1, b"", (0, 0, 0.0, False))],
        [wire.Describe(99, True)] * 100,
        [wire.Watch(b"", (), 99)] * 100,
        ["nonsense"],
    ],
)
def test_a_bad_request_costs_only_its_sender(rig, requests):
    (member,) = rig.start(STATE)

    async def misbehave():
        link = await connect(member.address, Service.TRANSFER, rig.credentials("j1"))
        link.send(wire.Open(0, b"join", None, KEY))
        await link.receive(wire.ANSWERS)
        for request in requests:
            link.send(request)
        with pytest.raises(ConnectionError):
            while True:
                await link.receive(wire.ANSWERS)

    asyncio.run(misbehave())
    rig.pull(ours := blank(STATE), [member])
    assert same(ours, STATE) and "j1" not in member.server.statistics().joins


def test_strangers_on_the_bulk_port_get_nothing_and_keep_nobody_out(rig):
    (member,), dice = rig.start(STATE), random.Random(1)
    host, port = addresses.parse(member.address)
    keyless = _native.Inlet(KEY)
    keyless.dial(host, str(port), 8)
    with contextlib.ExitStack() as stack:
        for count in range(600):  # More than the lobby holds.
            sock = stack.enter_context(socket.create_connection((host, port)))
            noise = dice.choice([b"", b"\x16\x03\x01\x3f\xff", b"\x16\x03\x01\x00\x20\x01"])
            sock.sendall(Service.BULK.value + noise + dice.randbytes(count % 64 * bool(noise)))
        rig.pull(ours := blank(STATE), [member])
    assert same(ours, STATE) and counters(keyless).streams == counters(keyless).read_bytes == 0


@pytest.mark.parametrize(
    "spoil", [lambda data: None, lambda data: data[:-1] + bytes([data[-1] ^ 1])]
)
def test_streams_that_close_early_or_are_tampered_with_cost_no_retry(rig, spoil):
    with contextlib.closing(Proxy(rig.start(STATE)[0].address, spoil)) as proxy:
        pulled = rig.pull(ours := blank(STATE), [proxy.address])
    assert same(ours, STATE) and pulled.retries == 0


def test_a_handshake_that_hangs_is_dialed_again(rig):
    proxy = Proxy(rig.start(STATE)[0].address, swallowed=1)
    with contextlib.closing(proxy), rig.puller([proxy.address], patience_s=8) as puller:
        puller.pull(Tree(ours := blank(STATE)))
    assert same(ours, STATE)


def test_a_donor_whose_copy_rots_has_its_bad_blocks_fetched_from_others(rig, monkeypatch):
    (rotten, sound), slots = rig.start(STATE, STATE), {}
    copy, send = StepReader.copy, StepReader._send

    def noting_slots(reader, places, yields):
        slots.update(
            {(reader, read.serial, read.shards[at]): read.slots[at] for read, at in places}
        )
        return copy(reader, places, yields)

    def rotting(reader, message):
        """Every block of every copy changes once it has been hashed."""
        if (
            isinstance(message, ipc.Copied)
            and reader._layouts is rotten.server.state_reader._layouts
        ):
            for serial, shard, *_ in message.shards:
                slot = reader.layout.pool.slot(slots[reader, serial, shard])
                np.frombuffer(slot, np.uint8)[::BLOCK_BYTES] ^= 1
        send(reader, message)

    monkeypatch.setattr(StepReader, "copy", noting_slots)
    monkeypatch.setattr(StepReader, "_send", rotting)
    # The sound donor is slow, so that the other is asked.
    with (
        contextlib.closing(Proxy(sound.address, rate=10e6)) as slow,
        rig.puller([rotten, slow.address], discovery=False) as puller,
    ):
        pulled = puller.pull(Tree(ours := blank(STATE)))
    assert same(ours, STATE) and pulled.retries == 0
    assert pulled.bytes_by_source.get("w0", 0) == 0
    assert pulled.sources["w0"].first_byte_s is not None


@pytest.mark.parametrize("kind", ["fp32", "bf16", "zeros", "noise"])
def test_packing_is_lossless_and_never_grows_a_block(rig, kind):
    random_ = np.random.default_rng(1)
    words = random_.standard_normal(1 << 18, np.float32).view(np.uint32)
    arrays = {
        "fp32": words,
        "bf16": (words >> 16).astype(np.uint16),
        "zeros": words * 0,
        "noise": random_.integers(0, 1 << 32, 1 << 18, np.uint32),
    }
    state = {"step": 1, "arrays": [np.ones(3, np.uint8), *[arrays[kind].copy() for _ in range(4)]]}
    pulled = rig.pull(ours := blank(state), [rig.start(state)[0].address])
    share = pulled.wire_bytes / (pulled.state_bytes + pulled.wasted_bytes)
    assert same(ours, state)
    assert share == 1 if kind == "noise" else share < {"fp32": 0.86, "bf16": 0.71}.get(kind, 0.005)
