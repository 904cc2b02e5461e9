"""The physical bound on a transfer: what the neighbors' links could have carried."""

import itertools
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmfill.lab.scenario import Corrupt, Event, Join, Kill, Leave, Pause, Scenario
from swarmfill.lab.topology import Topology

BYTES_PER_GBPS_MS = 125_000


def bound_ms(
    scenario: Scenario,
    host: str,
    neighbors: Sequence[str],
    start_ms: float,
    fired: Sequence[tuple[float, Event]],
) -> float | None:
    """The least time after `start_ms` in which the neighbors could deliver the state, if ever.

    `fired` has the run's events, earlier ones too, with their times on the clock of `start_ms`.
    Each link carries its rate from one round trip after the call, under the caps of the NICs and
    the uplinks.
    """
    world = _World(scenario)
    pending = sorted(fired, key=lambda entry: entry[0])
    for at_ms, event in pending:
        if at_ms <= start_ms:
            world.apply(at_ms, event)
    pending = [entry for entry in reversed(pending) if entry[0] > start_ms]
    opens_ms = {name: start_ms + world.topology.link(name, host).rtt_ms for name in neighbors}
    moments = {start_ms, math.inf, *opens_ms.values(), *(at_ms for at_ms, _ in pending)}
    moments |= {at_ms + event.for_ms for at_ms, event in fired if isinstance(event, Pause)}
    missing_bytes = float(scenario.state_bytes)
    for now_ms, next_ms in itertools.pairwise(sorted(x for x in moments if x >= start_ms)):
        while pending and pending[-1][0] <= now_ms:
            world.apply(*pending.pop())
        offers = {
            name: world.gbps(name, host, now_ms) for name, at in opens_ms.items() if at <= now_ms
        }
        offered = _reaching(scenario, scenario.host(host).region, offers)
        bytes_per_ms = min(offered, world.topology.nic_gbps[host]) * BYTES_PER_GBPS_MS
        if bytes_per_ms == 0:
            continue
        if missing_bytes <= bytes_per_ms * (next_ms - now_ms):
            return now_ms + missing_bytes / bytes_per_ms - start_ms
        missing_bytes -= bytes_per_ms * (next_ms - now_ms)
    return None


class CrowdBounds(NamedTuple):
    """Two times before which the last of a crowd cannot have the state, on the first links."""

    donors_ms: float
    """If each joiner gets every byte from its own neighbors."""
    swarm_ms: float
    """If joiners also pass on each byte as soon as it lands."""


def crowd_bounds(scenario: Scenario, joins: Sequence[Join]) -> CrowdBounds | None:
    """The bounds of joins that begin together, or None if one has no link to a donor.

    Each is the slowest of several cuts through the network: around one joiner, around the joiners
    of one region, and around the donors.
    """
    topology, joiners = Topology(scenario), {join.host for join in joins}
    nics = topology.nic_gbps

    def supply(some: Sequence[Join]) -> dict[str, float]:
        """What each donor can send to these joiners in all."""
        links: dict[str, float] = defaultdict(float)
        for join in some:
            for donor in set(join.neighbors) - joiners:
                links[donor] += topology.gbps(donor, join.host)
        return {donor: min(gbps, nics[donor]) for donor, gbps in links.items()}

    # Each cut gives a rate, in Gbps, that the slowest joiner behind it cannot exceed.
    donors = {donor: nics[donor] for donor in supply(joins)}
    all_nics = sum(donors.values()) + sum(nics[name] for name in joiners)
    slowest_nic = min(nics[name] for name in joiners)
    alone = [slowest_nic, sum(supply(joins).values()) / len(joins)]
    swarm = [slowest_nic, all_nics / len(joins), sum(donors.values())]
    for region in {scenario.host(name).region for name in joiners}:
        inside = [join for join in joins if scenario.host(join.host).region == region]
        alone += [_reaching(scenario, region, supply([join])) for join in inside]
        alone.append(_reaching(scenario, region, supply(inside)) / len(inside))
        local = sum(gbps for name, gbps in donors.items() if scenario.host(name).region == region)
        swarm.append(local + scenario.uplink_gbps(region))
    if not min(alone):
        return None
    ms_at_1_gbps = scenario.state_bytes / BYTES_PER_GBPS_MS
    return CrowdBounds(ms_at_1_gbps / min(alone), ms_at_1_gbps / min(swarm))


def _reaching(scenario: Scenario, region: str, offers_gbps: Mapping[str, float]) -> float:
    """How much of what these hosts can send gets through the uplinks into a region."""
    by_region: dict[str, float] = defaultdict(float)
    for name, gbps in offers_gbps.items():
        by_region[scenario.host(name).region] += gbps
    local = by_region.pop(region, 0.0)
    far = sum(min(gbps, scenario.uplink_gbps(other)) for other, gbps in by_region.items())
    return local + min(far, scenario.uplink_gbps(region))


class _World:
    """The links, and which hosts can give. A host counts from its call to join, so that a neighbor
    that is still joining never makes the bound too high."""

    def __init__(self, scenario: Scenario) -> None:
        self.topology = Topology(scenario)
        self._holders = {host.name for host in scenario.hosts if host.member}
        self._paused_until_ms: dict[str, float] = {}

    def apply(self, at_ms: float, event: Event) -> None:
        self.topology.apply(event)
        match event:
            case Join():
                self._holders.add(event.host)
            case Kill() | Leave() | Corrupt():
                self._holders.difference_update(event.hosts)
            case Pause(trainer_only=False):
                for name in event.hosts:
                    earlier_ms = self._paused_until_ms.get(name, -math.inf)
                    self._paused_until_ms[name] = max(earlier_ms, at_ms + event.for_ms)

    def gbps(self, donor: str, joiner: str, now_ms: float) -> float:
        if donor not in self._holders or now_ms < self._paused_until_ms.get(donor, -math.inf):
            return 0.0
        if self.topology.gbps(joiner, donor) == 0:  # It cannot hear requests or acknowledgements.
            return 0.0
        return min(self.topology.gbps(donor, joiner), self.topology.nic_gbps[donor])
