"""Donors behind modelled links, for the planner: slow start or a pace, a queue, loss, and steps."""

from __future__ import annotations

import heapq
import itertools
import math
import random
from collections import deque
from dataclasses import dataclass, field
from unittest import mock

from swarmfill.bulk.blocks import BLOCK_BYTES, LANDED, block_count
from swarmfill.bulk.flow import LONGEST_REST_S, Reading, Steering
from swarmfill.bulk.streams import stream_count
from swarmfill.transfer import wire
from swarmfill.transfer.division import Shape, shard_bytes
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.planner import Planner
from swarmfill.transfer.fetch.steps import Position
from swarmfill.transfer.fetch.supplier import Offer

GBPS = 125e6
TICK_S, STEP_S, APPLY_S = 0.002, 0.4, 0.03
CORES = 2
"""The modelled joiner's, so that no result depends on the machine that runs the test."""


@dataclass
class Donor:
    gbps: float
    rtt_ms: float
    pool_bytes: int = 128 << 20
    tuned: bool = True
    loss: float = 0.0
    """The chance that a block comes a round trip late."""
    dies_at: float = math.inf
    hangs_at: float = math.inf
    """Its trainer does. What it has copied is still sent."""
    waits_at: float = math.inf
    """It takes no more steps, since the group waits for somebody. It still serves."""
    slows_at: float = math.inf
    """To a twentieth."""
    swallows: set[int] = field(default_factory=set)
    """These of its blocks, by count, never come."""
    lacking: frozenset[int] | None = None
    pauses: float = 0.0
    """The share of the time in which it sends nothing, for up to 0.3 s, as a crowded one does."""
    lag_steps: int = 0
    """A peer is so far behind the group."""


def lognormal(state_bytes: int, count: int = 600, seed: int = 0) -> list[int]:
    """Part groups as the lab's state has them."""
    chance = random.Random(seed)
    weights = [chance.lognormvariate(0, 1.5) for _ in range(count)]
    sizes, small = [], 0
    for size in (round(state_bytes * each / sum(weights)) + 1 for each in weights):
        if size > shard_bytes(state_bytes) // 2:
            sizes.append(size)
        elif (small := small + size) > shard_bytes(state_bytes) // 2:
            sizes.append(small)
            small = 0
    return [*sizes, small or 1]


class Sink:
    def __init__(self, ledger: Ledger) -> None:
        self._left, self._sizes = ledger.left, ledger.shape.sizes
        self._shards: dict[int, tuple[int, dict[int, int]]] = {}
        self._news: dict[int, int] = {}

    def expect(self, start, stop, version):
        for shard in range(start, stop):
            self._shards[shard], self._left[shard] = (version, {}), self._sizes[shard]
            self._news.pop(shard, None)

    def store(self, shard, version, step, block, size):
        wanted, steps = self._shards.get(shard, (0, {}))
        if wanted == version and block not in steps and {step} >= {*steps.values()}:
            steps[block] = step
            self._left[shard] -= size
            if not self._left[shard]:
                self._news[shard] = step
            return True
        return False

    def arrived(self, shard):
        return bytes(n in self._shards[shard][1] for n in range(block_count(self._sizes[shard])))

    def landed(self):
        news, self._news = self._news, {}
        return [(shard, step, [(1, self._sizes[shard])]) for shard, step in news.items()]

    def seal(self):
        pass


