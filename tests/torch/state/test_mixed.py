"""The mark of a partial load is on the memory, for as long as that lasts."""

import array
import ctypes
import gc
import mmap

import numpy as np
import pytest
import torch

from swarmfill.errors import ConfigError
from swarmfill.state import condition, mixed
from swarmfill.state.tree import Tree


@pytest.fixture(autouse=True)
def no_marks(monkeypatch):
    monkeypatch.setattr(mixed, "_ranges", {})


def is_refused(*arrays):
    try:
        condition.require_whole(Tree([*arrays]))
    except ConfigError:
        return True
    return False


OWNERS = {
    "numpy": (lambda: np.zeros(8), np.lib.stride_tricks.as_strided),
    "bytearray": (lambda: bytearray(64), np.frombuffer),
    "mmap": (lambda: mmap.mmap(-1, 64), np.frombuffer),
    "array": (lambda: array.array("d", [0] * 8), np.asarray),
    "tensor": (lambda: torch.zeros(8), torch.Tensor.numpy),
}
UNKNOWN = {
    "dlpack": (lambda: torch.zeros(8), np.from_dlpack),
    "ctypes": (ctypes.c_double * 8, np.ctypeslib.as_array),
}


@pytest.mark.parametrize("kind", OWNERS | UNKNOWN)
def test_a_buffer_that_is_wrapped_anew_is_refused_until_it_is_freed(kind):
    make, wrap = (OWNERS | UNKNOWN)[kind]
    buffer = make()
    condition.note_mixed(Tree([wrap(buffer)[:2], wrap(buffer)[2:4]]))
    gc.collect()
    assert is_refused(wrap(buffer)[3:]) and not is_refused(wrap(buffer)[4:])
    del buffer
    gc.collect()
    assert mixed.forget_freed() == (kind in UNKNOWN)
    assert not is_refused(*(wrap(make()) for _ in range(20)))


def test_a_load_clears_just_the_memory_that_it_has_filled():
    chance, flat, marked = np.random.default_rng(0), np.zeros(30), np.zeros(30, bool)
    for _ in range(100):
        cuts = [slice(*sorted(chance.integers(31, size=2))) for _ in range(3)]
        fails = chance.random() < 0.4
        (condition.note_mixed if fails else condition.note_whole)(Tree([flat[c] for c in cuts]))
        for cut in cuts:
            marked[cut] = fails
        assert [is_refused(flat[at : at + 1]) for at in range(30)] == marked.tolist()


def test_the_columns_of_one_matrix_are_marked_apart():
    matrix = np.zeros((4, 2))
    condition.note_mixed(Tree([matrix[::-1, 0]]))
    condition.note_whole(Tree([matrix[:, 1]]))
    assert is_refused(matrix[2]) and not is_refused(matrix[:, 1])
