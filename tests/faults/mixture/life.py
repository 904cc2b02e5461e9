"""One recorded life of a trainer or a holder, in a run on a mixture.

Each part of the model has one quantizer block for each sample, which only that sample moves, and by
exactly 1. So each sum that the group applies says which samples it holds, whatever the
sampler believes.
"""

import contextlib
import json
import logging
import os
import sys
import time

import numpy as np
import torch
import xxhash

import swarmfill
import swarmfill.cli
from swarmfill import Sampler, Source
from swarmfill.outer.state import OuterState
from swarmfill.torch import StreamingDiLoCo
from swarmfill.updates import quantized

PARTS, INNER_STEPS, BLOCK, BATCH = 4, 12, 64, 4
DATA = {"web": range(3000), "code": range(3000, 4200), "clinical": range(4200, 5200)}
DATA["anneal"] = range(5200, 5700)
SAMPLES, WEIGHTS_CHANGE_AT, FIRST_CODE = 5700, 1800, 1000


def sources(handed_over):
    """The handover adds a source, and appends to another."""
    found = {
        "web": Source(3000, weight={0: 6, WEIGHTS_CHANGE_AT: 4}, block=100),
        "code": Source(1200 if handed_over else FIRST_CODE, weight={0: 1, WEIGHTS_CHANGE_AT: 4}),
        "clinical": Source(1000, weight={0: 1, WEIGHTS_CHANGE_AT: 2}, labs=["oslo"]),
    }
    return found | ({"anneal": Source(500, weight=3)} if handed_over else {})


def build(handed_over):
    model = torch.nn.ParameterList([torch.zeros(PARTS, SAMPLES, BLOCK)])
    sampler = Sampler(sources(handed_over), BATCH)
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    terms = {"inner_steps": INNER_STEPS, "parts": PARTS, "precision": torch.float32}
    return model[0], StreamingDiLoCo(model, optimizer, sampler=sampler, **terms)


def live(folder, name, settings, run, orders, skip):
    """`run` is 0 at first, 1 after the handover and 2 after the restore."""
    file = os.open(folder / f"{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    logging.basicConfig(level=logging.INFO, filename=folder / f"{os.getpid()}.log")

    def record(kind, **facts):
        os.write(
            file, json.dumps({"kind": kind, "name": name, "run": run, **facts}).encode() + b"\n"
        )

    _record_sums(record)
    if name.endswith("holder"):
        sys.argv = ["swarmfill", "hold", "--config", str(settings)]
        swarmfill.cli.main()
    with contextlib.suppress(swarmfill.HandedOver):
        _train(folder, swarmfill.Config.load(settings), run, orders, skip, record)


def _train(folder, config, run, orders, skip, record):
    torch.set_num_threads(1)
    (tally, replica), checkpoint = build(run > 0), folder / "checkpoint.safetensors"
    if skip is None:
        worker = replica.join(config)
    else:
        step = swarmfill.restore(replica.state, checkpoint, skip_samples=skip) if run else 0
        record("founds", syncs=replica._synced.syncs)
        worker = replica.found(config, step=step)
    with worker:
        lengths = {name: each.length for name, each in sources(run > 0).items()}
        if not worker.name.startswith("oslo/"):
            del lengths["clinical"]
        for batch in worker.batches(
            {name: DATA[name][:length] for name, length in lengths.items()}
        ):
            tally.grad = torch.zeros_like(tally)
            tally.grad[:, batch] = 1
            time.sleep(0.1 if worker.samples_used < orders.slow_from else 1.5)
            record("batch", samples=batch.tolist(), used=worker.samples_used)
            worker.commit()
            orders.used = worker.samples_used
            if orders.saves and worker.name == "lima/a":
                worker.save(checkpoint)
                orders.saves = False
        record("ends", skipped=replica.sampler.skipped, used=worker.samples_used)


def _record_sums(record):
    apply = OuterState.apply

    def recorded(outer, update, *more):
        outcome = apply(outer, update, *more)
        if not update.partial:
            syncs = [_held_by(outer, update, *each) for each in enumerate(outcome.syncs)]
            state = xxhash.xxh3_64_hexdigest(json.dumps(outer.dealer._sampler.state).encode())
            record("step", step=update.step, syncs=syncs, sampler=state, gone=update.departed)
        return outcome

    OuterState.apply = recorded


def _held_by(outer, update, at, sync):
    """Every commit weighs 1, so every offer weighs a round."""
    sums = np.zeros(SAMPLES)
    if sync.counted:
        total = update.payload[at * outer.offer_bytes : (at + 1) * outer.offer_bytes]
        values = quantized.decode(total, update.reduction)[: SAMPLES * BLOCK]
        sums = values.reshape(SAMPLES, BLOCK).mean(axis=1) / INNER_STEPS
    counts = np.rint(sums).astype(int)
    return {
        "number": sync.number,
        "offers": sorted(sync.counted),
        "counts": [[int(index), int(counts[index])] for index in np.flatnonzero(counts)],
        "noise": round(float(np.abs(sums - counts).max()), 2),
    }
