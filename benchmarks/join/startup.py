"""Times a PyTorch joiner from its process's start to its first counted gradient.

python benchmarks/join/startup.py scenarios/far.json --rounds 3

Each round starts one joiner with `swarmfill.prepare` and one without, on the scenario's links.
"""

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import swarmfill

COMPUTE_S = 0.4


def work(job: dict) -> None:
    config = swarmfill.Config(**job["config"])
    if job["prepare"]:
        swarmfill.prepare(config)
    import torch

    from swarmfill.torch import Replica

    torch.set_num_threads(1)
    model = torch.nn.Linear(256, 256)
    model.frozen = torch.nn.ParameterList(torch.empty(job["bytes"] // 400) for _ in range(100))
    for each in model.frozen.requires_grad_(False):
        each.normal_() if job["founder"] else each.zero_()
    replica = Replica(model, torch.optim.AdamW([model.weight, model.bias]))
    called = time.monotonic()
    with replica.found(config) if job["founder"] else replica.join(config) as worker:
        joined, counted = time.monotonic(), False
        while job["stays"] or not counted:
            if worker.core.ranked:
                time.sleep(COMPUTE_S)
            loss = model(torch.ones(256)).square().mean()
            loss.backward()
            if worker.commit(loss).used and not counted:
                counted = True
                print(json.dumps([called, joined, time.monotonic()]), flush=True)


def main() -> None:
    from swarmfill.lab import scenario
    from swarmfill.lab.network import open_network
    from swarmfill.net.authority import throwaway_run

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    course = scenario.load(options.scenario)
    join = next(each for each in course.events if isinstance(each, scenario.Join))
    with tempfile.TemporaryDirectory() as folder, open_network(course) as network:
        keys = throwaway_run(Path(folder), [*join.neighbors, join.host])

        def start(host: str, neighbors: tuple[str, ...], prepare: bool = False) -> subprocess.Popen:
            config = {"credentials": str(keys[host]), "listen": network.listen_address(host)}
            config["neighbors"] = [network.address(each) for each in neighbors]
            job = {"config": config, "bytes": course.state_bytes, "prepare": prepare}
            job |= {"founder": not neighbors, "stays": host != join.host}
            command = [sys.executable, __file__, "work", json.dumps(job)]
            return network.popen(host, command, stdout=subprocess.PIPE)

        founder, *others = join.neighbors
        start(founder, ()).stdout.readline()
        for member in [start(each, (founder,)) for each in others]:
            member.stdout.readline()
        found = {False: [], True: []}
        for prepare in [False, True] * options.rounds:
            time.sleep(random.uniform(0, COMPUTE_S))  # Or each would meet the same point of a step.
            began = time.monotonic()
            output, _ = start(join.host, join.neighbors, prepare).communicate()
            called, joined, counted = json.loads(output)
            found[prepare].append((called - began, joined - called, counted - began))
    for prepare, rows in found.items():
        columns = zip(*rows, strict=True)
        for name, times in zip(("to the call", "join", "in all"), columns, strict=True):
            each = (f"{seconds:.2f}" for seconds in times)
            print(f"prepare={prepare} {name}: median {statistics.median(times):.2f} s of", *each)


if __name__ == "__main__":
    work(json.loads(sys.argv[2])) if sys.argv[1:2] == ["work"] else main()
