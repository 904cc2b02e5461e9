"""State on a GPU. `make gpu` runs every measurement, and `--device cpu --small` tries the script.

limits   what the bus, the device's memory, the hash kernel and loopback give by themselves
join     a second process joins a donor that keeps training, both on one GPU, over loopback
step     a transformer's step with nobody joining, against plain PyTorch
"""

import argparse
import contextlib
import functools
import gc
import multiprocessing
import statistics
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import torch
from torch import nn

import swarmfill
from swarmfill import transfer
from swarmfill.net.authority import throwaway_run
from swarmfill.state.store import Range
from swarmfill.torch import Quantized, Replica, StreamingDiLoCo, TorchState
from swarmfill.torch.device import devices

TENSORS, STEP_S, WORDS = 600, 0.4, 32_000


class Bulk:
    """Every step changes every word, as an optimizer does. The trainer sleeps between steps."""

    def __init__(self, options):
        words = int(options.gigabytes * 1e9) // 4 // TENSORS
        self.model = nn.ParameterList(
            torch.randn(words, device=options.device) for _ in range(TENSORS)
        ).requires_grad_(False)

    def adapt(self):
        self.state = TorchState(self.model)
        self.state.parts = swarmfill.Parts({name: name for name in self.state.tensors})

    def enter(self, config):
        return (swarmfill.join if config.neighbors else swarmfill.found)(
            self.state, self.apply, config
        )

    def apply(self, update):
        if update.scope:
            torch._foreach_add_([self.state.tensors[name] for name in update.scope], 0.001)

    def step(self, worker):
        time.sleep(STEP_S)
        worker.commit(np.ones(1024, np.float32))


