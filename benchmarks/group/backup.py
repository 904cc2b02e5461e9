"""Times the copy that a repair keeps of the old state, in memory and on the disk."""

import argparse
import contextlib
import statistics
import time

import numpy as np

from swarmfill import headroom
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from swarmfill.worker.saving import backup


def timed(work, *arguments):
    began = time.monotonic()
    work(*arguments)
    return time.monotonic() - began


def measure(label, state, runs):
    keeping_s, reverting_s = [], []
    for _ in range(runs):
        began = time.perf_counter()
        with contextlib.closing(backup.Backup(state)) as kept:
            keeping_s.append(time.perf_counter() - began)
            reverting_s.append(timed(kept.put_back, state))
    for what, times in (("keep", keeping_s), ("revert", reverting_s)):
        print(f"{what} {label}: median {statistics.median(times):.2f} s, worst {max(times):.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=int, default=4)
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    draw = np.random.default_rng(0)
    state = Tree([draw.random(5_000_000) for _ in range(25 * options.gigabytes)])
    print(f"one hash: {timed(root_of, state.capture()):.2f} s")
    measure("in memory", state, options.runs)
    headroom.free_memory_bytes = lambda: 0
    measure("on the disk", state, options.runs)
