"""A worker is repaired by members that accept no connections."""

import numpy as np
import pytest

import swarmfill
from tests.cli.site import eventually
from tests.ports import free_address
from tests.worker.groups import Trainer
from tests.worker.groups import group as group

GRADIENT = np.ones(4)


@pytest.mark.timeout(120)
def test_a_damaged_worker_pulls_from_members_that_it_cannot_dial(group):
    def hidden(name):
        group.trainers[name] = trainer = Trainer()
        ends = {"listen": free_address(), "advertise": free_address()}
        config = swarmfill.Config(credentials=group.keys[name], neighbors=[worker.address], **ends)
        group.train(swarmfill.join(trainer.state, trainer.apply, config), lambda: GRADIENT)

    def train_with(count, steps=10):
        while steps:
            assert not [job.result() for job in group.jobs if job.done()]
            group.stop.wait(0.02)
            steps -= len(worker.commit(GRADIENT).contributors) == count

    own = Trainer()
    with swarmfill.found(own.state, own.apply, group.config("a")) as worker:
        for count, name in enumerate("bc", 2):
            group.jobs.append(group.threads.submit(hidden, name))
            train_with(count)
        own.state["weights"][1000:] += 1
        while not worker.commit(GRADIENT).reloaded:
            pass
        train_with(3)
        eventually(lambda: worker.step in group.trainers["b"].history)
        assert own.history[worker.step] == group.trainers["b"].history[worker.step]
        group.stop.set()
        while not all(job.done() for job in group.jobs):
            worker.commit(GRADIENT)
