"""Forks the recorded lives of one release, which then need not import PyTorch.

    python -m tests.faults.fleet.lives FOLDER RUN

It reads a kind and a settings file from each line, and answers with the process's id. `RUN` is 0
before the handover and 1 after it.
"""

import os
import signal
import sys
import threading
import time
from pathlib import Path

import torch

import swarmfill
import swarmfill.cli
from swarmfill.net.link import Service
from tests.faults import recording

SAMPLES, STEP_S = 2000, 1.0
INNER_STEPS = 8, 12


def build(run):
    sampler = swarmfill.Sampler(SAMPLES, 1, epochs=None, block=5)
    return recording.build(sampler, SAMPLES, INNER_STEPS[run])


def train(folder, config, run, founds, record):
    (tally, replica), notice = build(run), threading.Event()
    with replica.found(config) if founds else replica.join(config) as worker:
        signal.signal(signal.SIGTERM, lambda *_: notice.set())
        terms = {"protocol": Service.GROUP.value[2], "founds": worker.report is None}
        record("enters", name=worker.name, **terms)
        for batch in worker.batches(range(SAMPLES)):
            recording.train_on(tally, batch)
            time.sleep(STEP_S / 10 if (folder / "hurry").exists() else STEP_S)
            epoch = replica.sampler.batch(worker.rank, worker.size).epoch
            record("batch", name=worker.name, samples=batch.tolist(), epoch=epoch)
            worker.commit()
            if notice.is_set():
                break


def live(folder, run, kind, settings):
    record = recording.recorder(folder, run=run, name=str(os.getpid()))
    recording.record_sums(record, SAMPLES)
    config = swarmfill.Config.load(settings)
    try:
        if kind == "hold":
            checkpoint = f"--checkpoint={folder}/{Path(settings).stem}.safetensors"
            swarmfill.cli.main(["hold", f"--config={settings}", checkpoint, "--every=9"])
        elif kind == "follow":
            for _, weights in swarmfill.follow(config):
                record("reads", weights=recording.digest(weights["0"].numpy()))
                time.sleep(1)
        else:
            train(folder, config, run, kind == "found", record)
    except Exception as error:
        record("error", type=type(error).__name__, text=str(error))


def main(folder, run):
    torch.set_num_threads(1)
    build(run)  # PyTorch imports much at its first optimizer.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    for line in sys.stdin:
        if pid := os.fork():
            print(pid, flush=True)
            continue
        try:
            os.setsid()
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            output = os.open(folder / f"{os.getpid()}.out", os.O_WRONLY | os.O_CREAT)
            os.dup2(output, 1), os.dup2(output, 2)
            live(folder, run, *line.rstrip().split(maxsplit=1))
        finally:
            os._exit(0)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
