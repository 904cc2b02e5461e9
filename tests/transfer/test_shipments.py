"""Shipments: shards that go to the sink of their label, out of memory that is reused."""

import math
import random
import select
import socket
import threading
import time

import numpy as np
import pytest

from swarmfill import _native
from swarmfill.bulk.blocks import BLOCK_BYTES, LANDED
from tests.transfer.streams import (
    SINK,
    STEP,
    VERSION,
    Port,
    Target,
    carry,
    counters,
    expect,
    hashes_of,
    ship,
    wait_until,
)

CONTENT = random.Random(0).randbytes(40 * BLOCK_BYTES + 7)
OTHER = CONTENT[::-1]


@pytest.fixture(params=["the receiver dials", "the sender dials"])
def ends(request):
    with Port() as port:
        outlet, inlet = port.connect(4, sender_dials="sender" in request.param)
        wait_until(lambda: counters(inlet).streams == 4)
        yield outlet, inlet


def settled(inlet, size):
    """Waits until so many bytes have been stored or turned away."""
    wait_until(lambda: counters(inlet).stored_bytes + counters(inlet).wasted_bytes == size)


@pytest.mark.parametrize("seed", range(4))
def test_reusing_what_has_shipped_spoils_no_block(ends, seed):
    (outlet, inlet), dice = ends, random.Random(seed)
    free, busy, sent = [memoryview(bytearray(len(CONTENT))) for _ in range(3)], {}, []

    def reclaim():
        free.extend(busy.pop(serial) for serial in outlet.shipped())
        return free

    for serial in range(1, 61):
        wait_until(reclaim)
        slot = busy[serial] = free.pop()
        start = dice.randrange(len(CONTENT))
        content = CONTENT[start : start + dice.choice([1, BLOCK_BYTES, len(CONTENT)])]
        slot[: len(content)] = content
        target, recalled = expect(inlet, len(content), number=serial), dice.random() < 0.3
        ship(outlet, slot[: len(content)], serial, sink=serial)
        if recalled:
            outlet.recall(serial)
        sent.append((content, target, recalled))
    wait_until(lambda: len(reclaim()) == 3)
    settled(inlet, outlet.counters()[1])
    assert counters(inlet).bad_blocks == counters(inlet).breaks == 0
    for content, target, recalled in sent:
        assert recalled or target.content == content
        for at in range(0, len(content), BLOCK_BYTES):
            block = content[at : at + BLOCK_BYTES]
            assert target.buffers[0][at : at + BLOCK_BYTES] in (block, bytes(len(block)))


def test_recalling_what_was_held_back_frees_its_memory_and_its_streams(ends):
    outlet, inlet = ends
    target = expect(inlet, len(CONTENT))
    outlet.steer(0, 4, 0.0)
    ship(outlet, OTHER, 1)
    ship(outlet, CONTENT, 2)
    assert outlet.shipped() == []
    outlet.recall(1)
    assert outlet.shipped() == [1]
    outlet.steer(len(CONTENT), 4, 0.0)
    wait_until(lambda: target.is_full() and outlet.shipped() == [2])
    assert (target.content, counters(inlet).breaks) == (CONTENT, 0)


def test_a_stopped_outlet_gives_back_what_it_never_sent(ends):
    outlet, slot = ends[0], bytearray(CONTENT)
    outlet.steer(0, 4, 0.0)
    ship(outlet, slot, 1)
    with pytest.raises(BufferError):
        slot.clear()
    outlet.stop()
    wait_until(lambda: outlet.shipped() == [1])
    slot.clear()


def test_dropping_both_ends_releases_every_buffer():
    with Port() as port:
        (outlet, inlet), slot = port.connect(2), bytearray(CONTENT)
        target = expect(inlet, len(slot))
        ship(outlet, slot)
        del outlet, inlet, target.sink
    for buffer in (slot, *target.buffers):
        buffer.clear()  # It raises while anything holds it.
    target.left.append(0)


