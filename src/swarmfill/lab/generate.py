"""Draws scenarios: four regions, 6 to 10 neighbors at 1 to 25 Gbps and 2 to 80 ms."""

import itertools
import math
import random
from dataclasses import dataclass
from typing import Literal

from swarmfill.errors import ConfigError
from swarmfill.lab import scenario as model
from swarmfill.lab.bound import BYTES_PER_GBPS_MS
from swarmfill.lab.scenario import Event, Host, Link, Scenario, When

REGIONS = ("us-west", "us-east", "eu-west", "eu-north")
_NEIGHBORS = 6, 10
_GBPS, _LOCAL_GBPS = (1.0, 25.0), (10.0, 25.0)
_RTT_MS, _LOCAL_RTT_MS = (20.0, 80.0), (2.0, 5.0)
_FIRST_JOIN_MS, _SETTLE_MS, _RECOVERY_MS, _BURST_MS = 1500, 1500, 4000, 50
_LEAST_MEMBERS = 6  # Nobody is removed from a smaller group, so that it keeps its majority.


@dataclass(frozen=True)
class Recipe:
    """What to draw. The defaults fit one machine of 32 cores and 32 GB."""

    name: str | None = None
    members: int = 12
    joins: int = 10
    state_bytes: int = 300_000_000
    update_bytes: int = 262_144
    step_ms: float = 400
    burst: int = 1  # joins that start together
    churn: float = 0.0  # the chance, for each join, that a member leaves meanwhile
    faults: float = 0.0  # the chance, for each join or burst, that a fault hits one of its donors
    rate_scale: float = 1.0  # multiplies every rate, to go with a smaller state
    workload: Literal["streaming"] | None = None
    dense: bool = False
    parts: bool = True
    apply_ms: float = 0.0
    budget_bytes: int | None = None
    link_scale: float = 1.0  # multiplies only the rates between a joiner and its neighbors
    joiner_gbps: float = 100.0
    stagger_ms: float | None = None  # between the joins of a burst
    wave_ms: float | None = None  # the time for each join or burst, in place of an estimate
    joiners_leave: bool = False  # when that time is over, so that a large state fits in memory


def generate(seed: int, recipe: Recipe) -> Scenario:
    """The same seed and recipe always give the same scenario."""
    rates = recipe.rate_scale, recipe.link_scale, recipe.joiner_gbps
    if min(recipe.members, recipe.burst) < 1 or recipe.joins < 0 or not all(x > 0 for x in rates):
        raise ConfigError("Members, burst and rates must be positive, and joins not negative.")
    if recipe.members + recipe.joins > model.MAX_HOSTS:
        raise ConfigError(f"A scenario has at most {model.MAX_HOSTS} members and joiners.")
    drawn = _Draw(seed, recipe).scenario()
    try:
        return model.parse(model.dump(drawn))
    except ConfigError as error:
        raise ConfigError(f"Cannot generate that scenario: {error}.") from None


