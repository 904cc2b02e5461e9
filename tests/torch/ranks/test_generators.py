"""Ranks that were seeded alike stay so, as tensor parallelism needs, whatever befalls only one."""

import random

import numpy as np
import pytest
import torch
import torch.distributed as dist

from tests.torch.nodes import Job


class Flaky:
    """One read fails on rank 1, and works when it is tried again."""

    reads = 0

    def __len__(self):
        return 32

    def __getitem__(self, index):
        self.reads += 1
        if self.reads == 6 and dist.get_rank():
            raise TimeoutError
        return index


def draws():
    return torch.rand(1).item(), random.random(), np.random.rand()


def next_draws(config, case):
    options = {"after_step": lambda _: draws()} if case == "after_step" else {}
    job = Job("replica", "fsdp", length=32, **options)
    with job.replica.found(config) as worker:
        for samples in worker.batches(Flaky() if case == "failed read" else range(32)):
            job.step(worker, samples)
    return draws()


@pytest.mark.parametrize("case", ["failed read", "after_step"])
def test_ranks_go_on_drawing_the_same_numbers(lab, case):
    first, second = lab.run(2, next_draws, lab.config("a"), case)
    assert first == second
