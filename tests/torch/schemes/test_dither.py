"""The dither that rounds to 16 bits, which two threads use on different streams of a GPU."""

import pytest
import torch
from torch.utils import _pytree as pytree
from torch.utils._python_dispatch import TorchDispatchMode

from swarmfill.torch.schemes.dither import MORE_BITS, dithered


class Strangers(TorchDispatchMode):
    """Names the operations that use memory which was neither given nor made within the block."""

    def __init__(self, given):
        super().__init__()
        self.known, self.found = [given], []

    def __torch_dispatch__(self, op, types, args=(), kwargs=None):
        known = {each.untyped_storage().data_ptr() for each in self.known}
        used = filter(torch.is_tensor, pytree.tree_leaves((args, kwargs)))
        if any(each.untyped_storage().data_ptr() not in known for each in used):
            self.found.append(op)
        made = op(*args, **kwargs or {})
        self.known += filter(torch.is_tensor, pytree.tree_leaves(made))
        return made


def test_no_call_reads_what_an_earlier_one_wrote():
    """On a GPU, the earlier call's kernels may still be queued on another stream."""
    dithered(torch.ones(100_000), 1)
    with Strangers(values := torch.ones(100_000)) as strangers:
        dithered(values, 2)
    assert len(strangers.known) > 1 and not strangers.found


@pytest.mark.parametrize("dtype", MORE_BITS)
@pytest.mark.parametrize("count", [0, 1, 65_535, 65_536, 65_537, 200_001])
@pytest.mark.parametrize("turn", [0, 7, 1 << 40])
def test_the_bits_follow_from_the_place_and_the_turn(dtype, count, turn):
    values = torch.randn(count, generator=torch.Generator().manual_seed(count))
    dither = (torch.arange(count) * 27145 + turn * 40503) % 65536 >> MORE_BITS[dtype]
    expected = (values.view(torch.int32) + dither) & -(65536 >> MORE_BITS[dtype])
    assert torch.equal(dithered(values, turn, dtype).view(torch.int32), expected.int())
