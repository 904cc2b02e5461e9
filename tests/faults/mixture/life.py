"""One recorded life of a trainer or a holder, in a run on a mixture."""

import contextlib
import sys
import time

import torch

import swarmfill
import swarmfill.cli
from swarmfill import Sampler, Source
from tests.faults import recording

INNER_STEPS, BATCH = 12, 4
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
    return recording.build(Sampler(sources(handed_over), BATCH), SAMPLES, INNER_STEPS)


def live(folder, name, settings, run, orders, skip):
    """`run` is 0 at first, 1 after the handover and 2 after the restore."""
    record = recording.recorder(folder, name=name, run=run)
    recording.record_sums(record, SAMPLES)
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
            recording.train_on(tally, batch)
            time.sleep(0.1 if worker.samples_used < orders.slow_from else 1.5)
            record("batch", samples=batch.tolist(), used=worker.samples_used)
            worker.commit()
            orders.used = worker.samples_used
            if orders.saves and worker.name == "lima/a":
                worker.save(checkpoint)
                orders.saves = False
        record("ends", skipped=replica.sampler.skipped, used=worker.samples_used)
