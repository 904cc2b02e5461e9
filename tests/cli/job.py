"""A quick job with no PyTorch. It founds if the file `found` is there, as deploy/train.py does."""

import argparse
import logging
import sys
import time
from pathlib import Path

import numpy as np

import swarmfill

FEATURES = 256
FOUND, CHECKPOINT = Path("found"), Path("checkpoint.safetensors")
log = logging.getLogger("train")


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
            step = 0
            np.random.default_rng(0).random(dtype=np.float32, out=state["ballast"])
        else:
            step = swarmfill.restore(state, CHECKPOINT)
        FOUND.unlink()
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