class Path:
    """One donor and its link."""

    def __init__(self, run: Run, name: str, donor: Donor) -> None:
        self.run, self.name, self.donor, self.rtt_s = run, name, donor, donor.rtt_ms / 1e3
        with mock.patch("swarmfill.bulk.blocks.cores", lambda: CORES):
            self.streams = stream_count(self.rtt_s, run.shape.nbytes, donor.tuned)
        self.window = self.streams * (4e6 if donor.tuned else 14e3)
        self.up_at = self.rtt_s * (2 if donor.lacking is None else 3)  # A peer must answer first.
        self.slots = donor.pool_bytes // run.shape.shard_bytes
        self.steering, self.holds = Steering(), dict[int, int | None]()
        self.takes: list[wire.Take] = []
        self.queue: dict[int, tuple[int, deque[int]]] = {}
        self.flying = self.received = self.wasted = self.count = self.most_held = 0
        self.ever_held, self.deep = set[int](), False
        self.link_free_at = self.pace_free_at = self.paused_until = 0.0
        self.mark = self.began_at = self.ended_at = math.inf
        self.told = None

    def step(self, now):
        now = min(now, self.donor.hangs_at, self.donor.waits_at)
        return int((now + self.run.phase_s) / STEP_S) - self.donor.lag_steps

    def offer(self, now):
        then = now - self.rtt_s / 2
        step = self.step(then)
        began_at = (step + self.donor.lag_steps) * STEP_S - self.run.phase_s - self.rtt_s / 2
        rest = self.slots, (), self.donor.lacking, self.deep, APPLY_S
        position = Position(step, began_at, STEP_S, *rest)
        reading = Reading(
            self.rtt_s, self.streams, self.received, 0, self.donor.tuned, 0.0, self.wasted
        )
        reading = reading._replace(ages_s=(abs(now - self.began_at), abs(now - self.ended_at)))
        return Offer(reading, position if now > 3 * self.rtt_s else None, self.slots)

    def has_news(self, now):
        """Whether it has sent what was awaited, or has something to say."""
        state = now > 3 * self.rtt_s, self.step(now - self.rtt_s / 2), self.deep
        told, self.told = self.told, state
        return told != state or self.received >= self.mark

    def hear(self, order: wire.Order):
        self.steering = Steering(*order.steering)
        self.takes += order.takes
        self.holds |= {shard: None for take in order.takes for shard in take.shards}
        for shard in (*order.drops, *order.recalls):
            self.queue.pop(shard, None)
        for shard in order.drops:
            self.holds.pop(shard, None)
        for shard, version, have in order.sends:
            self.queue.pop(shard, None)
            blocks = range(block_count(self.run.shape.sizes[shard]))
            lacking = deque(n for n in blocks if have[16 * n : 16 * n + 16] != LANDED)
            rest = {shard: (version, lacking)}
            self.queue = rest | self.queue if len(lacking) < len(blocks) else self.queue | rest
        self.ever_held.update(self.holds)
        self.most_held = max(self.most_held, len(self.holds))

    def copy(self, now):
        step, applying = self.step(now), (now + self.run.phase_s) % STEP_S < APPLY_S
        for take in [] if applying or now > self.donor.hangs_at else list(self.takes):
            if take.step <= step:
                self.takes.remove(take)
                given = None if take.exact and take.step < step else step
                self.holds |= {shard: given for shard in take.shards if shard in self.holds}
                self.run.later(self.rtt_s / 2, self.run.taken, self.name, {take.ticket: given})

    def send(self, now):
        rate = self.donor.gbps * GBPS / (20 if now > self.donor.slows_at else 1)
        pace = self.steering.rate if self.donor.tuned else math.inf
        if self.donor.pauses and self.run.chance.random() < self.donor.pauses * TICK_S / 0.15:
            self.paused_until = now + self.run.chance.uniform(0, 0.3)
        for shard, (version, blocks) in list(self.queue.items()):
            while blocks and (step := self.holds.get(shard)) is not None:
                # Once the link's queue is full, TCP holds the rest back.
                full = self.link_free_at - now > max(self.rtt_s, 0.01) or now < self.paused_until
                allowed = self.flying < min(self.steering.window_bytes, self.window)
                if full or not allowed or self.pace_free_at > now + TICK_S:
                    return
                block = blocks.popleft()
                size = min(BLOCK_BYTES, self.run.shape.sizes[shard] - block * BLOCK_BYTES)
                self.pace_free_at = max(self.pace_free_at, now) + size / pace
                self.link_free_at = max(self.link_free_at, now) + size / rate
                self.flying, self.count = self.flying + size, self.count + 1
                delay_s = self.link_free_at - now + self.rtt_s / 2
                delay_s += self.rtt_s * (self.run.chance.random() < self.donor.loss)
                label = None if self.count in self.donor.swallows else (shard, version, step, block)
                self.run.later(delay_s, self.reach, label, size)
            if not blocks:
                del self.queue[shard]

    def reach(self, label, size):
        """The joiner's NIC drops what its queue has no room for, and TCP sends that again."""
        run = self.run
        wait_s = max(0.0, run.nic_free_at - run.now)
        self.deep |= wait_s > 2.5 * self.rtt_s
        if wait_s > max(run.queue_s, 8 * BLOCK_BYTES / run.nic_rate):
            self.window = max(self.window * 0.7, BLOCK_BYTES)
            run.later(self.rtt_s + wait_s * run.chance.uniform(1, 3), self.reach, label, size)
            return
        run.nic_free_at = run.now + (wait_s := wait_s + size / run.nic_rate)
        run.later(wait_s + self.rtt_s / 2, self.acknowledge, size)
        if label:
            run.later(wait_s, self.arrive, *label, size)

    def acknowledge(self, size):
        self.flying -= size
        self.window += size

    def arrive(self, shard, version, step, block, size):
        if self.run.now < self.donor.dies_at:
            self.received += size
            self.began_at, self.ended_at = min(self.began_at, self.run.now), self.run.now
            self.wasted += size * (not self.run.sink.store(shard, version, step, block, size))


