"""Large trainers turn the cycle collector off, so no cycle may hold a buffer."""

import collections
import gc
import itertools
import mmap
import threading
import time

import numpy as np
import pytest
import torch

import swarmfill
from swarmfill.torch import DiLoCo, Quantized, Replica, StreamingDiLoCo
from tests.torch.support import Net, in_background, loss_of

LARGE_BYTES = 1 << 14
BUFFERS = torch.Tensor, np.ndarray, memoryview, mmap.mmap


class Core:
    """The core API, in the shape of an adapter."""

    def __init__(self):
        self.state = {"weights": np.zeros(50_000, np.float32), "steps": 0}
        self.options = {"seeded": {"noise": np.ones(LARGE_BYTES)}}

    def apply(self, update):
        self.state["weights"] = self.state["weights"] + update.mean
        self.state["steps"] += 1

    def found(self, config):
        return swarmfill.found(self.state, self.apply, config, **self.options)

    def join(self, config):
        return swarmfill.join(self.state, self.apply, config, **self.options)

    def train(self, worker):
        return worker.commit(np.ones(50_000, np.float32))

    def flip(self):
        self.state["weights"][0] += 1


class Adapted:
    def __init__(self, scheme, **options):
        self.model = model = Net(0, width=128)
        model.register_buffer("mask", torch.ones(128, 128))
        adapter = scheme(model, torch.optim.AdamW(model.parameters()), **options)
        self.found, self.join, self.state = adapter.found, adapter.join, adapter.state

    def train(self, worker):
        loss_of(self.model, worker.step, worker.rank).backward()
        return worker.commit()

    def flip(self):
        [*self.state.tensors.values()][-1].data.view(-1)[0] += 1


PROGRAMS = {
    "core": Core,
    "replica": lambda: Adapted(Replica, ema_decay=0.9, compression=Quantized()),
    "diloco": lambda: Adapted(DiLoCo, inner_steps=3),
    "streaming": lambda: Adapted(StreamingDiLoCo, inner_steps=4, parts=2),
}


def holds_buffer(values):
    """The collector lists neither arrays nor the plain containers that hold nothing else."""
    while values:
        kinds = set(map(type, values))
        sizes = [len(each) for each in values if type(each) in (bytes, bytearray)]
        if max(sizes, default=0) >= LARGE_BYTES or any(issubclass(k, BUFFERS) for k in kinds):
            return True
        values = [*itertools.filterfalse(gc.is_tracked, gc.get_referents(*values))]
    return False


def garbage_with_buffers():
    """If any of the garbage holds a buffer, what the garbage is."""
    gc.collect()
    garbage, gc.garbage[:] = gc.garbage[:], []
    names = (getattr(each, "__qualname__", type(each).__qualname__) for each in garbage)
    return dict(collections.Counter(names)) if holds_buffer(garbage) else {}


@pytest.fixture
def collector_off():
    gc.disable()
    yield
    gc.set_debug(0)
    gc.garbage.clear()
    gc.enable()


@pytest.mark.parametrize("make", PROGRAMS.values(), ids=PROGRAMS)
def test_no_cycle_holds_a_buffer_after_steps_joins_repairs_and_saves(
    make, configs, tmp_path, collector_off
):
    programs, done, stop = [make() for _ in configs], threading.Semaphore(0), threading.Event()
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)

    def run(at):
        program = programs[at]
        with (program.join if at else program.found)(configs[at]) as worker:
            for _ in range(6):
                program.train(worker)
            while at == 2 and not program.train(worker).reloaded:
                program.flip()
            worker.save(tmp_path / f"{at}.swarm")
            done.release()
            while not stop.is_set():
                program.train(worker)
                time.sleep(0.03)

    runs = []
    try:
        for at in range(len(programs)):
            runs.append(in_background(run, at))
            while not done.acquire(timeout=0.1):
                assert not any(each.done() and each.result() for each in runs)
        found = garbage_with_buffers()
    finally:
        gc.set_debug(0)
        stop.set()
    for each in runs:
        each.result(timeout=120)
    assert not found
