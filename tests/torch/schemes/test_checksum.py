"""A checksum goes by the values alone, however they lie."""

import random

import pytest
import torch

from swarmfill.torch.schemes.local.checksum import Checksum


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64])
def test_a_copy_matches_and_one_changed_value_does_not(dtype):
    dice = random.Random(0)
    for _ in range(200):
        whole = torch.tensor([dice.random() for _ in range(36)], dtype=dtype).view(6, 6)
        cuts = [slice(dice.randrange(4), dice.randrange(7), dice.randint(1, 3)) for _ in "rc"]
        view = (whole.t() if dice.random() < 0.5 else whole)[cuts[0], cuts[1]]
        before = Checksum([view, whole[5, 5]])
        assert before.matches(Checksum([view.clone(), whole[5, 5].clone()]))
        if view.numel():
            view[-1, -1] += 1
            assert not before.matches(Checksum([view, whole[5, 5]]))
