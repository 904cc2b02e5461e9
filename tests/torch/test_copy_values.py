"""The native copy gives the bits that PyTorch's does."""

import random

import pytest
import torch

from swarmfill import _native
from swarmfill.torch.memory import copy_values


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32, torch.float64], ids=str)
def test_at_any_alignment_and_it_writes_nothing_beside(dtype, seed):
    dice, generator = random.Random(seed), torch.Generator().manual_seed(seed)
    count, (first, start) = dice.randrange(1 << 19, 1 << 22), dice.sample(range(40), 2)
    bits = torch.randint(-(1 << 15), 1 << 15, [first + count], generator=generator)
    values = bits.to(torch.int16).view(torch.bfloat16)[first:]
    ours, theirs = (torch.ones(count + 80, dtype=dtype) for _ in range(2))
    copy_values(ours[start : start + count], values)
    theirs[start : start + count].copy_(values)
    assert torch.equal(ours.view(torch.uint8), theirs.view(torch.uint8))
    assert ours._version == theirs._version


@pytest.mark.parametrize("sizes", [(4, 8), (12, 4), (6, 3)])
def test_other_sizes_are_refused(sizes):
    with pytest.raises(ValueError, match="same size"):
        _native.copy_values(*map(bytearray, sizes), 1)
