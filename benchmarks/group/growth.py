"""How the busiest worker's load grows with the group, in the simulator.

Four regions 80 ms apart, a 400 ms cadence, 200 ms of compute and 256 KB updates.
"""

import argparse
import gc
import itertools
import logging
import statistics

from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.world import World

STEPS = 10


def gaps_ms(world: World, since: int) -> list[float]:
    return [1e3 * (b - a) for a, b in itertools.pairwise(world.checker.step_times[since - 1 :])]


def measure(size: int, job: Job) -> str:
    world = World(0, job)
    world.found([Host(f"w{number}", "abcd"[number % 4]) for number in range(size)])
    world.timeline.run(10)  # The links of the founding close.
    network, sidecars = world.network, [worker.sidecar for worker in world.live()]
    gc.collect()
    gc.disable()  # A collection of every worker's memory would be charged to one of them.
    network.messages.clear()
    network.bytes.clear()
    for sidecar in sidecars:
        sidecar.deciding_s = 0.0
    first = len(world.checker.step_times)
    world.timeline.run(STEPS * job.step_s)
    gc.enable()
    steps = gaps_ms(world, first)
    cells = [
        f"{size:,}",
        f"{statistics.median(steps):.0f}",
        f"{max(network.messages.values()) / len(steps):.0f}",
        f"{max(network.bytes.values()) / len(steps) / 1e6:.1f}",
        f"{max(len(sidecar.links) for sidecar in sidecars)}",
        f"{max(sidecar.deciding_s for sidecar in sidecars) / len(steps) * 1e3:.1f}",
    ]
    joiner = world.join(Host("joiner", "b"))
    world.run_until(lambda: joiner.training, "the join did not finish")
    first = len(world.checker.step_times)
    for worker in world.live():
        if network.hosts[worker.name].region == "a":  # The proposer's.
            world.kill(worker.name, silent=True)
    world.settle()
    cells += [f"{1e3 * (joiner.join_s or 0):.0f}", f"{max(gaps_ms(world, first)):.0f}"]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[8, 40, 160, 1000])
    parser.add_argument("--reduction", choices=["mean", "gather"], default="mean")
    parser.add_argument("--striped", action="store_true", help="sum the updates in four stripes")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    print(
        "| workers | step, ms | messages a step | MB a step | links | deciding, ms a step ", end=""
    )
    print("| join, ms | gap when a region vanishes, ms |\n" + "| --- " * 8 + "|")
    for size in options.sizes:
        print(measure(size, Job(options.reduction, striped=options.striped)), flush=True)


if __name__ == "__main__":
    main()