def test_a_sealed_sink_takes_nothing_and_the_streams_go_on(ends):
    outlet, inlet = ends
    sealed, target = (expect(inlet, len(CONTENT), number=number) for number in (1, 2))
    sealed.sink.seal()
    for number in (1, 2):
        ship(outlet, CONTENT, number, sink=number)
    settled(inlet, 2 * len(CONTENT))
    assert (sealed.content, target.content) == (bytes(len(CONTENT)), CONTENT)


def test_a_shard_takes_only_the_version_that_it_expects(ends):
    outlet, inlet = ends
    target = expect(inlet, len(CONTENT))
    ship(outlet, OTHER)
    wait_until(target.is_full)
    target.sink.expect(0, 1, VERSION + 1)
    assert (list(target.left), target.sink.landed()) == ([len(CONTENT)], [])
    ship(outlet, OTHER, 1)
    ship(outlet, CONTENT, 2, version=VERSION + 1, step=STEP + 1)
    ship(outlet, OTHER, 3, version=0)
    settled(inlet, 4 * len(CONTENT))
    assert target.content == CONTENT
    assert target.sink.landed() == [(0, STEP + 1, [(1, len(CONTENT))])]


def test_a_shard_never_mixes_two_steps_and_takes_each_block_once(ends):
    outlet, inlet = ends
    target = expect(inlet, len(CONTENT))
    ship(outlet, CONTENT[:BLOCK_BYTES])
    settled(inlet, BLOCK_BYTES)
    ship(outlet, OTHER, 1, step=STEP + 1)
    ship(outlet, OTHER[:BLOCK_BYTES] + CONTENT[BLOCK_BYTES:], 2)
    settled(inlet, BLOCK_BYTES + 2 * len(CONTENT))
    assert target.content == CONTENT


def test_blocks_wait_for_a_sink_that_has_yet_to_be_told(ends):
    outlet, inlet = ends
    ship(outlet, OTHER, 1, sink=1)
    ship(outlet, CONTENT, 2, sink=2)
    wait_until(lambda: counters(inlet).wire_bytes)
    target = expect(inlet, len(CONTENT), number=2)
    wait_until(target.is_full)
    assert target.content == CONTENT


def test_a_block_that_the_receiver_has_is_not_sent(ends):
    outlet, inlet = ends
    target = expect(inlet, len(CONTENT))
    target.buffers[0][:] = CONTENT
    target.buffers[0][BLOCK_BYTES] ^= 1
    ship(outlet, CONTENT, theirs=hashes_of(target.content))
    wait_until(target.is_full)
    assert (target.content, counters(inlet).wire_bytes) == (CONTENT, BLOCK_BYTES)


def test_no_more_is_unacknowledged_than_the_window_and_it_opens_by_itself(ends):
    outlet, inlet = ends
    outlet.steer(BLOCK_BYTES, 4, 0.0)
    for serial in range(100):  # Nothing is read before the sink is named, so the sockets fill up.
        ship(outlet, CONTENT, serial)
    sent_bytes = 0  # How much the sockets take is the kernel's choice.
    while sent_bytes < (sent_bytes := outlet.counters()[1]) or not outlet.unacknowledged():
        time.sleep(0.1)
    assert outlet.unacknowledged() < 2.1 * BLOCK_BYTES
    outlet.steer(0, 4, 0.0)
    target = expect(inlet, len(CONTENT))
    wait_until(lambda: counters(inlet).whole_bytes == outlet.counters()[1])
    time.sleep(0.05)
    assert counters(inlet).whole_bytes == outlet.counters()[1] < 100 * len(CONTENT)
    outlet.steer(len(CONTENT), 4, 0.0)
    wait_until(lambda: counters(inlet).whole_bytes == 100 * len(CONTENT))
    assert target.content == CONTENT


