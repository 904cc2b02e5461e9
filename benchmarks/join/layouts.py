"""Times joins of states that are awkward to read, over loopback, while the group trains.

    python benchmarks/join/layouts.py

`small` has 200,000 arrays of 64 bytes. `transposed` has 300 MB of matrices in Fortran order, and
`plain` has the same in C order. The workers join one after the other.
"""

import argparse
import multiprocessing
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

import swarmfill
from swarmfill.net.authority import throwaway_run

LAYOUTS = ("small", "transposed", "plain")
STEP_S, SETTLING_STEPS = 0.4, 6


def build(layout: str, value: float) -> dict[str, np.ndarray]:
    if layout == "small":
        return {f"t{at}": np.full(16, at * value, np.float32) for at in range(200_000)}
    noise = np.random.default_rng(0).standard_normal((2048, 2048), np.float32)
    matrix = noise.T if layout == "transposed" else noise
    return {f"t{at}": matrix * np.float32(value * (at + 1)) for at in range(18)}


def train(layout: str, config: swarmfill.Config, pipe: Connection) -> None:
    state = build(layout, 0 if config.neighbors else 1)
    parts = None if layout == "small" else {name: name for name in state}

    def apply(update: swarmfill.Update) -> None:
        for name in update.scope if parts else ["t0"]:
            state[name].flat[0] += update.mean[0]

    enter = swarmfill.join if config.neighbors else swarmfill.found
    began_s = time.monotonic()
    with enter(state, apply, config, parts=parts) as worker:
        join_s, last_step = time.monotonic() - began_s, worker.step + SETTLING_STEPS
        while True:
            time.sleep(STEP_S)
            if worker.commit(np.ones(4, np.float32)).step >= last_step and not pipe.closed:
                pipe.send((worker.address, join_s))
                pipe.close()


def time_joins(layout: str, count: int) -> list[float]:
    names, addresses, times_s, trainers = [f"w{at}" for at in range(count + 1)], [], [], []
    with tempfile.TemporaryDirectory() as folder:
        credentials = throwaway_run(Path(folder), names)
        try:
            for name in names:
                config = swarmfill.Config(
                    credentials=credentials[name], listen="127.0.0.1:0", neighbors=[*addresses]
                )
                ours, theirs = multiprocessing.Pipe()
                trainer = multiprocessing.Process(target=train, args=(layout, config, theirs))
                trainer.start()
                trainers.append(trainer)
                theirs.close()
                address, join_s = ours.recv()
                addresses.append(address)
                times_s.append(join_s)
        finally:
            for trainer in trainers:
                trainer.kill()
                trainer.join()
    return times_s[1:]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=LAYOUTS)
    parser.add_argument("--joins", type=int, default=2)
    options = parser.parse_args()
    for layout in options.layouts:
        print(f"{layout}:", *(f"{each:.2f}" for each in time_joins(layout, options.joins)), "s")


if __name__ == "__main__":
    main()
