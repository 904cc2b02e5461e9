"""What the sampler costs every member in each sync of streaming DiLoCo, as the group grows.

    python benchmarks/group/sampler.py 16 160 1000

It plays a group's headers to one worker's dealer for two rounds, then kills a quarter of the
workers, and plays two rounds more. A sync's time is the CPU time of dealing, of reading this
worker's lease, and of copying and encoding the sampler's state as a hash of the state does.
"""

import argparse
import gc
import statistics
import time

from swarmfill import Sampler, Update
from swarmfill.data.lending import Lender, Report
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.outcome import Outcome, Sync
from swarmfill.outer.schedule import Schedule
from swarmfill.state import codec

INNER_STEPS = 100


class Group:
    def __init__(self, size, parts, length):
        self.schedule = Schedule.of(INNER_STEPS, parts, None, 10**9)
        self.sampler = Sampler(length, 32, epochs=None)
        self.lender = Lender(self.sampler)
        self.dealer = Dealer(self.sampler, self.lender, self.schedule)
        self.names, self.syncs, self.state_bytes = [f"w{n}" for n in range(size)], 0, 0

    def sync(self, deaths=0):
        """Gives its time in milliseconds."""
        size, headers = len(self.names), {}
        dead = tuple(self.names[::4][:deaths])
        self.names = [name for name in self.names if name not in dead]
        for name in self.names:
            lease = self.lender.lease(name)
            held = sum(span.count for span in lease.spans)
            reached = lease.first + min(round(self.schedule.stride), held)
            terms = {"report": Report(lease.number, reached), "lead": self.schedule.lead}
            headers[name] = Header((Entry(float(held > 0), reached),), due=1, **terms)
        counted = {name: h.entries[0] for name, h in headers.items() if h.entries[0].weight}
        ranks = tuple(range(len(self.names)))
        update = Update(self.syncs, (*self.names,), 1, b"", ranks=ranks, size=size, departed=dead)
        began = time.process_time()
        self.dealer.deal(update, Outcome(headers, [Sync(self.syncs, counted)]))
        self.dealer.hand(self.names[0])
        encoded = codec.encode(self.sampler.state_dict())
        took_ms = 1e3 * (time.process_time() - began)
        self.syncs, self.state_bytes = self.syncs + 1, max(self.state_bytes, len(encoded))
        return took_ms


def row(size, parts, length):
    group = Group(size, parts, length)
    calm = [group.sync() for _ in range(2 * parts)][parts:]
    deaths = group.sync(size // 4)
    after = [group.sync() for _ in range(2 * parts)]
    cells = [f"{statistics.median(each):.1f} ({max(each):.1f})" for each in (calm, after)]
    return f"| {size} | {cells[0]} | {deaths:.1f} | {cells[1]} | {group.state_bytes / 1e3:.0f} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[16, 160, 1000])
    parser.add_argument("--parts", type=int, default=100)
    parser.add_argument("--samples", type=int, default=10**10, help="in an epoch")
    options = parser.parse_args()
    gc.freeze()  # Or the collections that the headers set off would go through every import.
    print(
        "| workers | a sync, ms: median (worst) | the one in which a quarter die | those after it "
        "| largest state, KB |\n" + "| --- " * 5 + "|"
    )
    for size in options.sizes:
        print(row(size, options.parts, options.samples), flush=True)


if __name__ == "__main__":
    main()
