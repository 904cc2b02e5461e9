"""A region that is refilled from afar, and a count of what crosses into it."""

from collections import Counter

from swarmfill.lab.simulator.line import Line
from swarmfill.lab.simulator.model import Host
from swarmfill.transfer.fetch.supplier import Supplier
from tests.lab.simulator.staging import group, take_steps

PARTS = (1 << 17,) * 60


class Refill:
    def __init__(self, monkeypatch, count, seed=0, claim="exact", regions="abb", **job):
        job = {"part_bytes": PARTS, "transfer_s": 1.0, "hash_s": 4.0, "discovery": False} | job
        self.world = world = group(regions, seed, claim=claim, **job)
        take_steps(world, 4)
        self.members, self.crossed_bytes, arrive = list(world.workers), Counter(), Line._arrive

        def counted(line, shipment):
            if line.address in self.members:
                self.crossed_bytes[line.joiner] += shipment.sent_bytes
            arrive(line, shipment)

        monkeypatch.setattr(Line, "_arrive", counted)
        world.network.uplinks["z"] = 0.4
        world.fault("region z", "is refilled")
        self.joiners = [world.join(Host(f"j{n}", "z"), self.members) for n in range(count)]

    @property
    def crossings(self):
        return self.crossed_bytes.total() / self.world.job.state_bytes

    def finish(self, joiners=None):
        joiners = joiners or self.joiners
        self.world.run_until(lambda: all(each.join_s for each in joiners), "some did not join")


def beside_a_misread_peer(monkeypatch):
    refill, misread = Refill(monkeypatch, 0), []

    def observed(supplier, *arguments, observe=Supplier.observe):
        """As if a pause had spoiled the reading that was taken with its last bytes."""
        observe(supplier, *arguments)
        flow = supplier.flow
        if supplier.offer.peer and not flow.young and not misread:
            flow.rate = flow.meter.rate = 1000.0
            misread.extend(() if supplier.owed_bytes else [True])

    world = refill.world
    standby = world.join(Host("spare", "z"), refill.members, standby=True)
    world.run_until(lambda: standby.sidecar.donor.held, "it did not stand by")
    world.timeline.run(1)
    refill.crossed_bytes.clear()
    world.network.uplinks["z"] = 0.05
    monkeypatch.setattr(Supplier, "observe", observed)
    refill.finish([world.join(Host("new", "z"), refill.members)])
    return refill
