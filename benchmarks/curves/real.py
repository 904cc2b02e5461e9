"""Trains the curves' model through the real `StreamingDiLoCo`, with a process for each worker.

It prints the synced weights' last held-out loss. With one worker it trains without Swarmfill, on
the whole batch. `--inner soap` needs the package pytorch_optimizer.
"""

import argparse
import math
import multiprocessing
import socket
import tempfile
import time
from pathlib import Path

import torch

import swarmfill
from benchmarks.curves import text
from benchmarks.curves.model import Transformer
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import StreamingDiLoCo

CONTEXT, BATCH, CPU = 32, 160, torch.device("cpu")


class Model(torch.nn.Module):
    def __init__(self, options):
        super().__init__()
        self.net = Transformer(options.width, 2, CONTEXT, CPU, compiled=False)
        flat = self.net.initial(torch.Generator().manual_seed(options.seed))
        pieces = flat.split(list(map(math.prod, self.net.shapes)))
        self.weights = torch.nn.ParameterList(
            piece.view(shape).clone() for piece, shape in zip(pieces, self.net.shapes, strict=True)
        )

    def forward(self, windows):
        flat = torch.cat([each.flatten() for each in self.weights])
        return self.net.losses(flat[None], windows[None].long())[0]


def inner_of(model, options):
    settings = {"lr": options.rate, "betas": (options.beta1, 0.99), "weight_decay": options.decay}
    if options.inner == "soap":
        from pytorch_optimizer import SOAP

        optimizer = SOAP(model.parameters(), precondition_frequency=20, **settings)
    else:
        optimizer = torch.optim.AdamW(model.parameters(), **settings)

    def share(step, steps=options.steps):
        done = min((step + 1) / steps, 1)
        return min(1, done / 0.05) * (0.05 + 0.95 * (1 + math.cos(math.pi * done)) / 2)

    return optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, share)


def train_alone(model, options, windows):
    optimizer, scheduler = inner_of(model, options)
    for starts in torch.randint(len(windows), (options.steps, BATCH)):
        model(windows[starts]).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()


def train_in_group(model, options, windows, config):
    terms = {"samples": options.steps * BATCH, "seed": options.seed}
    replica = StreamingDiLoCo(
        model,
        *inner_of(model, options),
        inner_steps=50,
        outer_rate=options.outer_rate,
        outer_momentum=options.momentum,
        clip_norm=1.0,
        sampler=swarmfill.Sampler(len(windows), BATCH // options.workers, **terms),
        samples_per_step=BATCH,
    )
    joins = bool(config.neighbors)
    with replica.join(config) if joins else replica.found(config, size=options.workers) as worker:
        for batch in worker.batches(windows):
            (loss := model(batch)).backward()
            worker.commit(loss)
    model.load_state_dict(replica.synced())


def work(options, source, config):
    torch.manual_seed(options.seed)
    model, windows = Model(options), source.training.unfold(0, CONTEXT + 1, 1)
    began = time.monotonic()
    if options.workers > 1:
        train_in_group(model, options, windows, config)
    else:
        train_alone(model, options, windows)
    if not config.neighbors:
        starts = torch.linspace(0, len(source.held_out) - CONTEXT - 1, 8192).long()
        with torch.no_grad():
            loss = model(text.windows(source.held_out, starts, CONTEXT))
        print(f"loss {loss:.4f} after {time.monotonic() - began:.0f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path)
    parser.add_argument("--inner", choices=["adamw", "soap"], default="adamw")
    for name, default in {"workers": 8, "width": 32, "steps": 2000, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    floats = {"rate": 0.012, "beta1": 0.9, "decay": 0.1, "outer-rate": None, "momentum": None}
    for name, default in floats.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    options = parser.parse_args()
    torch.set_num_threads(1)
    source = text.read(options.source, CPU)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        first = f"127.0.0.1:{probe.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as scratch:
        names = [f"w{number}" for number in range(options.workers)]
        founder, *others = throwaway_run(Path(scratch, "run"), names).values()
        configs = [swarmfill.Config(credentials=founder, listen=first)]
        configs += (
            swarmfill.Config(credentials=each, listen="127.0.0.1:0", neighbors=[first])
            for each in others
        )
        fork = multiprocessing.get_context("fork")
        workers = [fork.Process(target=work, args=(options, source, each)) for each in configs]
        for process in workers:
            process.start()
        for process in workers:
            process.join()
    raise SystemExit(any(process.exitcode for process in workers))


if __name__ == "__main__":
    main()
