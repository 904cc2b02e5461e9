"""What the last member leaves behind for a worker that the group had stopped waiting for."""

import contextlib
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill import headroom
from swarmfill.worker.saving import backup
from tests.ports import free_address
from tests.worker.firewall import Firewall
from tests.worker.groups import Trainer, commit_until_used
from tests.worker.groups import group as group
from tests.worker.rescue_files import rescue_files

GRADIENT = np.ones(250_000)


class Bottleneck(Firewall):
    """Unless it is `wide`, an update takes minutes to cross it."""

    def __init__(self, wide):
        super().__init__()
        self.wide, self.target = wide, free_address()

    def _pump(self, source, sink, service):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18 if self.wide.wait(0.1) else 1000):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def wide():
    (event := threading.Event()).set()
    return event


@pytest.fixture
def pair(group, wide, tmp_path, monkeypatch):
    """Both have trained, and neither is in a `commit`."""
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(backup, "_FOLDERS", ())
    monkeypatch.setattr(headroom, "is_in_memory", lambda folder: False)
    first, second = Trainer(), Trainer()

    doors = {name: Bottleneck(wide) for name in "ab"}

    def config(name, *neighbors):
        ends = {"listen": doors[name].target, "advertise": doors[name].address}
        return swarmfill.Config(credentials=group.keys[name], neighbors=neighbors, **ends)

    def enter():
        worker = swarmfill.join(second.state, second.apply, config("b", a.address))
        commit_until_used(worker, GRADIENT)
        return worker

    with (
        contextlib.closing(doors["a"]),
        contextlib.closing(doors["b"]),
        swarmfill.found(first.state, first.apply, config("a")) as a,
        ThreadPoolExecutor() as threads,
    ):
        entered = threads.submit(enter)
        while "b" not in a.commit(GRADIENT).contributors:
            group.stop.wait(0.02)
        with entered.result() as b:
            yield a, b, first, second


def train_alone(worker):
    while worker.size > 1:
        worker.commit(GRADIENT)


def test_a_worker_that_was_dropped_for_being_late_trains_on_after_its_partner_has_left(pair):
    a, b, first, second = pair
    train_alone(a)
    last = a.step
    a.close()
    assert commit_until_used(b, GRADIENT).step > last
    assert second.history[last] == first.history[last]


def test_a_leaver_saves_a_step_that_it_cannot_pass_on(wide, tmp_path, pair):
    a, _, first, _ = pair
    wide.clear()
    try:
        last = a.commit(GRADIENT).step
        a.close()
    finally:
        wide.set()
    (file,) = rescue_files(tmp_path)
    assert swarmfill.restore(state := Trainer(1).state, file) == last
    assert (state["weights"] == first.state["weights"]).all()


def test_an_heir_that_may_hang_does_not_spare_a_crashed_leaver_its_rescue_file(tmp_path, pair):
    a, *_ = pair
    train_alone(a)
    with contextlib.suppress(IndexError), a:
        last = [a.commit(GRADIENT).step for _ in range(3)][-1]
        raise IndexError
    assert last in [swarmfill.restore(Trainer().state, file) for file in rescue_files(tmp_path)]
