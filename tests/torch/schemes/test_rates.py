"""Under either DiLoCo, a wild worker is held back and named, and no sound one or sample is lost."""

import itertools
import math
import threading
import time

import pytest
import torch
from torch import nn

import swarmfill
from tests.torch import nodes
from tests.torch.schemes.dilocos import MAKERS, each_scheme, groups_weight
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.schemes.streaming import wait_for
from tests.torch.support import replicated, together


@pytest.fixture
def lockstep(monkeypatch):
    keep_in_lockstep(monkeypatch, 0)


@pytest.fixture(params=["in lockstep", "free"])
def either_timing(request):
    if request.param == "in lockstep":
        request.getfixturevalue("lockstep")
    return request.param


def sgd(rate):
    return lambda params: torch.optim.SGD(params, rate)


def held_back(caplog):
    said = (each.args[1] for each in caplog.records if "held back" in each.msg)
    return {name for names in said for name in names.split(", ")}


def moves_of_the_first(configs, scheme, makers, factor=1.0, rate=None, most_steps=math.inf):
    """The most that its weights went for each step, over eight syncs with the last worker.

    That one's gradients are `factor` times the others'. `rate` is what each loop sets by hand.
    Steps past `most_steps` are not counted, or a late start of the last would hide its move.
    """
    models = [nn.Linear(64, 1) for _ in makers]
    optimizers = [make(m.parameters()) for m, make in zip(models, makers, strict=True)]
    replicas = [
        MAKERS[scheme](model, each, inner_differs=each is optimizers[-1])
        for model, each in zip(models, optimizers, strict=True)
    ]
    before, counted, last = models[0].weight.detach().clone(), [], len(makers) - 1
    ended = threading.Event()

    def train(index, worker):
        while len(counted) < 8 and not ended.is_set():
            if rate:
                optimizers[index].param_groups[0]["lr"] = rate(worker.step)
            models[index].weight.grad = torch.full((1, 64), factor if index == last else 1.0)
            if f"w{last}" in worker.commit().contributors and not index:
                moved = (before - models[0].weight).abs().max().item()
                counted.append(moved / min(worker.step, most_steps))

    def loop(index, worker):
        try:
            train(index, worker)
        finally:
            ended.set()

    together(configs, replicas, loop)
    return max(counted)


@each_scheme
@pytest.mark.parametrize(
    ("rates", "factor", "wild"),
    [
        ([1e-3, 1e-3, 1.0], 1.0, 2),
        ([1.0, 1e-3, 1e-3], 1.0, 0),
        ([1e-3] * 3, 1e4, 2),
        ([1.0, 1e-3], 1.0, 0),
    ],
    ids=["a joiner's rate", "the founder's rate", "gradients", "in a pair"],
)
def test_one_workers_wild_offers_are_held_back(
    configs, caplog, either_timing, scheme, rates, factor, wild
):
    """The run lasts until the wild worker has made 32 steps, and the others as many."""
    models = [nn.Linear(64, 1) for _ in rates]
    optimizers = [sgd(rate)(m.parameters()) for m, rate in zip(models, rates, strict=True)]
    replicas = [
        MAKERS[scheme](model, each, inner_differs=rate == 1)
        for model, each, rate in zip(models, optimizers, rates, strict=True)
    ]
    before, counts, moves = models[0].weight.detach().clone(), [0] * len(rates), []

    def loop(index, worker):
        while min(counts) < 32:
            models[index].weight.grad = torch.full((1, 64), factor if index == wild else 1.0)
            worker.commit()
            counts[index] += 1
            if index == 1:
                moves.append((before - groups_weight(replicas[1])).abs().max() / worker.step)

    together(configs, replicas, loop)
    assert max(moves) > 2e-4 and held_back(caplog) == {f"w{wild}"}
    assert max(moves) < 2e-3


