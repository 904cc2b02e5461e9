"""Hashing and copying, and the window in which the state may be read."""

import contextlib
import copy
import mmap
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import xxhash

from swarmfill import _native, transfer
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.errors import JoinRefused
from swarmfill.state import tree
from swarmfill.state.tree import Tree
from swarmfill.transfer.serve import ipc, shared
from swarmfill.transfer.serve.pool import ShardPool
from tests.transfer.rig import blank, make_state, resident_bytes, same, stamp
from tests.transfer.streams import wait_until

STATE = make_state(5)


def test_block_hashes_are_xxhashs_own_however_the_bytes_are_cut():
    for seed in range(20):
        dice = random.Random(seed)
        data = dice.randbytes(dice.choice([1, BLOCK_BYTES, dice.randrange(1 << 20)]))
        cuts = sorted(dice.randint(0, len(data)) for _ in range(dice.randrange(40)))
        parts = [data[a:b] for a, b in zip([0, *cuts], [*cuts, len(data)], strict=True)]
        assert _native.Scan([(_native.Memory(parts), 0, len(data))]).run(2)[0] == b"".join(
            xxhash.xxh3_128_digest(data[at : at + BLOCK_BYTES])
            for at in range(0, len(data), BLOCK_BYTES)
        )


@pytest.mark.parametrize(
    "span",
    [
        (0, 3 * BLOCK_BYTES),
        (2 * BLOCK_BYTES, 1),
        (-1, 1),
        (0, -1),
        (0, 2 * BLOCK_BYTES),
        (0,),
        (None, 1),
    ],
)
def test_a_copy_outside_its_buffers_is_refused(span):
    memory = _native.Memory([bytes(2 * BLOCK_BYTES)])
    with pytest.raises((ValueError, TypeError)):
        _native.Scan([(memory, *span)], [memoryview(bytearray(BLOCK_BYTES))])


def test_a_pull_goes_on_from_the_copy_while_the_donor_trains(rig):
    (member,), ours = rig.start(STATE), blank(STATE)

    def train(*_):
        with member.server.changing():
            for array in member.state["arrays"]:
                array += 1
        member.server.publish(6, member.state)

    assert rig.pull(ours, [member], on_pinned=train).step == 5
    assert same(ours, STATE)


def test_a_lagging_donor_vouches_for_the_step_when_it_gets_there(rig):
    members = rig.start(STATE, make_state(4))
    pulled = rig.pull(
        blank(STATE), members, min_step=5, on_pinned=lambda *_: members[1].publish(STATE)
    )
    assert (pulled.step, pulled.retries, len(pulled.witnesses)) == (5, 0, 2)


def test_the_same_step_with_other_bytes_is_not_served_from_the_old_copy(rig):
    (member,), ours, other = rig.start(STATE), blank(STATE), {**make_state(7), "step": 5}
    rig.pull(ours, [member])
    member.publish(other)
    rig.pull(ours, [member])
    assert same(ours, other)


def test_changing_waits_for_a_read_under_way(rig):
    (member,), reading, go_on, order = rig.start(STATE), threading.Event(), threading.Event(), []
    capture = Tree(copy.deepcopy(STATE)).capture()

    class Slow:
        describe = capture.describe

        def buffers(self):
            reading.set()
            go_on.wait()
            order.append("read")
            return capture.buffers()

    member.server.state_reader.publish(6, Slow())
    ours = blank(STATE)
    pulled = ThreadPoolExecutor(1).submit(rig.pull, ours, [member], min_step=6)
    reading.wait()
    # The donor publishes no later step, so the pull's order has to be there before this one ends.
    reads = member.server.state_reader._queue.reads
    wait_until(lambda: (ipc.Copy, 6) in {(type(r.terms), r.terms.step) for r in [*reads.values()]})
    threading.Timer(0.05, go_on.set).start()
    with member.server.changing():
        order.append("changed")
    assert order == ["read", "changed"] and pulled.result().root == transfer.root_of(capture)


def test_a_bit_that_flips_between_a_hash_and_the_freeze_is_outvoted(rig):
    members, ours = rig.start(STATE, STATE, STATE), blank(STATE)
    with rig.puller(members[:1], "j1") as asker:
        assert asker.witness(5) == (5, [transfer.root_of(Tree(STATE).capture())])
    members[0].state["arrays"][0][0] += 1
    assert rig.pull(ours, members).outvoted == ("w0",) and same(ours, STATE)


@pytest.mark.parametrize("grown", [False, True])
@pytest.mark.parametrize("budget_bytes", [None, 25_000_000])
def test_no_copy_has_to_fault_its_pages_in(rig, monkeypatch, budget_bytes, grown):
    scan, prefault, cold, state = _native.Scan, _native.prefault, [], make_state(9, 48_000_000)

    def watched(spans, slots=()):
        cold.extend(len(slot) - resident_bytes(slot) for slot in slots)
        return scan(spans, list(slots)) if slots else scan(spans)

    monkeypatch.setattr(_native, "prefault", lambda view: time.sleep(0.02) or prefault(view))
    monkeypatch.setattr(_native, "Scan", watched)
    members = rig.start(*[make_state(6) if grown else state] * 2, budget_bytes=budget_bytes)
    for member in members if grown else ():  # The size is not looked at on a third publication.
        member.publish(make_state(7))
        member.publish(state)
    rig.pull(ours := blank(state), members)
    assert same(ours, state) and cold and not any(cold)


