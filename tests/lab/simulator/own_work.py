"""Streaming runs in which a fault should cost only the work of those that it hits."""

import contextlib

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import view


@contextlib.contextmanager
def run(regions="abcd" * 2, sync_bytes=2_000_000, overlap=16, seed=0):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    with streaming(hosts, sync_bytes, overlap, seed) as world:
        world.timeline.run(5)
        yield world


def last_syncs(world, count=10):
    return [names for _, names in world.ledger.contributors[-count:]]


def costs_only_its_own_work(world, fault, seconds=14):
    """Returns those that it hit."""
    hit = {*fault_table.FAULTS[fault](world)}
    world.timeline.run(seconds)
    sound = world.workers.keys() - hit
    assert not any(world.workers[name].all_waits() for name in sound)
    assert all(sound <= names for names in last_syncs(world))
    assert view(world).slow_links.keys() <= hit
    return hit


def stops_and_goes(per_region, sync_bytes, at_s, most_lag=18):
    with run("abcd" * per_region, sync_bytes, overlap=33) as world:
        world.timeline.run(at_s)
        hit = costs_only_its_own_work(world, "stop-and-go", 12)
        sound = world.workers.keys() - hit
        assert max(lag for name in sound for _, lag in world.workers[name].lags) < most_lag
        assert view(world).slow_links.keys() == hit
