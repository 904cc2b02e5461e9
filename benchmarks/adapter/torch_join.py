"""What the adapter adds to a join and to a step, beside the same bytes as plain arrays.

The group is one worker on loopback, which rests during each join, so that nothing is replayed.
The plain joiner's arrays are already in memory; the adapter's starts with an empty optimizer.
"""

import argparse
import contextlib
import functools
import multiprocessing
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
from torch import nn

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import Replica

MODELS = ["small", "distilgpt2", "20000-tensors"]


def build(name):
    """A model, and a function that gives a loss. With AdamW, a parameter is four tensors."""
    if name == "distilgpt2":
        from transformers import AutoModelForCausalLM

        model = AutoModelForCausalLM.from_pretrained("distilbert/distilgpt2").train()
        tokens = torch.randint(50_000, (8, 64))
        return model, lambda: model(tokens, labels=tokens).loss
    if name == "small":
        layers = [nn.TransformerEncoderLayer(128, 4, 512, batch_first=True) for _ in range(4)]
        model, inputs = nn.Sequential(*layers), torch.randn(16, 64, 128)
        return model, lambda: model(inputs).square().mean()
    model, inputs = nn.ModuleList(nn.Linear(100, 100) for _ in range(2500)), torch.randn(64, 100)
    return model, lambda: sum(layer(inputs).square().mean() for layer in model)


def plain_arrays(model):
    arrays = {}
    for name, param in model.named_parameters():
        for kind in ("weight", "exp_avg", "exp_avg_sq"):
            arrays[f"{name}.{kind}"] = param.detach().numpy().copy()
        arrays[f"{name}.step"] = np.ones((), np.float32)
    return arrays


def donate(options, name, adapter, folder, pipe):
    """Takes a step before each join, so that no snapshot serves two."""
    torch.set_num_threads(options.threads)
    model, loss = build(name)
    config = swarmfill.Config(credentials=folder, listen="127.0.0.1:0")
    if adapter:
        worker = Replica(model, torch.optim.AdamW(model.parameters())).found(config)
    else:
        worker = swarmfill.found(plain_arrays(model), lambda _: None, config)
    with worker:
        while pipe.recv():
            worker.commit(loss().backward() if adapter else np.ones(1, np.float32))
            pipe.send(worker.address)


def time_joins(options, name, folders):
    context, reports = multiprocessing.get_context("spawn"), {False: [], True: []}
    with contextlib.ExitStack() as stack:
        pipes = {}
        for adapter in reports:
            pipes[adapter], theirs = context.Pipe()
            donor = context.Process(
                target=donate, args=(options, name, adapter, folders[0], theirs)
            )
            donor.start()
            theirs.close()
            stack.callback(donor.join)
            stack.callback(pipes[adapter].send, False)
        model, _ = build(name)
        arrays, optimizer = plain_arrays(model), torch.optim.AdamW(model.parameters())
        for adapter in [False, True] * (options.repeats + 1):
            pipes[adapter].send(True)
            if adapter:
                if not options.warm:
                    optimizer.state.clear()
                join = Replica(model, optimizer).join
            else:
                join = functools.partial(swarmfill.join, arrays, lambda _: None)
            neighbors = [pipes[adapter].recv()]
            time.sleep(0.3)
            config = swarmfill.Config(
                credentials=folders[1], listen="127.0.0.1:0", neighbors=neighbors
            )
            with join(config) as worker:
                reports[adapter].append(worker.report)
    print(f"{name}, {reports[True][-1].state_bytes / 1e6:.0f} MB")
    for field in ("transfer_s", "join_s"):
        compare(field[:-2], *([getattr(r, field) for r in each[1:]] for each in reports.values()))


def time_steps(options, name, folder):
    """Against the loop that one would write by hand on `swarmfill.found`, and one with no group."""
    config = swarmfill.Config(credentials=folder, listen="127.0.0.1:0")
    (model, loss), (own, own_loss), (lone, lone_loss) = (build(name) for _ in range(3))
    optimizer, own_optimizer, lone_optimizer = (
        torch.optim.AdamW(each.parameters()) for each in (model, own, lone)
    )
    params = list(own.parameters())

    def apply(update):
        pieces = torch.from_numpy(update.mean).split([param.numel() for param in params])
        for param, piece in zip(params, pieces, strict=True):
            param.grad = piece.view_as(param)
        own_optimizer.step()
        own_optimizer.zero_grad()

    def by_hand():
        own_loss().backward()
        core.commit(torch.cat([param.grad.flatten() for param in params]).numpy())

    def alone():
        lone_loss().backward()
        lone_optimizer.step()
        lone_optimizer.zero_grad()

    with (
        swarmfill.found([param.detach().numpy() for param in params], apply, config) as core,
        Replica(model, optimizer).found(config) as worker,
    ):
        times_s = {by_hand: [], lambda: worker.commit(loss().backward()): [], alone: []}
        for _ in range(options.steps + 2):
            for step, its_times_s in times_s.items():
                began = time.perf_counter()
                step()
                its_times_s.append(time.perf_counter() - began)
    hand_s, adapter_s, alone_s = (each[2:] for each in times_s.values())
    print(f"{name}, {statistics.median(alone_s) * 1e3:.1f} ms a step with no group")
    compare("step", hand_s, adapter_s)


def compare(what, plain_s, adapter_s):
    def show(times_s):
        ms = sorted(1e3 * each for each in times_s)
        return f"{statistics.median(ms):7.1f} ms ({ms[0]:.0f} to {ms[-1]:.0f})"

    added = statistics.median(adapter_s) / statistics.median(plain_s) - 1
    print(
        f"  {what:9} plain {show(plain_s)}   adapter {show(adapter_s)}   {added:+.1%}", flush=True
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=MODELS)
    parser.add_argument("--repeats", type=int, default=5, help="joins of each kind; 0 for none")
    parser.add_argument("--steps", type=int, default=20, help="of each kind; 0 for none")
    parser.add_argument("--warm", action="store_true", help="the optimizer has its memory already")
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    with tempfile.TemporaryDirectory() as scratch:
        folders = list(throwaway_run(Path(scratch, "run"), ["donor", "joiner"]).values())
        for name in options.models:
            if options.repeats:
                time_joins(options, name, folders)
            if options.steps:
                time_steps(options, name, folders[0])


if __name__ == "__main__":
    main()
