"""Shipments: frozen blocks that go to the sink of their ticket, out of memory that is reused."""

import random
import threading
import time

import pytest

from swarmfill import _native
from swarmfill.transfer.blocks import BLOCK_BYTES, INDEX_BYTES, block_count
from tests.transfer.streams import Source, Target, counters, frozen, wait_until

CONTENT = random.Random(0).randbytes(40 * BLOCK_BYTES + 7)


@pytest.fixture
def ends():
    with Source() as source:
        outlet, inlet = source.connect(4)
        wait_until(lambda: counters(inlet).streams == 4)
        outlet.order((), (), 4, False)
        yield outlet, inlet


def expect(inlet, ticket, size):
    target = Target(size, step=ticket)
    inlet.expect(target.sink)
    return target


def landed(target):
    return set(target.sources) <= {1}


def unfrozen(size):
    count = block_count(size)
    return size, bytearray(count * INDEX_BYTES), bytearray(count * BLOCK_BYTES)


@pytest.mark.parametrize("seed", range(4))
def test_reusing_what_has_shipped_spoils_no_block(ends, seed):
    """Some are recalled, and some are shipped while they are still being frozen."""
    (outlet, inlet), dice = ends, random.Random(seed)
    free, busy, sent = [unfrozen(len(CONTENT))[1:] for _ in range(3)], {}, []

    def reclaim():
        free.extend(busy.pop(ticket) for ticket in outlet.shipped())
        return free

    for ticket in range(60):
        wait_until(reclaim)
        index, slot = busy[ticket] = free.pop()
        index[:] = bytes(len(index))
        start = dice.randrange(len(CONTENT))
        content = CONTENT[start : start + dice.choice([1, BLOCK_BYTES, len(CONTENT)])]
        runs = [(0, block_count(len(content)))]
        freeze = _native.Freeze(_native.Memory([content]), index, slot, runs)
        target, recalled = expect(inlet, ticket, len(content)), dice.random() < 0.3
        if early := dice.random() < 0.5:
            outlet.ship(ticket, len(content), index, slot)
        assert freeze.run(2)
        if not early:
            outlet.ship(ticket, len(content), index, slot)
        if recalled:
            outlet.recall(ticket)
        sent.append((content, target, recalled))
    wait_until(lambda: len(reclaim()) == 3)
    wait_until(lambda: counters(inlet).wire_bytes == outlet.counters()[1])
    assert counters(inlet).bad_blocks == counters(inlet).breaks == 0
    for content, target, recalled in sent:
        assert recalled or landed(target)
        for block, source in enumerate(target.sources):
            span = slice(block * BLOCK_BYTES, (block + 1) * BLOCK_BYTES)
            assert target.buffers[0][span] == (
                content[span] if source else bytes(len(content[span]))
            )


def test_recalling_what_was_never_frozen_frees_its_memory_and_its_streams(ends):
    outlet, inlet = ends
    outlet.ship(1, *unfrozen(len(CONTENT)))
    target = expect(inlet, 2, len(CONTENT))
    outlet.ship(2, *frozen(CONTENT))
    time.sleep(0.05)  # Every stream now waits for a block of the first.
    assert outlet.shipped() == []
    outlet.recall(1)
    wait_until(lambda: landed(target))
    done = []
    wait_until(lambda: done.extend(outlet.shipped()) or len(done) == 2)
    assert (sorted(done), target.content, counters(inlet).breaks) == ([1, 2], CONTENT, 0)


def test_a_stopped_outlet_gives_back_what_it_never_sent(ends):
    outlet, _ = ends
    size, index, slot = unfrozen(len(CONTENT))
    outlet.ship(1, size, index, slot)
    with pytest.raises(BufferError):
        slot.clear()
    outlet.stop()
    wait_until(lambda: outlet.shipped() == [1])
    slot.clear()


