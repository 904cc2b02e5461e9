"""A small language model under streaming DiLoCo. It saves on SIGTERM. See docs/operations.md.

A worker joins the run, unless the file `found` is in its working directory. It then deletes that
file and founds, so whatever restarts it never starts a second history. It restores the checkpoint
if that file is empty, and begins anew if it says `new`. Beside a live run, it deletes it and joins.
"""

import argparse
import contextlib
import gc
import logging
import math
import signal
import sys
import threading
import time
from pathlib import Path

import swarmfill
from swarmfill.errors import exit_status
from swarmfill.worker.orders import how_to_start

log = logging.getLogger("train")


def rate_at(step: int, end: int | None) -> float:
    """It warms up, holds, and decays in the last tenth."""
    return min((step + 1) / 20, 1, max(end - step, 0) * 10 / end if end else 1)


def train(options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # There is nothing to save yet.
    config = swarmfill.Config.load()
    start = how_to_start(config, options.checkpoint, options.closed)
    swarmfill.prepare(config)  # It pulls the state while PyTorch is imported.

    gc.disable()  # Imports make no garbage, and collections take a quarter of their time.
    import torch
    from model import Model, Text

    from swarmfill.torch import StreamingDiLoCo

    torch.manual_seed(0)
    device = "cuda" if torch.cuda.is_available() else "cpu"
    with torch.device(device if start == "new" else "meta"):  # Others get the run's weights.
        model = Model(options.width, options.layers)
    text = Text(options.text)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    planned = options.workers * options.batch_size  # The samples in a step of the schedule.
    end = math.ceil(options.samples / planned) if options.samples else None
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: rate_at(step, end))
    sampler = swarmfill.Sampler(len(text), options.batch_size, epochs=None, samples=options.samples)
    settings = {"inner_steps": options.inner_steps, "clip_norm": 1.0, "device": device}
    replica = StreamingDiLoCo(
        model, optimizer, schedule, sampler=sampler, samples_per_step=planned, **settings
    )
    gc.freeze()
    gc.enable()
    if start == "join":
        peer = replica.standby(config) if options.standby else replica.join(config)
    else:
        step = swarmfill.restore(replica.state, options.checkpoint) if start == "restore" else 0
        peer = replica.found(config, step=step)

    notice, logged_at, saved_at = threading.Event(), -math.inf, -math.inf
    signal.signal(signal.SIGTERM, lambda *_: notice.set())
    with contextlib.ExitStack() as stack:
        worker = stack.enter_context(peer)
        if start == "join" and options.standby:
            worker = peer.wait()
        log.info(
            "%s is a member at step %d, on %s (%s)", worker.name, worker.step, worker.address, start
        )
        for batch in () if notice.is_set() else worker.batches(text):
            loss = model(batch.to(device))
            loss.backward()
            worker.commit(loss, weight=batch[:, 1:].numel())
            if notice.is_set() or worker.step >= options.steps:
                break
            if (now := time.monotonic()) - logged_at >= 10:
                log.info("step %d, %d workers, loss %.3f", worker.step, worker.size, worker.loss)
                logged_at = now
            if options.save_every and worker.rank == 0 and now - saved_at >= options.save_every:
                saved_at = now
                try:
                    worker.save(options.checkpoint)
                except (swarmfill.SwarmfillError, OSError) as error:
                    log.error("No checkpoint was saved, and the training goes on: %s", error)
        if not options.no_save:
            log.info("Saved step %d as %s", worker.step, worker.save(options.checkpoint))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--text", type=Path, default=Path("text.txt"))
    parser.add_argument("--checkpoint", type=Path, default=Path("checkpoint.safetensors"))
    parser.add_argument("--save-every", type=float, metavar="SECONDS", help="on the first worker")
    parser.add_argument("--no-save", action="store_true", help="when it stops, since holders save")
    parser.add_argument("--steps", type=int, default=1_000_000)
    parser.add_argument("--samples", type=int, help="of the whole run, which ends with a decay")
    parser.add_argument("--workers", type=int, default=1, help="as planned, for the schedule")
    parser.add_argument("--inner-steps", type=int, default=100)
    parser.add_argument("--batch-size", type=int, default=16)
    parser.add_argument("--width", type=int, default=256)
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--standby", action="store_true", help="wait as a spare until promoted")
    parser.add_argument(
        "--closed",
        action="store_true",
        help="`neighbors` lists every worker and holder, so a run that they all lost is restored",
    )
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(name)s: %(message)s")
    try:
        train(parser.parse_args())
    except swarmfill.SwarmfillError as error:
        log.error("%s", error)
        sys.exit(exit_status(error))