@each_scheme
def test_a_wrong_rate_in_one_group_of_parameters_is_held_back(
    configs, caplog, either_timing, scheme
):
    """A round of clipped offers may be a rare sample's, and counts for more. So with several parts,
    where timing decides which get those, the weights' move is measured from its end too."""
    models, replicas = with_a_wrong_rate_beside_a_fast_bias(scheme)
    first, start, counts = models[0].weight.detach().clone(), [], [0] * 3
    if scheme != "4 parts":
        start.append((first, 0))

    def loop(index, worker):
        while min(counts) < 32:
            sum(param.sum() for param in models[index].parameters()).backward()
            worker.commit()
            counts[index] += bool(start)
            assert worker.step < 1000, "it was never clipped for a round"
            if not (index or start):
                standing = replicas[0]._synced.memory.standings.get("w2")
                if standing and standing.clips == 4:
                    start.append((groups_weight(replicas[0]), worker.step))
        return worker.step

    steps, [(before, since)] = max(together(configs, replicas, loop)), start
    assert held_back(caplog) == {"w2"}
    moves = [(each - groups_weight(replicas[0])).abs().max() for each in (before, first)]
    assert max(moves[0] / (steps - since), moves[1] / steps) < 2e-3


@each_scheme
def test_a_held_worker_moves_a_quiet_part_no_further_than_the_others_do(
    configs, caplog, lockstep, scheme
):
    models, replicas = with_a_wrong_rate_beside_a_fast_bias(scheme)
    before = models[0].weight.detach().clone()

    def loop(index, worker):
        while worker.step < 32:
            sum(param.sum() for param in models[index].parameters()).backward()
            worker.commit()

    together(configs, replicas, loop)
    # Weights that share their part with the bias get a share of its size.
    most = 1.01e-3 if scheme == "4 parts" else 2e-3
    moved = (before - groups_weight(replicas[0])).abs() / 32
    assert moved[0, :192].max() < most and moved.max() < 2e-3
    assert held_back(caplog) == {"w2"}


def with_a_wrong_rate_beside_a_fast_bias(scheme):
    models, replicas = [nn.Linear(256, 1) for _ in range(3)], []
    for model, rate in zip(models, (1e-3, 1e-3, 1.0), strict=True):
        groups = [{"params": [model.weight], "lr": rate}, {"params": [model.bias], "lr": 0.02}]
        replicas.append(MAKERS[scheme](model, torch.optim.SGD(groups), inner_differs=rate == 1))
    return models, replicas


def one_pass(configs, scheme, rates, each, length=240, apart=False):
    """Each sample moves its own column. Gives how far each value went, and the replicas.

    If they are `apart` each has a block of 64 values, so no sample's rounding reaches another.
    """
    models = [nn.Linear(*(64, length) if apart else (length, 4), bias=False) for _ in rates]
    nn.init.zeros_(models[0].weight)
    steps = {"inner_steps": 4} if scheme == "diloco" else {}
    replicas = [
        MAKERS[scheme](
            model,
            sgd(rate)(model.parameters()),
            sampler=swarmfill.Sampler(length, shuffle=False, **steps),
            inner_differs=rate == 100,
        )
        for model, rate in zip(models, rates, strict=True)
    ]

    def loop(index, worker):
        for count, sample in enumerate(worker.batches(range(length))):
            models[index].weight.grad = grad = torch.zeros_like(models[index].weight)
            (grad.T if apart else grad)[:, sample.item()] = 1
            each(models[index], index, count, sample.item())
            worker.commit()

    together(configs, replicas, loop)
    assert replicas[0].sampler.done and not replicas[0].sampler.skipped
    return -groups_weight(replicas[0]), replicas


@each_scheme
@pytest.mark.parametrize("rates", [[1, 1, 100], [100, 1, 1], [100, 1], [1, 1, 1]], ids=str)
def test_every_sample_counts_beside_a_wild_worker_or_a_flipped_weight(
    configs, caplog, either_timing, scheme, rates
):
    def flip(model, index, count, _):
        if max(rates) == 1 and (index, count) == (2, 10):
            model.weight.data[1, 7] = 1e12

    moved, _ = one_pass(configs, scheme, rates, each=flip, apart=True)
    assert moved.min() > (0.1 if scheme == "diloco" else 0.32) and moved.max() < 1.02
    assert held_back(caplog) == {f"w{rates.index(100) if 100 in rates else 2}"}


