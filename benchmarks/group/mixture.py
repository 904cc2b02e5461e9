"""How well the leases keep to a mixture's weights, and how many shards a worker must read.

    python -m benchmarks.group.mixture

The workers are in five labs, and take up to one batch of 64 in a step. A round is 100 steps.
"""

import collections
import random

from swarmfill import Sampler, Source
from tests.data.labs import Labs, shares

WEIGHTS = {"web": 0.6, "code": 0.25, "clinical": 0.1, "law": 0.05}
OWNERS = {"clinical": ["lab0"], "law": ["lab0", "lab1"]}


def worst_share(size, labs_speed):
    """Over any ten of 30 rounds, with a kill and a join in each. In points, and of the weight."""
    dice = random.Random(0)
    sources = {n: Source(10**10, weight=w, labs=OWNERS.get(n)) for n, w in WEIGHTS.items()}
    speeds = {
        f"lab{n % 5}/{n}": dice.uniform(0.8, 1) * (1 if n % 5 else labs_speed) for n in range(size)
    }
    group, rounds = Labs(Sampler(sources, 64), speeds), []
    for _ in range(30):
        speed = group.speeds[gone := dice.choice(sorted(group.speeds))]
        group.speeds[f"{gone}+"] = speed
        rounds.append(group.run(100, departed=[gone]))
    misses = []
    for first in range(21):
        counts = {
            n: sum((each[n] for each in rounds[first : first + 10]), collections.Counter())
            for n in WEIGHTS
        }
        misses += [(abs(share - WEIGHTS[n]), WEIGHTS[n]) for n, share in shares(counts).items()]
    return max(miss for miss, _ in misses), max(miss / weight for miss, weight in misses)


def reads(size, block):
    """The samples in the blocks that one worker opens, for each that it uses, in five rounds."""
    sampler = Sampler(10**10, 64, block=block)
    group, opened = Labs(sampler, {str(n): 1 for n in range(size)}), set()
    for _ in range(500):
        group.run(1)
        opened.update(
            each // block for each in sampler.order.samples(group.lender.lease("0").batches[0])
        )
    return len(opened) * block / (500 * 64)


if __name__ == "__main__":
    for size, speed in (10, 1), (10, 0.6), (160, 1), (160, 0.6):
        points, relative = worst_share(size, speed)
        print(
            f"{size} workers, lab0 at {speed}: off by {points:.2%}, or {relative:.1%} of a weight"
        )
    for block in 128, 512, 8192, 25_000:
        print(f"160 workers, blocks of {block}: {reads(160, block):.1f} times what is used")
