"""The streams' TLS records against the system's OpenSSL, which has its own code for them."""

import contextlib
import ctypes
import os
import random
import socket

import pytest

from swarmfill import _native
from swarmfill.bulk.blocks import BLOCK_BYTES
from tests.transfer.openssl import HEADER, KEY, OPENSSL, Peer
from tests.transfer.streams import (
    SINK,
    STEP,
    VERSION,
    accept,
    counters,
    dial,
    expect,
    hashes_of,
    ship,
    wait_until,
)

STREAMS = int(os.environ.get("FUZZ_STREAMS", 800)) // 4
KEY_UPDATE_BYTES = 5 + 5 + 1 + 16  # The header, the message, its type and the tag.


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as made:
        yield made


def frame(block, content):
    size = len(content)
    return HEADER.pack(STEP, SINK, 0, VERSION, block, size, size, hashes_of(content)) + content


def deliver(listener, size, script):
    """The target, once an inlet has got the records that `script` makes with OpenSSL's help."""
    inlet = _native.Inlet(KEY)
    target = expect(inlet, size)
    dial(inlet, listener, 1)
    with accept(listener) as sock, Peer(sock, serves=True) as peer:
        peer.shake_hands()
        records = script(peer)
        with contextlib.suppress(OSError):
            sock.sendall(b"".join(records))
            sock.shutdown(socket.SHUT_WR)
        wait_until(lambda: not counters(inlet).threads)
    return target


def test_an_inlet_stores_exactly_the_blocks_before_the_first_damaged_record(listener):
    dice = random.Random(0)
    blocks = [dice.randbytes(size) for size in (BLOCK_BYTES, BLOCK_BYTES, 1000)]
    whole = b"".join(blocks)

    def script(peer):
        """Its records have any size and padding, and key updates fall anywhere between them."""
        OPENSSL.SSL_set_block_padding(peer.ssl, ctypes.c_size_t(dice.choice([0, 64, 16384])))
        records, ends, data, done = [], [], b"".join(map(frame, range(3), blocks)), 0
        while done < len(data):
            if dice.random() < 0.1:
                OPENSSL.SSL_key_update(peer.ssl, 0)
            size = dice.choice([1, 47, 16383, 16384, 16384, dice.randint(1, 16384)])
            *updates, record = peer.seal(data[done : done + size])
            records += [*updates, record]
            ends += [done] * len(updates) + [done := done + size]
        at = dice.randrange(len(records) - 1)
        match dice.choice(["none", "none", "header", "bit", "drop", "repeat", "swap", "cut"]):
            case "none":
                at = len(records)
            case "header" | "bit" as fault:
                records[at] = record = bytearray(records[at])
                place = dice.randrange(5 if fault == "header" else len(record))
                record[place] ^= 1 << dice.randrange(8)
            case "drop":
                del records[at]
            case "repeat":
                records.insert(at := at + 1, records[at - 1])
            case "swap":
                records[at : at + 2] = records[at + 1], records[at]
            case "cut":
                size = dice.randrange(18)
                records[at] = records[at][:3] + size.to_bytes(2) + records[at][5 : 5 + size]
        sound_bytes.append([0, *ends][at])
        return records

    for turn in range(STREAMS):
        sound_bytes, expected = [], b""
        target = deliver(listener, len(whole), script)
        for count, block in enumerate(blocks, 1):
            if len(expected) + len(block) + count * HEADER.size > sound_bytes[0]:
                break
            expected += block
        same = target.content == expected.ljust(len(whole), b"\0")
        assert same, turn


def test_an_inlet_reads_nothing_after_an_alert(listener):
    def script(peer):
        OPENSSL.SSL_shutdown(peer.ssl)
        OPENSSL.SSL_set_shutdown(peer.ssl, 0)
        alert, record = peer.seal(frame(0, b"x"))
        return alert, record

    assert deliver(listener, 1, script).content == b"\0"


def test_openssl_reads_what_an_outlet_sends_across_a_key_update(listener):
    content = random.Random(0).randbytes(BLOCK_BYTES)
    outlet = _native.Outlet(KEY)
    outlet.hasten()  # So it packs nothing.
    ship(outlet, content * 1100)
    outlet.steer(1 << 40, 1, 0.0)
    dial(outlet, listener, 1)
    with accept(listener) as sock, Peer(sock, serves=True) as peer:
        peer.shake_hands()
        for _ in range(1100):
            same = peer.read(HEADER.size + BLOCK_BYTES).endswith(content)
            assert same
        assert KEY_UPDATE_BYTES in peer.sizes


def test_an_outlet_sends_no_alert_under_the_key_of_its_first_blocks(listener):
    """Those go before the dialer's last flight. An alert would use the first one's nonce again."""
    outlet = _native.Outlet(KEY)
    outlet.accept(1)
    sock = socket.create_connection(listener.getsockname())
    with sock, Peer(sock, serves=False) as peer, listener.accept()[0] as theirs:
        _native.accept_stream(os.dup(theirs.fileno()))  # Its close would discard what it has sent.
        finished = bytearray(peer.shake_hands(withholds=True))
        finished[-1] ^= 1
        sock.sendall(finished)
        wait_until(lambda: not outlet.counters()[0])
        theirs.shutdown(socket.SHUT_WR)
        assert peer.rest() == b""


@pytest.mark.parametrize("kind", [_native.Inlet, _native.Outlet])
def test_an_end_whose_dial_leads_back_to_itself_opens_no_stream(listener, kind):
    """Containers on different machines often have one address. Only a stream that has failed is
    dialled again."""
    end = kind(os.urandom(_native.KEY_BYTES))
    end.accept(2)
    dial(end, listener, 1)
    with accept(listener) as sock:
        _native.accept_stream(os.dup(sock.fileno()))
        wait_until(lambda: not end.counters()[0])
