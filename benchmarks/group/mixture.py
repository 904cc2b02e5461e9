"""How well the leases keep to a mixture's weights, and how many shards a worker must read.

    python -m benchmarks.group.mixture

The workers are in five labs, and take up to one batch of 64 in a step. A round is 100 steps.
"""

import collections
import random

from swarmfill import Sampler, Source
from swarmfill.data.shuffle import WINDOW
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


def reads(block, weights, deaths, rounds=300):
    """The samples in the windows that 16 of 160 workers open, for each that they use.

    A worker keeps its last two windows of each source. The first third of the rounds is left out.
    """
    sources = {f"s{n}": Source(10**10, weight=each) for n, each in enumerate(weights)}
    dice, sampler, window = random.Random(0), Sampler(sources, 64, block=block), WINDOW * block
    group = Labs(sampler, {str(n): 10 * dice.uniform(0.6, 1) for n in range(160)})
    kept, opened, used = collections.defaultdict(dict), 0, 0
    for step in range(10 * rounds):
        opened, used = (0, 0) if step == 10 * rounds // 3 else (opened, used)
        before = {str(n): group.lender.lease(str(n)) for n in range(16)}
        gone = dice.sample([*group.speeds][16:], dice.random() < deaths / 10)
        group.speeds |= {f"{name}+": group.speeds[name] for name in gone}
        group.run(1, gone)
        for name, lease in before.items():
            for batch in map(lease.batch, range(lease.first, group.lender.lease(name).first)):
                used += batch.size
                phase = sampler.order.phase(batch.start)
                for slot, first, _ in phase.split(batch.start, batch.stop):
                    own = kept[name, slot]
                    opened += own.pop(first // window, window)
                    own[first // window] = 0
                    if len(own) > 2:
                        del own[next(iter(own))]
    return opened / used


if __name__ == "__main__":
    for size, speed in (10, 1), (10, 0.6), (160, 1), (160, 0.6):
        points, relative = worst_share(size, speed)
        print(
            f"{size} workers, lab0 at {speed}: off by {points:.2%}, or {relative:.1%} of a weight"
        )
    three, ten = (6, 3, 1), range(1, 11)
    cases = [(block, [1], 0) for block in (128, 512, 8192, 25_000)]
    cases += (25_000, [1], 0.02), (25_000, [1], 1), (25_000, three, 0), (25_000, ten, 0)
    for block, weights, deaths in cases:
        case = f"blocks of {block} in {len(weights)} sources, {deaths} deaths a round"
        print(f"160 workers, {case}: {reads(block, weights, deaths):.1f} times what is used")
