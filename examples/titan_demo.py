"""Trains torchtitan's mixture of experts on workers of several ranks, kills one, and replaces it.

Each worker is one torchrun of titan_train.py, with a mesh of its own. Exits 0 only if the survivors
end with the same bits, torchtitan loads those from the exported model, and the loss fell.
"""

import argparse
import contextlib
import hashlib
import os
import queue
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from demo_workers import say, start
from torch_demo import hold_address

from swarmfill.net.authority import throwaway_run

WORKERS = {
    "w0": (2, "experts in parallel", ["--expert=2"]),
    "w1": (2, "FSDP2", []),
    "w2": (2, "tensors and experts in parallel", ["--tensor=2", "--expert=2"]),
}
VICTIM, WITNESS, REPLACEMENT = WORKERS


def digest(weights):
    hashed = hashlib.sha256()
    for _, each in sorted(weights.items()):
        hashed.update((each.full_tensor() if hasattr(each, "placements") else each).numpy())
    return hashed.hexdigest()[:16]


def work():
    """One rank. Once it has imported its libraries, it waits to be told to start."""
    import titan_train
    import torch.distributed as dist
    import torch.distributed.checkpoint as dcp

    titan_train.add_options(parser := argparse.ArgumentParser())
    options, leads = parser.parse_args(sys.argv[2:]), os.environ["RANK"] == "0"
    say("ready", os.environ["RANK"], os.getpid())
    while not Path("start").exists():
        time.sleep(0.02)
    trainer = titan_train.trainer_of(options)
    metrics, swarm = trainer.metrics_processor, trainer.swarm

    def log(step, loss, *_, extra_metrics):
        if leads:
            worker, rate = swarm.worker, extra_metrics["lr/AdamW"]
            join_s = worker.report and worker.report.join_s
            say("step", step, worker.size, worker.samples_used, loss, rate, join_s)
        time.sleep(0.5 * (swarm.worker.size < 2))  # The data must last until the other has come.

    metrics.log, metrics.config.log_freq = log, 1
    trainer.train()
    weights = trainer.model_parts[0].state_dict()
    bits, exported = digest(weights), None
    if swarm.writes:
        for each in weights.values():
            each.zero_()
        dcp.load(weights, checkpoint_id=f"outputs/checkpoint/step-{trainer.step}")
        exported = digest(weights)
    say("done", dist.get_rank(), bits, exported, swarm.worker.tokens_used)
    while not Path("over").exists():  # Its end would break another rank's last collective.
        time.sleep(0.02)
    trainer.close()
    dist.destroy_process_group()


def launch(name, steps, folder, addresses, news, stack):
    ranks, _, layout = WORKERS[name]
    program = [Path(__file__).resolve(), "rank", f"--steps={steps}", *layout]
    settings = {
        "HF_HUB_OFFLINE": "1",
        "SWARMFILL_CREDENTIALS": str(folder),
        "SWARMFILL_LISTEN": addresses[name],
        "SWARMFILL_NEIGHBORS": ",".join(addresses[n] for n in WORKERS if n < name),
    }
    start(name, ranks, program, folder, news, stack, settings, cwd=folder)


def run(steps, folders, stack):
    """All the losses, and what each surviving rank has ended with."""
    addresses, news = {name: hold_address(stack) for name in WORKERS}, queue.SimpleQueue()
    (folders[VICTIM] / "found").write_text("new")
    for name in WORKERS:
        launch(name, steps, folders[name], addresses, news, stack)
    pids, ends, losses, heard, shown, killed = {}, {}, [], set(), 0, False
    while len(ends) < WORKERS[WITNESS][0] + WORKERS[REPLACEMENT][0]:
        name, said = news.get()
        match said:
            case "ready", rank, pid:
                pids[name, rank] = pid
                if len(pids) == sum(ranks for ranks, *_ in WORKERS.values()):
                    (folders[VICTIM] / "start").touch()
                    (folders[WITNESS] / "start").touch()
            case "step", step, size, samples, loss, rate, join_s:
                losses.append(loss)
                if join_s and name not in heard:
                    print(f"{name} joined in {join_s:.2f} s, and took step {step}.")
                heard.add(name)
                if name == WITNESS and step >= shown + steps // 10:
                    figures = f"{samples:4} samples  loss {loss:.3f}  rate {rate:.4f}"
                    print(f"  step {(shown := step):3}  {size} workers  {figures}")
                if name == WITNESS and not killed and step >= steps // 4:
                    print(f"Killing rank 1 of {VICTIM}. {REPLACEMENT} takes that worker's place.")
                    os.kill(pids[VICTIM, "1"], signal.SIGKILL)
                    (folders[REPLACEMENT] / "start").touch()
                    killed = True
            case "done", rank, *end:
                ends[name, rank] = end
            case ["ended"] if not (killed and name == VICTIM):
                sys.exit(f"{(folders[name] / 'errors').read_text()}FAILED: {name} stopped early.")
    for folder in folders.values():
        (folder / "over").touch()
    if REPLACEMENT not in heard:
        sys.exit(f"FAILED: {REPLACEMENT} took no step.")
    return losses, ends


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=120, help="as planned, for two workers")
    steps = parser.parse_args().steps
    sys.stdout.reconfigure(line_buffering=True)
    *first, spare = (f"{name} ({ranks} ranks, {how})" for name, (ranks, how, _) in WORKERS.items())
    print(f"Training on {' and '.join(first)}. The spare is {spare}.")
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        losses, ends = run(steps, throwaway_run(Path(scratch, "run"), list(WORKERS)), stack)
    for (name, rank), (bits, exported, tokens) in sorted(ends.items()):
        loaded = f", and torchtitan has loaded {exported} from its export" if exported else ""
        print(f"{name} rank {rank}: {tokens:,} tokens, digest {bits}{loaded}")
    exports = {exported for _, exported, _ in ends.values() if exported}
    if len(exports) != 1 or exports != {bits for bits, *_ in ends.values()}:
        sys.exit("FAILED: the ranks, or the exported model, differ.")
    first_loss, last_loss = losses[0], statistics.mean(losses[-10:])
    if not last_loss < 0.75 * first_loss:
        sys.exit(f"FAILED: the loss went only from {first_loss:.3f} to {last_loss:.3f}.")
    print(f"OK: all are bit-equal, and the loss fell from {first_loss:.3f} to {last_loss:.3f}.")


if __name__ == "__main__":
    work() if sys.argv[1:2] == ["rank"] else main()
