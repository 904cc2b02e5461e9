"""The only trainer of a converged run is replaced, and is still a member at the first offer."""

import itertools
import threading

import pytest
import torch
from torch.optim.lr_scheduler import LambdaLR

import swarmfill
from tests.torch.schemes.dilocos import MAKERS, each_scheme, groups_weight
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.support import together

CASES = {
    "sound": (torch.optim.Adam, 1, 1),
    "a wrong rate": (torch.optim.Adam, 100, 1),
    "wild gradients": (torch.optim.SGD, 1, 1000),
}


@each_scheme
@pytest.mark.parametrize("dealt", [False, True], ids=["no sampler", "a sampler"])
@pytest.mark.parametrize("case", CASES)
def test_only_a_sound_replacement_trains_on(configs, caplog, scheme, dealt, case):
    kind, rate, factor = CASES[case]
    models = [torch.nn.Linear(256, 1, bias=False) for _ in "ab"]
    steps = {"inner_steps": 4} if scheme == "diloco" else {}
    options = {"betas": (0.0, 1 - 1e-9)} if kind is torch.optim.Adam else {}
    replicas = [
        MAKERS[scheme](
            model,
            kind(model.parameters(), 1e-3 * times, **options),
            sampler=swarmfill.Sampler(10**6, shuffle=False, **steps) if dealt else None,
            inner_differs=times > 1,
        )
        for model, times in zip(models, (1, rate), strict=True)
    ]
    converged = threading.Event()

    def has_offered(count):
        return count == 60 if case == "sound" else "held back w1" in caplog.text

    def loop(index, worker):
        alone = counted = 0
        for count, _ in enumerate(worker.batches(range(10**6)) if dealt else itertools.count()):
            size = factor * converged.is_set() if index else 1e4 if count < 4 else 1
            models[index].weight.grad = torch.full((1, 256), float(size))
            commit = worker.commit()
            if not index and count == 40:
                converged.set()
            alone += index and worker.size == 1
            counted += alone and commit.used and commit.contributors == ("w1",)
            if alone == 40 or (not index and has_offered(count)):
                break
        return counted

    counted = together(configs, replicas, loop)[1]
    assert counted >= 5 if case == "sound" else not counted


@each_scheme
def test_one_worker_may_found_a_pairs_run_again_at_a_far_higher_rate(configs, scheme):
    models = [torch.nn.Linear(256, 1, bias=False) for _ in "ab"]
    optimizers = [torch.optim.SGD(model.parameters(), 1e-3) for model in models]
    replicas, counts = list(map(MAKERS[scheme], models, optimizers)), [0, 0]

    def step(index, worker):
        models[index].weight.grad = torch.ones(1, 256)
        commit = worker.commit()
        return commit.used and worker.name in commit.contributors

    def loop(index, worker):
        while min(counts) < 8:
            counts[index] += step(index, worker)

    together(configs, replicas, loop)
    optimizers[0].param_groups[0]["lr"] = 1.0
    with replicas[0].found(configs[0]) as worker:
        assert sum(step(0, worker) for _ in range(40)) >= 5


@each_scheme
@pytest.mark.parametrize("factor", [1, 100], ids=["the run's schedule", "a wrong factor"])
def test_a_replacement_follows_a_schedule_that_jumps_once_it_is_alone(configs, scheme, factor):
    models, jumped = [torch.nn.Linear(256, 1, bias=False) for _ in "abc"], threading.Event()
    optimizers = [torch.optim.Adam(model.parameters(), 1e-3) for model in models]
    replicas = [
        MAKERS[scheme](model, each, LambdaLR(each, lambda _: factor if jumped.is_set() else 0.01))
        for model, each in zip(models, optimizers, strict=True)
    ]
    counts = [0, 0]

    def loop(index, worker):
        alone = counted = 0
        while alone < 40 if index == 2 else min(counts) < 8:
            if index == 2 and worker.size == 1:
                jumped.set()
                alone += 1
            models[index].weight.grad = torch.full((1, 256), float(index < 2 or alone > 4))
            commit = worker.commit()
            counts_now = commit.used and worker.name in commit.contributors
            counted += alone > 20 and counts_now
            if index < 2:
                counts[index] += counts_now
        return counted

    assert bool(together(configs, replicas, loop)[2]) == (factor == 1)


@each_scheme
@pytest.mark.parametrize("cause", ["a fault", "a new rate"])
def test_a_lone_replacement_confirms_an_outsized_offer_after_its_first_sound_one(
    configs, monkeypatch, unhurried, scheme, cause
):
    keep_in_lockstep(monkeypatch, 0)
    models = [torch.nn.Linear(256, 1, bias=False) for _ in "abc"]
    steps = {"inner_steps": 4} if scheme == "diloco" else {}
    replicas = [
        MAKERS[scheme](
            each,
            torch.optim.SGD(each.parameters(), 1e-3),
            sampler=swarmfill.Sampler(10**6, shuffle=False, **steps),
        )
        for each in models
    ]
    counts, before = [0, 0], []

    def step(index, worker, size):
        models[index].weight.grad = torch.full((1, 256), float(size))
        commit = worker.commit()
        return commit.used and worker.name in commit.contributors

    def loop(index, worker):
        alone = later = 0
        for _ in worker.batches(range(10**6)):
            if index < 2:
                counts[index] += step(index, worker, 1)
            elif not before:
                alone += worker.size == 1
                if alone <= 8:
                    inherited = groups_weight(replicas[2]).clone()
                step(index, worker, alone > 8)
                if alone > 8 and not (synced := groups_weight(replicas[2])).equal(inherited):
                    before.append(synced.clone())
            else:
                step(index, worker, 50_000 if cause == "a new rate" or not later else 1)
                later += 1
            if later == 40 if index == 2 else min(counts) >= 8:
                break

    together(configs, replicas, loop)
    moved = before[0] - groups_weight(replicas[2])
    least, most = (0.01, 0.1) if cause == "a fault" else (500, 5000)
    assert least < moved.min() <= moved.max() < most
