"""Lent memory is used again, but never while either side can still read it."""

import os
import socket

import msgspec
import numpy as np
import pytest

from swarmfill.group import events
from swarmfill.net import frames
from swarmfill.worker.sidecar import loans, pipe

SIZE = 100_000


@pytest.fixture
def ends():
    near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with near, far:
        yield loans.MemoryLender(near), loans.MemoryBorrower(far)


def lent(ends, byte):
    memory = ends[0].take(SIZE)
    memory[:] = bytes([byte]) * SIZE
    loan = ends[0].lend(memory)
    return loan[0], ends[1].borrow(*loan)


def test_memory_is_used_again_only_once_every_view_has_gone(ends):
    first, borrowed = lent(ends, 1)
    kept = np.frombuffer(borrowed, np.uint8)[5:10]
    del borrowed
    assert {lent(ends, byte)[0] for byte in range(2, 4)} == {first + 1}
    assert kept.tolist() == [1] * 5 and not kept.flags.writeable
    del kept
    held = ends[0].take(SIZE)[:1]
    assert lent(ends, 9)[0] == first and held[0] == 3


def test_a_forked_child_gives_nothing_back(ends):
    number, borrowed = lent(ends, 1)
    if not (child := os.fork()):
        del borrowed
        os._exit(0)
    os.waitpid(child, 0)
    assert lent(ends, 2)[0] != number and borrowed[0] == 1


def test_spare_memory_and_that_of_another_size_is_let_go(ends, monkeypatch):
    monkeypatch.setattr(loans, "_SMALL_BYTES", 0)
    burst = [lent(ends, byte) for byte in range(4)]
    del burst
    for byte in range(10):
        lent(ends, byte)
    for size in (SIZE, 10 * SIZE):
        loan = ends[0].lend(ends[0].take(size))
        assert len(ends[1].borrow(*loan)) == size and loan[2] == (loan[0],)


def test_small_buffers_outlast_a_spell_of_other_sizes_but_not_for_good(ends):
    def taken(size):
        loan = ends[0].lend(ends[0].take(size))
        ends[1].borrow(*loan)
        return loan

    first, *_, again = (taken(size * SIZE)[0] for size in (1, 3, 9, 3, 9, 3, 1))
    assert again == first
    assert len([taken(9 * SIZE) for _ in range(18)][-1][2]) == 1


def test_a_part_of_it_or_any_other_memory_is_not_lent(ends):
    assert ends[0].lend(ends[0].take(SIZE)[1:]) is None and ends[0].lend(b"other") is None


@pytest.mark.parametrize("shared", [True, False])
def test_a_payload_over_a_frames_limit_crosses_the_pipe(ends, tmp_path, monkeypatch, shared):
    monkeypatch.setattr(frames, "MAX_PAYLOAD_BYTES", 30_000)
    monkeypatch.setattr(pipe, "_PIECE_BYTES", 30_000)
    payload = ends[0].take(SIZE) if shared else memoryview(bytearray(SIZE))
    payload[:] = os.urandom(SIZE)
    told = [events.Contribute(3, 2.0, payload), events.Contribute(4, 1.0, b"")]
    sent = (frame for each in told for frame in pipe.split(each, ends[0]))
    (path := tmp_path / "pipe").write_bytes(b"".join(frames.pack(m, len(p)) + p for m, p in sent))
    with path.open("rb") as stream:
        decoder = msgspec.msgpack.Decoder(pipe.ToSidecar)
        assert [pipe.read(stream, decoder, ends[1]) for _ in range(3)] == [*told, None]
    assert (path.stat().st_size < 1000) == shared


@pytest.mark.parametrize("viewed", [False, True])
def test_memory_that_a_forked_child_can_view_is_not_used_again(ends, viewed):
    memory = ends[0].take(SIZE)
    first = ends[0].lend(memory)
    ends[1].borrow(*first)
    memory = memory if viewed else None
    if not (child := os.fork()):
        os._exit(0)
    os.waitpid(child, 0)
    del memory
    assert (lent(ends, 1)[0] != first[0]) == viewed
