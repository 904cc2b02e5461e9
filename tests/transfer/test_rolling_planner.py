"""The rolling planner against modelled donors that take steps, on a clock of its own."""

import random
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

import pytest

from swarmfill.transfer.rolling import pool
from swarmfill.transfer.rolling.ledger import Ledger
from swarmfill.transfer.rolling.planner import Planner
from swarmfill.transfer.rolling.supplier import Offer
from swarmfill.transfer.schedule.donor_queue import Reading

TICK_S = 0.004
POOL_BYTES = 256 << 20
STATE_BYTES = 3 << 30


@dataclass
class Donor:
    rate: float
    rtt_s: float
    room: pool.Pool = field(default_factory=lambda: pool.Pool(POOL_BYTES, POOL_BYTES))
    orders: deque = field(default_factory=deque)
    waiting: list = field(default_factory=list)
    shipping: dict = field(default_factory=dict)
    flying: deque = field(default_factory=deque)
    received: int = 0

    def advance(self, now, step):
        """What has reached the joiner: a job, and either its step or some of its bytes."""
        while self.orders and self.orders[0][0] <= now:
            _, ordered, recalled = self.orders.popleft()
            self.waiting = [job for job in self.waiting + ordered if job not in recalled]
            for job in self.shipping.keys() & recalled:
                self.room.free(self.shipping.pop(job)[0])
        for job in sorted(self.waiting, key=lambda job: not job.item.exact):
            if job.item.step <= step and (offset := self.room.take(job.size)):
                self.waiting.remove(job)
                self.shipping[job] = [offset, job.size]
                self.flying.append((now + self.rtt_s / 2, job, step, 0))
        credit = int(self.rate * TICK_S)
        for job, left in list(self.shipping.items()):
            size = min(credit, left[1])
            credit, left[1] = credit - size, left[1] - size
            self.flying.append((now + self.rtt_s / 2, job, None, size))
            if not left[1]:
                self.room.free(self.shipping.pop(job)[0])
        while self.flying and self.flying[0][0] <= now:
            yield self.flying.popleft()[1:]


class Outcome(NamedTuple):
    took_s: float
    bound_s: float
    waste: float
    uncovered: int = 0


def play(sizes, donors, change=lambda now: None, step_s=0.4):
    ledger, now, capacity, bound_s, sent = Ledger([0, *sizes], 0, "0"), 0.0, 0.0, None, 0
    planner, largest = Planner(ledger, now), pool.piece_bytes(POOL_BYTES)
    covered_at = now
    while not ledger.landed and now - covered_at < 2:
        now += TICK_S
        covered_at = covered_at if planner.uncovered else now
        assert now < 60
        change(now)
        capacity += sum(d.rate * TICK_S for d in donors.values() if now > d.rtt_s)
        bound_s = bound_s or (now if capacity >= sum(sizes) else None)
        offers = {}
        for name, donor in donors.items():
            for job, step, size in donor.advance(now, int(now / step_s)):
                donor.received, sent = donor.received + size, sent + size
                job.left_bytes -= size
                if step is None or job.item.ticket not in ledger.jobs:
                    continue
                if not ledger.take(job, step, False):
                    planner.steps.missed()
                    send(donors, now, [], ledger.recall(job.item.bundle))
            ledger.reached[name], phase = divmod(max(0.0, now - donor.rtt_s / 2 - TICK_S), step_s)
            ledger.reached[name] = int(ledger.reached[name])
            reading = Reading(donor.rtt_s, 16, (), donor.received)
            offers[name] = Offer(reading, largest, largest, phase < step_s / 2)
        for bundle in {job.item.bundle for job in ledger.jobs.values()}:
            ledger.settle(bundle)
        while ledger.step < int(now / step_s) and ledger.advance() is not None:
            pass
        send(donors, now, *planner.plan(now, offers)[:2])
    return Outcome(now, bound_s or now, sent / sum(sizes) - 1, planner.uncovered)


def send(donors, now, ordered, recalled):
    for name, donor in donors.items():
        own = [[job for job in jobs if job.donor == name] for jobs in (ordered, recalled)]
        donor.orders.append((now + donor.rtt_s / 2, *own))


def draw(seed, least_donors=1):
    dice = random.Random(seed)
    rates = [dice.uniform(0.04, 1) for _ in range(dice.randint(least_donors, 8))]
    weights = [dice.choice((1, 4, 4, 10)) for _ in range(dice.choice((100, 300)))]
    donors = {
        str(key): Donor(1.2e9 * rate / sum(rates), dice.uniform(0.002, 0.08))
        for key, rate in enumerate(rates)
    }
    return dice, [STATE_BYTES * each // sum(weights) for each in weights], donors


@pytest.mark.parametrize("seed", range(8))
def test_healthy_links_are_kept_full_with_little_waste(seed):
    _, sizes, donors = draw(seed)
    outcome = play(sizes, donors)
    assert outcome.took_s < 1.1 * outcome.bound_s + 0.2 and outcome.waste < 0.03


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("factor", [0, 0.05, None])
def test_the_best_donor_goes_mute_slows_or_dies(seed, factor):
    dice, sizes, donors = draw(seed, least_donors=3)
    best, at_s = max(donors, key=lambda key: donors[key].rate), [dice.uniform(0, 2.4)]

    def change(now):
        if at_s and now > at_s[0]:
            at_s.clear()
            if factor is None:
                del donors[best]
            else:
                donors[best].rate *= factor

    outcome = play(sizes, donors, change)
    assert outcome.took_s < 1.3 * outcome.bound_s + 0.6 and outcome.waste < 0.1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("step_s", [0.03, 0.4, 0.65, 5.0, 1000.0])
def test_parts_larger_than_any_pool_come_in_pieces(seed, step_s):
    _, sizes, donors = draw(seed, least_donors=4)
    outcome = play([2 * POOL_BYTES] * 2 + sizes[::2], donors, step_s=step_s)
    assert not outcome.uncovered and outcome.took_s < 3 * outcome.bound_s


def test_a_part_larger_than_all_the_pools_is_reported():
    _, sizes, donors = draw(0)
    size = len(donors) * POOL_BYTES
    assert play([size, *sizes], donors).uncovered == size


def test_what_a_lone_donor_sent_into_a_stream_that_had_broken_is_ordered_again():
    ledger = Ledger([0, 1 << 20], 0, "0")
    planner, orders = Planner(ledger, 0.0), []
    for tick in range(1, 500):
        offer = Offer(Reading(0.01, 4, (), 0, breaks=1), POOL_BYTES, POOL_BYTES, True)
        orders += planner.plan(tick * TICK_S, {"0": offer}).ordered
    assert 2 <= len(orders) <= 4
