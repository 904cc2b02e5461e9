"""The independent check's job."""

import numpy as np

from checks.model import Model


def floats(model):
    return [each for each in model.arrays if each.dtype.kind == "f"]


def test_a_copy_that_changes_only_the_bits_of_nans_is_noticed():
    model = Model(1 << 20, seed=1)
    digest, embedding = model.digest(), model.state["embedding"].reshape(-1)[2:]
    embedding[np.isnan(embedding)] = np.nan
    assert model.digest() != digest


def test_no_tensor_ever_gains_its_first_nan():
    model = Model(1 << 12, seed=1)
    for step in range(300):
        assert all(np.isnan(each).any() for each in floats(model))
        model.advance(str(step))
