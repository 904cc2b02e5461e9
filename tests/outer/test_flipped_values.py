"""A bit flips between two steps in streaming's plain values, which no program can reach."""

import threading

import pytest

from swarmfill import NotReproducible, Sampler
from tests.outer.flipping import PARTS, SMALL, Model, Trainer
from tests.outer.workers import keep_files_here
from tests.torch.conftest import configs, lab, one_thread, parent_of_ranks  # noqa: F401
from tests.torch.support import together


def flip_soon(trainer, what):
    def flip():
        if what == "rate":
            trainer.synced.outer["outer_momentum"] /= 2
        else:
            trainer.replica.sampler.state["steps"] ^= 1 << 9

    trainer._orders.put(flip)


def alone(config, what):
    keep_files_here()
    trainer = Trainer(Model(SMALL), sampler=Sampler(999))
    with pytest.raises(NotReproducible) as raised, trainer.replica.found(config) as worker:
        trainer.watch(worker)
        for count, _ in enumerate(worker.batches(range(999))):
            if count == 2 * PARTS:
                flip_soon(trainer, what)
            trainer.step(worker)
    return str(raised.value)


@pytest.mark.parametrize("what", ["rate", "sampler"])
def test_a_lone_worker_stops(lab, what):  # noqa: F811
    assert "the plain values" in lab.run(1, alone, lab.config("a"), what)[0]


def test_one_of_a_pair_is_repaired(configs):  # noqa: F811
    trainers, repaired = [Trainer(Model(SMALL)) for _ in range(2)], threading.Event()

    def loop(index, worker):
        trainer = trainers[index]
        trainer.run(trainer.watch(worker), 2 * PARTS)
        if index:
            flip_soon(trainer, "rate")
            try:
                trainer.until(worker, lambda _: trainer.reloads)
            finally:
                repaired.set()
        trainer.until(worker, lambda _: repaired.is_set())

    together(configs, [each.replica for each in trainers], loop)
    assert [each.synced.outer["outer_momentum"] for each in trainers] == [0.5, 0.5]
