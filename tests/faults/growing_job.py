"""A job whose layout keeps growing, and whose right state follows from the step alone.

Its updates are large while the file `heavy` is in the folder above, and it founds the run if
`found` is in its own.
"""

import logging
import sys
import time
from pathlib import Path

import numpy as np

import swarmfill
from swarmfill import shortage

HEAVY_BYTES = 12 << 20
log = logging.getLogger("train")


def state_at(step):
    moments = {str(n): np.full((3, 4), n, order="F") for n in range(1, step // 4 + 1)}
    return {"weights": np.arange(100_000) + step, "seen": np.arange(step), "moments": moments}


def check(state, step):
    np.testing.assert_equal(state, state_at(step))
    assert all(each.flags.f_contiguous for each in state["moments"].values())


def train():
    state, config = state_at(0), swarmfill.Config.load()

    def apply(update):
        state["weights"] += 1
        state["seen"] = np.append(state["seen"], len(state["seen"]))
        if update.step % 4 == 0:
            state["moments"][str(update.step // 4)] = np.full((3, 4), update.step // 4, order="F")

    if Path("found").exists():
        Path("found").unlink()
        step = swarmfill.restore(state, "../checkpoint") if Path("../checkpoint").exists() else 0
        worker = swarmfill.found(state, apply, config, step=step, reduction="gather")
    elif "--standby" in sys.argv:
        worker = swarmfill.standby(state, apply, config).wait()
    else:
        worker = swarmfill.join(state, apply, config)
    with worker:
        log.info("%s is a member at step %d, on %s", worker.name, worker.step, worker.address)
        while True:
            check(state, worker.step)
            time.sleep(0.1)
            commit = worker.commit(bytes(HEAVY_BYTES if Path("../heavy").exists() else 1))
            log.info("step %d, used %s, reloaded %s", commit.step, commit.used, commit.reloaded)


if __name__ == "__main__":
    shortage.PATIENCE_S = 2.0  # The shortage of memory that the test causes never ends.
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    train()
