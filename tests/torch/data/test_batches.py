"""`worker.batches` feeds each sample to the model once, through a real `DataLoader`."""

import math
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import torch

import swarmfill
from swarmfill import ConfigError, LayoutMismatch, Sampler
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from swarmfill.torch.data.loader import Loader
from tests.data.updates import update
from tests.pages import example
from tests.torch.schemes.streaming import PATIENCE_S, wait_for
from tests.torch.support import send, together

LENGTH = 203


def job(inner_steps=None, length=LENGTH, scaler=None):
    """A sample's gradient touches only its own weight."""
    model = torch.nn.ParameterList([torch.zeros(LENGTH)])
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    sampler = Sampler(length, 2, inner_steps=inner_steps or 1)
    if not inner_steps:
        return model, Replica(model, optimizer, scaler=scaler, sampler=sampler)
    return model, DiLoCo(model, optimizer, inner_steps=inner_steps, sampler=sampler)


@pytest.mark.usefixtures("unhurried")
@pytest.mark.parametrize("inner_steps", [None, 3], ids=["replica", "diloco"])
def test_one_pass_through_a_leave_a_join_and_a_nan(configs, inner_steps):
    members, unit = [job(inner_steps) for _ in range(3)], inner_steps or 1
    seen = []

    def train(index, worker):
        model, pending = members[index][0], []
        with worker:
            for count, batch in enumerate(worker.batches(range(LENGTH))):
                if index == 1 and count == 4 * unit + 1:
                    return
                if index == 0 and count == 8 * unit:  # The run waits here until the join is over.
                    jobs.append(pool.submit(train, 2, members[2][1].join(configs[2])))
                spoiled = index == 0 and 2 * unit <= count < 3 * unit
                (model[0][batch].sum() * (math.nan if spoiled else 1)).backward()
                result = worker.commit(weight=len(batch))
                pending += batch.tolist() if result.used else []
                if result.step % unit == 0:
                    seen.extend(pending if result.used else [])
                    pending = []
            seen.extend(pending)  # A last round that ran out of batches.

    def enter(index):
        training = members[index][1]
        train(index, training.join(configs[1]) if index else training.found(configs[0], size=2))

    with ThreadPoolExecutor(3) as pool:
        jobs = [pool.submit(enter, index) for index in range(2)]
        for each in jobs:
            each.result()
    assert sorted(seen) == list(range(LENGTH))
    assert (members[0][0][0] < 0).all() and torch.equal(members[0][0][0], members[2][0][0])


def test_a_worker_with_no_batch_neither_dilutes_the_mean_nor_lowers_the_scale(configs):
    scalers = [torch.amp.GradScaler("cpu") for _ in range(3)]
    members = [job(length=2, scaler=scaler) for scaler in scalers]

    def loop(index, worker):
        for batch in worker.batches(range(2)):
            scalers[index].scale(members[index][0][0][batch].sum()).backward()
            worker.commit()

    together(configs, [each[1] for each in members], loop)
    assert [model[0][:3].tolist() for model, _ in members] == [[-1, -1, 0]] * 3
    assert [scaler.get_scale() for scaler in scalers] == [65536] * 3


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_a_worker_that_was_dropped_gives_up_the_steps_on_batches_that_are_now_others(
    configs, unhurried, scheme
):
    """It goes on for two steps, which the group never hears of."""
    models = [torch.nn.ParameterList([torch.zeros(LENGTH)]) for _ in range(3)]
    samplers = [Sampler(LENGTH, inner_steps=8) for _ in range(3)]
    trainings = [
        scheme(model, torch.optim.SGD(model.parameters(), 1.0), inner_steps=8, sampler=sampler)
        for model, sampler in zip(models, samplers, strict=True)
    ]
    ready, back = threading.Barrier(3), threading.Event()

    def loop(index, worker):
        model, batches, lender = models[index], worker.batches(range(LENGTH)), trainings[0]._lender

        def step(batch):
            model[0][batch].sum().backward()
            return worker.commit()

        while "w2" not in step(next(batches)).contributors:
            pass
        if index < 2:
            ready.wait(PATIENCE_S)
            return back.wait(PATIENCE_S)
        ready.wait(PATIENCE_S)
        sidecar = psutil.Process(worker.core._engine.sidecar._process.result().pid)
        lease, reached = lender.lease("w2").number, trainings[2]._borrower.reached
        wait_for(lambda: scheme is DiLoCo or trainings[2]._synced.syncs >= worker.step)
        wait_for(lambda: scheme is DiLoCo or lender.lease("w2").first == reached)
        sidecar.suspend()
        try:
            wait_for(lambda: "w2" not in lender.holders)
            unheard = next(batches)
            step(unheard)
            moved, in_hand = model[0][unheard].item(), next(batches)
        finally:
            sidecar.resume()
        thread = trainings[2]._sync_thread  # It tells the trainer just after the state has changed.
        wait_for(lambda: thread.over if scheme is DiLoCo else thread._box.lease.number != lease)
        used = step(in_hand).used
        back.set()
        return moved, used, model[0][torch.cat([unheard, in_hand])].round().tolist()

    assert together(configs, trainings, loop)[2] == (-1, False, [0, 0])


