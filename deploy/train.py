"""A small job to deploy: least squares on random batches. Put your own loop in its place.

A worker founds the run only if the file `found` is in its working directory, and deletes that file
first. So whatever restarts it makes it join, and never starts a second history. It restores
the checkpoint, unless that file says `new`.
"""

import argparse
import logging
import os
import sys
import time
from pathlib import Path

import numpy as np

import swarmfill

FEATURES = 256
FOUND, CHECKPOINT = Path("found"), Path("checkpoint.safetensors")
log = logging.getLogger("train")


def checkpoints() -> list[str]:
    """The others lie beside the file that a link leads to."""
    real = CHECKPOINT.resolve() if CHECKPOINT.is_symlink() else CHECKPOINT
    paths = [CHECKPOINT, *sorted(real.parent.glob(f"{real.stem}.*{real.suffix}"))]
    return [str(path) for path in paths if path.exists()]


def train(state_bytes: int, step_s: float, standby: bool) -> None:
    state = {
        "weights": np.zeros(FEATURES, np.float32),
        "ballast": np.zeros(state_bytes // 4, np.float32),  # As large as a real model.
    }

    def apply(update: swarmfill.Update) -> None:
        state["weights"] -= np.float32(0.1) * update.mean

    config = swarmfill.Config.load()
    swarmfill.prepare(config)  # A busy port must not use up the file `found`.
    if FOUND.exists():
        if FOUND.read_bytes().strip() == b"new":
            if earlier := checkpoints():
                raise swarmfill.ConfigError(
                    f"The file `found` says `new` beside checkpoints: {', '.join(earlier)}. "
                    "Move them away to begin at step 0, or empty `found` to restore."
                )
            step = 0
            np.random.default_rng(0).random(dtype=np.float32, out=state["ballast"])
        elif CHECKPOINT.exists():
            step = swarmfill.restore(state, CHECKPOINT)
        elif others := checkpoints():
            raise swarmfill.ConfigError(
                f"There is no {CHECKPOINT}. Rename one of {', '.join(others)} to that."
            )
        else:
            raise swarmfill.ConfigError(
                f"{CHECKPOINT.resolve()} is missing. Mount its volume, or write `new` into the "
                "file `found` to begin at step 0."
            )
        FOUND.unlink()
        os.fsync(folder := os.open(".", os.O_RDONLY))  # Or a power cut could bring it back.
        os.close(folder)
        worker = swarmfill.found(state, apply, config, step=step)
    elif standby:
        worker = swarmfill.standby(state, apply, config).wait()
    else:
        worker = swarmfill.join(state, apply, config)

    truth = np.linspace(-1, 1, FEATURES, dtype=np.float32)
    with worker:
        log.info("%s is a member at step %d, on %s", worker.name, worker.step, worker.address)
        while True:
            random = np.random.default_rng([worker.step, worker.rank])
            batch = random.standard_normal((64, FEATURES), np.float32)
            error = batch @ (state["weights"] - truth)
            time.sleep(step_s)
            if worker.commit(batch.T @ error / np.float32(len(batch))).step % 50 == 0:
                log.info("step %d, %d workers, loss %.3g", worker.step, worker.size, error.var())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-bytes", type=int, default=300_000_000)
    parser.add_argument("--step-s", type=float, default=0.4)
    parser.add_argument("--standby", action="store_true", help="wait as a spare until promoted")
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(name)s: %(message)s")
    try:
        train(**vars(parser.parse_args()))
    except swarmfill.SwarmfillError as error:
        log.error("%s", error)
        lasting = swarmfill.ConfigError | swarmfill.LayoutMismatch | swarmfill.UnsupportedValue
        passing = isinstance(error, swarmfill.AddressUnavailable)
        sys.exit(2 if isinstance(error, lasting) and not passing else 1)
