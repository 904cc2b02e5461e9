"""How long a worker of several ranks takes to join, beside one process that pulls the same bytes.

All on the CPU, over loopback and gloo. A join lasts until its slowest rank has returned from
`join`, with the weights in its shards. Each has new processes, which share --threads among them.
"""

import argparse
import logging
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path

import torch
import torch._dynamo
import torch.distributed as dist
import xxhash
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import Replica, StreamingDiLoCo, optim

FORK = multiprocessing.get_context("fork")


def build(options, kind, meta):
    with torch.device("meta" if meta else "cpu"):
        width = options.width
        layers = [nn.TransformerEncoderLayer(width, 4, 4 * width) for _ in range(options.layers)]
        model = bare = nn.Sequential(*layers)
    if kind == "fsdp":
        mesh = dist.init_device_mesh("cpu", (dist.get_world_size(),))
        for module in (*layers, model):
            fully_shard(module, mesh=mesh)
    elif kind == "ddp":
        model = nn.parallel.DistributedDataParallel(model)
    optimizer, began = optim.AdamW(model.parameters(), lr=1e-4), time.monotonic()
    make = StreamingDiLoCo if options.streaming else Replica
    return bare, model, make(model, optimizer), time.monotonic() - began


def digest(model, training, options):
    """A streaming donor's live weights are ahead of the synced ones, which a joiner starts from."""
    hashed = xxhash.xxh3_64()
    ahead = options.streaming and training
    for each in training.synced().values() if ahead else model.parameters():
        hashed.update((each.full_tensor() if isinstance(each, DTensor) else each).detach().numpy())
    return hashed.hexdigest()


def donate(options, folder, pipe):
    """It stands still while the others join, so that every join does the same work."""
    torch.set_num_threads(options.threads)
    logging.getLogger("swarmfill").setLevel(logging.CRITICAL)  # It would say that it stands.
    _, model, training, _ = build(options, "one", meta=False)
    with training.found(swarmfill.Config(credentials=folder, listen="127.0.0.1:0")) as worker:
        for _ in range(2):
            model(torch.randn(8, 1, options.width)).square().mean().backward()
            worker.commit()
        time.sleep(2 * options.streaming)  # For the syncs that are under way.
        pipe.send((worker.address, digest(model, training, options)))
        pipe.recv()


def join(options, kind, rank, size, store, config, results):
    torch.set_num_threads(max(options.threads // size, 1))
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=size)
    bare, _, training, build_s = build(options, kind, options.meta and kind != "ddp")
    dist.barrier()
    began = time.monotonic()
    with training.join(config) as worker:
        ended, report = time.monotonic(), worker.report
        dist.barrier()
    results.put((began, ended, build_s, report, digest(bare, None, options)))


def step(options, kind, rank, size, store, config):
    """A lone worker's time inside `commit`."""
    torch.set_num_threads(max(options.threads // size, 1))
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=size)
    _, model, training, _ = build(options, kind, meta=False)
    commits_s = []
    with training.found(config) as worker:
        for _ in range(3 + options.repeats):
            model(torch.randn(8, 1, options.width)).square().mean().backward()
            dist.barrier()
            began = time.monotonic()
            worker.commit()
            commits_s.append(time.monotonic() - began)
    if not rank:
        print(f"{kind}-{size}: commit {statistics.median(commits_s[3:]):.3f} s", flush=True)


def spawn(size, target, arguments):
    ranks = [FORK.Process(target=target, args=arguments(rank)) for rank in range(size)]
    for process in ranks:
        process.start()
    for process in ranks:
        process.join()
        assert process.exitcode == 0


def steps(options, scratch, folder):
    config = swarmfill.Config(credentials=folder, listen="127.0.0.1:0")

    def one(name):
        kind, size = name.split("-")
        spawn(
            int(size), step, lambda rank: (options, kind, rank, int(size), scratch / name, config)
        )

    for name in options.kinds:
        one(name)


def one_join(options, kind, size, store, config, expected):
    results = FORK.SimpleQueue()
    spawn(size, join, lambda rank: (options, kind, rank, size, store, config, results))
    began, ended, build_s, reports, digests = zip(
        *(results.get() for _ in range(size)), strict=True
    )
    assert set(digests) == {expected}, "a rank's weights are not the donor's"
    return max(ended) - min(began), reports[0].join_s, max(build_s), reports[0].state_bytes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=["one-1", "fsdp-2", "fsdp-4", "ddp-2"])
    parser.add_argument("--layers", type=int, default=12)
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--threads", type=int, default=8, help="for each worker")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--streaming", action="store_true")
    parser.add_argument("--meta", action="store_true", help="DDP cannot be built there")
    parser.add_argument("--commits", action="store_true", help="time those, and no join")
    options = parser.parse_args()
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    with tempfile.TemporaryDirectory() as scratch:
        keys = throwaway_run(Path(scratch, "run"), ["donor", "joiner"])
        if options.commits:
            steps(options, Path(scratch), keys["donor"])
            return
        ours, theirs = FORK.Pipe()
        (donor := FORK.Process(target=donate, args=(options, keys["donor"], theirs))).start()
        theirs.close()
        address, expected = ours.recv()
        config = swarmfill.Config(
            credentials=keys["joiner"], listen="127.0.0.1:0", neighbors=[address]
        )
        times = {kind: [] for kind in options.kinds}
        try:
            for repeat in range(options.repeats):
                for name, found in times.items():
                    (kind, size), store = name.split("-"), Path(scratch, f"{name}-{repeat}")
                    found.append(one_join(options, kind, int(size), store, config, expected))
        finally:
            ours.send("stop")
            donor.join()
    base_s = statistics.median(each[0] for each in times[options.kinds[0]])
    for name, found in times.items():
        whole_s, core_s, build_s, state_bytes = map(statistics.median, zip(*found, strict=True))
        print(
            f"{name:7} {state_bytes / 1e9:.2f} GB: join {whole_s:.3f} s "
            f"(worst {max(found)[0]:.3f}), {whole_s / base_s:.2f} x; until admitted "
            f"{core_s:.3f} s; building the adapter {build_s:.3f} s"
        )


if __name__ == "__main__":
    main()
