"""One of the missed targets, at a size that takes a second or two."""

import copy
import time

import pytest
import torch

from swarmfill.torch import Replica
from tests.torch.conftest import configs as configs
from tests.torch.conftest import one_thread as one_thread


def quickest_step_s(model, finish):
    def step_s():
        began = time.monotonic()
        model(tokens).square().mean().backward()
        finish()
        return time.monotonic() - began

    tokens = torch.randn(128, 512)
    return min(step_s() for _ in range(9))


@pytest.mark.xfail(
    reason="journal/bugs/other-speeds-are-missed.md", raises=AssertionError, strict=False
)
def test_a_lone_replicas_step_takes_a_tenth_longer_than_plain_pytorchs_at_most(configs):
    plain = torch.nn.Sequential(*(torch.nn.Linear(512, 512) for _ in range(8)))
    own = copy.deepcopy(plain)
    optimizer = torch.optim.AdamW(plain.parameters(), 1e-5)
    plain_s = quickest_step_s(plain, lambda: (optimizer.step(), optimizer.zero_grad()))
    with Replica(own, torch.optim.AdamW(own.parameters(), 1e-5)).found(configs[0]) as worker:
        own_s = quickest_step_s(own, worker.commit)
    assert own_s / plain_s < 1.1
