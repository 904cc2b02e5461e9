"""A small transformer's held-out loss under `StreamingDiLoCo`, by how long the group's steps take.

    python benchmarks/adapter/torch_lag.py --delay 6
    python benchmarks/adapter/torch_lag.py --workers 1

Each worker is a process on loopback, on the default settings. Every inner step is padded to one
length, as if each worker had a machine. A single worker trains with plain AdamW and no group.
"""

import argparse
import multiprocessing
import socket
import tempfile
import time
from pathlib import Path

import torch
from torch_wild import BATCH, WARM_UP, Transformer, text

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import StreamingDiLoCo


def build(options):
    torch.set_num_threads(1)
    torch.manual_seed(options.seed)
    model = Transformer()
    optimizer = torch.optim.AdamW(model.parameters(), options.rate)

    def factor(step):
        return max(min((step + 1) / WARM_UP, 1, 3 * (1 - step / options.steps)), 0)

    return model, optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, factor)


def alone(options):
    (model, optimizer, scheduler), (rows, held_out) = build(options), text()
    order = torch.cat(
        [torch.randperm(len(rows)) for _ in range(0, options.steps * BATCH, len(rows))]
    )
    for indices in order.split(BATCH)[: options.steps]:
        model(rows[indices]).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        scheduler.step()
    print(f"held-out loss {model(held_out):.4f}")


def work(options, index, config):
    def apply_late(update):
        time.sleep(options.delay * options.step_s)
        apply(update)

    (model, optimizer, scheduler), (rows, held_out) = build(options), text()
    sampler = swarmfill.Sampler(len(rows), BATCH, epochs=None, seed=options.seed)
    replica = StreamingDiLoCo(model, optimizer, scheduler, clip_norm=1.0, sampler=sampler)
    apply, replica.apply = replica.apply, apply_late
    with replica.join(config) if index else replica.found(config, size=options.workers) as worker:
        began, trained = time.monotonic(), 0
        for batch in worker.batches(rows):
            ends = time.monotonic() + options.step_s
            (loss := model(batch)).backward()
            time.sleep(max(ends - time.monotonic(), 0))
            trained += worker.commit(loss).used
            if worker.step >= options.steps:
                break
        took_s, group_steps = time.monotonic() - began, worker.core.step
    if not index:
        model.load_state_dict(replica.synced())
        print(
            f"held-out loss {model(held_out):.4f} after {took_s:.0f} s, {trained} batches on the "
            f"founder and {group_steps} steps of the group"
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--steps", type=int, default=1500)
    parser.add_argument("--step-s", type=float, default=0.04)
    parser.add_argument("--delay", type=float, default=0, help="in inner steps, of each group step")
    parser.add_argument("--rate", type=float, default=1e-2)
    parser.add_argument("--seed", type=int, default=0)
    options, spawn = parser.parse_args(), multiprocessing.get_context("spawn")
    if options.workers == 1:
        alone(options)
        return
    with socket.create_server(("127.0.0.1", 0)) as probe:
        first = f"127.0.0.1:{probe.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as folder:
        names = [f"w{index}" for index in range(options.workers)]
        keys, processes = throwaway_run(Path(folder) / "run", names), []
        for index, name in enumerate(names):
            place = {"listen": "127.0.0.1:0", "neighbors": [first]} if index else {"listen": first}
            config = swarmfill.Config(credentials=keys[name], **place)
            processes.append(spawn.Process(target=work, args=(options, index, config)))
            processes[-1].start()
        for process in processes:
            process.join()


if __name__ == "__main__":
    main()