def test_an_inlet_rings_once_at_its_mark_and_when_a_stream_breaks(ends):
    (outlet, inlet), (bell, ear) = ends, socket.socketpair()
    target = expect(inlet, len(CONTENT), len(OTHER))

    def has_rung(within_s=0.0):
        return bool(select.select([ear], [], [], within_s)[0]) and len(ear.recv(9)) == 1

    with bell, ear:
        inlet.ring_at(bell.fileno(), len(CONTENT) + 1)
        assert counters(inlet).ages_s == (math.inf, math.inf)
        ship(outlet, CONTENT)
        wait_until(lambda: counters(inlet).whole_bytes == len(CONTENT))
        assert not has_rung() and counters(inlet).first_age_s < math.inf
        ship(outlet, OTHER, 1, shard=1)
        wait_until(target.is_full)
        assert has_rung(30) and not has_rung()
        inlet.ring_at(bell.fileno(), 1)
        assert has_rung()
        inlet.ring_at(bell.fileno(), 1 << 40)
        outlet.stop()
        assert has_rung(30)
        inlet.stop()


def test_blocks_give_way_to_a_backlog_of_the_steps_but_for_a_sign_of_life(ends):
    (outlet, inlet), steps = ends, _native.Outlet(bytes(_native.KEY_BYTES))
    target, before = expect(inlet, len(CONTENT), len(OTHER)), _native.steps_backlog()
    steps.precede()
    ship(steps, CONTENT)  # It has no streams, so this stays queued.
    assert _native.steps_backlog() == before + 41
    try:
        _native.give_way(before + 40)
        ship(outlet, CONTENT)  # Streams that were idle take one turn before they notice.
        ship(outlet, OTHER, 1, shard=1)
        time.sleep(0.1)
        sent_bytes = counters(inlet).whole_bytes
        wait_until(lambda: counters(inlet).whole_bytes > sent_bytes)
        assert not target.is_full()
        steps.recall(0)
        assert _native.steps_backlog() == before
        wait_until(target.is_full)
    finally:
        _native.give_way(None)
    ship(steps, CONTENT)
    steps.stop()
    steps.shipped()
    assert _native.steps_backlog() == before


def test_bad_sinks_and_tables_are_refused(ends):
    outlet, inlet = ends
    target = expect(inlet, 10, number=2)
    for number, source in ((2, 1), (1, 1), (3, 0)):
        with pytest.raises(ValueError, match="order of their numbers"):
            inlet.expect(Target(10, number=number).sink, source)
    with pytest.raises(ValueError, match="no such shards"):
        target.sink.expect(0, 2, VERSION)
    with pytest.raises(ValueError, match="needs a hash"):
        outlet.ship(0, (SINK, 0, VERSION, STEP), CONTENT, hashes_of(b"x"), b"")


@pytest.mark.parametrize("seed", range(8))
def test_a_scan_that_says_it_finished_did(seed):
    slot = bytearray(len(content := CONTENT * 4))
    scan = _native.Scan([(_native.Memory([content]), 0, len(content))], [memoryview(slot)])
    canceller = threading.Timer(seed * 0.0005, scan.cancel)
    canceller.start()
    if not seed:
        canceller.join()
    hashes = scan.run(2)
    canceller.join()
    assert hashes is None or (seed and (hashes, slot) == ([hashes_of(content)], content))


def test_paced_blocks_wait_while_the_groups_traffic_has_the_nic(ends):
    """Alone they would need 0.13 s."""
    outlet, inlet = ends
    target = expect(inlet, len(CONTENT))
    _native.set_pace(20e6)
    try:
        before, began = _native.ceded_total(), time.monotonic()
        _native.cede_pace(10**12)  # Even so much holds them only briefly.
        assert _native.ceded_total() == before + 10**12
        ship(outlet, CONTENT)
        wait_until(target.is_full)
        assert time.monotonic() - began > 0.35
    finally:
        _native.set_pace(0)


