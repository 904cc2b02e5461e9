"""One worker of the real job. It uses only the public API, so that any release can run it.

The model is Hugging Face's Llama, or only has its shapes. The trainer stands for a GPU: it sleeps
through most of each step, and its optimizer moves a hundredth of the weights. The weights and the
outer momentum are normal noise, which packs as those of a run under way do.
"""

import itertools
import json
import math
import os
import resource
import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
import xxhash

import swarmfill
from swarmfill import checkpoint
from swarmfill.torch import StreamingDiLoCo

VOCABULARY, LORA_RANK, PIECE, SAMPLES = 32_000, 16, 1 << 22, 1 << 30


class Noise:
    """Slices of one random tensor, since drawing billions of values would take minutes."""

    def __init__(self, dtype):
        self._values = torch.randn(2 * PIECE).to(dtype)

    def like(self, piece):
        return self._values.narrow(0, int(torch.randint(PIECE, ())), len(piece))

    def fill(self, tensors, scale):
        for piece in pieces(tensors):
            torch.mul(self.like(piece), scale, out=piece)


class Drift(torch.optim.Optimizer):
    took_s = 0.0

    def __init__(self, parameters, noise):
        super().__init__(parameters, {})
        self._noise, self._turns = noise, itertools.cycle(range(100))

    def step(self, closure=None):
        began_s, every = time.monotonic(), pieces(self.param_groups[0]["params"])
        for piece in itertools.islice(every, next(self._turns), None, 100):
            piece.add_(self._noise.like(piece), alpha=3e-4)
        self.took_s = time.monotonic() - began_s


def pieces(tensors):
    for tensor in tensors:
        rows = tensor.to_local() if hasattr(tensor, "to_local") else tensor
        yield from rows.detach().view(-1).split(PIECE)


