"""What a pull of one whole step costs its donors: real workers, on loopback.

    python benchmarks/join/one_step.py --joiners 11 --member-cores 2 --busy \\
        --step-ms 50 --gap-ms 150
    python benchmarks/join/one_step.py --gb 3 --members 10 --parts 60 --checkpoint --share

Without `--checkpoint` the joiners of a state with no parts pull one step, as `swarmfill pull` does.
"""

from __future__ import annotations

import argparse
import dataclasses
import multiprocessing
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path

import numpy as np
import psutil

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run

FORK = multiprocessing.get_context("fork")


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


def train(
    config: swarmfill.Config,
    options: argparse.Namespace,
    cores: list[int],
    go: Event,
    figures,
    words,
) -> None:
    """Keeps `figures` at its step, its longest pause, its join's seconds and its retries."""
    os.sched_setaffinity(0, cores)
    words = np.ones(int(options.gb * 1e9) // 4, np.float32) if words is None else words
    state = {f"t{at}": each for at, each in enumerate(np.array_split(words, options.parts or 1))}
    parts = {name: [name] for name in state} if options.parts else None

    def apply(update: swarmfill.Update) -> None:
        for name in update.scope or ([] if parts else state):
            state[name][:256] += update.mean

    def compute(until: float) -> None:
        while time.monotonic() < until:
            np.sin(words[: 1 << 20])

    threads = ThreadPoolExecutor(len(cores))
    if options.share:  # Saves moving the state to each of them.
        config = dataclasses.replace(config, reuse_state=bool(config.neighbors))
    go.wait()
    enter = swarmfill.join if config.neighbors else swarmfill.found
    with enter(state, apply, config, parts=parts) as worker:
        if report := worker.report:
            figures[2:] = report.join_s, report.retries
        while True:
            figures[:2] = worker.step, worker.statistics().max_pause_s
            until = time.monotonic() + options.step_ms / 1e3
            if options.busy and not config.neighbors:
                list(threads.map(compute, [until] * len(cores)))
            time.sleep(max(0, until - time.monotonic()))
            worker.commit(np.ones(256, np.float32))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--gb", type=float, default=0.3)
    parser.add_argument("--members", type=int, default=1)
    parser.add_argument("--joiners", type=int, default=0)
    parser.add_argument("--parts", type=int, default=0)
    parser.add_argument("--checkpoint", action="store_true")
    parser.add_argument("--budget", type=float, help="as a share of the state")
    parser.add_argument("--member-cores", type=int, help="the joiners get the others")
    parser.add_argument(
        "--share", action="store_true", help="workers inherit the same pages, so that more fit"
    )
    parser.add_argument("--busy", action="store_true", help="the founder computes on all its cores")
    parser.add_argument("--gap-ms", type=float, default=0, help="between the joiners' starts")
    parser.add_argument("--step-ms", type=float, default=400)
    parser.add_argument("--wait-s", type=float, default=0, help="after the last member's start")
    options = parser.parse_args()

    cores, split = sorted(os.sched_getaffinity(0)), options.member_cores
    budget_bytes = int(options.budget * options.gb * 1e9) if options.budget else None
    count = options.members + options.joiners
    addresses = [free_address() for _ in range(count)]
    figures = [FORK.RawArray("d", [-1, 0, 0, 0]) for _ in range(count)]
    starts, processes = [FORK.Event() for _ in range(count)], []
    words = np.ones(int(options.gb * 1e9) // 4, np.float32) if options.share else None
    with tempfile.TemporaryDirectory() as folder:
        *keys, operator = throwaway_run(
            Path(folder) / "run", [f"w{at}" for at in range(count + 1)]
        ).values()
        for at in range(count):
            config = swarmfill.Config(
                credentials=keys[at],
                listen=addresses[at],
                neighbors=addresses[: min(at, options.members)],
                snapshot_budget_bytes=budget_bytes,
            )
            own = cores[:split] if at < options.members else cores[split:]
            arguments = config, options, own, starts[at], figures[at], words
            processes.append(FORK.Process(target=train, args=arguments, daemon=True))
            processes[-1].start()

        def enter(group: range) -> None:
            for at in group:
                starts[at].set()
                time.sleep(options.gap_ms / 1e3 * (at >= options.members))
            while any(figures[at][0] < 0 and processes[at].is_alive() for at in group):
                time.sleep(0.005)

        def memory_mb() -> float:
            """The largest of any member's trainer, which maps all that its sidecar shares."""
            members = processes[: options.members]
            return max(psutil.Process(each.pid).memory_info().rss for each in members) / 1e6

        time.sleep(1 + options.gb * count / 4)  # They are filling their arrays.
        for at in range(options.members):
            enter(range(at, at + 1))
        time.sleep(options.wait_s)
        before_s, began = [each[1] for each in figures], time.monotonic()
        if options.checkpoint:
            config = swarmfill.Config(credentials=operator, neighbors=addresses[: options.members])
            held_mb = [memory_mb()]
            pulled, _ = checkpoint.pull(
                config, Path(folder) / "step", on_progress=lambda _: held_mb.append(memory_mb())
            )
            print(f"pulled in {time.monotonic() - began:.2f} s, {pulled.retries} retries")
        enter(range(options.members, count))
        time.sleep(2.5)
        if options.checkpoint:
            sizes = held_mb[0], max(held_mb), memory_mb()
            print(
                "a trainer's memory, MB: {:.0f} before, {:.0f} during, {:.0f} after".format(*sizes)
            )
        pauses = zip(before_s[: options.members], figures, strict=False)
        print("longest pause, ms:", *(f"{a * 1e3:.0f}>{b[1] * 1e3:.0f}" for a, b in pauses))
        if joins := [each for each in figures[options.members :] if each[0] >= 0]:
            print(f"{len(joins)} got in, s:", *(f"{each[2]:.1f}" for each in joins))
            print(f"retries: {sum(each[3] for each in joins):.0f}")
        for process in processes:
            process.kill()


if __name__ == "__main__":
    main()