def test_traffic_on_a_far_faster_link_holds_no_blocks_up():
    _native.set_pace(5e6)
    try:
        before = _native.ceded_total()
        assert _native.cede_pace(10**7, 1e9) == 0 and _native.ceded_total() == before
    finally:
        _native.set_pace(0)


def assert_the_second_goes_first(outlet, target):
    """One slow stream keeps to the order, so no byte of shard 0 comes before all of shard 1."""

    def is_full():
        has_begun, is_due = target.left[0] < len(OTHER), target.left[1]  # Read in this order.
        assert not (has_begun and is_due)
        return target.is_full()

    outlet.steer(len(CONTENT), 1, 20e6)
    wait_until(is_full)


def test_a_remainder_goes_first_and_without_the_blocks_that_have_come(ends):
    outlet, inlet = ends
    target = expect(inlet, len(OTHER), len(CONTENT))
    ship(outlet, CONTENT, shard=1, theirs=bytes(16 * 30) + LANDED * 11)
    wait_until(lambda: target.left[1] == len(CONTENT) - 30 * BLOCK_BYTES)
    outlet.steer(0, 1, 0.0)
    ship(outlet, OTHER, 1)
    have = b"".join(LANDED if come else bytes(16) for come in target.sink.arrived(1))
    ship(outlet, CONTENT, 2, shard=1, theirs=have)
    assert_the_second_goes_first(outlet, target)
    assert target.content == OTHER + CONTENT
    assert (counters(inlet).wasted_bytes, counters(inlet).kept_bytes) == (0, 0)


def test_an_older_step_goes_first(ends):
    outlet, inlet = ends
    target = expect(inlet, len(OTHER), len(CONTENT))
    outlet.steer(0, 1, 0.0)
    ship(outlet, OTHER, step=STEP + 1)
    ship(outlet, CONTENT, 1, shard=1)
    assert_the_second_goes_first(outlet, target)


@pytest.mark.parametrize("sender_dials", [False, True])
def test_no_block_goes_to_a_stream_that_was_closed_while_it_was_idle(sender_dials):
    with Port() as port:
        outlet, inlet = port.connect(16, sender_dials)
        wait_until(lambda: counters(inlet).streams == 16)
        time.sleep(0.3)  # Until each sender has ended its handshake, and waits for work.
        inlet.trim()
        wait_until(lambda: counters(inlet).threads == 1)
        assert carry(outlet, inlet, CONTENT) == CONTENT


@pytest.mark.parametrize("seed", range(4))
def test_mirrors_get_the_blocks_that_are_sent_and_those_that_were_there(ends, seed):
    (outlet, inlet), dice = ends, random.Random(seed)
    edges = [0, *sorted(dice.choices(range(len(CONTENT)), k=60)), len(CONTENT)]
    mirrors = [(a, bytearray(b - a)) for a, b in zip(edges[::2], edges[1::2], strict=True)]
    target = Target(len(CONTENT), cuts=[BLOCK_BYTES + 9, 5 * BLOCK_BYTES], mirrors=mirrors)
    target.buffers[0][:] = CONTENT[: BLOCK_BYTES + 9]
    target.buffers[1][:] = CONTENT[BLOCK_BYTES + 9 : 5 * BLOCK_BYTES]
    inlet.expect(target.sink, 1)
    ship(outlet, CONTENT, theirs=hashes_of(target.content))
    wait_until(lambda: target.is_full() and counters(inlet).kept_bytes == 5 * BLOCK_BYTES)
    assert target.content == CONTENT
    assert all(mirror == CONTENT[start : start + len(mirror)] for start, mirror in mirrors)


