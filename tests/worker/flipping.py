"""A real group in which a bit can be flipped. Each trainer is a thread."""

import contextlib
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run


class Run:
    """Every gradient is a state's distance from one half, so a sound run never moves."""

    def __init__(self, folder):
        self.keys = throwaway_run(folder, ["a", "b", "c"])
        self.states, self.peers, self.commits, self.jobs = {}, {}, {}, []
        self.flips, self.stop, self.threads = set(), threading.Event(), ThreadPoolExecutor(3)
        self._last_step = math.inf

    def start(self, name, enter):
        state = self.states[name] = {"w": np.full(1000, 0.5, np.float32)}
        neighbors = [each.address for each in self.peers.values()]
        config = swarmfill.Config(
            credentials=self.keys[name], listen="127.0.0.1:0", neighbors=neighbors
        )

        def apply(update):
            state["w"] -= np.float32(0.01) * update.mean

        self.peers[name], self.commits[name] = enter(state, apply, config), []
        self.jobs.append(self.threads.submit(self.train, name))

    def train(self, name):
        with self.peers[name] as peer:
            worker = peer.wait() if isinstance(peer, swarmfill.Standby) else peer
            while not self.stop.wait(0.02):
                if worker.step >= self._last_step:
                    continue
                if name in self.flips:
                    self.flips.remove(name)
                    self.states[name]["w"].view(np.uint32)[5] ^= 1 << 30
                self.commits[name].append(worker.commit(self.gradient(name)))

    @contextlib.contextmanager
    def resting(self):
        """Every member stands at one step."""
        self._last_step = 0
        self._last_step = last = max(each.step for each in self.peers.values()) + 2
        self.wait(lambda: all(each.step >= last for each in self.peers.values()))
        try:
            yield
        finally:
            self._last_step = math.inf

    def gradient(self, name):
        return 1e-6 * (self.states[name]["w"] - 0.5)

    def wait(self, done):
        while not done():
            for job in self.jobs:
                assert not job.done(), job.result()
            time.sleep(0.01)

    def flip_and_heal(self, name):
        self.flips.add(name)
        self.wait(lambda: any(each.reloaded for each in self.commits[name]))
        self.wait(lambda: len(self.commits[name][-1].contributors) == 3)
        assert all((state["w"] == 0.5).all() for state in self.states.values())


@pytest.fixture
def run(tmp_path):
    run = Run(tmp_path)
    yield run
    run.stop.set()
    for peer in run.peers.values():
        peer.interrupt()
    run.threads.shutdown()