class Transformer:
    """Trains all the time by streaming DiLoCo, whose state is four bytes for each parameter."""

    def __init__(self, options, width=4096, tokens=(3, 1024), optimizer=torch.optim.SGD):
        width, tokens = (128, (1, 64)) if options.small else (width, tokens)
        layers = max(1, round((options.gigabytes * 1e9 / 4 - 2 * WORDS * width) / 12 / width**2))
        kind = {"device": options.device, "dtype": torch.bfloat16}
        form = {"dropout": 0.0, "batch_first": True, "norm_first": True, **kind}
        self.model = nn.Sequential(
            nn.Embedding(WORDS, width, **kind),
            *(
                nn.TransformerEncoderLayer(width, width // 128, 4 * width, **form)
                for _ in range(layers)
            ),
            nn.LayerNorm(width, **kind),
            nn.Linear(width, WORDS, **kind),
        )
        self.optimizer = optimizer(self.model.parameters(), 1e-5)
        self.device, self.tokens = options.device, tokens
        self.loss().backward()
        self.optimizer.step()
        self.optimizer.zero_grad()

    def adapt(self):
        self.training = StreamingDiLoCo(self.model, self.optimizer, outer_device=self.device)
        self.state = self.training.state

    def enter(self, config):
        return self.training.join(config) if config.neighbors else self.training.found(config)

    def loss(self):
        tokens = torch.randint(WORDS, self.tokens, device=self.device)
        return nn.functional.cross_entropy(self.model(tokens).flatten(0, 1), tokens.flatten())

    def step(self, worker):
        (loss := self.loss()).backward()
        worker.commit(loss)


def finish(options):
    if options.device == "cuda":
        torch.cuda.synchronize()


def device_peak(options):
    """The most that has been allocated since the last call."""
    if options.device != "cuda":
        return 0
    peak = torch.cuda.max_memory_allocated()
    torch.cuda.reset_peak_memory_stats()
    return peak


def watch_host(found):
    """The peak of this process over what it has now, with what its sidecar does not share."""
    process = psutil.Process()
    before = process.memory_info().rss
    while True:
        with contextlib.suppress(psutil.Error):
            sidecars = [each.memory_info() for each in process.children()]
            now = process.memory_info().rss + sum(each.rss - each.shared for each in sidecars)
            found["host_bytes"] = max(found.get("host_bytes", 0), now - before)
        time.sleep(0.25)


def work(options, folder, pipe, last_step, is_donor):
    torch.set_num_threads(2)
    found, build = {}, {"bulk": Bulk, "transformer": Transformer}[options.model]
    for number in range(1 if is_donor else options.joins):
        load = build(options)
        if not number:
            threading.Thread(target=watch_host, args=[found], daemon=True).start()
        load.adapt()
        if options.no_kernel and options.device == "cuda":
            devices.at(torch.device("cuda", 0)).kernel = None
        neighbors, ends = pipe.recv(), []
        config = swarmfill.Config(
            credentials=folder,
            listen="127.0.0.1:0",
            neighbors=neighbors,
            snapshot_budget_bytes=options.budget_bytes,
        )
        finish(options), device_peak(options)
        usual, began = device_peak(options), time.monotonic()
        with load.enter(config) as worker:
            finish(options)
            if not is_donor:
                times = began, time.monotonic()
                pipe.send((worker.report, times, device_peak(options) - usual))
                stop = worker.step + (12 if number + 1 == options.joins else 2)
                last_step.value = stop if number + 1 == options.joins else last_step.value
            while worker.step < (last_step.value if is_donor else stop):
                load.step(worker)
                ends.append((time.monotonic(), device_peak(options)))
                if is_donor and len(ends) == 12:
                    pipe.send(worker.address)
            found |= {"pause_s": worker.statistics().max_pause_s, "ends": ends}
        tensors = load.state.tensors.values()
        found["sums"] = [
            int(each.view(-1).view(torch.int32).sum(dtype=torch.int32)) for each in tensors
        ]
        del load, worker, tensors
        gc.collect()
    pipe.send(found)


def join(options, folders):
    context, pipes, joins = multiprocessing.get_context("spawn"), [], []
    last_step = context.Value("q", 1 << 60)
    for folder in folders:
        ours, theirs = context.Pipe()
        arguments = options, folder, theirs, last_step, not pipes
        context.Process(target=work, args=arguments, daemon=True).start()
        theirs.close()
        pipes.append(ours)
    pipes[0].send([])
    address = pipes[0].recv()
    for _ in range(options.joins):
        pipes[1].send([address])
        report, (began, ended), extra_bytes = pipes[1].recv()
        joins.append((began, ended))
        phases = ", ".join(f"{name} {at_s:.2f}" for name, at_s in report.phases.items())
        print(
            f"{report.state_bytes / 1e9:.1f} GB in {report.parts} parts joined in "
            f"{ended - began:.2f} s ({phases}), {report.retries} retries. The joiner took "
            f"{extra_bytes / 1e6:.0f} MB more of the device. {report.fallback}"
        )
    donor, joiner = (pipe.recv() for pipe in pipes)
    steps = [
        (a, b, peak) for (a, _), (b, peak) in zip(donor["ends"], donor["ends"][1:], strict=False)
    ]
    before = [each for each in steps[3:] if each[1] < joins[0][0]]
    during = [each for each in steps if any(each[1] > a and each[0] < b for a, b in joins)]
    for name, own in {"before": before, "during": during}.items():
        times_ms = [(b - a) * 1e3 for a, b, _ in own]
        print(
            f"the donor's steps {name}: median {statistics.median(times_ms):.0f} ms, longest "
            f"{max(times_ms):.0f} ms, peak on the device {max(p for *_, p in own) / 1e9:.2f} GB"
        )
    print(f"its longest pause for one join: {donor['pause_s'] * 1e3:.0f} ms")
    for name, each in {"donor": donor, "joiner": joiner}.items():
        print(f"the {name}'s extra host memory: {each['host_bytes'] / 1e9:.2f} GB")
    if donor["sums"] != joiner["sums"]:
        raise SystemExit("The two workers' states differ.")
    print("Every tensor has the same sum on both.")


def step(options, folders):
    options.gigabytes = 0.04 if options.small else 4.4
    load = Transformer(options, 2048, (12, 2048), functools.partial(torch.optim.AdamW, fused=True))
    model, optimizer = load.model, load.optimizer
    config = swarmfill.Config(credentials=folders[0], listen="127.0.0.1:0")
    streaming = functools.partial(StreamingDiLoCo, model, optimizer, clip_norm=1.0)

    def plain(_):
        load.loss().backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()

    print(f"{sum(map(torch.numel, model.parameters())):,} parameters, {load.tokens} tokens")
    for name, make, count in [
        ("plain PyTorch", None, 15),
        (
            "StreamingDiLoCo, outer state on the device",
            lambda: streaming(outer_device=load.device),
            30,
        ),
        ("plain PyTorch", None, 15),
        ("StreamingDiLoCo, outer state on the CPU", streaming, 15),
        (
            "Replica, Quantized(4)",
            lambda: Replica(model, optimizer, clip_norm=1.0, compression=Quantized()),
            3,
        ),
    ]:
        with make().found(config) if make else contextlib.nullcontext() as worker:
            one = functools.partial(load.step if make else plain, worker)
            seconds(options, one, min(count, 5))
            print(f"{name}: a mean of {seconds(options, one, count) * 1e3:.1f} ms in {count} steps")


def seconds(options, call, count=1):
    finish(options)
    began = time.perf_counter()
    for _ in range(count):
        call()
    finish(options)
    return (time.perf_counter() - began) / count


def limits(options, folders):
    def show(name, size_bytes, call):
        first_s, *rest_s = (seconds(options, call) for _ in range(3))
        rate = size_bytes / min(rest_s) / 1e9
        print(
            f"{name}: {rate:,.1f} GB/s, in {min(rest_s) * 1e3:.1f} ms (first {first_s * 1e3:.0f})"
        )

    size = 1 << (24 if options.small else 31)
    if options.device == "cuda":
        print(f"{torch.cuda.get_device_name()}, PyTorch {torch.__version__}")
        bulk, place = Bulk(options), torch.device("cuda", 0)
        print(f"setting up, with the kernel's trial: {seconds(options, bulk.adapt):.2f} s")
        pinned = devices.at(place).pinned(min(size, devices.STAGE_BYTES))
        there = torch.zeros(2, 2 * size, dtype=torch.uint8, device=place)
        show("bus, to the device", len(pinned), lambda: there[0, : len(pinned)].copy_(pinned))
        show("bus, to the host", len(pinned), lambda: pinned.copy_(there[0, : len(pinned)]))
        show(
            "a copy on the device, read and written", there.nbytes, lambda: there[0].copy_(there[1])
        )
        capture = bulk.state.capture()
        total, store = capture.describe().nbytes, capture.store()
        show("the state's root", total, lambda: transfer.root_of(capture))
        shards = [Range(range(TENSORS), at, 1 << 23) for at in range(0, len(pinned), 1 << 23)]
        slots = [memoryview(bytearray(each.size)) for each in shards]
        show("a donor's read", len(pinned), lambda: store.scan(shards, slots).run(4))
        lines = [each.numpy().data for each in pinned.split(1 << 23)]
        show("a joiner's write", len(pinned), lambda: store.write(shards, lines))
        for skew in (0, 4) if (kernel := devices.at(place).kernel) else ():
            starts = torch.arange(skew, there.nbytes - (1 << 16), 1 << 16, device=place)
            blocks = torch.stack([starts + there.data_ptr(), starts * 0 + (1 << 16)], 1)
            show(f"the kernel, {skew} bytes off", there.nbytes, functools.partial(kernel, blocks))
        devices.at(place).kernel = None
        show("the state's root, hashed on the host", total, lambda: transfer.root_of(capture))
    with transfer.Server(folders[0], "127.0.0.1:0") as server:
        server.publish(1, [np.ones(size, np.uint8)])
        pull = functools.partial(transfer.pull, [np.ones(size, np.uint8)], folders[1])
        show("a pull from host to host, over loopback", size, lambda: pull([server.address]))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["limits", "join", "step"])
    parser.add_argument("--model", choices=["bulk", "transformer"], default="bulk")
    parser.add_argument("--gigabytes", type=float, default=24)
    parser.add_argument("--joins", type=int, default=3)
    parser.add_argument("--budget-bytes", type=int)
    parser.add_argument("--no-kernel", action="store_true", help="hash on the host")
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cuda")
    parser.add_argument("--small", action="store_true")
    options = parser.parse_args()
    options.gigabytes = 0.04 if options.small else options.gigabytes
    with tempfile.TemporaryDirectory() as scratch:
        folders = list(throwaway_run(Path(scratch, "run"), ["donor", "joiner"]).values())
        {"limits": limits, "join": join, "step": step}[options.what](options, folders)


if __name__ == "__main__":
    main()
