"""Exits 1 if a 7B model's sync cannot keep pace on the one thread that torchrun gives.

python benchmarks/adapter/sync_time.py
"""

import sys
import time

import numpy as np

from swarmfill.outer.passes import Own, Passes, Step, blocks_in, row_bytes

MOST_SYNC_S = 1.6


def cost_s(work):
    def once():
        began = time.process_time()
        work()
        return time.process_time() - began

    return min(once() for _ in range(3))


def sync_s():
    """Of one of a 7B model's 25 parts, on one thread. It times a tenth of that."""
    count, passes = 7_000_000_000 // 25 // 10, Passes(threads=1)
    values = np.random.default_rng(0).standard_normal((4, count), np.float32)
    part, live, shift = values[:2], values[2], values[3]
    rows = np.zeros((blocks_in(count), row_bytes(4)), np.uint8)

    def sync():
        passes.offer(part, live, rows, 4)
        passes.step(part, Step(rows.data.cast("B"), 4, 1.0, 0.7, 0.9, 0), Own(rows, (), shift))

    return 10 * cost_s(sync)


if __name__ == "__main__":
    print(f"A sync takes {(took_s := sync_s()):.2f} s, against {MOST_SYNC_S}.")
    sys.exit(took_s >= MOST_SYNC_S)
