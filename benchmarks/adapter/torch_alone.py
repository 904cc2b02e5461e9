"""What a `Replica` that is alone costs, beside plain PyTorch: its step, and its peak memory.

Each runs in a process of its own, one after the other, with AdamW on a pretrained model.
"""

import argparse
import contextlib
import multiprocessing
import resource
import statistics
import tempfile
import time
from pathlib import Path

import psutil

import swarmfill
from swarmfill.net.authority import throwaway_run


def train(options, folder):
    """The median step for each batch, and the peak memory with the sidecar's own."""
    import torch
    import transformers

    from swarmfill.torch import Replica

    transformers.logging.disable_progress_bar()
    torch.set_num_threads(options.threads)
    kind = transformers.AutoModelForCausalLM
    model = kind.from_pretrained(options.model, dtype=torch.float32).train()
    optimizer, steps_s = torch.optim.AdamW(model.parameters(), 1e-5), {}
    config = folder and swarmfill.Config(credentials=folder, listen="127.0.0.1:0")
    with Replica(model, optimizer).found(config) if folder else contextlib.nullcontext() as worker:
        for batch in options.batches:
            times_s = []
            for _ in range(options.steps + 2):
                began, tokens = time.monotonic(), torch.randint(1000, (batch, 128))
                (loss := model(tokens, labels=tokens).loss).backward()
                if worker:
                    worker.commit(loss)
                else:
                    optimizer.step()
                    optimizer.zero_grad()
                times_s.append(time.monotonic() - began)
            steps_s[batch] = statistics.median(times_s[2:])
        sidecars = sum(child.memory_full_info().uss for child in psutil.Process().children())
    return steps_s, (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10) + sidecars


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--batches", type=int, nargs="+", default=[1, 4, 16], help="of 128 tokens")
    parser.add_argument("--steps", type=int, default=7)
    parser.add_argument("--threads", type=int, default=16)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        found = []
        for folder in (None, throwaway_run(Path(scratch), ["alone"])["alone"]):
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                found.append(pool.apply(train, (options, folder)))
    (plain_s, plain_bytes), (own_s, own_bytes) = found
    for batch in options.batches:
        own, plain = own_s[batch], plain_s[batch]
        print(f"{batch * 128} tokens: {own:.2f} s against {plain:.2f}, {own / plain:.2f} x")
    print(f"memory: {own_bytes / 1e9:.1f} GB against {plain_bytes / 1e9:.1f}")


if __name__ == "__main__":
    main()
