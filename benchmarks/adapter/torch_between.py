"""The host's time from the end of a backward pass to the next batch, with and without streaming.

The model has Llama 7B's 291 tensors under FSDP2, but they are small, so this is the time that a GPU
would not shorten. A pause stands for the rest of a step, in which the syncs go on.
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

FORK = multiprocessing.get_context("fork")
WARM_STEPS = 5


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
    times_s, profile = [], cProfile.Profile()
    with loop(model, *parts, torch.randint(64, (100_000, 4)), config) as (batches, step):
        batch = next(batches)
        for at in range(WARM_STEPS + options.steps):
            (loss := model(batch).square().mean()).backward()
            time.sleep(options.pause)
            dist.barrier()
            with profile if options.profile and at >= WARM_STEPS else contextlib.nullcontext():
                began = time.perf_counter()
                step(loss)
                batch = next(batches)
                times_s.append(time.perf_counter() - began)
        dist.barrier()
    if not rank:
        results.put(statistics.median(times_s[WARM_STEPS:]))
        if options.profile:
            pstats.Stats(profile).sort_stats("cumulative").print_stats(options.profile)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--width", type=int, default=32)
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--pause", type=float, default=0.05, metavar="SECONDS")
    parser.add_argument("--profile", type=int, default=0, metavar="LINES", help="of rank 0")
    options, medians_s = parser.parse_args(), []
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
            medians_s.append(results.get())
    base_s, own_s = medians_s
    times = f"plain {1e3 * base_s:.1f} ms, streaming {1e3 * own_s:.1f} ms"
    print(f"{options.ranks} ranks: {times}, {own_s / base_s:.2f} times as long")


if __name__ == "__main__":
    main()
