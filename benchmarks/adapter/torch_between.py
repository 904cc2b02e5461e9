"""The host's time from the end of a backward pass to the next batch, with and without streaming.

The model has Llama 7B's 291 tensors under FSDP2, but they are small, so this is the time that a GPU
would not shorten. A pause stands for the rest of a step, in which the syncs go on.

It also splits streaming's time where a GPU would make the host wait, and works out from that how
long the GPUs of a 7B worker would idle. Their own times are the constants below, from data sheets.
"""

import argparse
import contextlib
import cProfile
import multiprocessing
import os
import pstats
import statistics
import tempfile
import time
from pathlib import Path

import torch
import torch._dynamo
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.schemes.local.live import Live

FORK = multiprocessing.get_context("fork")
WARM_STEPS = 5
STEP_MS = 400
OPTIMIZER_MS = 7.9
"""AdamW reads and writes 28 bytes for each of a rank's 842 million values, at 3 TB/s."""
BUS_MS = 2.7
"""A rank's 34 MB of a part in float32, down and up, at 25 GB/s."""
MOMENTS = "a number is read", "the optimizer is launched", "a part is copied", "the next batch"


def noting(moments, at, function):
    """Notes when `function` is first called."""

    def noted(*arguments):
        moments.setdefault(MOMENTS[at], time.perf_counter())
        return function(*arguments)

    return noted


def watch(optimizer):
    moments = {}
    torch.Tensor.item = noting(moments, 0, torch.Tensor.item)
    torch.Tensor.__float__ = noting(moments, 0, torch.Tensor.__float__)
    optimizer.register_step_post_hook(noting(moments, 1, lambda *_: None))
    Live.read = noting(moments, 2, Live.read)
    return moments


def idle_ms(read, launched, copied, end):
    """The backward pass hides all before the first read, and the optimizer what follows it."""
    return launched - read + max(copied - launched - OPTIMIZER_MS, 0) + BUS_MS + end - copied


def build(width):
    def layer():
        linears = (nn.Linear(width, width, bias=False) for _ in range(7))
        return nn.Sequential(nn.RMSNorm(width), *linears, nn.RMSNorm(width))

    layers = [layer() for _ in range(32)]
    head = nn.RMSNorm(width), nn.Linear(width, 64, bias=False)
    model = nn.Sequential(nn.Embedding(64, width), *layers, *head)
    mesh = dist.init_device_mesh("cpu", (dist.get_world_size(),))
    for module in (*layers, model):
        fully_shard(module, mesh=mesh)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4, fused=True)
    return model, optimizer, torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, 10_000)


@contextlib.contextmanager
def plain(model, optimizer, scheduler, data, config):
    def step(loss):
        nn.utils.clip_grad_norm_(model.parameters(), 1.0, foreach=True)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()

    yield iter(torch.utils.data.DataLoader(data, 2)), step


@contextlib.contextmanager
def streaming(model, optimizer, scheduler, data, config):
    sampler = swarmfill.Sampler(len(data), 2 * dist.get_world_size())
    replica = StreamingDiLoCo(model, optimizer, scheduler, clip_norm=1.0, sampler=sampler)
    with replica.found(config) as worker:
        yield worker.batches(data), worker.commit


def rank_of(options, loop, rank, store, config, results):
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=options.ranks)
    model, *parts = build(options.width)
    times_ms, profile, moments = [], cProfile.Profile(), watch(parts[0])
    with loop(model, *parts, torch.randint(64, (100_000, 4)), config) as (batches, step):
        batch = next(batches)
        for at in range(WARM_STEPS + options.steps):
            (loss := model(batch).square().mean()).backward()
            time.sleep(options.pause)
            dist.barrier()
            with profile if options.profile and at >= WARM_STEPS else contextlib.nullcontext():
                moments.clear()
                began = time.perf_counter()
                step(loss)
                batch = next(batches)
                end = time.perf_counter()
            times_ms.append([1e3 * (moments.get(each, end) - began) for each in MOMENTS])
        dist.barrier()
    if not rank:
        results.put(list(map(statistics.median, zip(*times_ms[WARM_STEPS:], strict=True))))
        if options.profile:
            pstats.Stats(profile).sort_stats("cumulative").print_stats(options.profile)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--width", type=int, default=32)
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--pause", type=float, default=0.05, metavar="SECONDS")
    parser.add_argument("--profile", type=int, default=0, metavar="LINES", help="of rank 0")
    options, medians_ms = parser.parse_args(), []
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    with tempfile.TemporaryDirectory() as scratch:
        keys = throwaway_run(Path(scratch, "run"), ["worker"])
        config = swarmfill.Config(credentials=keys["worker"], listen="127.0.0.1:0")
        for loop in (plain, streaming):
            shared = Path(scratch, loop.__name__), config, (results := FORK.SimpleQueue())
            ranks = [
                FORK.Process(target=rank_of, args=(options, loop, rank, *shared))
                for rank in range(options.ranks)
            ]
            for process in ranks:
                process.start()
            for process in ranks:
                process.join()
                assert process.exitcode == 0
            medians_ms.append(results.get())
    (*_, base_ms), own_ms = medians_ms
    times = f"plain {base_ms:.1f} ms, streaming {own_ms[-1]:.1f} ms"
    print(f"{options.ranks} ranks: {times}, {own_ms[-1] / base_ms:.2f} times as long")
    split = ", ".join(f"{name} at {at:.1f}" for name, at in zip(MOMENTS, own_ms, strict=True))
    print(f"  {split}: idle {(idle := idle_ms(*own_ms)):.1f} ms, or {idle / STEP_MS:.1%}")


if __name__ == "__main__":
    main()
