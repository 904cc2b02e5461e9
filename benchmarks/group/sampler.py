"""What the notes of one sync of streaming DiLoCo cost every member, as the group grows.

    python benchmarks/group/sampler.py 16 160 1000 [--sources 100]

It plays a group's notes to one member's outer state for three rounds, then kills a quarter of the
workers, and plays two rounds more. The workers are in five labs, differ in speed by up to a tenth,
and have their leases renewed at different times. A sync's time is the CPU time of all that the
member does with the notes, and of copying and encoding the state's values as a hash of it does.
The sampler's share is dealing, reading this worker's lease, and its part of that copy.
"""

import argparse
import gc
import random
import statistics
import time

from swarmfill import Sampler, Source, Update
from swarmfill.data.lending import Lender, Report
from swarmfill.group.events import IN_ORDER
from swarmfill.outer import notes
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.progress import Progress
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.screening import Claim, Offered
from swarmfill.outer.state import OuterState
from swarmfill.state import codec

INNER_STEPS, LABS = 100, 5


class TimedDealer(Dealer):
    took_s = 0.0

    def deal(self, update, outcome):
        began = time.process_time()
        finished = super().deal(update, outcome)
        self.took_s = time.process_time() - began
        return finished


def mixture(count, samples):
    """Their lengths differ a hundredfold, and every tenth belongs to a lab."""
    sizes = [100 ** (n / count) for n in range(count)]
    return {
        f"source{n}": Source(
            int(samples * size / sum(sizes)),
            weight=size**0.7,
            labs=None if n % 10 else [f"lab{n // 10 % LABS}"],
            block=25_000,
        )
        for n, size in enumerate(sizes)
    }


class Group:
    def __init__(self, size, options):
        self.schedule, self.dice = (
            Schedule.of(INNER_STEPS, options.parts, None, 10**9),
            random.Random(0),
        )
        data = mixture(options.sources, options.samples) if options.sources > 1 else options.samples
        self.sampler = Sampler(data, 32, epochs=None)
        self.lender = Lender(self.sampler)
        self.dealer = TimedDealer(self.sampler, self.lender, self.schedule)
        self.outer, self.progress = (
            OuterState([64] * options.parts, "bfloat16", 4, self.dealer),
            Progress(),
        )
        self.speeds = {f"lab{n % LABS}/w{n}": self.dice.uniform(0.9, 1) for n in range(size)}
        self.step = self.state_bytes = self.note_bytes = 0

    def note(self, name):
        """Of a worker that has trained since the last sync, or has just been given its lease."""
        lease, dice = self.lender.lease(name), self.dice
        steps = int(self.schedule.stride * self.speeds[name] + dice.random())
        steps = dice.randrange(35) if self.step == 1 else steps
        reached = lease.first + min(steps, sum(span.count for span in lease.spans))
        offer, largest = (Offered(dice.uniform(1, 2), INNER_STEPS) for _ in range(2))
        claim = Claim(
            offer, True, largest, life=3, rate=3e-4, conforms=True, gradient=64, least_gradient=62
        )
        entry = (
            Entry(26e6, reached, claim=claim, tokens=26e6)
            if reached
            else Entry(claim=Claim(life=3))
        )
        timing = dice.uniform(2, 3), dice.uniform(0.39, 0.41), dice.uniform(0, 0.4)
        terms = {"report": Report(lease.number, reached), "lead": self.schedule.lead}
        header = Header((entry,), 1, *timing, pending=True, trained_to=200_000 + self.step, **terms)
        return notes.encoded(header, None, None)

    def sync(self, deaths=0, in_order=False):
        """Gives its time and the sampler's, in milliseconds."""
        size, dead = len(self.speeds), tuple(self.speeds)[::4][:deaths]
        self.speeds = {name: each for name, each in self.speeds.items() if name not in dead}
        names, said = tuple(self.speeds), dict(enumerate(map(self.note, self.speeds)))
        payload = bytes(self.outer.offer_bytes)
        update = Update(
            self.step,
            names,
            1,
            payload,
            (),
            tuple(said),
            size,
            notes=said,
            departed=dead,
            farewells=dict.fromkeys(dead * in_order, IN_ORDER),
        )
        began = time.process_time()
        self.outer.touches(update)
        outcome = self.outer.apply(update)
        self.progress.heard(
            0, self.step, bool(outcome.contributors), outcome.headers, self.outer.memory.held
        )
        _ = outcome.loss
        encoded = codec.encode(self.outer.state_dict())
        between = time.process_time()
        self.dealer.hand(names[0])
        encoded += codec.encode(self.sampler.state_dict())
        ended = time.process_time()
        self.step, self.state_bytes = self.step + 1, max(self.state_bytes, len(encoded))
        self.note_bytes = max(self.note_bytes, sum(map(len, said.values())))
        return 1e3 * (ended - began), 1e3 * (ended - between + self.dealer.took_s)


def row(size, options):
    group = Group(size, options)
    calm = [group.sync() for _ in range(3 * options.parts)][2 * options.parts :]
    deaths = group.sync(size // 4)
    after = [group.sync() for _ in range(2 * options.parts)]
    cells = [
        f"{statistics.median(each):.1f} ({max(each):.1f})"
        for phase in (calm, after)
        for each in zip(*phase, strict=True)
    ]
    cells += f"{deaths[0]:.1f}", f"{group.state_bytes / 1e3:.0f}", f"{group.note_bytes / 1e3:.0f}"
    return f"| {size} | {' | '.join(cells)} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[16, 160, 1000])
    parser.add_argument("--parts", type=int, default=100)
    parser.add_argument("--sources", type=int, default=1)
    parser.add_argument("--samples", type=int, default=10**10, help="in an epoch")
    options = parser.parse_args()
    gc.freeze()  # Or the collections that the headers set off would go through every import.
    print(
        "| workers | a sync, ms: median (worst) | the sampler's share | after a quarter die "
        "| the sampler's share | the sync in which they die | state, KB | notes, KB |\n"
        + "| --- " * 8
        + "|"
    )
    for size in options.sizes:
        print(row(size, options), flush=True)


if __name__ == "__main__":
    main()
