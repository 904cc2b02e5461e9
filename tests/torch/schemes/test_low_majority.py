"""A worker with other inner settings than the run's is refused, whoever has the majority."""

import contextlib
import dataclasses
import threading

import pytest
import torch
from click.testing import CliRunner
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.optim.lr_scheduler import CosineAnnealingLR

import swarmfill
from swarmfill.cli import main
from swarmfill.errors import InnerMismatch
from swarmfill.outer.holder import Holder
from tests.torch import nodes
from tests.torch.schemes.dilocos import MAKERS, each_scheme
from tests.torch.schemes.streaming import wait_for
from tests.torch.support import bits, in_background

both = pytest.mark.parametrize("scheme", ["diloco", "4 parts"])


def build(scheme, rate=1e-3, kind=torch.optim.SGD, length=1000, device="cpu", **options):
    with torch.device(device):
        model = torch.nn.Linear(64, 1)
    optimizer = kind(model.parameters(), rate)
    scheduler = CosineAnnealingLR(optimizer, length) if length else None
    return MAKERS[scheme](model, optimizer, scheduler, **options)


def step(replica, worker):
    replica._model.weight.grad = torch.ones(1, 64)
    return worker.commit()


@contextlib.contextmanager
def training(replica, enter):
    """It trains meanwhile, on a thread of its own, and has counted in a sync by the start."""
    counted, stop = threading.Event(), threading.Event()

    def run():
        with enter() as worker:
            while not stop.wait(0.005):
                if worker.name in step(replica, worker).contributors:
                    counted.set()

    future = in_background(run)
    try:
        wait_for(lambda: counted.is_set() or future.done())
        yield
    finally:
        stop.set()
        future.result(120)


def founding(replica, config):
    return training(replica, lambda: replica.found(config))


def joining(replica, config):
    return training(replica, lambda: replica.join(config))


def refusal(replica, config, how="join"):
    before = bits(replica._model.parameters())
    with pytest.raises(InnerMismatch, match="Nothing was loaded") as caught:
        getattr(replica, how)(config)
    assert bits(replica._model.parameters()) == before
    return str(caught.value)


@each_scheme
def test_a_sound_worker_is_told_that_most_have_a_far_too_low_rate(configs, scheme):
    with founding(build(scheme, 1e-5), configs[0]), joining(build(scheme, 1e-5), configs[1]):
        assert "rate is 0.001 here but 1e-05 in the run" in refusal(build(scheme), configs[2])


@both
def test_a_sevenfold_or_far_too_low_rate_or_another_kind_or_length_is_refused(configs, scheme):
    with founding(build(scheme), configs[0]):
        for how in ("join", "standby"):
            assert "rate is 0.007 here" in refusal(build(scheme, 7e-3), configs[1], how)
        assert "rate is 1e-05 here" in refusal(build(scheme, 1e-5), configs[1])
        assert "Adam here but SGD" in refusal(build(scheme, kind=torch.optim.Adam), configs[1])
        assert "schedule for steps" in refusal(build(scheme, length=2000), configs[1])
        with joining(build(scheme, device="meta"), configs[1]):
            pass


@both
def test_a_worker_that_declares_a_difference_trains_and_leaves_the_record(configs, scheme):
    with (
        founding(build(scheme), configs[0]),
        joining(build(scheme, 2e-3, inner_differs=True), configs[1]),
    ):
        assert "0.002 here but 0.001" in refusal(build(scheme, 2e-3), configs[2])


@both
def test_a_revision_replaces_the_record_while_the_old_workers_go_on(configs, caplog, scheme):
    with (
        founding(old := build(scheme), configs[0]),
        joining(build(scheme, 2e-3, inner_revision=1), configs[1]),
    ):
        wait_for(lambda: old._memory.recipe.revision)
        assert "settings of w1 are now the run's" in caplog.text
        assert "0.001 here but 0.002" in refusal(build(scheme), configs[2])
        assert "inner_revision=2" in refusal(build(scheme, 2e-2, inner_revision=1), configs[2])
        with joining(build(scheme, 2e-3), configs[2]):
            pass


