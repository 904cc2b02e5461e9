"""Under either DiLoCo, a worker with a far too high rate does no harm, and no sound one is cut."""

import random

import pytest
import torch
from torch import nn

from swarmfill.torch import DiLoCo, StreamingDiLoCo
from swarmfill.torch.local.rates import OwnRates, Poll
from tests.torch.support import together
from tests.torch.test_inner import SCHEMES, Job, both_dilocos

OPTIONS = {"inner_steps": 4, "outer_momentum": 0, "precision": torch.float32, "overlap": 0}
MAKERS = {
    "diloco": lambda *built: DiLoCo(*built, **SCHEMES["diloco"][1]),
    "1 part": lambda *built: StreamingDiLoCo(*built, parts=1, **OPTIONS),
    "4 parts": lambda *built: StreamingDiLoCo(*built, parts=4, **OPTIONS),
}


def moves_of_the_first(configs, scheme, rates, factors):
    """How far its weights went for each step, until the last worker has counted in eight syncs."""
    models = [nn.Linear(64, 1, bias=False) for _ in rates]
    pairs = zip(models, rates, strict=True)
    replicas = [MAKERS[scheme](m, torch.optim.SGD(m.parameters(), rate)) for m, rate in pairs]
    before, counted = models[0].weight.detach().clone(), []

    def loop(index, worker):
        while len(counted) < 8:
            models[index].weight.grad = torch.full((1, 64), factors[index])
            if f"w{len(rates) - 1}" in worker.commit().contributors and not index:
                counted.append((before - models[0].weight).abs().max().item() / worker.step)

    together(configs, replicas, loop)
    return max(counted)


@pytest.mark.parametrize("scheme", MAKERS)
@pytest.mark.parametrize("size", [2, 3])
def test_a_wrong_rate_moves_the_group_no_further_than_a_sound_one(configs, caplog, scheme, size):
    rates = [*[1e-3] * (size - 1), 1.0]
    assert 1e-4 < moves_of_the_first(configs, scheme, rates, [1.0] * size) < 2e-3
    assert f"w{size - 1} was started with a rate of 1, and the group with 0.001" in caplog.text


@pytest.mark.xfail(reason="Its offers are those of a worker with rare samples.", strict=False)
def test_a_worker_whose_gradients_are_wild_is_held_back(configs):
    assert moves_of_the_first(configs, "4 parts", [1e-3] * 3, [1.0, 1.0, 1e3]) < 0.025


def steps_at_the_usual_rate(config, scheme):
    job = Job(scheme, kind="fsdp")
    job.replica._hear_rates = lambda *_: None
    with job.replica.found(config) as worker:
        job.replica.state.notes["the usual inner rates"] = {"SGD": (1e-4, 1e-4)}
        before = job.weights()
        return (before - job.run(worker, 4).weights()).abs().max().item(), job.rate


@both_dilocos
def test_each_rank_lowers_it_and_only_for_the_step(lab, scheme):
    for moved, rate in lab.run(2, steps_at_the_usual_rate, lab.config("a"), scheme):
        assert 0 < moved < 2e-3 and rate == 0.01


def usual_after(before, *built, size=0):
    said = {f"w{at}": {"SGD": (rate, rate)} for at, rate in enumerate(built)}
    return Poll().count({"SGD": (before, before)}, said, size or len(built))["SGD"][0]


def test_only_a_majority_changes_the_usual_rate():
    assert usual_after(1.0, 1.0, 100.0) == usual_after(1.0, 1.0, 0.01) == 1.0
    assert usual_after(1.0, 100.0, size=2) == 1.0
    assert usual_after(100.0, 100.0, 1.0, 1.0) == usual_after(0.01, 0.01, 1.0, 1.0) == 1.0


def rate_in_a_step(usual, built, now, kind=torch.optim.SGD, **settings):
    optimizer = kind([nn.Parameter(torch.ones(1))], built, **settings)
    own, (group,) = OwnRates([optimizer]), optimizer.param_groups
    group["lr"] = now
    with own.limited({"SGD": usual}):
        return group["lr"]


def test_a_sound_workers_rate_is_left_alone():
    chance = random.Random(0)
    for _ in range(200):  # The same program, anywhere in any schedule.
        built, theirs, now = (chance.choice([0.0, 10 ** chance.uniform(-8, 1)]) for _ in range(3))
        assert rate_in_a_step((built, theirs), built, now) == now
    assert rate_in_a_step((0.01, 0.01), 1.0, 0.01) == 0.01  # Its loop sets the real rate.
    assert rate_in_a_step((0.01, 0.01), 0.08, 0.08) == 0.08
    assert rate_in_a_step((0.01, 0.01), 1.0, 1.0, torch.optim.Adadelta) == 1.0
    assert rate_in_a_step((0.01, 0.01), 1.0, 1.0, momentum=0.5) == 1.0


def test_a_wrong_rate_keeps_its_schedule():
    assert rate_in_a_step((0.01, 0.0005), 1.0, 0.05) == pytest.approx(0.0005)
    assert rate_in_a_step((0.01, 0.0), 1.0, 0.05) == pytest.approx(0.0005)
