"""Two prototypes that keep a lone trainer's confirmed steps for a standby, in the simulator.

`wait` confirms a step only once a standby that is heard has it. `spool` keeps each record that no
standby has on the trainer's disk, and gives those to the standby after the trainer's death.
"""

import pytest

from swarmfill.group import messages
from swarmfill.group.node.machine import Node
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, next_step, slow_down


def heirs_index(node):
    peers = node.context.peers
    heard = [p.state.index for p in peers.table.values() if p.state.feed and peers.hears(p)]
    return max(heard, default=None)


def play(design, fault, seconds):
    deliver, append, disk = Node._deliver, Node._appended, []

    def deliver_late(node, replica):
        held = heirs_index(node) if node.member else None
        if held is None or held >= node.view.index:
            deliver(node, replica)

    def spool(node, entry):
        append(node, entry)
        if node.member:
            disk[:] = [x for x in (*disk, entry) if x.record.index > (heirs_index(node) or 0)]

    with pytest.MonkeyPatch.context() as patch:
        if design != "none":
            patch.setattr(
                Node, *{"wait": ("_deliver", deliver_late), "spool": ("_appended", spool)}[design]
            )
        world = group("a", update_bytes=4_000_000)
        spare, trainer = world.join(Host("spare"), standby=True), world.workers["w0"]
        world.timeline.run(5)
        next_step(world)
        first = trainer.step
        if fault == "slow":
            slow_down(world, ["spare"], 0.01)
        elif fault == "cut":
            world.cut(["w0"], ["spare"])
        world.timeline.run(seconds)
        step, spooled_mb = trainer.step, sum(len(x.payload) for x in disk) / 1e6
        world.kill("w0")
        world.timeline.run(5)
        for entry in [*disk]:
            if replica := spare.sidecar.node.replica:
                replica.take_decided(messages.Decided(entry.record), entry.payload)
        world.timeline.run(30)
    print(
        design,
        fault,
        seconds,
        f"steps {step - first}, lost {step - spare.step}, {spooled_mb:.0f} MB",
    )


if __name__ == "__main__":
    for design in "none", "wait", "spool":
        for fault, seconds in ("none", 20), ("slow", 5), ("slow", 60), ("cut", 20):
            play(design, fault, seconds)
