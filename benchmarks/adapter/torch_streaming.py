"""A model with the shape of Llama syncs by streaming DiLoCo, and a second worker joins meanwhile.

Both are on this machine, over loopback. The weights are random, in bfloat16, and the joiner's model
is built on the meta device. On the CPU there is no forward pass: the inner optimizer has no state,
and makes up a gradient for a few rows at a time. `--size 7b` then needs about 95 GB. With
`--device cuda` both train on one GPU, with AdamW on random tokens.
"""

import argparse
import itertools
import multiprocessing
import resource
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import xxhash

import swarmfill
from swarmfill.net.authority import throwaway_run

SHAPES = {  # Width, feed-forward width and layers.
    "100m": (768, 2048, 8),
    "1b": (2048, 5504, 18),
    "7b": (4096, 11008, 32),
}
NOISE_VALUES = 1 << 22


def build(options, founder):
    import torch
    from transformers import LlamaConfig, LlamaForCausalLM

    from swarmfill.torch import StreamingDiLoCo

    torch.set_num_threads(options.threads)
    width, inner, layers = SHAPES[options.size]
    config = LlamaConfig(
        hidden_size=width,
        intermediate_size=inner,
        num_hidden_layers=layers,
        num_attention_heads=width // 128,
    )
    noise = torch.randn(2 * NOISE_VALUES, device=options.device).bfloat16()

    def add_noise(param, scale):
        for piece in param.detach().view(-1).split(NOISE_VALUES):
            start = int(torch.randint(NOISE_VALUES, ()))
            piece.add_(noise[start : start + len(piece)], alpha=scale)

    class StandIn(torch.optim.Optimizer):
        def step(self):
            for param in self.param_groups[0]["params"]:
                add_noise(param, 3e-4)

    imported = time.monotonic()
    with torch.device("meta"):
        model = LlamaForCausalLM(config).bfloat16()
    built = time.monotonic()
    real = options.device != "cpu"
    params = list(model.parameters())
    optimizer = torch.optim.AdamW(params, 1e-5, fused=True) if real else StandIn(params, {})
    replica = StreamingDiLoCo(model, optimizer, bits=options.bits, device=options.device)
    times = {"imported": imported, "model built": built, "adapter built": time.monotonic()}
    if founder:
        for param in model.parameters():
            add_noise(param, 0.02)
        rotary = model.model.rotary_emb
        for name, buffer in type(rotary)(config).named_buffers():
            rotary.get_buffer(name).copy_(buffer)

    def loss():
        if not real:
            return model.model.norm.weight.sum()
        tokens = torch.randint(config.vocab_size, (1, options.tokens), device=options.device)
        return model(tokens, labels=tokens).loss

    return model, replica, loss, times


def train(options, founder, folder, address, total, pipe):
    began = time.monotonic()
    config = swarmfill.Config(credentials=folder, listen="127.0.0.1:0", neighbors=address)
    swarmfill.prepare(config)
    model, replica, loss, times = build(options, founder)
    process = psutil.Process()
    built_bytes = process.memory_info().rss
    times["called"], commits = time.monotonic(), []
    with replica.found(config) if founder else replica.join(config) as worker:
        times["returned"] = time.monotonic()
        while worker.step < total.value:
            loss().backward()
            commit = worker.commit()
            commits.append((time.monotonic(), commit))
            if founder and len(commits) == options.steps:
                pipe.send(worker.address)
            if worker.core.name in commit.contributors and "counted" not in times:
                times["counted"] = time.monotonic()
                if not founder:
                    total.value = worker.step + 10 + options.steps
        sidecar_bytes = sum(child.memory_info().rss for child in process.children())
        report, pause_s = worker.report, worker.statistics().max_pause_s
    capture, digest = replica.state.capture(), xxhash.xxh3_128()
    for buffer in [capture.describe().values, *capture.buffers()]:
        digest.update(buffer)
    pipe.send(
        {
            "times": {"began": began, **times},
            "commits": commits,
            "report": report,
            "pause_s": pause_s,
            "values": sum(param.numel() for param in model.parameters()),
            "rotary": model.model.rotary_emb.inv_freq.tolist(),
            "digest": digest.hexdigest(),
            "built_bytes": built_bytes,
            "peak_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10,
            "sidecar_bytes": sidecar_bytes,
        }
    )


def show(donor, joiner):
    times, report = joiner["times"], joiner["report"]

    def span(first, last):
        return f"{times[last] - times[first]:.2f} s"

    def steps(first, last):
        ends = [at for at, _ in donor["commits"]]
        found = [b - a for a, b in itertools.pairwise(ends) if first < b and a < last]
        return f"median {statistics.median(found):.2f} s, longest {max(found):.2f} s"

    rows = {
        "parameters": f"{joiner['values']:,}",
        "replicated state": f"{report.state_bytes / 1e9:.2f} GB in {report.parts} parts",
        "imports": span("began", "imported"),
        "model on meta": span("imported", "model built"),
        "adapter": f"{span('model built', 'adapter built')}, "
        f"with {joiner['built_bytes'] / 1e9:.2f} GB resident",
        "join()": span("called", "returned"),
        "  the core's join": f"{report.join_s:.2f} s, of which transfer {report.transfer_s:.2f} s",
        "from there until its work counted": span("returned", "counted"),
        "its steps that were dropped": sum(not commit.used for _, commit in joiner["commits"]),
        "donor's steps before": steps(0, times["called"]),
        "  during the join": steps(times["called"], times["counted"]),
        "  after": steps(times["counted"], float("inf")),
        "donor's pause": f"{donor['pause_s']:.3f} s",
        **{
            f"{name}'s peak memory": f"{each['peak_bytes'] / 1e9:.1f} GB, "
            f"and {each['sidecar_bytes'] / 1e9:.1f} GB in its sidecar at the end"
            for name, each in {"donor": donor, "joiner": joiner}.items()
        },
    }
    for name, value in rows.items():
        print(f"{name:36}{value}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SHAPES, default="1b")
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu")
    parser.add_argument("--tokens", type=int, default=1024, help="in a step on a GPU")
    parser.add_argument("--bits", type=int, default=4)
    parser.add_argument("--threads", type=int, default=4, help="for each worker")
    parser.add_argument("--steps", type=int, default=10, help="before the join, and after it")
    options = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    total = context.Value("q", 1 << 60)
    with tempfile.TemporaryDirectory() as folder:
        keys = throwaway_run(Path(folder), ["donor", "joiner"])

        def start(name, neighbors):
            ours, theirs = context.Pipe()
            arguments = options, not neighbors, keys[name], neighbors, total, theirs
            context.Process(target=train, args=arguments, daemon=True).start()
            theirs.close()
            return ours

        donor = start("donor", [])
        joiner = start("joiner", [donor.recv()])
        second, first = joiner.recv(), donor.recv()
    show(first, second)
    if any(first[key] != second[key] for key in ("digest", "rotary")):
        raise SystemExit("The two workers' replicated states differ.")
    print("The two workers' replicated states are bit-equal.")


if __name__ == "__main__":
    main()