def test_dropping_both_ends_releases_every_buffer():
    with Source() as source:
        outlet, inlet = source.connect(2)
        size, index, slot = frozen(CONTENT)
        target = expect(inlet, _native.MAX_TICKETS - 1, size)
        outlet.ship(_native.MAX_TICKETS - 1, size, index, slot)
        outlet.order((), (), 2, False)
        del outlet, inlet, target.sink
    for buffer in (index, slot, target.sources, *target.buffers):
        buffer.clear()  # It raises while anything holds it.


def test_a_sealed_sink_takes_nothing_and_the_streams_go_on(ends):
    outlet, inlet = ends
    sealed, target = (expect(inlet, ticket, len(CONTENT)) for ticket in (1, 2))
    sealed.sink.seal()
    for ticket in (1, 2):
        outlet.ship(ticket, *frozen(CONTENT))
    wait_until(lambda: counters(inlet).wire_bytes == 2 * len(CONTENT))
    assert (sealed.content, target.content) == (bytes(len(CONTENT)), CONTENT)


def test_no_more_is_sent_than_the_joiner_allows(ends):
    outlet, inlet = ends
    target = expect(inlet, 1, len(CONTENT))
    outlet.allow(3 * BLOCK_BYTES)
    outlet.ship(1, *frozen(CONTENT))
    wait_until(lambda: counters(inlet).stored_bytes >= 3 * BLOCK_BYTES)
    time.sleep(0.05)
    assert outlet.counters()[1] == 3 * BLOCK_BYTES
    outlet.allow(len(CONTENT))
    wait_until(lambda: landed(target))
    assert target.content == CONTENT


def test_bad_tickets_and_tables_are_refused(ends):
    outlet, inlet = ends
    expect(inlet, 1, 10)
    for ticket in (1, _native.MAX_TICKETS):
        with pytest.raises(ValueError, match="used once"):
            expect(inlet, ticket, 10)
    for size in (-1, BLOCK_BYTES + 1):
        with pytest.raises(ValueError, match="too small"):
            outlet.ship(2, size, *frozen(b"x")[1:])


@pytest.mark.parametrize("seed", range(8))
def test_a_freeze_that_says_it_finished_did(seed):
    size, index, slot = unfrozen(len(content := CONTENT * 4))
    freeze = _native.Freeze(_native.Memory([content]), index, slot, [(0, block_count(size))])
    canceller = threading.Timer(seed * 0.0005, freeze.cancel)
    canceller.start()
    if not seed:
        canceller.join()
    finished = freeze.run(2)
    canceller.join()
    assert finished == ((size, index, slot) == frozen(content))
    assert seed or not finished


def test_paced_blocks_wait_while_the_groups_traffic_has_the_nic(ends):
    """Alone they would need 0.13 s."""
    outlet, inlet = ends
    target = expect(inlet, 0, len(CONTENT))
    _native.set_pace(20e6)
    try:
        before, began = _native.ceded_total(), time.monotonic()
        _native.cede_pace(10**12)  # Even so much holds them only briefly.
        assert _native.ceded_total() == before + 10**12
        outlet.ship(0, *frozen(CONTENT))
        wait_until(lambda: landed(target))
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


def test_a_deferred_outlet_lets_another_finish_first_and_is_not_starved():
    with Source() as source:
        targets, pairs = [], [source.connect(4) for _ in range(2)]
        pairs[0][0].defer(30.0)
        for outlet, inlet in pairs:
            wait_until(lambda inlet=inlet: counters(inlet).streams == 4)
            outlet.order((), (), 4, False)
            targets.append(expect(inlet, 0, len(CONTENT)))
        _native.set_pace(2e6)
        try:
            for outlet, _ in reversed(pairs):
                outlet.ship(0, *frozen(CONTENT))
            wait_until(lambda: pairs[1][0].counters()[1] > 0.8 * len(CONTENT))
            assert pairs[0][0].counters()[1] < 0.5 * pairs[1][0].counters()[1]
        finally:
            _native.set_pace(0)
        wait_until(lambda: all(map(landed, targets)))
