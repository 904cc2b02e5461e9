"""A run whose `apply` adds and replaces arrays can repair a member, be joined and be saved."""

import contextlib
import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run

GRADIENT = np.ones(4)


class Trainer:
    def __init__(self):
        self.state = {"w": np.zeros((3, 4)), "seen": np.zeros(0), "steps": 0}
        self.skips = False

    def apply(self, update):
        state = self.state
        state["steps"] += 1
        if self.skips:  # So it differs, and the layout grows past its own before it is repaired.
            self.skips = False
            return
        state["w"] -= 1
        state["seen"] = np.append(state["seen"], update.step)
        state["moment"] = np.asfortranarray(state["w"])

    def assert_whole(self):
        state = self.state
        assert state["seen"].tolist() == list(range(1, state["steps"] + 1))
        assert state["moment"].flags.f_contiguous
        assert (state["moment"] == -state["steps"]).all()


@pytest.fixture
def config(tmp_path):
    """Of a further worker, while a founder and two more members train."""
    keys, addresses = throwaway_run(tmp_path / "run", ["a", "b", "c", "new", "late"]), []
    stop = threading.Event()

    def config(name="new"):
        return swarmfill.Config(
            credentials=keys[name], listen="127.0.0.1:0", neighbors=addresses[:]
        )

    def train(worker):
        with worker:
            while not stop.wait(0.02):
                worker.commit(GRADIENT)

    with ThreadPoolExecutor(3) as pool, contextlib.ExitStack() as stack:
        jobs = []
        stack.callback(stop.set)
        for name in "abc":
            trainer, enter = Trainer(), swarmfill.join if addresses else swarmfill.found
            worker = enter(trainer.state, trainer.apply, config(name))
            worker.commit(GRADIENT)
            addresses.append(worker.address)
            jobs.append(pool.submit(train, worker))
        yield config
    for job in jobs:
        job.result()


def test_a_member_is_repaired_to_a_layout_that_it_never_had(config):
    trainer = Trainer()
    with swarmfill.join(trainer.state, trainer.apply, config()) as worker:
        trainer.assert_whole()
        while not worker.commit(GRADIENT).used:
            pass
        trainer.skips = True
        while not worker.commit(GRADIENT).reloaded:
            pass
        trainer.assert_whole()


def test_its_checkpoint_restores_into_the_state_that_it_began_with(config, tmp_path):
    trainer, path = Trainer(), tmp_path / "step.safetensors"
    checkpoint.pull(config(), path)
    assert swarmfill.restore(trainer.state, path) == trainer.state["steps"]
    trainer.assert_whole()


def test_a_worker_that_has_left_joins_again_with_the_state_that_it_has(config):
    trainer = Trainer()
    for _ in range(2):
        with swarmfill.join(trainer.state, trainer.apply, config()):
            trainer.assert_whole()
        with swarmfill.join((other := Trainer()).state, other.apply, config()) as worker:
            worker.commit(GRADIENT)  # So the layout has grown again.


@pytest.mark.parametrize("restored", [True, False], ids=["from a checkpoint", "from memory"])
def test_a_run_that_is_founded_again_can_be_joined_and_restored(config, tmp_path, restored):
    founder, joiner, last, path = Trainer(), Trainer(), Trainer(), tmp_path / "step.safetensors"
    if restored:
        checkpoint.pull(config(), path)
        swarmfill.restore(founder.state, path)
    else:
        swarmfill.join(founder.state, founder.apply, config()).close()
    alone = dataclasses.replace(config(), neighbors=[])
    with swarmfill.found(founder.state, founder.apply, alone, step=founder.state["steps"]) as first:
        first.commit(GRADIENT)
        beside = dataclasses.replace(config("late"), neighbors=[first.address])
        checkpoint.pull(beside, path)
        with swarmfill.join(joiner.state, joiner.apply, beside):
            joiner.assert_whole()
    assert swarmfill.restore(last.state, path) == first.step
    last.assert_whole()
