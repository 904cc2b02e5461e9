"""Open bugs of joins. Each test asserts what should happen."""

import dataclasses

import numpy as np
import pytest

import swarmfill
from swarmfill.lab.simulator.checkpoint import Checkpoint
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.target import Target
from swarmfill.state.tree import Tree
from tests.lab.simulator.staging import tight_group
from tests.lab.simulator.swarms import Refill
from tests.worker.groups import group as group


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(reason=reason, strict=True, raises=raises)


@known("The donors' pools stay full until the checkpoint ends.")
def test_a_join_does_not_wait_for_a_slow_checkpoint():
    parts = (1 << 18,) * 4
    world = tight_group(3, sum(parts) * 2 // 5, part_bytes=parts)
    world.job = dataclasses.replace(world.job, transfer_s=2.0)
    world.network.uplinks["z"] = 0.01
    world.fault("the checkpoint", "is slow")
    Checkpoint(world, "z", ("w1",))
    world.timeline.run(22)
    joiner = world.join(Host("j0"))
    world.timeline.run(20)
    assert joiner.training


@known("Its arrays have weak references.", ValueError)
def test_an_array_of_a_large_state_can_be_resized_in_place():
    tree = Tree(state := {"w": np.zeros(5 << 20)})
    tree.prepare()
    tree.changing()
    state["w"].resize(16, refcheck=False)
    assert tree.capture().describe().nbytes == state["w"].nbytes


@known("A load fills an array, and leaves its flags alone.")
def test_a_joiner_takes_on_a_read_only_flag_that_apply_has_set(group):
    theirs, ours = {"w": np.ones(8)}, {"w": np.zeros(8)}
    with swarmfill.found(theirs, lambda _: theirs["w"].setflags(False), group.config("a")) as a:
        a.commit(np.ones(4))
        with swarmfill.standby(ours, id, group.config("b", neighbors=[a.address])):
            assert not ours["w"].flags.writeable


@known("A joiner drops the orders that it gave alone as soon as it has any peer.")
def test_a_far_standby_costs_a_lone_joiner_none_of_its_first_flight(monkeypatch):
    refill = Refill(monkeypatch, 0, on_events=True)
    world = refill.world
    world.network.uplinks.clear()
    standby = world.join(Host("spare", "y"), refill.members, standby=True)
    world.run_until(lambda: standby.sidecar.donor.held, "it did not stand by")
    world.timeline.run(1)
    monkeypatch.setattr(Target, "guess", lambda self, whole: self._cut.shape)
    refill.finish([joiner := world.join(Host("new", "z"), refill.members)])
    assert joiner.pulls.pulled.wasted_bytes < 0.02 * world.job.state_bytes