def build_model(job, dtype, device):
    width = 4096 if job["billions"] > 2 else 2048 if job["billions"] > 0.2 else 128
    hidden = width * 43 // 16
    layer = 4 * [(width, width)] + 3 * [(hidden, width)] + 2 * [(width,)]
    in_layers = job["billions"] * 1e9 - 2 * VOCABULARY * width
    depth = max(1, round(in_layers / sum(torch.Size(shape).numel() for shape in layer)))
    if job.get("model") == "llama":
        from transformers import LlamaConfig, LlamaForCausalLM

        sizes = {"hidden_size": width, "intermediate_size": hidden, "num_hidden_layers": depth}
        with torch.device(device):
            terms = LlamaConfig(vocab_size=VOCABULARY, **sizes, num_attention_heads=width // 64)
            return LlamaForCausalLM._from_config(terms, dtype=dtype)
    base = [(VOCABULARY, width), *depth * layer, (VOCABULARY, width)]
    adapters = 8 * depth * [(LORA_RANK, width)] if job["lora"] else []

    def parameter(shape, trained):
        return torch.nn.Parameter(torch.empty(shape, dtype=dtype, device=device), trained)

    model = torch.nn.ParameterList(parameter(shape, not adapters) for shape in base)
    return model.extend([parameter(shape, True) for shape in adapters])


def shard(model, job):
    from torch.distributed.fsdp import fully_shard  # The import takes a second.

    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    store, size = f"file://{job['store']}", job["ranks"]
    torch.distributed.init_process_group("gloo", store, rank=job["rank"], world_size=size)
    fully_shard(model, mesh=torch.distributed.init_device_mesh("cpu", (size,)))


def hear():
    """It reads no further than one order, so that `select` still sees the next."""
    return json.loads(sys.stdin.buffer.raw.readline())


def say(**facts):
    print(json.dumps(facts), flush=True)


class Timeline:
    """When each event came. Its methods take what the library reports."""

    def __init__(self, events):
        self._events = events

    def note(self, event):
        self._events.setdefault(event, time.monotonic())

    def progressed(self, progress):
        for percent in 1, 10, 50, 90, 99:
            if 100 * progress.verified_bytes >= percent * progress.total_bytes > 0:
                self.note(f"{percent}%")

    def end(self, report, phases):
        """The library's phases count from its first work, which may be an early pull's."""
        self.note("returned")
        began_s = self._events.get("adapter", 0) - phases.get("called", 0)
        events = self._events | {name: began_s + s for name, s in phases.items()}
        say(
            own_cpu_s=sum(resource.getrusage(resource.RUSAGE_THREAD)[:2]),
            wasted_bytes=report.wasted_bytes,
            timeline_s=dict(sorted(events.items(), key=lambda each: each[1])),
            state_bytes=report.state_bytes,
            wire_bytes=report.wire_bytes,
        )


class Watched(StreamingDiLoCo):
    """It notes when each update came, and whose work it had. `commit` says so only a step later."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.updates = []

    def apply(self, update):
        super().apply(update)
        if update.contributors and not self.skipped:
            self.updates.append((time.monotonic(), update.contributors))

    def first_counted(self, name, since_s, unseen_at_s):
        """A worker whose offer is deferred still sends zeros. So only an update counts that came
        after the last `commit` which had yet to name it."""
        later = [each for each in self.updates if each[0] > since_s]
        place = next(at for at, (s, names) in enumerate(later) if name in names and s > unseen_at_s)
        return {"syncs": place + 1, "at_s": later[place][0]}


def train(worker, job, model, optimizer, scheme):
    """Trains until the step that the driver names. Returns when each commit ended, and how long
    its optimizer took."""
    smallest = min((each for each in model.parameters() if each.requires_grad), key=torch.numel)
    commits, counted, last_step = [(time.monotonic(), 0.0)], False, math.inf
    first_batch_s, called_s = None, 0.0
    for _ in worker.batches(range(SAMPLES)):
        first_batch_s = first_batch_s or time.monotonic()
        # The loading of a batch counts as part of the step, up to a fifth of it.
        time.sleep(max(0.8 * job["step_s"], commits[-1][0] + job["step_s"] - time.monotonic()))
        smallest.sum().backward()
        unseen_at_s, called_s = called_s, time.monotonic()
        contributors = worker.commit().contributors
        commits.append((time.monotonic(), optimizer.took_s))
        if job["name"] in contributors and not (counted or job["rank"]):
            counted = True
            marks = {"first batch": first_batch_s, "first commit": commits[1][0]}
            first = scheme.first_counted(job["name"], commits[0][0], unseen_at_s)
            say(seen_s=commits[-1][0], timeline_s=marks, **first)
        while select.select([sys.stdin], [], [], 0)[0]:
            if (order := hear()) == "step":
                say(step=worker.step)
            else:
                last_step = order
        if worker.step >= last_step:
            break
    return commits


def found(scheme, job, config, model, noise):
    """All founders start from the same values, so none has to pull them."""
    noise.fill(model.parameters(), 0.02)
    for buffer in model.buffers():
        buffer.fill_(1)
    synced = (each for name, each in scheme.state.tensors.items() if "synced." in name)
    noise.fill((momentum for _, momentum in synced), 1e-4)
    torch.manual_seed(xxhash.xxh32_intdigest(job["name"].encode()))
    return scheme.join(config) if config.neighbors else scheme.found(config, size=job["founders"])


def digest_of(tensors):
    arrays = [each.detach().view(-1).view(torch.uint8).numpy() for each in tensors]
    with ThreadPoolExecutor(8) as pool:
        return xxhash.xxh3_128_hexdigest(b"".join(pool.map(_digest, arrays)))


def _digest(array):
    digest = xxhash.xxh3_128()
    digest.update(array)
    return digest.digest()


def main(job, marks):
    timeline = Timeline(marks)
    timeline.note("import adapter")
    torch.set_num_threads(job["threads"])
    torch.manual_seed(job["seed"])
    config, dtype = swarmfill.Config(**job["config"]), getattr(torch, job["dtype"])
    model, noise = build_model(job, dtype, "meta"), Noise(dtype)
    timeline.note("model")
    needed_bytes = sum(p.nbytes + 4 * p.numel() * p.requires_grad for p in model.parameters())
    if job["ranks"] > 1:
        shard(model, job)
    optimizer = Drift([each for each in model.parameters() if each.requires_grad], noise)
    timeline.note("optimizer")
    if job["start"] == "alone":
        say(ready_s=time.monotonic())
        return
    if job["start"] == "imported":
        say(needed_bytes=needed_bytes)
        hear()
        timeline = Timeline({})
    time.sleep(job["pause_s"])
    timeline.note("constructor")
    if job["checkpoint"] and not job["founders"]:
        path = Path(job["folder"], "state.safetensors")
        timeline.end(checkpoint.pull(config, path, on_progress=timeline.progressed)[0], {})
        hear()  # The driver reads its processor time, and then ends it.
    sampler = swarmfill.Sampler(SAMPLES, 8)
    scheme = Watched(model, optimizer, parts=job["parts"], bits=job["bits"], sampler=sampler)
    timeline.note("adapter")
    if job["founders"]:
        worker = found(scheme, job, config, model, noise)
        say()
    else:
        worker = scheme.join(config, on_progress=timeline.progressed)
        timeline.end(worker.report, worker.report.phases)
    with worker:
        commits = train(worker, job, model, optimizer, scheme)
    say(commits=commits, digest=digest_of(() if job["rank"] else scheme.state.tensors.values()))
