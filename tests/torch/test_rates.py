"""Under either DiLoCo, a worker with a far too high rate does no harm, and no sound one is cut."""

import random

import pytest
import torch
from torch import nn

from swarmfill.errors import ConfigError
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
    """How far its weights went for each step of eight syncs, and the errors of those that left.

    The syncs are those with the last worker, or after it has left.
    """
    models = [nn.Linear(64, 1) for _ in rates]
    replicas = [
        MAKERS[scheme](m, torch.optim.SGD([{"params": m.weight}, {"params": m.bias, "lr": 2}], r))
        for m, r in zip(models, rates, strict=True)
    ]
    before, counted, refused = models[0].weight.detach().clone(), [], {}

    def loop(index, worker):
        while len(counted) < 8 and 0 not in refused:
            models[index].weight.grad = torch.full((1, 64), factors[index])
            try:
                names = worker.commit().contributors
            except ConfigError as error:
                refused[index] = str(error)
                return
            if not index and names and (refused or f"w{len(rates) - 1}" in names):
                counted.append((before - models[0].weight).abs().max().item() / worker.step)

    together(configs, replicas, loop)
    return max(counted, default=0.0), refused


@pytest.mark.parametrize("scheme", MAKERS)
@pytest.mark.parametrize("size", [2, 3])
def test_a_wrong_rate_moves_the_group_no_further_than_a_sound_one(configs, scheme, size):
    moved, refused = moves_of_the_first(configs, scheme, [*[1e-3] * (size - 1), 1.0], [1.0] * size)
    assert 1e-4 < moved < 2e-3 and list(refused) == [size - 1]
    said = f"w{size - 1} has left, since it was started with a rate of 1, and the run with 0.001"
    assert said in refused[size - 1]


def test_a_far_too_low_rate_is_named_and_costs_nobody_else(configs, caplog):
    moved, refused = moves_of_the_first(configs, "4 parts", [1e-3, 1e-5], [1.0] * 2)
    assert moved > 2e-4 and not refused
    assert "w1 was started with a rate of 1e-05, and the run with 0.001" in caplog.text


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@pytest.mark.parametrize("scheme", MAKERS)
@known("Its offers are as large as those of a worker with rare samples.")
def test_a_worker_whose_gradients_are_wild_is_held_back(configs, scheme):
    assert moves_of_the_first(configs, scheme, [1e-3] * 3, [1.0, 1.0, 1e3])[0] < 0.025


@pytest.mark.xfail(reason="The others' rates arrive with their first offers.", strict=False)
def test_a_founder_with_a_wrong_rate_is_refused_before_it_moves_the_group(configs):
    moved, refused = moves_of_the_first(configs, "4 parts", [1.0, 1e-3, 1e-3], [1.0] * 3)
    assert list(refused) == [0] and moved < 2e-3


def steps_beside_a_lower_rate(config, scheme):
    job = Job(scheme, kind="fsdp")
    job.replica._hear_rates = lambda *_: None
    with job.replica.found(config) as worker:
        usual = dict.fromkeys(job.replica._inner.rates.read(), (1e-4, 1e-4))
        job.replica.state.notes["the usual inner rates"] = usual
        with pytest.raises(ConfigError, match=r"and the run with 0\.0001"):
            job.step(worker)
    return job.rate


@both_dilocos
def test_each_rank_is_refused(lab, scheme):
    assert lab.run(2, steps_beside_a_lower_rate, lab.config("a"), scheme) == [0.01] * 2


def usual_after(before, *built, size=0):
    said = {f"w{at}": {"SGD": (rate, rate)} for at, rate in enumerate(built)}
    return Poll().count({"SGD": (before, before)}, said, size or len(built))["SGD"][0]


def test_only_a_majority_changes_the_usual_rate():
    assert usual_after(1.0, 1.0, 100.0) == usual_after(1.0, 1.0, 0.01) == 1.0
    assert usual_after(1.0, 100.0, size=2) == usual_after(1.0, 0.01) == 1.0
    assert usual_after(100.0, 100.0, 1.0, 1.0) == usual_after(0.01, 0.01, 1.0, 1.0) == 1.0


def rate_in_a_step(usual, built, now, kind=torch.optim.SGD, **settings):
    optimizer = kind([nn.Parameter(torch.ones(1))], built, **settings)
    own, (group,) = OwnRates([optimizer]), optimizer.param_groups
    group["lr"] = now
    own.require_usual("a", {"SGD group 0 of size 1": usual})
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


@pytest.mark.parametrize("usual", [(0.01, 0.0005), (0.01, 0.0)])
def test_a_wrong_rate_is_refused_anywhere_in_its_schedule(usual):
    with pytest.raises(ConfigError):
        rate_in_a_step(usual, 1.0, 0.05)
