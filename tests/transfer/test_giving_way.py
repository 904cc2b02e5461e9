"""Which copies a trainer waits for."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader
from swarmfill.transfer.serve import ipc, shared
from tests.transfer.modelled_donor import Donor, joiner
from tests.transfer.rig import make_state
from tests.transfer.streams import wait_until


class Bench:
    """A state reader at step 5, whose reads hang until the trainer wants to go on."""

    def __init__(self):
        self.channel, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.channel.settimeout(30)
        self.state_reader, self.reading = StateReader(theirs), threading.Event()
        self._capture = Tree(make_state()).capture()
        self.describe = self._capture.describe
        self.state_reader.publish(5, self)
        self._made = self.hear(ipc.PoolMade)

    def buffers(self):
        reader = self.state_reader._queue.window.reader
        self.reading.set()
        wait_until(lambda: reader._ending)
        return self._capture.buffers()

    def hear(self, *kinds):
        while not isinstance(message := shared.receive(self.channel)[0], kinds):
            pass
        return message

    def order(self, step, exact, yields=True):
        where = self._made.pool, self._made.layout, (0, 1), (0, 1)
        shared.send(self.channel, ipc.Reads((ipc.Copy(1, b"j", step, exact, *where, yields),)))

    def step_while_it_reads(self, step):
        assert self.reading.wait(30)
        self.reading.clear()
        with self.state_reader.changing():
            pass
        self.state_reader.publish(step, self)

    def copied_at(self):
        answer = self.hear(ipc.Copied, ipc.Missed)
        return answer.step if isinstance(answer, ipc.Copied) else None


@pytest.fixture
def bench():
    yield (bench := Bench())
    bench.state_reader.close()
    bench.channel.close()


@pytest.mark.parametrize(("yields", "step"), [(True, None), (False, 5)])
def test_a_copy_of_the_present_step_that_may_give_way_is_missed(bench, yields, step):
    bench.order(5, exact=True, yields=yields)
    bench.step_while_it_reads(6)
    assert bench.copied_at() == step


def test_a_copy_of_any_step_gives_way_only_once(bench):
    bench.order(5, exact=False)
    bench.step_while_it_reads(6)
    bench.step_while_it_reads(7)
    assert bench.copied_at() == 6


def test_a_copy_that_was_ordered_ahead_of_its_step_is_waited_for(bench):
    bench.order(6, exact=True)
    wait_until(lambda: bench.state_reader._queue.reads)
    bench.state_reader.publish(6, bench)
    bench.step_while_it_reads(7)
    assert bench.copied_at() == 6


def test_no_copy_gives_way_to_a_trainer_that_stays(bench):
    shared.send(bench.channel, ipc.Stay((5,)))
    bench.order(5, exact=True)
    with ThreadPoolExecutor(1) as trainer:
        trainer.submit(bench.step_while_it_reads, 6)
        try:
            assert bench.copied_at() == 5
        finally:
            shared.send(bench.channel, ipc.Stay(()))


def test_only_a_large_copy_that_is_not_kept_may_give_way(monkeypatch):
    monkeypatch.setattr("swarmfill.transfer.serve.orders._BRIEF_BYTES", 20)
    donor = Donor(8)
    donor.take(joiner(), 1, [0, 1, 2])
    donor.take(joiner(), 2, [3, 4, 5], exact=True, kept=True)
    donor.take(joiner(), 3, [6, 7])
    donor.hear()
    assert [read.yields for read in donor.told[0].reads] == [True, False, False]
