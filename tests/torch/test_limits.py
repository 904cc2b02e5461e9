"""The manual's limits: where plain PyTorch does the same, and what is refused by name."""

import logging.handlers
import subprocess
import sys

import pytest
import torch
from torch.nn.parallel import DistributedDataParallel

from swarmfill import Sampler
from swarmfill.torch import Replica
from tests.torch.support import together


def counter():
    """After SGD with a rate of 3, each weight says how often its sample has counted."""
    bare = torch.nn.Linear(6, 1, bias=False)
    torch.nn.init.zeros_(bare.weight)
    return bare, torch.optim.SGD(bare.parameters(), 3.0)


def counts_of_samples(config, careful=False):
    """Also gives those of plain DDP, on the same shares. A `careful` loss follows the manual."""
    (bare, optimizer), (plain, its_optimizer), shares = counter(), counter(), []
    model, ranks = DistributedDataParallel(bare), torch.distributed.get_world_size()

    def loss_of(model, batch):
        return -model(batch).mean() * (len(batch) * ranks / 3 if careful else 1)

    with Replica(model, optimizer, sampler=Sampler(6, 3)).found(config) as worker:
        for batch in worker.batches(torch.eye(6)):
            loss_of(model, batch).backward()
            worker.commit(weight=len(batch))
            shares.append(batch)
    model = DistributedDataParallel(plain)
    for batch in shares:
        loss_of(model, batch).backward()
        its_optimizer.step()
        its_optimizer.zero_grad()
    return bare.weight[0].tolist(), plain.weight[0].tolist()


def test_ranks_with_unequal_shares_of_a_batch_count_samples_as_plain_ddp_does(lab):
    ours, plain = lab.run(2, counts_of_samples, lab.config("a"))[0]
    assert ours == pytest.approx(plain) and sorted(set(plain)) == [0.75, 1.5]


def test_ranks_that_scale_their_losses_by_their_shares_count_each_sample_alike(lab):
    assert lab.run(2, counts_of_samples, lab.config("a"), True)[0][0] == pytest.approx([1] * 6)


def warnings_of_shares(config):
    logging.getLogger("swarmfill").addHandler(kept := logging.handlers.BufferingHandler(100))
    counts_of_samples(config)
    return sum("divide evenly" in each.getMessage() for each in kept.buffer)


def test_a_batch_size_that_gives_ranks_unequal_shares_is_named_once(lab):
    assert lab.run(2, warnings_of_shares, lab.config("a")) == [1, 0]
    assert lab.run(3, warnings_of_shares, lab.config("a")) == [0, 0, 0]


def plain_ddp_on_other_data_and_buffers():
    rank, (bare, optimizer) = torch.distributed.get_rank(), counter()
    bare.register_buffer("mean", torch.tensor(1.0 if rank else 1.5))
    model, data = DistributedDataParallel(bare), torch.eye(6) * (1 + 2 * rank)
    (-model(data[list(torch.utils.data.DistributedSampler(data, shuffle=False))]).mean()).backward()
    optimizer.step()
    return bare.weight[0].tolist(), bare.mean.item()


def test_plain_ddp_checks_neither_the_ranks_data_nor_the_buffers_that_it_hands_out(lab):
    for counts, mean in lab.run(2, plain_ddp_on_other_data_and_buffers):
        assert counts == pytest.approx([0.5, 1.5] * 3) and mean == 1.5


def test_a_worker_with_other_samples_under_the_same_indices_trains_on_them(configs, unhurried):
    """As a rank of plain DDP does, above."""
    models = [counter() for _ in range(2)]
    replicas = [Replica(*each, sampler=Sampler(6, 1, shuffle=False)) for each in models]

    def loop(index, worker):
        for batch in worker.batches(torch.eye(6) * (1 + 2 * index)):
            (-models[index][0](batch).mean()).backward()
            worker.commit()
        return models[index][0].weight[0].tolist()

    first, second = together(configs, replicas, loop)
    assert first == second and min(first) > 0 and max(first) >= 4.5


WITHOUT_SYMBOLS = """
import ctypes, torch
real = ctypes.PyDLL
ctypes.PyDLL = lambda path, **more: real("libm.so.6" if path == torch._C.__file__ else path, **more)
import swarmfill.torch
"""


def test_a_pytorch_without_its_private_symbols_is_refused_by_name():
    done = subprocess.run([sys.executable, "-c", WITHOUT_SYMBOLS], capture_output=True, timeout=120)
    assert b"ImportError: swarmfill.torch cannot run on this build of PyTorch" in done.stderr