class Run:
    """One pull, from the first dial. Links are up two round trips later."""

    def __init__(self, part_groups, donors, seed=0, nic_gbps=math.inf, late_s=0.0, queue_s=0.01):
        """The joiner's turns come up to `late_s` late, as they do while it is short of a core."""
        self.chance, self.now = random.Random(seed), 0.0
        self.nic_rate, self._late_s, self.queue_s = nic_gbps * GBPS, late_s, queue_s
        self.nic_free_at = self._due_at = self._free_at = 0.0
        self._turn_at, self.turns = math.inf, 0
        self.phase_s = self.chance.uniform(0, STEP_S)
        self.shape = Shape(b"", [0, *part_groups])
        self.ledger = Ledger(self.shape, 0)
        self.sink, self.planner = Sink(self.ledger), Planner(self.ledger, 1)
        self.ledger.attach(self.sink)
        self.paths = {f"w{at}": Path(self, f"w{at}", each) for at, each in enumerate(donors)}
        self.most_lag = 0
        self._events, self._order = [], itertools.count()

    @property
    def bound_s(self):
        """If every link that lasts were full from its third round trip on."""
        whole = [
            p for p in self.paths.values() if min(p.donor.dies_at, p.donor.hangs_at) == math.inf
        ]
        at_s = come = 0.0
        while come < self.shape.nbytes:
            at_s += 0.001
            times = ((p, at_s - 3 * p.rtt_s, max(0.0, at_s - p.donor.slows_at)) for p in whole)
            come = sum(p.donor.gbps * GBPS * max(0.0, s - 0.95 * slow) for p, s, slow in times)
            come = min(come, at_s * self.nic_rate)
        return at_s

    @property
    def waste(self):
        return sum(each.received for each in self.paths.values()) / self.shape.nbytes - 1

    def later(self, delay_s, call, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), call, arguments))

    def taken(self, name, answers):
        if name in self.planner.donors:
            self.planner.taken(name, answers)
            self._due_at *= None not in answers.values()

    def finish(self, limit_s=60.0):
        while not (self.ledger.landed or self.planner.lost) and self.now < limit_s:
            self.tick()
        return self

    def tick(self):
        self.now = now = self.now + TICK_S
        while self._events and self._events[0][0] <= now:
            _, _, call, arguments = heapq.heappop(self._events)
            call(*arguments)
        live = {n: p for n, p in self.paths.items() if p.up_at < now < p.donor.dies_at}
        news = [each.has_news(now) for each in live.values()]
        news.append(now >= self._due_at or live.keys() != self.planner.donors.keys())
        if any(news) and self._turn_at == math.inf:
            self._turn_at = max(now, self._free_at)
        if now >= self._turn_at:
            self._free_at = now + (self._late_s and self.chance.uniform(0, self._late_s))
            self._turn_at, self.turns = math.inf, self.turns + 1
            self._turn(now, live)
        for path in live.values():
            path.copy(now)
            path.send(now)

    def _turn(self, now, live):
        offers = {name: path.offer(now) for name, path in live.items()}
        self.ledger.reached = {n: each.position.step for n, each in offers.items() if each.position}
        self.planner.read(now, offers)
        top = max(self.ledger.reached.values(), default=0)
        while self.ledger.step < top and self.ledger.advance() is not None:
            pass
        self.most_lag = max(self.most_lag, top - self.ledger.step)
        for name, order in self.planner.plan().items():
            self.later(live[name].rtt_s / 2, live[name].hear, order)
        marks, late_at = self.planner.next_turn()
        self._due_at = min(late_at, now + LONGEST_REST_S)
        for name, path in live.items():
            path.mark = path.received + marks.get(name, math.inf)
            path.began_at = path.ended_at = math.inf