@both
@pytest.mark.parametrize("differs", [False, True])
def test_a_restore_records_its_founders_settings(configs, tmp_path, scheme, differs):
    with (first := build(scheme)).found(configs[0]) as worker:
        while worker.step < 8:
            step(first, worker)
        path = worker.save(tmp_path / "saved")
    second, rates = build(scheme, 2e-3, inner_differs=differs), [1e-3, 2e-3]
    at = swarmfill.restore(second.state, path)
    with training(second, lambda: second.found(configs[0], step=at)):
        refusal(build(scheme, rates[differs]), configs[1])
        with joining(build(scheme, rates[not differs]), configs[1]):
            pass


def test_a_holder_needs_no_settings_and_follows_a_revision(configs):
    with founding(old := build("4 parts"), configs[0]), Holder(configs[2]) as holder:
        with joining(build("4 parts", 2e-3, inner_revision=1), configs[1]):
            wait_for(lambda: holder.state.outer.memory.recipe.revision)
        assert holder.state.outer.memory.recipe == old._memory.recipe


@both
def test_a_handover_records_its_founders_settings(configs, tmp_path, scheme):
    own, old = dataclasses.replace(configs[0], handover_folder=tmp_path / "kept"), build(scheme)
    with old.found(own) as worker:
        words = ["handover", own.listen, f"--credentials={configs[1].credentials}", "--yes"]
        command = in_background(CliRunner().invoke, main, [*words, "--wait=600"])
        with pytest.raises(swarmfill.HandedOver):
            while True:
                step(old, worker)
        assert command.result().exit_code == 0
    with joining(build(scheme, 2e-3), own):
        assert "0.001 here but 0.002" in refusal(build(scheme), configs[1])


@both
def test_a_founder_that_differs_leaves_the_record_to_the_first_that_does_not(configs, scheme):
    first = build(scheme, 2e-3, inner_differs=True)
    with founding(first, configs[0]), joining(build(scheme), configs[1]):
        wait_for(lambda: first._memory.recipe)
        assert "0.002 here but 0.001" in refusal(build(scheme, 2e-3), configs[2])


@both
@pytest.mark.parametrize("length", [1000, None], ids=["a scheduler", "by hand"])
def test_a_worker_may_come_back_wherever_its_rate_has_got_to(configs, scheme, length):
    replica = build(scheme, length=length)
    group = replica._inner._optimizers[0].param_groups[0]
    with founding(build(scheme, length=length), configs[0]):
        for _ in range(2):
            with replica.join(configs[1]) as worker:
                for _ in range(12):
                    group["lr"] *= 1 if length else 0.9
                    step(replica, worker)
            assert group["lr"] < 1e-3


def ranks_enter(config, scheme, kind, rate, founds):
    def optimizer(params, lr):
        if kind == "ddp":
            return ZeroRedundancyOptimizer(params, torch.optim.AdamW, lr=rate)
        return torch.optim.AdamW(params, rate, foreach=founds)

    job = nodes.Job(scheme, kind, 0 if founds or kind == "ddp" else None, optimizer=optimizer)
    with job.replica.found(config) if founds else job.replica.join(config) as worker:
        job.step(worker)
        nodes.tell("founded")
        while founds and not nodes.told("over"):
            job.step(worker)


@pytest.mark.parametrize("scheme", ["diloco", "streaming"])
def test_other_ranks_are_no_difference_and_each_rank_hears_a_refusal(lab, scheme):
    founder = lab.start(1, ranks_enter, lab.config("a"), scheme, "plain", 0.01, True)
    nodes.hear(lab.folder / "founded")
    wrong = lab.start(2, ranks_enter, lab.config("b", "a"), scheme, "fsdp", 0.07, False)
    for error in lab.ends(wrong):
        assert isinstance(error, InnerMismatch) and "0.07 here but 0.01" in str(error)
    for name, kind in (("c", "fsdp"), ("d", "ddp")):
        lab.run(2, ranks_enter, lab.config(name, "a"), scheme, kind, 0.01, False)
    nodes.tell(lab.folder / "over")
    lab.results(founder)
