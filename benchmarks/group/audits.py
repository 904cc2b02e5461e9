"""What routine checks of the state cost a step, with nobody joining: real workers, on loopback.

    python -m benchmarks.group.audits --gb 24 --members 3
    python -m benchmarks.group.audits --gb 3 --step-ms 50 --busy

Stretches of steps with the hashing on alternate with shorter ones with it off. A step is a fixed
amount of waiting, or with `--busy` of arithmetic on all of a worker's own cores.
"""

from __future__ import annotations

import argparse
import functools
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import swarmfill
from benchmarks.join.one_step import free_address
from swarmfill import _native
from swarmfill.net.authority import throwaway_run
from swarmfill.worker.checking.hasher import Hasher

FORK = multiprocessing.get_context("fork")
SETTLING_STEPS, ON_STEPS, OFF_STEPS = 12, 20, 5


def is_on(step: int) -> bool:
    return step < SETTLING_STEPS or (step - SETTLING_STEPS) % (ON_STEPS + OFF_STEPS) < ON_STEPS


def train(keys: Path, at: int, options: argparse.Namespace, words, shared) -> None:
    cores = sorted(os.sched_getaffinity(0))
    cores = np.array_split(cores, options.members)[at].tolist()
    os.sched_setaffinity(0, cores)
    state = {f"t{n}": each for n, each in enumerate(np.array_split(words, options.tensors))}
    threads, sample = ThreadPoolExecutor(len(cores)), np.ones(1 << 18, np.float32)
    real_hash = Hasher._hash

    def compute(rounds: int) -> None:
        for _ in range(rounds):
            np.sin(sample)

    def apply(update: swarmfill.Update) -> None:
        for name in update.scope:
            state[name][:256] += update.mean
        Hasher._hash = real_hash if is_on(update.step) else lambda *_: b"off"

    def count_scan(spans, scan=_native.Scan):
        shared.scanned[at] += sum(size for *_, size in spans)
        return scan(spans)

    _native.Scan = count_scan
    began = time.monotonic()
    list(threads.map(compute, [200] * len(cores)))
    shared.rounds.value = shared.rounds.value or options.step_ms / 5 / (time.monotonic() - began)
    if at:
        enter = swarmfill.join
        places = {"listen": "127.0.0.1:0", "neighbors": [shared.founder], "reuse_state": True}
    else:
        enter = functools.partial(swarmfill.found, size=options.members)
        places = {"listen": shared.founder}
    config = swarmfill.Config(credentials=keys, **places)
    with enter(state, apply, config, parts={name: name for name in state}) as worker:
        while True:
            if not at and worker.step < len(shared.times):
                shared.totals[worker.step] = shared.scanned[0]
                shared.times[worker.step] = time.monotonic()
            if options.busy:
                list(threads.map(compute, [int(shared.rounds.value)] * len(cores)))
            else:
                time.sleep(options.step_ms / 1e3)
            worker.commit(np.ones(256, np.float32))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--gb", type=float, default=3)
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--tensors", type=int, default=600)
    parser.add_argument("--steps", type=int, default=250)
    parser.add_argument("--step-ms", type=float, default=400)
    parser.add_argument("--busy", action="store_true")
    options = parser.parse_args()

    words = np.ones(int(options.gb * 1e9) // 4, np.float32)  # The workers inherit the same pages.
    count = SETTLING_STEPS + options.steps + 1
    shared = argparse.Namespace(
        founder=free_address(),
        rounds=FORK.RawValue("d", 0),
        scanned=FORK.RawArray("d", options.members),
        times=FORK.RawArray("d", count),
        totals=FORK.RawArray("d", count),
    )
    with tempfile.TemporaryDirectory() as folder:
        keys = throwaway_run(Path(folder) / "run", [f"w{at}" for at in range(options.members)])
        workers = []
        for at, each in enumerate(keys.values()):
            workers.append(FORK.Process(target=train, args=(each, at, options, words, shared)))
            workers[-1].start()
            time.sleep(1.5)
        while not shared.times[-1] and all(each.is_alive() for each in workers):
            time.sleep(0.1)
        for each in workers:
            each.kill()
    if not shared.times[-1]:
        raise SystemExit("A worker has failed.")
    steps_ms = np.diff(shared.times)[SETTLING_STEPS:] * 1e3
    on = np.array([is_on(step) for step in range(SETTLING_STEPS, count - 1)])
    turns = (shared.totals[-1] - shared.totals[SETTLING_STEPS]) / words.nbytes
    for name, some in ("off", steps_ms[~on]), ("on", steps_ms[on]):
        p50, p99, most = np.percentile(some, [50, 99, 100], method="higher")
        print(
            f"{name}, ms: median {p50:.1f}, mean {some.mean():.1f}, p99 {p99:.1f}, most {most:.1f}"
        )
    print(f"while on, each byte is checked every {steps_ms[on].sum() / 1e3 / turns:.1f} s")
    print(f"p99 is {p99 / np.median(steps_ms[~on]):.3f} x the median with the hashing off")


if __name__ == "__main__":
    main()