class _Draw:
    def __init__(self, seed: int, recipe: Recipe) -> None:
        self._seed, self._recipe, self._random = seed, recipe, random.Random(seed)
        self._regions = {
            model.pair(a, b): self._link(a, b, self._between(_LOCAL_RTT_MS if a == b else _RTT_MS))
            for a, b in itertools.combinations_with_replacement(REGIONS, 2)
        }
        self._hosts = {
            f"w{n}": Host(f"w{n}", REGIONS[n % len(REGIONS)], 25 * recipe.rate_scale, member=True)
            for n in range(recipe.members)
        }
        self._live = self._random.sample(list(self._hosts), recipe.members)  # most popular first
        self._links: list[Link] = []
        self._events: list[Event] = []

    def scenario(self) -> Scenario:
        recipe, now_ms = self._recipe, float(_FIRST_JOIN_MS)
        for first in range(0, recipe.joins, recipe.burst):
            names = [f"j{n}" for n in range(first, min(first + recipe.burst, recipe.joins))]
            now_ms += self._wave(names, now_ms)
        return Scenario(
            name=recipe.name or f"generated-{self._seed}",
            seed=self._seed,
            state_bytes=recipe.state_bytes,
            tensors=max(1, min(600, recipe.state_bytes // 4096)),
            update_bytes=recipe.update_bytes,
            step_ms=recipe.step_ms,
            duration_ms=now_ms + _SETTLE_MS,
            workload=recipe.workload,
            dense=recipe.dense,
            parts=recipe.parts,
            apply_ms=recipe.apply_ms,
            snapshot_budget_bytes=recipe.budget_bytes,
            hosts=tuple(self._hosts.values()),
            regions=tuple(self._regions.values()),
            links=tuple(self._links),
            events=tuple(self._events),
        )

    def _wave(self, names: list[str], at_ms: float) -> float:
        """Adds joins that start together, and what happens meanwhile. Returns the time for it."""
        recipe = self._recipe
        span_ms = _BURST_MS if recipe.stagger_ms is None else recipe.stagger_ms * len(names)
        joins = [self._join(x, at_ms + n * span_ms // len(names)) for n, x in enumerate(names)]
        least_gbps = min(sum(x.gbps for x in self._links if x.a == name) for name in names)
        gbps = min(least_gbps / len(names), self._hosts[names[0]].nic_gbps)
        transfer_ms = recipe.state_bytes / (gbps * BYTES_PER_GBPS_MS)
        took_ms = round(2 * transfer_ms) + max(_SETTLE_MS, 3 * recipe.step_ms)
        took_ms = recipe.wave_ms or took_ms + (recipe.stagger_ms or 0) * (len(names) - 1)
        self._events += joins
        if self._random.random() < self._recipe.faults:
            self._fault(self._random.choice(joins))
            took_ms += _RECOVERY_MS
        for count, _ in enumerate(names):
            if self._random.random() < self._recipe.churn and len(self._live) > _LEAST_MEMBERS:
                leaver = self._live.pop(self._random.randrange(len(self._live)))
                leave_ms = at_ms + count * _BURST_MS + self._random.randint(-200, 800)
                self._events.append(model.Leave((leaver,), at_ms=leave_ms))
        if recipe.joiners_leave:
            self._events.append(model.Leave(tuple(names), at_ms=at_ms + took_ms))
            return took_ms + _SETTLE_MS
        for name in names:
            self._live.insert(self._random.randint(0, len(self._live)), name)
        return took_ms

    def _join(self, name: str, at_ms: float) -> model.Join:
        region = self._random.choice(REGIONS)
        self._hosts[name] = Host(name, region, self._recipe.joiner_gbps * self._recipe.rate_scale)
        # Without replacement, by Zipf's law: the donor of rank n is n ** 1.5 times less wanted.
        keys = {x: self._random.expovariate(1) * n**1.5 for n, x in enumerate(self._live, 1)}
        neighbors = sorted(keys, key=keys.__getitem__)[: self._random.randint(*_NEIGHBORS)]
        for neighbor in neighbors:
            rtt_ms = self._regions[model.pair(region, self._hosts[neighbor].region)].rtt_ms
            self._links.append(Link(name, neighbor, self._donor_gbps(), rtt_ms))
        return model.Join(name, tuple(neighbors), at_ms=at_ms)

    def _fault(self, join: model.Join) -> None:
        donor = self._random.choice(join.neighbors)
        when = When(join.host, round(self._random.uniform(0.05, 0.95), 2))
        for_ms = self._random.randint(200, 3000)
        others = tuple(name for name in self._hosts if name != donor)
        slow_gbps = self._donor_gbps() / 20
        choices: list[list[Event]] = [
            [model.SetLink(join.host, donor, gbps=slow_gbps, when=when)],
            [model.SetLink(join.host, donor, loss=0.02, when=when)],
            [model.SetNic(donor, self._recipe.rate_scale, when=when)],
        ]
        if len(self._live) > _LEAST_MEMBERS:
            one_way = self._random.random() < 0.5
            choices += [
                [model.Kill((donor,), when=when)],
                [model.Kill((donor,), silent=True, when=when)],
                [model.Pause((donor,), for_ms, when=when)],
                [model.Corrupt((donor,), when=when)],
                [
                    model.Partition(((donor,), others), one_way, when=when),
                    model.Heal(when=when, after_ms=for_ms),
                ],
            ]
        chosen = self._random.choice(choices)
        if isinstance(chosen[0], model.Kill):
            self._live.remove(donor)
        self._events += chosen

    def _link(self, a: str, b: str, rtt_ms: float) -> Link:
        return Link(a, b, self._gbps(_LOCAL_GBPS if a == b else _GBPS), rtt_ms)

    def _between(self, limits: tuple[float, float]) -> float:
        return round(self._random.uniform(*limits), 1)

    def _donor_gbps(self) -> float:
        return self._gbps(_GBPS, self._recipe.link_scale)

    def _gbps(self, limits: tuple[float, float], scale: float = 1.0) -> float:
        """Log-uniform, so that slow links are as common as fast ones."""
        gbps = math.exp(self._random.uniform(*map(math.log, limits)))
        return float(f"{gbps * scale * self._recipe.rate_scale:.3g}")
