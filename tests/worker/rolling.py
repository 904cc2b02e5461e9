"""A group with real sidecars, whose joins are rolling pulls. Each trainer is a thread."""

import dataclasses
import hashlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from tests.worker.trickle import one_part_group_at_a_time

EVEN = (250_000,) * 24 + (3, 0, 1000, 77)
BUDGET_BYTES = 3 << 20


class Trainer:
    """Its rate changes at every step, and every fifth step is skipped."""

    def __init__(self, sizes=EVEN, seed=0, separable=True):
        draw = np.random.default_rng(seed).standard_normal
        layers = {
            f"l{n}": {"w": draw(size, np.float32), "n": np.zeros(1)} for n, size in enumerate(sizes)
        }
        layers["l1"]["t"] = draw((30, 20)).T
        self.state = {"layers": layers, "rate": np.ones(1, np.float32), "steps": 0}
        self.parts = {name: f"layers.{name}" for name in layers}
        self.separable, self.digests, self.partial = separable, {}, []

    def apply(self, update):
        state = self.state
        state["steps"] += 1
        state["rate"] *= np.float32(0.99)
        scope = update.scope or (() if update.partial else state["layers"])  # It may have no parts.
        for name in scope if update.step % 5 else ():
            layer = state["layers"][name]
            layer["w"][::100] -= state["rate"] * update.mean[0]
            layer["n"] = layer["n"] + (1 if self.separable else len(update.scope))
        if update.partial:
            self.partial.append(update.scope)
        else:
            self.digests[update.step] = self.digest()

    def digest(self):
        arrays = [a for layer in self.state["layers"].values() for a in layer.values()]
        found = hashlib.sha1(repr((self.state["steps"], self.state["rate"])).encode())
        for array in arrays:
            found.update(array.reshape(-1)[::50].tobytes())
        return found.digest()


class Group:
    def __init__(self, folder):
        self.keys = throwaway_run(folder, [*"abcdxyz"])
        self.trainers, self.workers, self.stops, self.jobs = {}, {}, {}, []
        self.threads = ThreadPoolExecutor(12)
        self.budget_bytes, self.settings = BUDGET_BYTES, {}

    def enter(self, name, trainer, call=None, reuse_state=False, **options):
        config = swarmfill.Config(
            credentials=self.keys[name],
            listen="127.0.0.1:0",
            neighbors=[worker.address for worker in self.workers.values()],
            snapshot_budget_bytes=self.budget_bytes,
            reuse_state=reuse_state,
        )
        config = dataclasses.replace(config, **self.settings.get(name, {}))
        call = call or (swarmfill.join if self.workers else swarmfill.found)
        options.setdefault("parts", trainer.parts)
        return call(trainer.state, trainer.apply, config, **options)

    def start(self, names="abc", **options):
        for seed, name in enumerate(names):
            self.trainers[name], self.stops[name] = Trainer(seed=seed, **options), threading.Event()
            self.workers[name] = worker = self.enter(name, self.trainers[name])
            self.jobs.append(self.threads.submit(self.train, worker, self.stops[name]))
            self.pass_steps(4)

    def train(self, worker, stop):
        with worker:
            while not stop.wait(0.02):
                worker.commit(np.ones(4))

    def stop(self):
        for stop in self.stops.values():
            stop.set()
        for job in self.jobs:
            job.result()

    def pass_steps(self, count):
        goal = self.workers["a"].step + count
        while self.workers["a"].step < goal:
            assert not self.jobs[0].done(), self.jobs[0].result()
            time.sleep(0.005)

    def slowly(self, progress):
        """A join that steps overtake several times."""
        tenth = 10 * progress.verified_bytes // progress.total_bytes
        if tenth != getattr(self, "tenth", None):
            self.tenth = tenth
            self.pass_steps(1)

    def assert_trains_alike(self, worker, trainer):
        with worker:
            while not worker.commit(np.ones(4)).used:
                pass
            step = worker.step
            assert worker.statistics().reloads == 0
        self.pass_steps(2)
        assert trainer.digests[step] == self.trainers["a"].digests[step]


@pytest.fixture
def group(tmp_path, monkeypatch):
    one_part_group_at_a_time(monkeypatch)
    group = Group(tmp_path / "run")
    yield group
    group.stop()
