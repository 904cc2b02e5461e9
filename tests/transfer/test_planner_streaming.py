"""The planner beside a streaming run, whose syncs overwrite the parts in turn during the pull."""

import functools
import random
import statistics

from swarmfill.transfer.fetch.roster import Terms
from swarmfill.transfer.fetch.swarm import SwarmPlanner
from swarmfill.transfer.versions import Versions
from tests.transfer.links import STEP_S, Donor, Path, Run

PARTS, MEMBERS, PEERS = 100, 10, 24


def touched(step):
    return {0, 1 + step % PARTS}


@functools.cache
def versions_at(step):
    return Versions(b"", (step, *(step - (step - part) % PARTS for part in range(PARTS))))


class SyncingPath(Path):
    """All but the first few have joined lately, and so count as peers."""

    def offer(self, now):
        offer, is_peer = super().offer(now), int(self.name[1:]) >= MEMBERS
        if position := offer.position:
            offer = offer._replace(position=position._replace(versions=versions_at(position.step)))
        return offer._replace(peer=is_peer, most_shards=self.slots)

    def copy(self, now):
        step = self.step(now)
        for take in [each for each in self.takes if each.step <= step]:
            self.takes.remove(take)
            version = versions_at(step).steps[take.part_group]
            given = None if take.exact and take.step < version else max(version, take.step)
            self.holds |= {shard: given for shard in take.shards if shard in self.holds}
            self.run.later(self.rtt_s / 2, self.run.taken, self.name, {take.ticket: given})


class SyncingRun(Run):
    def __init__(self, donors, seed, part_bytes):
        super().__init__([part_bytes] * PARTS, donors, seed, nic_gbps=0.25, queue_s=0.05)
        self.phase_s += STEP_S * self.chance.randrange(PARTS, 2 * PARTS)
        self.paths = {name: SyncingPath(self, name, p.donor) for name, p in self.paths.items()}
        ledger, step = self.ledger, self.paths["w0"].step(0)
        ledger.start_at(step, "", versions_at(step))
        advance = ledger.advance
        ledger.advance = lambda: advance(touched(ledger.step + 1))
        self.planner = SwarmPlanner(Terms("joiner", (), b""), ledger, 1)

    def _turn(self, now, live):
        steps = {name: path.step(now - path.rtt_s / 2) for name, path in live.items()}
        self.ledger.announced = {name: versions_at(step) for name, step in steps.items()}
        super()._turn(now, live)


def behind_a_full_link(seed, part_bytes=10_000_000, limit_s=60.0):
    dice = random.Random(seed)
    rates = [dice.uniform(0.03, 0.2) for _ in range(MEMBERS + PEERS)]
    donors = [Donor(each, dice.choice((30, 50, 80)), tuned=False) for each in rates]
    return SyncingRun(donors, seed, part_bytes).finish(limit_s)


def test_little_is_fetched_twice_when_each_peer_takes_a_quarter_of_a_round_for_a_part():
    runs = [behind_a_full_link(seed) for seed in range(2)]
    assert all(run.ledger.landed for run in runs)
    assert statistics.fmean(run.waste for run in runs) < 0.06


def test_few_of_the_peers_share_a_slow_link_at_once():
    """Shared among all of them, it would bring no part within a round."""
    run = behind_a_full_link(0, 107_000_000, limit_s=5.0)
    peers = list(run.paths.values())[MEMBERS:]
    assert sum(bool(each.holds) for each in peers) == 8
