"""A transformer joins a worker that keeps training, once in parts and once as a whole.

Both are on the CPU, over loopback. A step hook that does nothing makes the state one part.
"""

import argparse
import multiprocessing
import random
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import torch
from torch import nn
from torch.optim.optimizer import register_optimizer_step_post_hook

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import DiLoCo, Replica


def build(options, whole):
    torch.set_num_threads(options.threads)
    if whole:
        register_optimizer_step_post_hook(lambda *_: None)
    width = options.width
    model = nn.Sequential(
        *(nn.TransformerEncoderLayer(width, 4, 4 * width) for _ in range(options.layers))
    )
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4, fused=True)
    if options.inner_steps:
        return model, DiLoCo(model, optimizer, inner_steps=options.inner_steps, clip_norm=1.0)
    return model, Replica(model, optimizer, clip_norm=1.0)


def donate(options, whole, folder, pipe):
    model, training = build(options, whole)
    inputs, steps_s = torch.randn(options.tokens, 1, options.width), []
    inner_steps = options.inner_steps or 1
    with training.found(swarmfill.Config(credentials=folder, listen="127.0.0.1:0")) as worker:
        while not pipe.poll():
            began = time.monotonic()
            model(inputs).square().mean().backward()
            worker.commit()
            steps_s.append(time.monotonic() - began)
            if len(steps_s) == 5 * inner_steps:
                pipe.send((worker.address, sum(steps_s[-inner_steps:])))
        pipe.send(worker.statistics().max_pause_s)


def join(options, whole, folder, pipe):
    """Each join starts with an empty optimizer, and at another point of the donor's step."""
    address, step_s = pipe.recv()
    config = swarmfill.Config(credentials=folder, listen="127.0.0.1:0", neighbors=[address])
    chance, reports = random.Random(0), []
    for _ in range(options.repeats):
        _, training = build(options, whole)
        time.sleep(chance.random() * step_s)
        with training.join(config) as worker:
            reports.append(worker.report)
    pipe.send(reports)


def run(options, whole, folders):
    context, processes, pipes = multiprocessing.get_context("spawn"), [], []
    for role, folder in zip((donate, join), folders, strict=True):
        ours, theirs = context.Pipe()
        processes.append(context.Process(target=role, args=(options, whole, folder, theirs)))
        processes[-1].start()
        theirs.close()
        pipes.append(ours)
    address, step_s = pipes[0].recv()
    pipes[1].send((address, step_s))
    reports = pipes[1].recv()
    shared_bytes = psutil.Process(processes[0].pid).memory_info().shared
    pipes[0].send("stop")
    joins_s = sorted(report.join_s for report in reports)
    print(
        f"{reports[0].state_bytes / 1e9:.2f} GB, {step_s:.1f} s a step, {reports[0].parts} parts: "
        f"join {statistics.median(joins_s):.2f} s ({joins_s[0]:.2f} to {joins_s[-1]:.2f}), "
        f"{sum(report.retries for report in reports)} retries, longest pause "
        f"{1e3 * pipes[0].recv():.0f} ms, donor's shared memory {shared_bytes / 1e9:.2f} GB",
        flush=True,
    )
    for report in reports if options.phases else ():
        print(" ", *(f"{phase} {end_s:.2f}" for phase, end_s in report.phases.items()))
    for process in processes:
        process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=12)
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--tokens", type=int, default=256, help="in a batch")
    parser.add_argument("--inner-steps", type=int, default=0, help="for DiLoCo")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--phases", action="store_true", help="print when each phase ended")
    options = parser.parse_args()
    for whole in (False, True):
        with tempfile.TemporaryDirectory() as scratch:
            folders = throwaway_run(Path(scratch, "run"), ["donor", "joiner"]).values()
            run(options, whole, folders)


if __name__ == "__main__":
    main()
