"""Only a change of exactly one bit passes for a fault of the memory."""

import contextlib

import numpy as np
import pytest

from swarmfill.state.tree import Tree
from swarmfill.worker.hasher import Hasher


@pytest.mark.parametrize("count", [0, 1, 2, 3, 5])
@pytest.mark.parametrize("size", [45, 200_003])
def test_equal_changes_do_not_cancel(count, size):
    dice = np.random.default_rng(count)
    for _ in range(8):
        data = dice.integers(0, 256, size, np.uint8)
        state = Tree({"other": np.ones(3), "data": data})
        with contextlib.closing(Hasher()) as hasher:
            hasher.glance(state)
            column = data[dice.integers(8) :: 8]
            column[dice.choice(len(column), count, replace=False)] ^= 1 << int(dice.integers(8))
            assert hasher.differs_in_one_bit(state) == (count == 1)


@pytest.mark.parametrize("name", ["rate", "frozen", "count"])
def test_one_bit_of_a_setting_beside_the_weights_is_the_programs_doing(name):
    before = {"rate": np.array([1.0]), "frozen": np.zeros(80, bool), "count": np.array(0)}
    after = {"rate": 0.5, "frozen": np.arange(80) == 7, "count": 1}
    state = Tree(before | {"weights": np.ones(10_000, np.float32)})
    with contextlib.closing(Hasher()) as hasher:
        hasher.glance(state)
        before[name][...] = after[name]
        assert not hasher.differs_in_one_bit(state)


def test_a_flip_is_found_in_a_state_that_is_all_small_tensors():
    state = Tree(arrays := [np.ones(128, np.float32) for _ in range(300)])
    with contextlib.closing(Hasher()) as hasher:
        hasher.glance(state)
        arrays[7].view(np.uint32)[5] ^= 1 << 22
        assert hasher.differs_in_one_bit(state)