class Counted:
    def __init__(self):
        self.reads = torch.zeros(LENGTH).share_memory_()

    def __len__(self):
        return LENGTH

    def __getitem__(self, index):
        self.reads[index] += 1
        return index


@pytest.mark.parametrize("num_workers", [0, 2])
def test_prefetched_batches_are_dropped_only_when_the_group_changes(num_workers):
    sampler, dataset = Sampler(LENGTH, 2), Counted()
    loader = Loader(sampler, dataset, {"num_workers": num_workers})
    script = [(3, [0, 1, 2])] * 10 + [(3, [1])] + [(2, [0, 1])] * 30
    for size, used in script:
        assert loader.load(1, size, 0).tolist() == sampler.batch(1, size)
        sampler.advance(update(size, used))
    ahead = 2 * num_workers
    assert 2 * len(script) <= dataset.reads.sum() <= 2 * (len(script) + 2 * ahead)


def test_mistakes_are_named(configs):
    model, replica = job()
    with pytest.raises(LayoutMismatch, match="sampler's length"):
        send(replica.state, job(length=5)[1].state)
    with pytest.raises(ConfigError, match="inner_steps=4"):
        DiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=4, sampler=Sampler(9))
    with replica.found(configs[0]) as worker:
        with pytest.raises(ConfigError, match="5 samples"):
            worker.batches(range(5))
        with pytest.raises(ConfigError, match="'shuffle'"):
            worker.batches(range(LENGTH), shuffle=True)
        with pytest.raises(ValueError, match="once for each batch"):
            list(worker.batches(range(LENGTH)))


@pytest.mark.parametrize(
    "place", [("pytorch.md", "Data"), ("reference.md", "`Sampler`")], ids=["torch", "numpy"]
)
def test_the_manuals_loops_make_their_passes(configs, place):
    code = example(*place)
    model, inputs = torch.nn.Linear(2, 1), torch.randn(70, 2)
    names = {
        "swarmfill": swarmfill,
        "config": configs[0],
        "model": model,
        "optimizer": torch.optim.SGD(model.parameters(), 0.1),
        "dataset": torch.utils.data.TensorDataset(inputs, inputs[:, :1]),
        "criterion": torch.nn.MSELoss(),
        "weights": torch.zeros(2).numpy(),
        "compute": lambda indices: inputs[indices].mean(0).numpy(),
    }
    exec(code.replace(".join(", ".found("), names)
    assert names["sampler"].done and names["worker"].step == 9


def run_streaming_example(page, configs, monkeypatch):
    class Model(torch.nn.Linear):
        def forward(self, batch):
            return (super().forward(batch) - 1).square().mean()

    model = Model(2, 100)
    torch.nn.init.zeros_(model.weight)
    names = {"swarmfill": swarmfill, "torch": torch, "dataset": torch.ones(200, 2)}
    names["build_model"] = lambda: model
    monkeypatch.setattr(swarmfill.Config, "load", lambda: configs[0])
    exec(example(page).replace(".join(", ".found("), names)
    assert names["sampler"].done and model.weight.mean() > 0
    return model, names


def test_the_readmes_loop_trains(configs, monkeypatch):
    _, names = run_streaming_example("../README.md", configs, monkeypatch)
    assert names["worker"].step >= 4


def test_the_manuals_streaming_loop_ends_with_the_groups_model(configs, monkeypatch):
    model, names = run_streaming_example("streaming.md", configs, monkeypatch)
    assert torch.equal(model.weight, names["replica"].synced()["weight"].float())
