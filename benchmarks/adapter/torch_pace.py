"""What a replacement, a hung trainer and a slow one cost a group under either kind of DiLoCo.

Three workers share this process and talk over loopback. The model is tiny, and a step is a sleep.
"""

import argparse
import functools
import gc
import itertools
import random
import statistics
import tempfile
import threading
import time
from pathlib import Path

import torch

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.torch import DiLoCo, StreamingDiLoCo


class Trainer:
    def __init__(self, options):
        self.model = torch.nn.Linear(64, 64)
        optimizer = torch.optim.SGD(self.model.parameters(), lr=1e-4)
        scheme = (
            DiLoCo if options.plain else functools.partial(StreamingDiLoCo, parts=options.parts)
        )
        self.replica = scheme(self.model, optimizer, inner_steps=options.inner_steps)
        self.step_s, self.pause_s = options.step_s, 0.0
        self.commits, self.commits_s, self._stop = [], {}, threading.Event()

    def start(self, worker):
        self._thread = threading.Thread(target=self._train, args=(worker,), daemon=True)
        self._thread.start()
        return worker

    def stop(self):
        self._stop.set()
        self._thread.join()

    def _train(self, worker):
        with worker:
            while not self._stop.wait(self.step_s * random.uniform(0.97, 1.03) + self.pause_s):
                self.model(torch.ones(64)).sum().backward()
                began, commit = time.monotonic(), worker.commit()
                self.commits.append((time.monotonic(), commit))
                self.commits_s[began] = time.monotonic() - began

    def lost_s(self, began):
        """All the time that it has spent in `commit`."""
        return sum(took_s for at, took_s in self.commits_s.copy().items() if at > began)

    def syncs(self, began):
        return [(at, c.contributors) for at, c in self.commits if at > began and c.contributors]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--step-s", type=float, default=0.4)
    parser.add_argument("--inner-steps", type=int, default=100)
    parser.add_argument("--plain", action="store_true", help="DiLoCo, in which a round is one sync")
    parser.add_argument("--parts", type=int)
    parser.add_argument("--repeats", type=int, default=10, help="of each kind of replacement")
    options = parser.parse_args()
    torch.set_num_threads(1)
    parts = 1 if options.plain else options.parts or options.inner_steps
    period_s = options.step_s * options.inner_steps / parts
    spell_s = max(10, 3 * period_s)
    with tempfile.TemporaryDirectory() as folder:
        keys = throwaway_run(Path(folder), ["a", "b", "c", "new"])
        neighbors = []

        def config(name):
            return swarmfill.Config(
                credentials=keys[name], listen="127.0.0.1:0", neighbors=neighbors
            )

        first, second, third = trainers = [Trainer(options) for _ in range(3)]
        gc.freeze()  # A worker that leaves collects garbage, which would stop every thread here.
        neighbors.append(first.start(first.replica.found(config("a"))).address)
        second.start(second.replica.join(config("b")))
        third.start(third.replica.join(config("c")))
        time.sleep(3 + 2 * period_s)

        def watch(title, duration_s):
            began = time.monotonic()
            time.sleep(duration_s)
            syncs = first.syncs(began - period_s)
            gap_s = max(b[0] - a[0] for a, b in itertools.pairwise(syncs))
            print(
                f"{title}: in {duration_s:.0f} s the first lost {first.lost_s(began):.2f} s. "
                f"The third was in {sum('c' in names for _, names in syncs)} of {len(syncs)} "
                f"syncs seen, which were at most {gap_s:.2f} s apart."
            )

        watch("No fault", spell_s)
        third.step_s *= 4
        watch("One trainer four times slower", 2 * spell_s)
        third.step_s /= 4
        time.sleep(spell_s / 2)
        third.pause_s = 1 + spell_s
        time.sleep(options.step_s / 2)
        watch("One trainer hung", third.pause_s)
        third.stop()
        for kind in ("join", "standby"):
            began, waits_s = time.monotonic(), []
            for _ in range(options.repeats):
                new = Trainer(options)
                time.sleep(random.random() * period_s)
                if kind == "join":
                    called, worker = time.monotonic(), new.replica.join(config("new"))
                else:
                    spare = new.replica.standby(config("new"))
                    called = time.monotonic()
                    spare.promote()
                    worker = spare.wait()
                new.start(worker)
                while not (seen := [at for at, names in first.syncs(called) if "new" in names]):
                    time.sleep(0.01)
                waits_s.append(seen[0] - called - worker.report.join_s)
                new.stop()
                time.sleep(min(2 * period_s, 2))
            print(
                f"After a {kind}, the first merged its work {statistics.median(waits_s):.2f} s "
                f"later (worst {max(waits_s):.2f}), and lost {first.lost_s(began):.2f} s in all."
            )
        for trainer in trainers:
            trainer.stop()


if __name__ == "__main__":
    main()
