"""A group with real sidecars and sockets, through the public API. Each trainer is a thread."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run


class Trainer:
    def __init__(self, seed=0):
        weights = np.random.default_rng(seed).standard_normal(300_000, np.float32)
        self.state = {"weights": weights, "steps": 0, "last": None}
        self.history = {}

    def apply(self, update):
        if update.sizes:
            self.state["last"] = [bytes(part) for part in update.parts]
        else:
            self.state["weights"] *= np.float32(0.99)
            self.state["weights"][: len(update.mean)] -= update.mean
            self.state["last"] = float(update.mean[0])
        self.state["steps"] += 1
        self.history[update.step] = hash(self.state["weights"].tobytes())


class Group:
    """Members that train in the background until the test ends."""

    def __init__(self, folder):
        self.keys = throwaway_run(folder, ["a", "b", "c", "new"])
        self.trainers, self.workers = {}, {}
        self.stop = threading.Event()
        self.threads = ThreadPoolExecutor(8)
        self.jobs = []

    def config(self, name, **settings):
        settings.setdefault("neighbors", [worker.address for worker in self.workers.values()])
        return swarmfill.Config(credentials=self.keys[name], listen="127.0.0.1:0", **settings)

    def start(self, names="a", gradient=lambda: np.ones(4), **founding):
        for seed, name in enumerate(names):
            self.trainers[name] = trainer = Trainer(seed)
            enter, options = (swarmfill.join, {}) if self.workers else (swarmfill.found, founding)
            self.workers[name] = enter(trainer.state, trainer.apply, self.config(name), **options)
            self.jobs.append(self.threads.submit(self.train, self.workers[name], gradient))

    def train(self, worker, gradient):
        with worker:
            while not self.stop.wait(0.02):
                worker.commit(gradient())

    def assert_agrees(self, trainer):
        step = max(trainer.history)
        while step not in self.trainers["a"].history:
            time.sleep(0.01)
        assert trainer.history[step] == self.trainers["a"].history[step]
        assert trainer.state["steps"] == step


@pytest.fixture
def group(tmp_path):
    group = Group(tmp_path / "run")
    yield group
    group.stop.set()
    for job in group.jobs:
        job.result()


def commit_until_used(worker, gradient, weight=1.0):
    while not (result := worker.commit(gradient, weight)).used:
        pass
    return result
