"""Forks during and after a join. The children collect, unwind and shut their interpreters down."""

import gc
import os
import signal
import sys
import threading

import numpy as np

import swarmfill


def enter(how, keys, fill, neighbors=(), **options):
    state = {"w": np.full(4_000_000, fill, np.float32)}
    config = swarmfill.Config(credentials=keys, listen="127.0.0.1:0", neighbors=neighbors)
    return state, how(state, lambda update: None, config, **options)


def fork(leave):
    if not (pid := os.fork()):
        signal.alarm(30)
        gc.collect()
        leave(0)
    assert os.waitpid(pid, 0)[1] == 0


def train():
    while not stop.wait(0.02):
        founder.commit(np.ones(4))


stop = threading.Event()
theirs, founder = enter(swarmfill.found, sys.argv[1], 1)
(thread := threading.Thread(target=train, daemon=True)).start()
named = founder.address.replace("127.0.0.1", "localhost")
ours, joiner = enter(swarmfill.join, sys.argv[2], 0, [named], on_progress=lambda _: fork(os._exit))
with founder:
    with joiner:
        for _ in range(3):
            fork(sys.exit)
            joiner.commit(np.ones(4))
        assert joiner.commit(np.ones(4)).used and joiner.report.retries == 0
    stop.set()
    thread.join()
assert np.array_equal(ours["w"], theirs["w"])
