"""Whatever a donor writes on a bulk stream, only whole, verified blocks reach the state.

The donor here is a mock that holds the key. A model says what the joiner must make of each frame.
"""

import contextlib
import os
import random
import signal
import socket

import pytest
import xxhash

from swarmfill import _native
from swarmfill.bulk.blocks import BLOCK_BYTES, block_count
from tests.bulk.packing import STRETCH_BYTES, make_packed, unpack
from tests.transfer.openssl import HEADER, KEY, OPENSSL, give_secret
from tests.transfer.streams import STEP, VERSION, Target, accept, counters, dial, wait_until

STREAMS = int(os.environ.get("FUZZ_STREAMS", 800))
SEEDS = 8
SINKS = 1, 3, (1 << 32) - 1
"""No number is beyond the last, so no block waits for its sink."""


@pytest.fixture
def deliver():
    """Sends these bytes down a new stream, closes it, and returns the inlet's counters."""
    context = OPENSSL.SSL_CTX_new(OPENSSL.TLS_method())
    OPENSSL.SSL_CTX_set_ciphersuites(context, b"TLS_AES_128_GCM_SHA256")
    OPENSSL.SSL_CTX_set_psk_server_callback(context, give_secret)

    def deliver(data, sinks):
        inlet = _native.Inlet(KEY)
        for sink in sinks:
            inlet.expect(sink, 1)
        dial(inlet, listener, 1)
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

    # An earlier test's data loader leaves a handler for this, which would interrupt OpenSSL.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield deliver
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    OPENSSL.SSL_CTX_free(context)


def near(dice, value, bits):
    """A number that is likely to be on an edge."""
    edges = [
        0,
        1,
        value,
        STRETCH_BYTES,
        BLOCK_BYTES,
        1 << 16,
        1 << bits - 1,
        dice.getrandbits(bits),
    ]
    choices = [dice.choice(edges) + dice.randint(-1, 1), value ^ 1 << dice.randrange(bits)]
    return dice.choice(choices) % (1 << bits)


def make_frame(dice, sizes):
    """Half are right. The rest have one fault, and the hash that is likeliest to pass."""
    (sink, shard), shard_bytes = dice.choice(list(sizes.items()))
    block = dice.randrange(block_count(shard_bytes) + 1)
    size = min(BLOCK_BYTES, shard_bytes - block * BLOCK_BYTES)
    faults = ["number", "number", "size", "length", "hash", "run", "body", "kept"]
    fault = dice.choice([*faults, *[""] * 8])
    if size <= 0 or fault == "size":
        size = dice.choice([0, 1, BLOCK_BYTES, max(size, 1) - 1, max(size, 0) + 1])
    motif = dice.randbytes(dice.randint(1, 300))
    content = (motif * (size // len(motif) + 1))[:size]
    packs = STRETCH_BYTES < size <= BLOCK_BYTES and dice.random() < 0.6
    body = bytearray(make_packed(dice, size) if packs else content)
    content = unpack(body, size) if packs else content
    length, digest = len(body), xxhash.xxh3_128_digest(content)
    step, numbers = STEP + (dice.random() < 0.1), [sink, shard, VERSION, block, size]
    match fault:
        case "number":
            at = dice.randrange(len(numbers))
            numbers[at] = near(dice, numbers[at], 32)
        case "kept":
            length, body = 0, bytearray()
        case "length":
            length = near(dice, length, 32)
        case "hash":
            digest = near(dice, int.from_bytes(digest), 128).to_bytes(16)
        case "run" if packs:  # The first one's width, or its count of patches.
            at = 1 + body[0] % 4 + dice.randrange(2)
            body[at] = near(dice, body[at], 8)
        case "body" if body:
            body[dice.randrange(min(len(body), dice.choice([40, BLOCK_BYTES])))] ^= (
                1 << dice.randrange(8)
            )
    return HEADER.pack(step, *numbers, length, digest) + body


def judge(data, sizes):
    """Given each shard's size: the blocks that must be stored, and whether one is bad."""
    stored, steps = {}, {}
    while len(data) >= HEADER.size:
        step, sink, shard, version, block, size, length, digest = HEADER.unpack_from(data)
        body, data = data[HEADER.size :][:length], data[HEADER.size + length :]
        if not length <= size <= BLOCK_BYTES:
            return stored, True
        if len(body) < length:
            break
        if not length:  # The receiver is said to have it already.
            content = bytes(size)
        else:
            content = body if length == size else unpack(body, size)
            if not content or xxhash.xxh3_128_digest(content) != digest:
                return stored, True
        fits = 0 < size == min(BLOCK_BYTES, sizes.get((sink, shard), 0) - block * BLOCK_BYTES)
        if fits and version == VERSION and steps.setdefault((sink, shard), step) == step:
            stored.setdefault((sink, shard, block), content)
    return stored, False


@pytest.mark.parametrize("seed", range(SEEDS))
def test_only_whole_verified_blocks_reach_the_state(deliver, seed):
    dice, good, bad = random.Random(seed), 0, 0
    for turn in range(STREAMS // SEEDS):
        choices = [1, BLOCK_BYTES - 1, BLOCK_BYTES, 2 * BLOCK_BYTES, dice.randrange(1, 200_000)]
        sizes, targets = {}, []
        for sink in SINKS:
            own = dice.choices(choices, k=dice.randint(1, 2))
            cuts = dice.choices(range(sum(own) + 1), k=dice.randrange(4))
            targets.append(Target(*own, number=sink, cuts=cuts))
            sizes |= {(sink, shard): size for shard, size in enumerate(own)}
        data = b"".join(make_frame(dice, sizes) for _ in range(dice.randint(1, 6)))
        if dice.random() < 0.1:
            data = data[: dice.choice([dice.randrange(HEADER.size), dice.randrange(len(data))])]
        counted = deliver(data, [target.sink for target in targets])
        stored, spoiled = judge(data, sizes)
        expected, left = {key: bytearray(size) for key, size in sizes.items()}, dict(sizes)
        for (sink, shard, block), content in stored.items():
            expected[sink, shard][block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES] = content
            left[sink, shard] -= len(content)
        assert [size for target in targets for size in target.left] == list(left.values()), turn
        same = b"".join(target.content for target in targets) == b"".join(expected.values())
        assert (same, counted.bad_blocks) == (True, spoiled), turn
        good, bad = good + len(stored), bad + spoiled
    assert min(good, bad) > STREAMS // SEEDS // 4
