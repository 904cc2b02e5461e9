"""A bit flips inside the outer step of a streaming worker that too few others could outvote."""

import itertools

import numpy as np
import pytest
import torch

from swarmfill import NotReproducible
from swarmfill.outer.passes import SCALE_BYTES, Passes
from swarmfill.outer.repeating import confirmed
from tests.outer.flipping import LARGE, PARTS, SMALL, Model, Trainer
from tests.torch.conftest import configs, one_thread  # noqa: F401
from tests.torch.support import together


def doubled(part, faulty_tries):
    tries = itertools.count(1)

    def step(each):
        each *= 2
        if (count := next(tries)) in faulty_tries:
            each[0] ^= 1 << count
        return each.tobytes()

    return confirmed(step, part, np.empty_like(part), np.copyto)


@pytest.mark.parametrize("faulty_tries", [(), (1,), (2,)])
def test_one_wrong_result_is_outvoted(faulty_tries):
    assert doubled(part := np.arange(3), faulty_tries) == part.tobytes()
    assert part.tolist() == [0, 2, 4]


def test_none_of_three_different_results_is_kept():
    with pytest.raises(NotReproducible, match="three different results"):
        doubled(part := np.arange(3), (1, 2))
    assert part.tolist() == [0, 1, 2]


def flip_in_pass(monkeypatch, number):
    """That pass misreads one bit of the sum, and hashes what it then writes."""
    count, real = itertools.count(), Passes.step

    def flipping(passes, part, step, own=None):
        if next(count) == number:
            (total := bytearray(step.total))[SCALE_BYTES - 1] ^= 8
            step = step._replace(total=bytes(total))
        return real(passes, part, step, own)

    monkeypatch.setattr(Passes, "step", flipping)


def trained_by(configs, size, length):  # noqa: F811
    trainers = [Trainer(Model(length), overlap=0) for _ in range(size)]
    replicas = [each.replica for each in trainers]
    together(configs, replicas, lambda index, worker: trainers[index].run(worker, 5 * PARTS))
    return [each.synced()["weight"] for each in replicas]


@pytest.mark.parametrize("length", [LARGE, SMALL], ids=["large", "small"])
@pytest.mark.parametrize("number", [10, 11])
def test_a_lone_worker_ends_with_the_same_weights(configs, monkeypatch, length, number):  # noqa: F811
    (sound,) = trained_by(configs, 1, length)
    flip_in_pass(monkeypatch, number)
    assert torch.equal(*trained_by(configs, 1, length), sound)


def test_a_pair_trains_on(configs, monkeypatch, caplog):  # noqa: F811
    flip_in_pass(monkeypatch, 14)
    trained_by(configs, 2, LARGE)
    assert "A bit flipped in an outer step" in caplog.text
