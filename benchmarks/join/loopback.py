"""The transfer layer by itself on loopback: donors in processes of their own, one joiner.

    python benchmarks/join/loopback.py --gb 3
    python benchmarks/join/loopback.py --gb 0.3 --shards 0 1 100 200000      # 0: as Swarmfill picks
    python benchmarks/join/loopback.py --gb 3 --donors 5 --budget 0.25 --kill

Every run freezes a new step, and every byte is compared afterwards.
"""

from __future__ import annotations

import argparse
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import psutil

from swarmfill import _native, transfer
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree


def tree_of(words: np.ndarray, tensors: int) -> Tree:
    return Tree({f"t{at}": part for at, part in enumerate(np.array_split(words, tensors))})


def in_parts(work: Callable[..., object], *arrays: np.ndarray) -> list[object]:
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(work, *(np.array_split(array, 512) for array in arrays)))


def donate(
    pipe: Connection, credentials: Path, words: np.ndarray, options: argparse.Namespace
) -> None:
    """The donors share the parent's pages, so that several of 24 GB fit one machine."""
    budget_bytes = int(options.budget * words.nbytes) if options.budget else None
    state = tree_of(words, options.tensors)
    with transfer.Server(credentials, "127.0.0.1:0", budget_bytes=budget_bytes) as server:
        while (step := pipe.recv()) is not None:
            began = time.perf_counter()
            with server.changing():
                pause_s = time.perf_counter() - began
            server.publish(step, state)
            pipe.send((server.address, pause_s))


class Donors:
    def __init__(self, folders: list[Path], words: np.ndarray, options: argparse.Namespace) -> None:
        self.live: list[tuple[multiprocessing.Process, Connection]] = []
        self.step = 0
        for folder in folders:
            ours, theirs = multiprocessing.Pipe()
            process = multiprocessing.get_context("fork").Process(
                target=donate, args=(theirs, folder, words, options), daemon=True
            )
            process.start()
            self.live.append((process, ours))
        for _ in range(3):
            self.addresses, _ = self.advance()
        time.sleep(1 + words.nbytes * (options.budget or 1) / 1e9)  # The slots are being mapped.

    def advance(self) -> tuple[list[str], float]:
        """Publishes the next step. Returns the addresses, and the longest wait for a freeze."""
        self.step += 1
        for _, pipe in self.live:
            pipe.send(self.step)
        addresses, pauses_s = zip(*(pipe.recv() for _, pipe in self.live), strict=True)
        return list(addresses), max(pauses_s)


def cpu_s(donors: Donors) -> np.ndarray:
    """What the joiner has used so far, and what the living donors have."""
    theirs = [psutil.Process(process.pid).cpu_times() for process, _ in donors.live]
    return np.array([time.process_time(), sum(each.user + each.system for each in theirs)])


def run_once(
    donors: Donors, credentials: Credentials, state: Tree, shards: int, options: argparse.Namespace
) -> tuple[float, float, str]:
    """Seconds, core-seconds for each GB at both ends together, and a note."""
    addresses, _ = donors.advance()
    ended, pause_s = [], []

    def on_progress(progress: transfer.Progress) -> None:
        late = progress.verified_bytes > 0.3 * progress.total_bytes
        if progress.verified_bytes == progress.total_bytes:
            ended.append(time.perf_counter())
        elif options.pause and not pause_s:
            pause_s.append(donors.advance()[1])
        elif options.kill and len(donors.live) == options.donors and late:
            donors.live.pop()[0].kill()

    cpu_before_s, began = cpu_s(donors), time.perf_counter()
    pulled = transfer.pull(
        state, credentials, addresses, shards=shards or None, on_progress=on_progress
    )
    waste = pulled.wasted_bytes / pulled.state_bytes
    costs = (cpu_s(donors) - cpu_before_s) / options.gb
    note = f"waste {waste:.1%}, {pulled.retries} retries"
    note += "".join(f", pause {each * 1e3:.0f} ms" for each in pause_s)
    if not options.kill:
        note += ", core-s/GB: joiner {:.2f}, donors {:.2f}".format(*costs)
    return ended[0] - began, costs.sum(), note


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--gb", type=float, default=3)
    parser.add_argument("--donors", type=int, default=1)
    parser.add_argument("--tensors", type=int, default=600)
    parser.add_argument("--shards", type=int, nargs="+", default=[0])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--budget", type=float, help="for snapshots, as a share of the state")
    parser.add_argument("--pause", action="store_true", help="donors step as the pull begins")
    parser.add_argument("--kill", action="store_true", help="a donor dies at 30%% of the first run")
    options = parser.parse_args()

    words = np.empty(int(options.gb * 1e9) // 4, np.float32)
    in_parts(
        lambda part: np.random.default_rng().standard_normal(dtype=part.dtype, out=part), words
    )
    with tempfile.TemporaryDirectory() as folder:
        names = ["joiner", *(f"donor{at}" for at in range(options.donors))]
        joiner, *others = throwaway_run(Path(folder) / "run", names).values()
        donors, credentials = Donors(others, words, options), Credentials.load(joiner)
        ours = np.empty_like(words)
        state, times_s = tree_of(ours, options.tensors), {shards: [] for shards in options.shards}
        costs = {shards: [] for shards in options.shards}
        for _ in range(options.repeats):
            for shards in options.shards:
                in_parts(lambda part: part.fill(0), ours)
                took_s, cost, note = run_once(donors, credentials, state, shards, options)
                if not all(in_parts(np.array_equal, ours.view(np.int32), words.view(np.int32))):
                    raise SystemExit("The bytes differ.")
                times_s[shards].append(took_s)
                costs[shards].append(cost)
                print(f"shards {shards or 'auto'}: {took_s:.3f} s, {note}", flush=True)
        for process, _ in donors.live:
            process.kill()
    print(f"OpenSSL {_native.OPENSSL_VERSION}")
    for shards, each in times_s.items():
        median_s = statistics.median(each)
        cost = "" if options.kill else f"{statistics.median(costs[shards]):.2f} core-s/GB, "
        print(
            f"shards {shards or 'auto'}: {options.gb / median_s:.1f} GB/s, {cost}"
            f"best {min(each):.3f}, worst {max(each):.3f}, median_s {median_s:.3f}"
        )


if __name__ == "__main__":
    main()