@pytest.mark.parametrize("seed", range(4))
def test_a_mirror_can_widen_bfloat16_to_float32(ends, seed):
    (outlet, inlet), dice = ends, random.Random(seed)
    edges = sorted(dice.choices(range(0, len(CONTENT), 2), k=40))
    mirrors = [(a, bytearray(2 * (b - a))) for a, b in zip(edges[::2], edges[1::2], strict=True)]
    target = Target(len(CONTENT), mirrors=mirrors, widens=True)
    inlet.expect(target.sink, 1)
    ship(outlet, CONTENT)
    wait_until(target.is_full)
    for start, mirror in mirrors:
        halves = memoryview(mirror).cast("H")
        assert not any(halves[::2])
        assert halves[1::2].tobytes() == CONTENT[start : start + len(mirror) // 2]


@pytest.mark.parametrize(("start", "size", "shards"), [(1, 4, [8]), (0, 6, [8]), (0, 4, [3, 5])])
def test_no_value_that_is_widened_can_be_cut(start, size, shards):
    with pytest.raises(ValueError, match="widens"):
        Target(*shards, mirrors=[(start, bytearray(size))], widens=True)


@pytest.mark.parametrize("starts", [(-1,), (7,), (0, 3), (5, 0)])
def test_mirrors_that_overlap_or_lie_outside_are_refused(starts):
    with pytest.raises(ValueError, match="within the memory"):
        _native.Memory([bytearray(10)], True).mirror([(at, bytearray(4), False) for at in starts])


def test_a_sink_has_the_hashes_of_just_the_shards_that_have_landed(ends):
    outlet, inlet = ends
    target = expect(inlet, len(CONTENT), len(OTHER))
    ship(outlet, CONTENT)
    wait_until(lambda: not target.left[0])
    assert (target.sink.hashes(0, 1), target.sink.hashes(0, 2)) == (hashes_of(CONTENT), None)
    ship(outlet, OTHER, 1, shard=1)
    wait_until(target.is_full)
    assert target.sink.hashes(0, 2) == hashes_of(CONTENT) + hashes_of(OTHER)
    target.sink.expect(0, 1, VERSION + 1)
    target.sink.seal()
    assert (target.sink.hashes(0, 1), target.sink.hashes(1, 2)) == (None, hashes_of(OTHER))


def test_an_inlet_tells_while_bytes_lie_unread_in_a_socket():
    first, second = CONTENT[: 3 * BLOCK_BYTES], OTHER[: 5 * BLOCK_BYTES]
    with Port() as port:
        outlet, inlet = port.connect(1)
        ship(outlet, first, 1, sink=1)
        ship(outlet, second, 2, sink=2)
        wait_until(lambda: outlet.counters()[1] == 8 * BLOCK_BYTES and not outlet.unacknowledged())
        expect(inlet, len(first), number=1)  # The stream reads on until it needs the next sink.
        wait_until(lambda: counters(inlet).unread_s)
        target = expect(inlet, len(second), number=2)
        wait_until(target.is_full)
        assert not counters(inlet).unread_s


def test_a_shard_that_was_packed_as_it_was_copied_sends_the_same_bytes(ends):
    outlet, inlet = ends
    floats = np.random.default_rng(0).standard_normal(100_001, np.float32).tobytes()
    content = floats + CONTENT + bytes(3 * BLOCK_BYTES) + floats
    slot = memoryview(bytearray(len(content)))
    (hashes,) = _native.Scan([(_native.Memory([content]), 0, len(content))], [slot], True).run(2)
    assert hashes.startswith(hashes_of(content))
    target = expect(inlet, len(content), len(content))
    theirs = hashes_of(bytes(len(content)))  # So the blocks of zeros are not sent.
    ship(outlet, content, theirs=theirs)
    wait_until(lambda: not target.left[0])
    usual_bytes = counters(inlet).wire_bytes
    outlet.ship(1, (SINK, 1, VERSION, STEP), slot, hashes, theirs)
    wait_until(target.is_full)
    same = target.content == 2 * content
    assert same and counters(inlet).wire_bytes == 2 * usual_bytes