@each_scheme
@pytest.mark.parametrize("rates", [[1, 1], [1, 1, 1], [1, 1, 100]], ids=str)
@pytest.mark.parametrize("rare", [0, 120, 239])
def test_a_rare_sample_counts_in_full(configs, scheme, rates, rare):
    def enlarge(model, _index, _count, sample):
        model.weight.grad *= 1000 if sample == rare else 1

    moved, _ = one_pass(configs, scheme, rates, each=enlarge)
    whole = 500 if scheme == "diloco" else 1000  # By the outer rate.
    assert moved[:, rare].min() > 0.9 * whole / len(rates) and moved[:, rare].max() < 1.1 * whole


@each_scheme
def test_a_worker_counts_again_after_a_flipped_weight_without_a_sampler(configs, caplog, scheme):
    models = [nn.Linear(64, 1, bias=False) for _ in range(3)]
    optimizers = [torch.optim.Adam(model.parameters(), 1e-3) for model in models]
    caplog.set_level("INFO", "swarmfill")
    replicas, back = list(map(MAKERS[scheme], models, optimizers)), threading.Event()

    def loop(index, worker):
        count = 0
        while not back.is_set():
            models[index].weight.grad = torch.ones(1, 64)
            if (index, count := count + 1) == (2, 10):
                models[2].weight.data[0, ::16] = 1e12
            commit = worker.commit()
            if index == 2 and "w2 are in line" in caplog.text and "w2" in commit.contributors:
                back.set()
        return count

    count = together(configs, replicas, loop)[2]
    assert groups_weight(replicas[0]).abs().max() < 2 and held_back(caplog) == {"w2"}
    assert optimizers[2].state[models[2].weight]["step"] <= count - 10


def without_a_sampler(configs, scheme, gradient, optimizer=None, steps=32):
    """Three go in step, each with `gradient(index, step)`. Gives how far the weights went."""
    models = [nn.Linear(256, 8, bias=False) for _ in range(3)]
    nn.init.zeros_(models[0].weight)
    replicas = [MAKERS[scheme](m, (optimizer or sgd(1))(m.parameters())) for m in models]
    barrier = threading.Barrier(3, timeout=60)

    def loop(index, worker):
        while worker.step < steps:
            models[index].weight.grad = gradient(index, worker.step)
            barrier.wait()
            worker.commit()

    together(configs, replicas, loop)
    return -groups_weight(replicas[0]) * (2 if scheme == "diloco" else 1)  # By the outer rate.


@each_scheme
@pytest.mark.parametrize("rare", [0, 13])
def test_without_a_sampler_a_rare_sample_and_its_round_count_clipped(
    configs, caplog, lockstep, scheme, rare
):
    def gradient(index, step):
        values = torch.zeros(8, 256)
        values[:, :64] = index != 2
        values[:, 64:128] = index == 2 and step == rare
        values[:, 255] = 1e6 * (index == 2 and step == rare)
        return values

    moved = without_a_sampler(configs, scheme, gradient)
    assert moved[:, 64:128].min() > 0.2, "the ordinary values of that step are lost"
    assert moved[:, 255].min() > 0.2 and moved[:, 255].max() < 20
    assert held_back(caplog) == {"w2"}


@each_scheme
def test_an_expert_that_one_worker_alone_moves_far_goes_on_training(configs, lockstep, scheme):
    def gradient(index, step):
        values = torch.zeros(8, 256)
        values[:, :64], values[:, 128:] = 1, 20 * (index == 2)
        return values

    assert without_a_sampler(configs, scheme, gradient, steps=64)[:, 128:].min() > 1.5


@each_scheme
def test_an_optimizer_whose_first_steps_are_its_largest_comes_into_line(
    configs, caplog, lockstep, scheme
):
    """The first two are as old as a long run's."""
    caplog.set_level("INFO", "swarmfill")
    ages = iter([1500, 1500, 0])

    def adagrad(params):
        return torch.optim.Adagrad(params, 1.0, initial_accumulator_value=next(ages))

    without_a_sampler(configs, scheme, lambda *_: torch.ones(8, 256), adagrad, steps=100)
    assert held_back(caplog) == {"w2"} and "w2 are in line again" in caplog.text


