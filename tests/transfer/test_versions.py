"""A part group keeps its version until an update touches it, and so do its locks and copies."""

import itertools
import socket
import threading

import numpy as np
import pytest

from swarmfill.bulk.blocks import BLOCK_BYTES, HASH_BYTES, block_count
from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader
from swarmfill.transfer.division import COMMON, Shape, divided
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.serve import ipc, shared
from swarmfill.transfer.store import HostStore
from swarmfill.transfer.versions import UNVERSIONED, Tracker, Versions
from tests.transfer.streams import wait_until

PARTS = 3


class Bench:
    """A state reader at step 5 of three parts. It is also their capture, and their store."""

    def __init__(self):
        state = {f"p{n}": np.full(1 << 18, n, np.float32) for n in range(PARTS)}
        tree = Tree(state, parts={name: name for name in state})
        self.describe, self._store = tree.capture().describe, HostStore(tree.capture().buffers())
        self.shape = divided(self.describe().tensors, tree.parts).shape
        self.channel, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.channel.settimeout(30)
        self.state_reader = StateReader(theirs, parts=tree.parts)
        self.reading, self.free = threading.Event(), threading.Event()
        self.free.set()
        # As a donor's, each is used once: the state reader forgets a read only after it has
        # answered it.
        self._serials = itertools.count(1)
        self.step, self.versions = 5, Versions(self.shape.layout, (5, 2, 3, 5))
        self.state_reader.publish(5, self, versions=self.versions)
        self._made = self.hear(ipc.PoolMade)

    def store(self):
        return self

    def scan(self, ranges, copies=None):
        self.reading.set()
        assert self.free.wait(30)
        return self._store.scan(ranges, copies)

    def hear(self, *kinds):
        while not isinstance(message := shared.receive(self.channel)[0], kinds):
            pass
        return message

    def order(self, part_group, step, claimed=None):
        where = self._made.pool, self.shape.layout, (self.shape.shards[part_group][0],), (0,)
        copy = ipc.Copy(next(self._serials), b"j", step, True, *where, False, claimed or part_group)
        shared.send(self.channel, ipc.Reads((copy,)))

    def copied_at(self):
        answer = self.hear(ipc.Copied, ipc.Missed)
        return answer.step if isinstance(answer, ipc.Copied) else None

    def take_step(self, part_group, apply=lambda: None):
        with self.state_reader.changing(touched=(touched := frozenset({COMMON, part_group}))):
            apply()
        self.step, self.versions = self.step + 1, self.versions.after(self.step + 1, touched)
        self.state_reader.publish(self.step, self, versions=self.versions)


@pytest.fixture
def bench():
    yield (bench := Bench())
    bench.free.set()
    bench.state_reader.close()
    bench.channel.close()


def hang_in_a_copy(bench, part_group):
    bench.free.clear()
    bench.order(part_group, 5)
    assert bench.reading.wait(30)


def test_a_step_does_not_wait_for_the_copy_of_a_part_that_it_leaves_alone(bench):
    hang_in_a_copy(bench, 1)
    bench.take_step(2)
    bench.free.set()
    assert bench.copied_at() == 2


@pytest.mark.parametrize("steps_before", [0, 1])
def test_a_step_waits_for_the_copy_of_the_part_that_it_writes(bench, steps_before):
    hang_in_a_copy(bench, 1)
    for _ in range(steps_before):
        bench.take_step(2)
    window, was_free = bench.state_reader._queue.window, []
    trainer = threading.Thread(
        target=bench.take_step, args=(1, lambda: was_free.append(bench.free.is_set()))
    )
    trainer.start()
    wait_until(lambda: was_free or window.reader._ending)
    bench.free.set()
    trainer.join()
    assert was_free == [True] and bench.copied_at() == 2


@pytest.mark.parametrize(("part_group", "packed"), [(1, True), (3, False)])
def test_a_part_is_packed_into_the_pool_unless_the_last_update_wrote_it(bench, part_group, packed):
    bench.store = lambda: bench._store
    bench.order(part_group, 5)
    ((_, _, size, hashes),) = bench.hear(ipc.Copied).shards
    assert (len(hashes) > block_count(size) * HASH_BYTES) == packed


def test_other_parts_are_copied_during_apply(bench):
    bench.order(1, 5)
    assert bench.copied_at() == 2

    def apply():
        bench.order(2, 5)
        assert bench.copied_at() == 3
        bench.order(3, 5)
        assert bench.copied_at() is None

    bench.take_step(3, apply)


def test_a_step_that_has_passed_is_served_until_its_part_is_touched(bench):
    bench.take_step(2)
    bench.order(1, 3)
    assert bench.copied_at() == 2
    bench.order(1, 1)
    assert bench.copied_at() is None
    bench.order(2, 5)
    assert bench.copied_at() is None


def test_shards_of_another_part_group_than_the_order_names_are_refused(bench):
    bench.order(3, 4, claimed=1)
    assert bench.copied_at() is None


def test_a_joiner_waits_only_for_a_part_that_the_update_touches():
    shape = Shape(b"l", [10, BLOCK_BYTES, BLOCK_BYTES])
    ledger = Ledger(shape, 5, Versions(b"l", (5, 2, 3)))
    draft = ledger.open(1, opener="a")
    assert ledger.advance({COMMON, 2}) == [COMMON]
    assert ledger.date(draft, 2) and ledger.advance({COMMON, 1}) is None
    ledger.discard(1)
    assert ledger.advance({COMMON, 1}) == [COMMON] and ledger.versions == [7, 7, 6]
    assert not ledger.date(ledger.open(1, opener="a"), 6)


def test_versions_that_were_not_followed_count_as_new():
    tracker = Tracker()
    assert tracker.divided(4, b"l", 3).steps == (4, 4, 4)
    tracker.applied(5, {COMMON, 2})
    assert tracker.divided(5, b"l", 3).steps == (5, 4, 5)
    assert tracker.at(6) == UNVERSIONED
    assert tracker.divided(5, b"other", 2).steps == (5, 5)
    tracker.applied(7, {COMMON})
    assert tracker.divided(7, b"other", 2).steps == (7, 7)
