"""A dense step among several workers on loopback: `Replica` beside PyTorch's DDP over gloo.

Both train a pretrained model with AdamW on the same batches, in turn. gloo is not encrypted.
"""

import argparse
import multiprocessing
import socket
import statistics
import tempfile
import time
from pathlib import Path

import swarmfill
from swarmfill.net.authority import throwaway_run

WARM_STEPS = 3


def train(options, rank, port, folder):
    """The median step for each batch. Without credentials, it is DDP's."""
    import torch
    import transformers

    from swarmfill.torch import Replica

    transformers.logging.disable_progress_bar()
    transformers.logging.set_verbosity_error()
    torch.set_num_threads(options.threads)
    kind = transformers.AutoModelForCausalLM
    model = kind.from_pretrained(options.model, dtype=torch.float32).train()
    optimizer, address = torch.optim.AdamW(model.parameters(), 1e-5), f"127.0.0.1:{port}"

    def median_steps(model, finish):
        medians_s = []
        for batch in options.batches:
            times_s = []
            for _ in range(WARM_STEPS + options.steps):
                began, tokens = time.monotonic(), torch.randint(1000, (batch, 128))
                (loss := model(tokens, labels=tokens).loss).backward()
                finish(loss)
                times_s.append(time.monotonic() - began)
            medians_s.append(statistics.median(times_s[WARM_STEPS:]))
        return medians_s

    if not folder:
        ranks = {"rank": rank, "world_size": options.workers}
        torch.distributed.init_process_group("gloo", f"tcp://{address}", **ranks)
        wrapped = torch.nn.parallel.DistributedDataParallel(model)
        return median_steps(wrapped, lambda _: (optimizer.step(), optimizer.zero_grad()))
    replica = Replica(model, optimizer)
    if rank:
        wait_for(port)
        config = swarmfill.Config(credentials=folder, listen="127.0.0.1:0", neighbors=[address])
        worker = replica.join(config)
    else:
        config = swarmfill.Config(credentials=folder, listen=address)
        worker = replica.found(config, size=options.workers)
    with worker:
        used = []
        medians_s = median_steps(model, lambda loss: used.append(worker.commit(loss).contributors))
    if any(len(each) != options.workers for each in used[WARM_STEPS:]):
        raise RuntimeError("a step went without a worker")
    return medians_s


def wait_for(port):
    while True:
        with socket.socket() as probe:
            if not probe.connect_ex(("127.0.0.1", port)):
                return
        time.sleep(0.1)


def run(options, folders):
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    with multiprocessing.get_context("spawn").Pool(options.workers) as pool:
        jobs = [(options, rank, port, folder) for rank, folder in enumerate(folders)]
        return pool.starmap(train, jobs)[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--batches", type=int, nargs="+", default=[1, 4], help="of 128 tokens")
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--threads", type=int, default=3, help="of each worker")
    options = parser.parse_args()
    theirs_s = run(options, [None] * options.workers)
    with tempfile.TemporaryDirectory() as scratch:
        names = [f"w{rank}" for rank in range(options.workers)]
        ours_s = run(options, throwaway_run(Path(scratch), names).values())
    for batch, ours, theirs in zip(options.batches, ours_s, theirs_s, strict=True):
        print(f"{batch * 128} tokens: {ours:.2f} s against {theirs:.2f}, {ours / theirs:.2f} x")


if __name__ == "__main__":
    main()
