"""Times a replacement from its process's start to its first counted gradient, on a real model.

The founder loads pretrained weights and trains them with AdamW. Each replacement is the manual's
main example: it calls `prepare`, builds the model on the meta device, and joins over loopback. The
bound is its imports, its join and two ordinary steps. Exits 1 if a gradient of its was dropped.
The default model's state is 4.3 GB under `Replica`, and the two workers need about 30 GB.
"""

import argparse
import itertools
import multiprocessing
import statistics
import tempfile
import time
from pathlib import Path

import swarmfill
from swarmfill.net.authority import throwaway_run

SCHEMES = {"replica": "Replica", "streaming": "StreamingDiLoCo"}
WARM_STEPS, LATER_STEPS = 3, 5


def train(options, scheme, folder, neighbors, pipe):
    config = swarmfill.Config(credentials=folder, listen="127.0.0.1:0", neighbors=neighbors)
    swarmfill.prepare(config)
    import torch
    import transformers

    from swarmfill import torch as adapter

    transformers.logging.disable_progress_bar()
    torch.set_num_threads(options.threads)
    settings = transformers.AutoConfig.from_pretrained(options.model, dtype=torch.float32)
    kind = getattr(transformers, settings.architectures[0])
    torch.optim.AdamW([torch.zeros(1)])  # The first optimizer imports PyTorch's compiler.
    times = {"imported": time.monotonic()}
    if neighbors:
        with torch.device("meta"):
            model = kind(settings)
    else:
        model = kind.from_pretrained(options.model, dtype=torch.float32).train()
    replica = getattr(adapter, SCHEMES[scheme])(model, torch.optim.AdamW(model.parameters(), 1e-5))
    times["built"], ends, dropped = time.monotonic(), [], 0
    apply = replica.apply

    def timed_apply(update):
        """Under streaming, `commit` would tell of it only a step later."""
        apply(update)
        if "joined" in times and "joiner" in update.contributors:
            times.setdefault("counted", time.monotonic())

    replica.apply = timed_apply
    with replica.join(config) if neighbors else replica.found(config) as worker:
        times["joined"] = time.monotonic()
        if not options.rehearse:
            worker.ready()
        times["ready"] = time.monotonic()
        while not pipe.poll() and not (neighbors and len(ends) > LATER_STEPS):
            dice = torch.Generator().manual_seed(worker.step * 1000 + worker.rank)
            tokens = torch.randint(settings.vocab_size, (options.batch, 128), generator=dice)
            loss = model(tokens, labels=tokens).loss
            loss.backward()
            dropped += not worker.commit(loss).used
            if "counted" in times or not neighbors:
                ends.append(time.monotonic())
            if not neighbors and len(ends) == WARM_STEPS:
                pipe.send(worker.address)
        pipe.send((times, ends, dropped, worker.report))


def measure(options, scheme, keys):
    """Whether no gradient was dropped."""
    context = multiprocessing.get_context("spawn")

    def start(name, neighbors):
        ours, theirs = context.Pipe()
        process = context.Process(
            target=train, args=(options, scheme, keys[name], neighbors, theirs), daemon=True
        )
        process.start()
        theirs.close()
        return ours, process

    founder, founding = start("founder", [])
    address, joins = founder.recv(), []
    for _ in range(options.repeats):
        began, (joiner, joining) = time.monotonic(), start("joiner", [address])
        joins.append((began, *joiner.recv()))
        joining.join()
    founder.send("stop")
    _, founders_ends, _, _ = founder.recv()
    founding.join()
    print(f"{scheme}, {joins[0][-1].state_bytes / 1e9:.1f} GB of state:")
    for began, times, ends, dropped, _ in joins:
        counted = times["counted"]
        imports_s, join_s = times["imported"] - began, times["joined"] - times["built"]
        step_s = statistics.median(b - a for a, b in itertools.pairwise(ends))
        bound_s = imports_s + join_s + 2 * step_s
        steps = itertools.pairwise(founders_ends)
        longest_s = max(b - a for a, b in steps if b > times["built"] and a < counted)
        print(
            f"  counted after {counted - began:.1f} s, against {bound_s:.1f}:"
            f" imports {imports_s:.1f}, building {times['built'] - times['imported']:.2f},"
            f" join {join_s:.1f}, rank {times['ready'] - times['joined']:.1f}, first gradient"
            f" {counted - times['ready']:.1f}. A step takes {step_s:.2f} s, and the founder's took"
            f" up to {longest_s:.1f} meanwhile. Dropped: {dropped}."
        )
    return not any(dropped for *_, dropped, _ in joins)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-360M-Instruct")
    parser.add_argument("--schemes", nargs="+", choices=SCHEMES, default=list(SCHEMES))
    parser.add_argument("--batch", type=int, default=4, help="sequences of 128 tokens")
    parser.add_argument("--threads", type=int, default=8, help="for each worker")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rehearse", action="store_true", help="leave out `worker.ready()`")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        keys = throwaway_run(Path(folder), ["founder", "joiner"])
        sound = [measure(options, scheme, keys) for scheme in options.schemes]
    raise SystemExit(not all(sound))


if __name__ == "__main__":
    main()
