"""Records which samples each sum of a streaming run holds, whatever its sampler believes.

Each part of the model has one quantizer block for each sample, which only that sample moves, and by
exactly 1.
"""

import json
import logging
import os

import numpy as np
import torch
import xxhash

from swarmfill.outer.state import OuterState
from swarmfill.torch import StreamingDiLoCo
from swarmfill.updates import quantized

PARTS, BLOCK = 4, 64


def build(sampler, samples, inner_steps):
    """The model's only tensor, and its adapter."""
    model = torch.nn.ParameterList([torch.zeros(PARTS, samples, BLOCK)])
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    terms = {"inner_steps": inner_steps, "parts": PARTS, "precision": torch.float32}
    return model[0], StreamingDiLoCo(model, optimizer, sampler=sampler, **terms)


def train_on(tally, batch):
    tally.grad = torch.zeros_like(tally)
    tally.grad[:, batch] = 1


def recorder(folder, **always):
    """Gives the function that writes one row of this process's record. Its log goes beside that."""
    file = os.open(folder / f"{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    logging.basicConfig(level=logging.INFO, filename=folder / f"{os.getpid()}.log")

    def record(kind, **facts):
        os.write(file, json.dumps({"kind": kind, **always, **facts}).encode() + b"\n")

    return record


def read(folder, pid="*"):
    """A killed worker's last line may be cut short."""
    texts = (path.read_text() for path in sorted(folder.glob(f"{pid}.jsonl")))
    return [json.loads(line) for text in texts for line in text.split("\n")[:-1]]


def digest(*arrays):
    return xxhash.xxh3_64_hexdigest(b"".join(each.tobytes() for each in arrays))


def record_sums(record, samples):
    apply = OuterState.apply

    def recorded(outer, update, *more):
        outcome = apply(outer, update, *more)
        if not update.partial:
            sampler = outer.dealer._sampler
            record(
                "step",
                step=update.step,
                syncs=[_held_by(outer, update, samples, *x) for x in enumerate(outcome.syncs)],
                sampler=xxhash.xxh3_64_hexdigest(json.dumps(sampler.state).encode()),
                weights=digest(*(part[0] for part in outer.arrays)),
                gone=update.departed,
                epoch=sampler.epoch,
                skipped=sampler.skipped + sampler.owed,
            )
        return outcome

    OuterState.apply = recorded


def _held_by(outer, update, samples, at, sync):
    """Every commit weighs 1, so every offer weighs a round."""
    sums = np.zeros(samples)
    if sync.counted:
        total = update.payload[at * outer.offer_bytes : (at + 1) * outer.offer_bytes]
        values = quantized.decode(total, update.reduction)[: samples * BLOCK]
        sums = values.reshape(samples, BLOCK).mean(axis=1) / outer.dealer._schedule.inner_steps
    counts = np.rint(sums).astype(int)
    return {
        "number": sync.number,
        "offers": sorted(sync.counted),
        "counts": [[int(index), int(counts[index])] for index in np.flatnonzero(counts)],
        "noise": round(float(np.abs(sums - counts).max()), 2),
    }


def steps(rows):
    """By run and step. All who applied a step must have had the same update and state."""
    found = {}
    for each in (each for each in rows if each["kind"] == "step"):
        first = found.setdefault((each["run"], each["step"]), each)
        assert first | {"name": ""} == each | {"name": ""}, "two workers differ at one step"
    return dict(sorted(found.items()))


def require_refused(judge, forgeries):
    for forged in forgeries:
        try:
            judge(forged)
        except AssertionError as error:
            print("A forged record is refused:", error)
        else:
            raise SystemExit("The judge has missed a forged fault.")


def forged(rows, change):
    """A copy, in which `change` has been applied to each sync."""
    copy = json.loads(json.dumps(rows))
    for sync in (sync for each in copy if each["kind"] == "step" for sync in each["syncs"]):
        change(sync)
    return copy
