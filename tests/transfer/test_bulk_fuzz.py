"""Whatever a donor writes on a bulk stream, only whole, verified blocks reach the state.

The donor here is a mock that holds the key. A model says what the joiner must make of each frame.
"""

import contextlib
import ctypes
import ctypes.util
import os
import random
import socket
import struct

import pytest
import xxhash
import zstandard

from swarmfill._native import MAX_TICKETS
from swarmfill.transfer.blocks import BLOCK_BYTES, block_count
from tests.transfer.streams import STEP, Target, accept, counters, open_inlet, wait_until

STREAMS = int(os.environ.get("FUZZ_STREAMS", 400))
SEEDS = 4
HEADER = struct.Struct("<QII16s")
LENGTHS = struct.Struct("<4H")
PLANE_BYTES = BLOCK_BYTES // 4
IDENTITY, SECRET = b"sixteen letters.", bytes(range(32))

# The `ssl` module has pre-shared keys only from Python 3.13. So the mock uses the system's library.
OPENSSL = ctypes.CDLL(ctypes.util.find_library("ssl"))
for function in (OPENSSL.TLS_method, OPENSSL.SSL_CTX_new, OPENSSL.SSL_new):
    function.restype = type("Pointer", (ctypes.c_void_p,), {})


@ctypes.CFUNCTYPE(ctypes.c_uint, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p, ctypes.c_uint)
def give_secret(_ssl, _identity, into, _room):
    ctypes.memmove(into, SECRET, len(SECRET))
    return len(SECRET)


@pytest.fixture
def deliver():
    """Sends these bytes down a new stream, closes it, and returns the inlet's counters."""
    context = OPENSSL.SSL_CTX_new(OPENSSL.TLS_method())
    OPENSSL.SSL_CTX_set_ciphersuites(context, b"TLS_AES_128_GCM_SHA256")
    OPENSSL.SSL_CTX_set_psk_server_callback(context, give_secret)

    def deliver(data, sinks, shipments):
        inlet = open_inlet(listener, IDENTITY + SECRET, shipments)
        for sink in sinks:
            inlet.expect(sink) if shipments else inlet.attach(sink, 1)
        inlet.dial(1)
        with accept(listener) as sock:
            ssl = OPENSSL.SSL_new(context)
            OPENSSL.SSL_set_fd(ssl, sock.fileno())
            assert OPENSSL.SSL_accept(ssl) == 1
            OPENSSL.SSL_write(ssl, data, len(data))  # It fails if the joiner has hung up.
            OPENSSL.SSL_free(ssl)
            OPENSSL.ERR_clear_error()
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_WR)
            wait_until(lambda: not counters(inlet).threads)
        return counters(inlet)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield deliver
    OPENSSL.SSL_CTX_free(context)


def pack(dice, block):
    planes = [block[at::4] for at in range(4)]
    packed = [zstandard.compress(each, 1) for each in planes]
    parts = [dice.choice(pair) for pair in zip(planes, packed, strict=True)]
    return LENGTHS.pack(*map(len, parts)) + b"".join(parts)


def unpack(body):
    block, at = bytearray(BLOCK_BYTES), LENGTHS.size
    with contextlib.suppress(struct.error, zstandard.ZstdError, ValueError):
        for plane, length in enumerate(LENGTHS.unpack_from(body)):
            part, at = body[at : at + length], at + length
            if length != PLANE_BYTES:
                inflater = zstandard.ZstdDecompressor().decompressobj()
                part = inflater.decompress(part)
                if not inflater.eof or inflater.unused_data:
                    return None
            if len(part) != PLANE_BYTES:
                return None
            block[plane::4] = part
        return bytes(block) if at == len(body) else None
    return None


def near(dice, value, bits):
    """A number that is likely to be on an edge."""
    edges = [0, 1, value, PLANE_BYTES, BLOCK_BYTES, 1 << 16, 1 << bits - 1, dice.getrandbits(bits)]
    choices = [dice.choice(edges) + dice.randint(-1, 1), value ^ 1 << dice.randrange(bits)]
    return dice.choice(choices) % (1 << bits)


