"""Without a sampler, a worker that leaves in order first sends the steps that only it has."""

import threading

import pytest
import torch

from tests.torch.schemes.dilocos import groups_weight
from tests.torch.schemes.streaming import PATIENCE_S
from tests.torch.schemes.unsent import ROUND, build, step
from tests.torch.support import together

STEPS = 3
each_scheme = pytest.mark.parametrize("scheme", ["diloco", "streaming"])


def leavers_row(configs, scheme, before_leaving):
    (models, replicas), stepped = zip(build(scheme), build(scheme), strict=True), threading.Event()

    def loop(index, worker):
        if index:
            assert all(step(models[1], 1, worker).used for _ in range(STEPS))
            before_leaving(models[1])
            stepped.set()
            return
        step(models[0], 0, worker)
        assert stepped.wait(PATIENCE_S)
        while replicas[1]._sync_thread or worker.step < 3 * ROUND:
            step(models[0], 0, worker)

    together(configs, replicas, loop)
    return groups_weight(replicas[0])[:, 1]


@pytest.fixture(autouse=True)
def nobody_hangs(monkeypatch):
    """A busy machine must not make the trainer that goes on look as if it had stopped."""
    monkeypatch.setattr("swarmfill.torch.schemes.local.stopwatch._OVERRUN_S", PATIENCE_S)


@each_scheme
def test_its_steps_reach_every_part_once(configs, scheme):
    row = leavers_row(configs, scheme, lambda _: None)
    assert row.min() > 0.1 and row.max() < 1.01 * STEPS  # By its share of the weights.


@each_scheme
def test_weights_that_it_has_loaded_since_its_last_commit_stay_out(configs, scheme):
    def load(model):
        model.load_state_dict({"weight": torch.full((20, 2, 64), -2.0)})

    assert leavers_row(configs, scheme, load).min() > -0.01


@each_scheme
def test_workers_that_stop_together_bring_no_further_sync_about(configs, unhurried, scheme):
    models, replicas = zip(build(scheme), build(scheme), strict=True)

    def loop(index, worker):
        while worker.step < ROUND + STEPS:
            step(models[index], index, worker)
        return models[index].weight.detach().clone()

    left_with = together(configs, replicas, loop)
    assert all(map(torch.equal, left_with, (each.weight for each in models)))
    first, second = (groups_weight(each) for each in replicas)
    assert torch.equal(first, second) if scheme != "diloco" else replicas[0]._tally.rounds == 1
