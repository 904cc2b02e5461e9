"""Open bugs of training. Each test asserts what should happen."""

import logging.handlers
import subprocess
import sys
import threading

import pytest

pytest.importorskip("torch")

import torch
from torch.nn.utils import parametrize

import swarmfill
from swarmfill import Sampler, Update
from swarmfill.torch import Replica, StreamingDiLoCo
from tests.torch.conftest import configs, lab, one_thread, parent_of_ranks  # noqa: F401
from tests.torch.support import send


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(reason=reason, strict=True, raises=raises)


def counts_of_samples(config):
    bare = torch.nn.Linear(6, 1, bias=False)
    torch.nn.init.zeros_(bare.weight)
    model = torch.nn.parallel.DistributedDataParallel(bare)
    replica = Replica(model, torch.optim.SGD(bare.parameters(), 3.0), sampler=Sampler(6, 3))
    with replica.found(config) as worker:
        for batch in worker.batches(torch.eye(6)):
            (-model(batch).mean()).backward()
            worker.commit(weight=len(batch))
    return bare.weight[0].tolist()


@known("DDP and FSDP2 have weighed the ranks equally before `commit` is told their weights.")
def test_ranks_with_unequal_shares_of_a_batch_count_each_sample_alike(lab):  # noqa: F811
    assert lab.run(2, counts_of_samples, lab.config("a"))[0] == pytest.approx([1] * 6)


def warnings_of_shares(config):
    logging.getLogger("swarmfill").addHandler(kept := logging.handlers.BufferingHandler(100))
    counts_of_samples(config)
    return sum("divide evenly" in each.getMessage() for each in kept.buffer)


def test_a_batch_size_that_gives_ranks_unequal_shares_is_named_once(lab):  # noqa: F811
    assert lab.run(2, warnings_of_shares, lab.config("a")) == [1, 0]
    assert lab.run(3, warnings_of_shares, lab.config("a")) == [0, 0, 0]


@known("Without a copy, what a step has written cannot be taken back.", swarmfill.WorkerClosed)
def test_a_state_can_be_saved_after_an_error_in_the_middle_of_a_step(configs, tmp_path):  # noqa: F811
    def fail(step):
        model.bias.detach().mul_(0.5)
        raise ZeroDivisionError

    model = torch.nn.Linear(1, 1)
    replica = Replica(model, torch.optim.SGD(model.parameters()), after_step=fail)
    with replica.found(configs[0]) as worker:
        model.bias.sum().backward()
        with pytest.raises(ZeroDivisionError):
            worker.commit()
        worker.save(tmp_path / "rescued")


@known("Only the data set's length is compared.", pytest.fail.Exception)
def test_a_worker_with_other_samples_under_the_same_indices_is_refused(configs):  # noqa: F811
    def build():
        model = torch.nn.Linear(1, 1)
        return Replica(model, torch.optim.SGD(model.parameters()), sampler=Sampler(8, 2))

    first, second = build(), build()
    with first.found(configs[0]) as worker:
        next(worker.batches(range(8)))
        worker.commit()
    send(first.state, second.state)
    with second.found(configs[0]) as worker, pytest.raises(swarmfill.SwarmfillError):
        next(worker.batches(range(100, 108)))


@known("Two preemptions on one batch look like a fatal sample, and the last worker is spared.")
def test_two_preemptions_in_a_group_of_three_cost_no_sample():
    sampler, names, unlucky = Sampler(2000, 4, shuffle=False), ["a", "b", "c"], 1000
    for step in range(1, 2000):
        holders = [n for rank, n in enumerate(names) if unlucky in sampler.batch(rank, len(names))]
        gone = {name: names.index(name) for name in holders if len(names) > 1}
        ranks = tuple(rank for rank, name in enumerate(names) if name not in gone)
        size, names = len(names), [name for name in names if name not in gone]
        terms = {"ranks": ranks, "size": size, "absent": gone, "departed": tuple(gone)}
        sampler.advance(Update(step, tuple(names), 1, b"", **terms))
    assert not sampler.skipped


def copies_aside(config):
    from tests.device.stand_in import PLACE, StandIn

    model, threads = torch.nn.Linear(8, 8), set()
    aside = StandIn.aside
    StandIn.aside = lambda self: threads.add(threading.current_thread().name) or aside(self)
    optimizer = torch.optim.SGD(model.parameters())
    replica = StreamingDiLoCo(model, optimizer, inner_steps=2, overlap=0, outer_device=PLACE)
    offer, offered_aside = replica._synced.rule.offer, []

    def spy(*arguments):
        offered_aside.append(threading.current_thread().name in threads)
        return offer(*arguments)

    replica._synced.rule.offer = spy
    with replica.found(config) as worker:
        model.bias.sum().backward()
        worker.commit()
    return offered_aside[0]


@known("On a GPU, the thread that syncs shares the trainer's stream.")
def test_the_thread_that_syncs_does_not_queue_behind_the_training(lab):  # noqa: F811
    assert lab.run(1, copies_aside, lab.config("a")) == [True]


WITHOUT_SYMBOLS = """
import ctypes, torch
real = ctypes.PyDLL
ctypes.PyDLL = lambda path, *rest: real("libm.so.6" if path == torch._C.__file__ else path, *rest)
import swarmfill.torch
"""


def test_a_pytorch_without_its_private_symbols_is_refused_by_name():
    done = subprocess.run([sys.executable, "-c", WITHOUT_SYMBOLS], capture_output=True, timeout=120)
    assert b"ImportError: swarmfill.torch cannot run on this build of PyTorch" in done.stderr


@known("The adapter holds tensors' memory through two private symbols of PyTorch.")
def test_the_adapter_imports_on_a_pytorch_without_its_private_symbols():
    done = subprocess.run([sys.executable, "-c", WITHOUT_SYMBOLS], capture_output=True, timeout=120)
    assert not done.returncode, done.stderr[-300:]


@known("A version cannot tell a write that changed nothing.", swarmfill.errors.NotReproducible)
def test_a_frozen_weight_may_be_parametrized_for_each_forward_pass(configs):  # noqa: F811
    """As PEFT's LoRA does with `target_parameters`."""
    model = torch.nn.Linear(2, 2)
    model.weight.requires_grad_(False)
    with Replica(model, torch.optim.SGD([model.bias])).found(configs[0]) as worker:
        parametrize.register_parametrization(model, "weight", torch.nn.Identity())
        model(torch.ones(2)).sum().backward()
        parametrize.remove_parametrizations(model, "weight", leave_parametrized=False)
        worker.commit()