def test_a_donor_that_cannot_get_its_pool_says_so_and_tries_again_at_the_next_step(
    rig, monkeypatch
):
    def refuse(*_):
        raise OSError("out of memory")

    with monkeypatch.context() as patch:
        patch.setattr(shared, "share", refuse)
        (member,) = rig.start(STATE)
        member.step()
        with pytest.raises(JoinRefused, match="cannot read its state: out of memory"):
            transfer.pull(blank(STATE), rig.credentials("j0"), [member.address], patience_s=0.3)
    member.step()
    assert rig.pull(blank(STATE), [member]).step == 7


def test_a_pull_waits_out_a_long_change_of_the_state(rig, monkeypatch):
    monkeypatch.setattr("swarmfill.transfer.fetch.whole._MAX_MISSES", 2)
    (member,), ours = rig.start(STATE), blank(STATE)
    wait_until(lambda: member.pool)
    with ThreadPoolExecutor(1) as pool:
        with member.server.changing():
            pulled = pool.submit(rig.pull, ours, [member])
            time.sleep(0.5)
        member.publish(newer := make_state(6))
    assert (pulled.result().retries, same(ours, newer)) == (0, True)


def test_steps_that_a_busy_donor_hears_of_together_do_not_pass_for_short_ones(rig):
    (member,), go_on = rig.start(STATE), threading.Event()
    member.server._background.call(go_on.wait)
    for _ in range(6):
        time.sleep(0.02)
        member.step()
    go_on.set()
    cadence = member.server._donor._server._cadence
    wait_until(lambda: cadence.step == 11)
    assert min(cadence.lengths_s) >= 0.02


@pytest.mark.parametrize("seed", range(6))
def test_steps_and_withdrawals_at_any_moment_give_one_true_step(rig, seed):
    dice, stop = random.Random(seed), threading.Event()
    budget_bytes = dice.choice([None, 3_000_000])
    members = rig.start(*[stamp(make_state(5))] * 4, budget_bytes=budget_bytes)

    def train():
        while not stop.wait(dice.uniform(0.001, 0.04)):
            for member in members:
                if dice.random() < 0.02:
                    member.server.withdraw()
                member.step(stamp)

    with ThreadPoolExecutor(1) as pool:
        trainer = pool.submit(train)
        try:
            for _ in range(3):
                pulled = rig.pull(ours := blank(STATE), members)
                assert same(ours, stamp(make_state(5) | {"step": pulled.step}))
                assert not pulled.outvoted
        finally:
            stop.set()
        trainer.result()
    wait_until(lambda: all(each.pool.free == each.pool.ready for each in members))


def test_pages_that_are_given_back_and_wanted_again_are_reported_and_keep_their_bytes():
    memory, reports = mmap.mmap(-1, size := 64 << 20), []
    pages = shared.Pages(memory, reports.append)
    for turn in range(1, 30):
        pages.resize(0)
        time.sleep(turn % 5 * 0.0005)
        reports.clear()
        pages.resize(size)
        memory[size - 1] = turn
        wait_until(lambda: size in reports)
        assert memory[size - 1] == turn


def test_a_pool_may_have_more_addresses_than_the_host_has_memory():
    size = 2 * (psutil.virtual_memory().total + psutil.swap_memory().total)
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, theirs:
        memory = shared.share(ours, ipc.Withdrawn(), size)
        memory[size - 1] = 7
        seen = shared.receive(theirs)[1]
    assert seen[size - 1] == 7 and memoryview(seen).readonly


def test_sizing_the_pool_reads_none_of_the_state(rig, monkeypatch):
    """On a GPU a read is a copy to the host, for which the first steps would wait."""
    read = []
    monkeypatch.setattr(tree._Capture, "buffers", read.append)
    (member,) = rig.start(STATE)
    wait_until(lambda: member.server.state_reader._layouts.latest)
    with member.server.changing():
        assert not read


def test_a_joiners_pool_gets_its_pages_only_once_it_has_been_whole_for_a_while():
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    capture, reader = Tree(STATE).capture(), transfer.StateReader(theirs)
    ours.settimeout(30)
    with ours, contextlib.closing(reader):
        reader.publish(1, capture, lacking=((0, 1),))
        made, memory = shared.receive(ours)
        while not isinstance(made, ipc.PoolMade):
            made, memory = shared.receive(ours)
        assert ShardPool(made, memoryview(memory)).free == made.usual
        for step in range(2, 6):
            reader.publish(step, capture)
        assert not resident_bytes(memory)
        for step in range(6, 12):
            reader.publish(step, capture)
        wait_until(lambda: resident_bytes(memory) >= made.usual * made.slot_bytes)
