"""Simulated groups in which some members accept no connections."""

from dataclasses import replace

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, hosts, take_steps, view


def labs(regions, rejects=False, **job):
    """A capital letter is a host behind that region's NAT."""
    placed = [
        replace(each, region=each.region.lower(), nat=each.region * each.region.isupper())
        for each in hosts(regions)
    ]
    placed = [replace(each, rejects=rejects, forwarded=each.name == "w0") for each in placed]
    world = group(placed, **job)
    world.timeline.run(8)
    return world


def one_open(nats, open_count=1, **job):
    undialable = [Host(f"h{n}", nat, nat=nat) for n, nat in enumerate(nats)]
    world = group([*hosts("a" * open_count), *undialable], **job)
    world.timeline.run(8)
    assert len(view(world).undialable) == len(nats)
    return world


def unheard_standby(**host):
    """It follows through the one forwarded port, which is not the proposer's."""
    placed = [replace(each, nat="A", forwarded=each.name == "w1") for each in hosts("aaa")]
    world = group(placed, hash_s=0.25)
    world.timeline.run(8)
    spare = world.join(Host("spare", "b", nat="B", **host), ("w1",), standby=True)
    world.timeline.run(15)
    assert view(world).proposer != "w1" and spare.life.pulls == 1
    return world, spare


def standby_that_missed_a_join():
    """It is hidden, and is cut off from w0, the only member that it knows."""
    world = group("a")
    standby = world.join(Host("spare", nat="lab"), standby=True)
    world.timeline.run(2)
    world.cut(["spare"], ["w0"])
    world.join(Host("w1"))
    take_steps(world, 10)
    return world, standby
