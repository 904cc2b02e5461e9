"""One worker of the real job. It uses only the public API, so that any release can run it.

The model has the shapes of Llama. The trainer stands for a GPU: it sleeps through most of each
step, and its optimizer moves a hundredth of the weights. The weights and the outer momentum are
normal noise, which packs as those of a run under way do.
"""

import itertools
import json
import os
import resource
import select
import sys
import time

import torch
import xxhash

import swarmfill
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
    def __init__(self, parameters, noise):
        super().__init__(parameters, {})
        self._noise, self._turns = noise, itertools.cycle(range(100))

    def step(self, closure=None):
        every = pieces(self.param_groups[0]["params"])
        for piece in itertools.islice(every, next(self._turns), None, 100):
            piece.add_(self._noise.like(piece), alpha=3e-4)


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


def say(**facts):
    print(json.dumps(facts), flush=True)


def train(worker, job, model):
    """Trains until the step that the driver names, and returns the time of each commit."""
    smallest = min((each for each in model if each.requires_grad), key=torch.numel)
    commits_s, counted, last_step = [time.monotonic()], False, None
    for _ in worker.batches(range(SAMPLES)):
        # The stand-in optimizer runs on the CPU, so it gets the last fifth of the step.
        time.sleep(max(0.8 * job["step_s"], commits_s[-1] + job["step_s"] - time.monotonic()))
        smallest.sum().backward()
        contributors = worker.commit().contributors
        commits_s.append(time.monotonic())
        if job["name"] in contributors and not counted:
            counted = True
            say(step=worker.step, at_s=commits_s[-1])
        if last_step is None and select.select([sys.stdin], [], [], 0)[0]:
            last_step = json.loads(input())
        if last_step is not None and worker.step >= last_step:
            break
    return commits_s


def main(job):
    torch.set_num_threads(job["threads"])
    config, dtype = swarmfill.Config(**job["config"]), getattr(torch, job["dtype"])
    model, noise = build_model(job, dtype, "meta" if config.neighbors else "cpu"), Noise(dtype)
    if job["ranks"] > 1:
        shard(model, job)
    optimizer = Drift([each for each in model if each.requires_grad], noise)
    say()
    while json.loads(input()) == "prepare":
        swarmfill.prepare(config)

    called_s, sampler = time.monotonic(), swarmfill.Sampler(SAMPLES, 8)
    scheme = StreamingDiLoCo(
        model, optimizer, parts=job["parts"], bits=job["bits"], sampler=sampler
    )
    times = {"called_s": called_s, "built_s": time.monotonic()}
    if not config.neighbors:
        noise.fill(model, 0.02)
        synced = (each for name, each in scheme.state.tensors.items() if "synced." in name)
        noise.fill((momentum for _, momentum in synced), 1e-4)
    with scheme.join(config) if config.neighbors else scheme.found(config) as worker:
        names = ("state_bytes", "wire_bytes", "phases") if worker.report else ()
        report = {name: getattr(worker.report, name) for name in names}
        say(returned_s=time.monotonic(), **times, **report)
        commits_s = train(worker, job, model)

    digest = xxhash.xxh3_128()
    for tensor in () if job["rank"] else scheme.state.tensors.values():
        digest.update(tensor.detach().view(-1).view(torch.uint8).numpy())
    peak_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    say(commits_s=commits_s, digest=digest.hexdigest(), peak_bytes=peak_bytes)


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
