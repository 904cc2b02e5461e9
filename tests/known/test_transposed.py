"""See journal/bugs/transposed-states-cost-more.md."""

import time

import numpy as np
import pytest
import torch

from swarmfill import transfer
from swarmfill.state.tree import Tree
from swarmfill.torch import Replica


@pytest.mark.xfail(reason="The ratio depends on the machine.", raises=AssertionError, strict=False)
def test_a_transposed_state_is_hashed_about_as_fast_as_any_other():
    def cost_s(array):
        began = time.process_time()
        transfer.root_of(Tree({"w": array}).capture())
        return time.process_time() - began

    array = np.ones((2048, 2048), np.float32)
    assert min(cost_s(array.T) for _ in range(3)) < 2 * min(cost_s(array) for _ in range(3))


@pytest.mark.xfail(reason="The scan is given a dense copy.", raises=AssertionError, strict=True)
def test_a_hash_copies_no_transposed_tensor_whole():
    model = torch.nn.ParameterList([torch.ones(512, 512).T])
    state = Replica(model, torch.optim.SGD(model.parameters())).state
    with torch.profiler.profile(profile_memory=True) as profile:
        transfer.root_of(state.capture())
    assert max([0, *(each.cpu_memory_usage for each in profile.events())]) < model[0].nbytes