def make_frame(dice, step, state_bytes):
    """Half are right. The rest have one fault, and the hash that is likeliest to pass."""
    block = dice.randrange(block_count(state_bytes) + 1)
    size = min(BLOCK_BYTES, state_bytes - block * BLOCK_BYTES)
    fault = dice.choice(["step", "block", "size", "length", "hash", "planes", "body", *[""] * 7])
    if size <= 0 or fault == "size":
        size = dice.choice([0, 1, BLOCK_BYTES, max(size, 1) - 1, max(size, 0) + 1])
    motif = dice.randbytes(dice.randint(1, 300))
    content = (motif * (size // len(motif) + 1))[:size]
    packs = size == BLOCK_BYTES and dice.random() < 0.6
    body = bytearray(pack(dice, content) if packs else content)
    length, digest = len(body), xxhash.xxh3_128_digest(content)
    match fault:
        case "step":
            step = near(dice, step, 64)
        case "block":
            block = near(dice, block_count(state_bytes), 32)
        case "length":
            length = near(dice, length, 32)
        case "hash":
            digest = near(dice, int.from_bytes(digest), 128).to_bytes(16)
        case "planes" if packs:
            lengths, plane = list(LENGTHS.unpack_from(body)), dice.randrange(4)
            lengths[plane] = near(dice, lengths[plane], 16)
            LENGTHS.pack_into(body, 0, *lengths)
        case "body" if body:
            body[dice.randrange(min(len(body), dice.choice([40, BLOCK_BYTES])))] ^= (
                1 << dice.randrange(8)
            )
    return HEADER.pack(step, block, length, digest) + body


def judge(data, state_bytes):
    """Given each step's or ticket's size: the blocks that must be stored, and if one is bad."""
    stored = {}
    while len(data) >= HEADER.size:
        step, block, length, digest = HEADER.unpack_from(data)
        body, data = data[HEADER.size :][:length], data[HEADER.size + length :]
        if step not in state_bytes or len(body) < length <= BLOCK_BYTES:
            break
        size = min(BLOCK_BYTES, state_bytes[step] - block * BLOCK_BYTES)
        content = body if length == size else unpack(body) if length < size == BLOCK_BYTES else None
        if not content or xxhash.xxh3_128_digest(content) != digest:
            return stored, True
        stored.setdefault((step, block), content)
    return stored, False


@pytest.mark.parametrize("shipments", [False, True])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_only_whole_verified_blocks_reach_the_state(deliver, seed, shipments):
    dice, good, bad = random.Random(seed), 0, 0
    steps = [0, 1, MAX_TICKETS - 1] if shipments else [STEP]
    for turn in range(STREAMS // SEEDS):
        choices = [0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, 2 * BLOCK_BYTES, dice.randrange(200_000)]
        targets = {s: Target(*dice.choices(choices, k=dice.randint(1, 4)), step=s) for s in steps}
        state_bytes = {step: len(target.content) for step, target in targets.items()}
        senders = dice.choices(steps, k=dice.randint(1, 4))
        data = b"".join(make_frame(dice, step, state_bytes[step]) for step in senders)
        if dice.random() < 0.1:
            data = data[: dice.choice([dice.randrange(HEADER.size), dice.randrange(len(data))])]
        counted = deliver(data, [target.sink for target in targets.values()], shipments)
        stored, spoiled = judge(data, state_bytes)
        expected = {step: bytearray(size) for step, size in state_bytes.items()}
        for (step, block), content in stored.items():
            expected[step][block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES] = content
        marked = {(s, at) for s in steps for at, source in enumerate(targets[s].sources) if source}
        assert marked == set(stored), turn
        same = all(targets[step].content == expected[step] for step in steps)
        assert (same, counted.bad_blocks) == (True, spoiled), turn
        good, bad = good + len(stored), bad + spoiled
    assert min(good, bad) > STREAMS // SEEDS // 4