@each_scheme
@pytest.mark.parametrize("dealt", [False, True], ids=["no sampler", "a sampler"])
def test_a_held_worker_stays_held_when_it_is_left_alone(configs, lockstep, scheme, dealt):
    """As it is for a moment if a recovery starts from it, or if its only peer is restarted."""
    models, steps = (
        [nn.Linear(64, 1) for _ in "ab"],
        {"inner_steps": 4} if scheme == "diloco" else {},
    )
    replicas = [
        MAKERS[scheme](
            model,
            sgd(rate)(model.parameters()),
            sampler=swarmfill.Sampler(10_000, **steps) if dealt else None,
            inner_differs=rate == 1,
        )
        for model, rate in zip(models, (1.0, 1e-3), strict=True)
    ]
    before, ends = models[0].weight.detach().clone(), [math.inf, 16]

    def loop(index, worker):
        for _ in worker.batches(range(10_000)) if dealt else itertools.count():
            models[index].weight.grad = torch.ones(1, 64)
            worker.commit()
            if worker.size == 1:
                ends[0] = min(ends[0], worker.step + 16)
            if worker.step >= ends[index]:
                break

    together(configs, replicas, loop)
    assert (before - groups_weight(replicas[0])).abs().max() < 0.05


def ranks_train(config, scheme, dealt, wild):
    job = nodes.Job(scheme, "fsdp", length=400 * dealt or None, optimizer=torch.optim.Adam)
    job.optimizer.param_groups[0]["lr"] = job.scheduler.base_lrs[0] = 1.0 if wild else 1e-3
    with job.replica.join(config) if wild else job.replica.found(config, size=2) as worker:
        for samples in worker.batches(torch.arange(400)) if dealt else [None] * 24:
            job.step(worker, samples)
    return job.weights()["embed.weight"], job.sampler and (job.sampler.done, job.sampler.skipped)


@pytest.mark.parametrize(
    ("scheme", "dealt"),
    [("streaming", True), ("diloco", True), ("streaming", False), ("diloco", False)],
)
def test_a_wild_worker_of_several_ranks_is_held(lab, scheme, dealt):
    sound = lab.start(2, ranks_train, lab.config("a"), scheme, dealt, False)
    wild = lab.start(2, ranks_train, lab.config("b", "a"), scheme, dealt, True)
    (weights, data), _ = lab.results(sound)
    lab.results(wild)
    assert 1e-3 < (torch.tensor(weights) - nodes.Model(0).embed.weight).abs().max() < 0.25
    assert data == ((True, 0) if dealt else None)


@each_scheme
def test_a_checkpoint_keeps_the_usual_sizes(configs, tmp_path, scheme):
    first, second = (
        MAKERS[scheme](model, sgd(1e-3)(model.parameters()))
        for model in (nn.Linear(64, 1), nn.Linear(64, 1))
    )
    with first.found(configs[0]) as worker:
        while worker.step < 8:
            first._model.weight.grad = torch.ones(1, 64)
            worker.commit()
        path = worker.save(tmp_path / "saved")
    swarmfill.restore(second.state, path)
    memory = second._memory if scheme == "diloco" else second._synced.memory
    assert all(each.size > 0 for each in memory.medians)
    assert replicated(second.state)[2] == replicated(first.state)[2]


@each_scheme
def test_a_fresh_worker_trains_on_when_a_resumed_schedule_restarts(configs, either_timing, scheme):
    def rate(step):
        return 1e-5 if step % 6 < 4 else 1e-3

    assert moves_of_the_first(configs, scheme, [sgd(1e-5), sgd(1e-3)], rate=rate) > 1e-4


@each_scheme
def test_optimizers_of_one_name_may_need_very_different_rates(configs, either_timing, scheme):
    adam, plain = (type("Own", (kind,), {}) for kind in (torch.optim.Adam, torch.optim.SGD))
    makers = [lambda params: adam(params, 1e-3), lambda params: plain(params, 0.1)]
    move = moves_of_the_first(configs, scheme, makers, factor=0.01)
    assert 1e-4 < move < 2e-3


