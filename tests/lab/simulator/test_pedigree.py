"""What a worker forgets of its own past is no excuse in the simulator's judge."""

import pytest

from swarmfill.lab.simulator.violation import Violation
from swarmfill.roots import Lineage
from swarmfill.worker.checking.verification import VerificationStatus
from tests.lab.simulator.staging import flip_in_apply, group, next_step, take_steps


def test_independent_workers_that_pass_for_copies_do_not_excuse_a_tie(monkeypatch):
    world = group("aaa")
    take_steps(world, 6)
    next_step(world)

    def forgetful(self):
        return Lineage(since=100, donor="w1") if self._name == "w2" else Lineage()

    monkeypatch.setattr(VerificationStatus, "lineage", property(forgetful))
    with pytest.raises(Violation, match="could have shown which state is right"):
        flip_in_apply(world, "w0")
        world.timeline.run(5)
