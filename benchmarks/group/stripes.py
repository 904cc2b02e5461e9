"""What a sum in stripes asks of each member, and how many connections a change of members opens.

It is arithmetic on the real plans, so it gives the same figures on every machine. The members are
in four regions, on links of 1 to 25 Gbit/s whose rates the leader knows exactly.
"""

import argparse
import copy
import random
from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from swarmfill.group import bits, events, tree
from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.cell_planner import CellPlanner
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.messages import StripePlan

COLUMNS = (
    "members",
    "owners",
    "most peers",
    "busiest link over its bound",
    "the same after a death, at worst",
    "connections",
    "new after an owner's death",
    "new after a replacement is measured",
)
ROW_BYTES = events.UNIT_BYTES["quantized4"]


class Sum:
    """Everybody's duties in the planner's next plan for these members."""

    def __init__(self, planner: CellPlanner, rates: Mapping[str, float], length: int) -> None:
        names = tuple(rates)
        regions = {name: "abcd"[int(name[1:]) % 4] for name in names}
        view = genesis(Member("", 0, "", ""), events.Found(0, "quantized4", 1, 0))
        view = replace(view, slots=names, trees=tree.refill({}, regions))
        everyone = bits.pack((1 << len(names)) - 1)
        shares, cells = planner.plan(view, names, rates)
        plan = StripePlan(1, (1, (0, ""), 0), "", length, everyone, everyone, shares, cells=cells)
        self.owners = [*stripes.owners(view, plan)]
        self.connections: set[tuple[str, str]] = set()
        """Each member with each that it sends stripes up to."""
        longest_s = 0.0
        for name in names:
            own = stripes.duties(view, plan, name)
            self.connections |= {(name, duty.parent) for duty in own if duty.parent}
            sent = sum((d.stop - d.start) * (len(d.followers) + bool(d.parent)) for d in own)
            longest_s = max(longest_s, sent / rates[name])
        self.over_bound = longest_s / (length / min(rates.values()))
        """The bound is the time of one update on the slowest link."""


def measure(size: int, length: int, deaths: int, seed: int) -> list[str]:
    chance, planner = random.Random(seed), CellPlanner()
    rates = {f"w{number}": 125e6 * 25 ** chance.random() for number in range(size)}
    before = Sum(planner, rates, length)
    peers = Counter(name for pair in {*map(frozenset, before.connections)} for name in pair)
    victims = chance.sample(before.owners, min(deaths, len(before.owners)))
    died, replaced, loads = [], [], []
    for victim in {*victims, max(rates, key=rates.__getitem__)}:  # The fastest owns the most.
        leader = copy.deepcopy(planner)
        left = {name: rate for name, rate in rates.items() if name != victim}
        after = Sum(leader, left, length)
        whole = Sum(leader, left | {f"r{victim[1:]}": rates[victim]}, length)
        died.append(len(after.connections - before.connections))
        replaced.append(len(whole.connections - after.connections))
        loads.append(after.over_bound)
    counts = (f"{each:,}" for each in (size, len(before.owners), max(peers.values())))
    spans = (f"{min(each):,} to {max(each):,}" for each in (died, replaced))
    ratios = f"{before.over_bound:.2f}", f"{max(loads):.2f}"
    return [*counts, *ratios, f"{len(before.connections):,}", *spans]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[8, 40, 160, 1000])
    parser.add_argument("--mb", type=float, default=35.8, help="the size of an update")
    parser.add_argument("--deaths", type=int, default=8, help="how many owners die, one in a trial")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    length = int(options.mb * 1e6) // ROW_BYTES * ROW_BYTES
    print(f"| {' | '.join(COLUMNS)} |\n" + "| --- " * len(COLUMNS) + "|")
    for size in options.sizes:
        print(f"| {' | '.join(measure(size, length, options.deaths, options.seed))} |", flush=True)


if __name__ == "__main__":
    main()
