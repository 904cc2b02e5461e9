"""Trains on workers of unequal rank counts, kills one rank, and joins a replacement.

Each worker is one torchrun. Exits 0 only if every rank ends with the same bits and the loss fell.
"""

import argparse
import contextlib
import hashlib
import os
import queue
import signal
import sys
import tempfile
import time
from pathlib import Path

import sharded_train
import torch
import torch.distributed as dist
from demo_workers import say, start
from torch.distributed.tensor import DTensor
from torch_demo import hold_address

import swarmfill
from swarmfill.net.authority import throwaway_run

WORKERS = {"w0": (4, "FSDP2"), "w1": (2, "FSDP2"), "w2": (2, "DDP"), "w3": (3, "FSDP2")}
VICTIM, WITNESS, REPLACEMENT = "w0", "w1", "w3"


def work(options):
    """One rank. It builds its model, and then waits to be told its neighbors."""
    folder, listen = Path(options.rank_of[0]), options.rank_of[1]
    dist.init_process_group("gloo")
    job, orders = sharded_train.Job(options, founds=folder.name == VICTIM), folder / "neighbors"
    say("ready", dist.get_rank(), os.getpid())
    while not orders.exists():
        time.sleep(0.02)
    neighbors = orders.read_text().split()
    config = swarmfill.Config(credentials=folder, listen=listen, neighbors=neighbors)
    for worker, commit in job.train(config, size=len(WORKERS) - 1):
        if commit and not dist.get_rank():
            say("step", worker.step, worker.size, worker.loss, commit.contributors)
        elif not commit and (report := worker.report) and not dist.get_rank():
            say("joined", report.join_s, report.state_bytes, list(report.bytes_by_source))
        elif not commit and not worker.report:
            say("founded", evaluate(job))
    model = getattr(job.model, "module", job.model)
    if options.streaming:
        model.load_state_dict(job.replica.synced(), strict=False)
    hashed = hashlib.sha256()
    for param in model.parameters():
        whole = param.full_tensor() if isinstance(param, DTensor) else param
        hashed.update(whole.detach().numpy())
    say("done", dist.get_rank(), worker.step, hashed.hexdigest()[:16], evaluate(job))
    while not (folder / "over").exists():  # Its end would break another rank's last collective.
        time.sleep(0.02)
    dist.destroy_process_group()


@torch.no_grad()
def evaluate(job):
    return job.loss(job.windows[:: len(job.windows) // 128]).item()


def launch(name, options, folder, listen, news, stack):
    ranks, kind = WORKERS[name]
    program = [__file__, "--rank-of", folder, listen, f"--steps={options.steps}"]
    program += ["--streaming"] * options.streaming + ["--ddp"] * (kind == "DDP")
    start(name, ranks, program, folder, news, stack)


def send(folder, neighbors):
    (draft := folder / "draft").write_text(" ".join(neighbors))
    draft.rename(folder / "neighbors")


def run(options, folders, stack):
    """The loss at the start, and each surviving rank's last step, digest and loss."""
    addresses, news = [hold_address(stack) for _ in WORKERS], queue.SimpleQueue()
    for name, address in zip(WORKERS, addresses, strict=True):
        launch(name, options, folders[name], address, news, stack)
    pids, ends, counted, shown, killed, gone = {}, {}, set(), 0, False, False
    everyone = sum(ranks for ranks, _ in WORKERS.values())
    while len(ends) < everyone - WORKERS[VICTIM][0] or not gone:
        name, said = news.get()
        match said:
            case "ready", rank, pid:
                pids[name, rank] = pid
                for each in list(WORKERS)[:-1] if len(pids) == everyone else ():
                    send(folders[each], [] if each == VICTIM else addresses[:1])
            case "founded", first_loss:
                pass
            case "step", step, size, loss, contributors if name == WITNESS:
                counted.update(contributors)
                if step >= shown + options.steps // 10:
                    print(f"  step {(shown := step):4}  {size} workers  loss {loss:.3f}")
                if not killed and step >= options.steps // 4:
                    print(f"Killing rank 2 of {VICTIM}. {REPLACEMENT} takes that worker's place.")
                    os.kill(pids[VICTIM, 2], signal.SIGKILL)
                    send(folders[REPLACEMENT], addresses[:-1])
                    killed = True
            case "joined", join_s, state_bytes, sources if name == REPLACEMENT:
                print(f"{name} joined in {join_s:.2f} s: {state_bytes / 1e6:.1f} MB from", *sources)
            case "done", rank, *end:
                ends[name, rank] = tuple(end)
            case ["ended"] if killed and name == VICTIM:
                print(f"All of {name}'s ranks have ended.")
                gone = True
            case ["ended"]:
                sys.exit(f"{(folders[name] / 'errors').read_text()}FAILED: {name} stopped early.")
    for folder in folders.values():
        (folder / "over").touch()
    if REPLACEMENT not in counted:
        sys.exit(f"FAILED: no gradient of {REPLACEMENT} counted.")
    return first_loss, ends


def main(options):
    sys.stdout.reconfigure(line_buffering=True)
    workers = (f"{name} ({ranks} ranks, {kind})" for name, (ranks, kind) in WORKERS.items())
    *first, spare = workers
    scheme = "StreamingDiLoCo" if options.streaming else "Replica"
    print(f"Training with {scheme} on {', '.join(first)}. The spare is {spare}.")
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        first_loss, ends = run(options, throwaway_run(Path(scratch, "run"), list(WORKERS)), stack)
    for (name, rank), (step, bits, loss) in sorted(ends.items()):
        print(
            f"{name} rank {rank}: step {step}, digest {bits}, loss {first_loss:.3f} -> {loss:.3f}"
        )
    if len({end[:2] for end in ends.values()}) != 1:
        sys.exit("FAILED: the ranks differ.")
    if not all(loss < 0.9 * first_loss for *_, loss in ends.values()):
        sys.exit("FAILED: the loss did not fall by a tenth.")
    print("OK: all ranks of all workers are bit-equal, and the loss fell.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    sharded_train.add_options(parser)
    parser.add_argument("--rank-of", nargs=2, help=argparse.SUPPRESS)
    parser.add_argument("--ddp", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.steps < 40 or options.steps % 10:
        parser.error("--steps must be a multiple of 10, and at least 40")
    work(options) if options.rank_of else main(options)