@each_scheme
@pytest.mark.parametrize("cause", ["a fault", "a rare sample", "a new rate"])
def test_a_worker_that_is_left_alone_confirms_its_own_outsized_offer(
    configs, lockstep, unhurried, scheme, cause
):
    models, options = [nn.Linear(64, 160, bias=False) for _ in "ab"], {"shuffle": False}
    options |= {"inner_steps": 4} if scheme == "diloco" else {}
    nn.init.zeros_(models[0].weight)
    replicas = [
        MAKERS[scheme](m, sgd(1)(m.parameters()), sampler=swarmfill.Sampler(160, **options))
        for m in models
    ]
    large = set(range(130, 160)) if cause == "a new rate" else {130}

    def loop(index, worker):
        for sample in map(int, worker.batches(range(160))):
            if index and (worker.step >= 16 or sample >= 100):
                return
            if sample >= 100:
                wait_for(lambda: not replicas[1]._sync_thread)
            models[index].weight.grad = torch.zeros(160, 64)
            models[index].weight.grad[sample] = 1000 if sample in large else 1
            if cause == "a fault":
                large.discard(sample)
            worker.commit()

    together(configs, replicas, loop)
    moved = -groups_weight(replicas[0])[125:, 0] * (2 if scheme == "diloco" else 1)
    due = [1000 if sample in large else 1 for sample in range(125, 160)]
    assert moved.tolist() == pytest.approx(due, rel=0.05)


@each_scheme
@pytest.mark.parametrize("cause", ["a fault", "a new rate"])
def test_without_a_sampler_it_confirms_an_outsized_offer_with_its_next(
    configs, lockstep, unhurried, scheme, cause
):
    models = [nn.Linear(64, 160, bias=False) for _ in "ab"]
    nn.init.zeros_(models[0].weight)
    replicas = [MAKERS[scheme](m, sgd(1)(m.parameters())) for m in models]
    large = range(100, 160) if cause == "a new rate" else [100]

    def loop(index, worker):
        while (step := worker.step) < (16 if index else 160):
            if step >= 60 and not index:
                wait_for(lambda: not replicas[1]._sync_thread)
            models[index].weight.grad = torch.zeros(160, 64)
            models[index].weight.grad[step] = 50_000 if step in large else 1
            worker.commit()

    together(configs, replicas, loop)
    moved = -groups_weight(replicas[0])[:, 0] * (2 if scheme == "diloco" else 1)
    due = 50_000 if cause == "a new rate" else 1
    assert moved[130:145].tolist() == pytest.approx([due] * 15, rel=0.05)
    assert moved[100] < 2


@each_scheme
def test_without_a_sampler_a_lone_trainers_large_batch_counts(configs, lockstep, unhurried, scheme):
    models = [nn.Linear(64, 160, bias=False) for _ in "ab"]
    nn.init.zeros_(models[0].weight)
    replicas = [MAKERS[scheme](m, sgd(1)(m.parameters())) for m in models]

    def loop(index, worker):
        while (step := worker.step) < (16 if index else 160):
            if step >= 60 and not index:
                wait_for(lambda: not replicas[1]._sync_thread)
            models[index].weight.grad = torch.zeros(160, 64)
            models[index].weight.grad[step] = 60 if step == 100 else 1
            worker.commit()

    together(configs, replicas, loop)
    moved = -groups_weight(replicas[0])[:, 0] * (2 if scheme == "diloco" else 1)
    assert moved[90:110].tolist() == pytest.approx([1] * 10 + [60] + [1] * 9, rel=0.1)


@each_scheme
def test_a_majority_whose_gradients_are_zero_holds_nobody_back(configs, caplog, lockstep, scheme):
    def gradient(index, step):
        return torch.linspace(1, 2, 256).repeat(8, 1) * (index == 0 or step < 8)

    without_a_sampler(configs, scheme, gradient, steps=40)
    assert not held_back(caplog)


def test_the_first_sync_waits_for_sound_workers_whose_first_step_is_slow(configs, caplog):
    def warm_up(_model, index, count, _sample):
        time.sleep(4 if index and not count else 0)

    moved, _ = one_pass(configs, "4 parts", [100, 1, 1], warm_up, length=80, apart=True)
    assert moved.max() < 1.02 and held_back(caplog) == {"w0"}
