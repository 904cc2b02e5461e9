"""A bit flips at rest in a streaming worker's synced state, which lies on the device."""

import itertools
import threading

import pytest

from swarmfill import NotReproducible
from swarmfill.torch.schemes.streaming.rule import Rule
from tests.device.support import DEVICE
from tests.outer.flipping import (
    LARGE,
    MOMENTUM,
    PARTS,
    WEIGHTS,
    Model,
    Trainer,
    assert_fetched_one_part,
)
from tests.torch.support import replicated, together

pytestmark = pytest.mark.parametrize("row", [WEIGHTS, MOMENTUM], ids=["weights", "momentum"])


def test_it_reaches_no_offer_and_is_repaired_from_a_host(configs, row):
    trainers = Trainer(Model(LARGE), outer_device=DEVICE), Trainer(Model(LARGE))
    repaired, end = threading.Event(), []

    def loop(index, worker):
        trainer = trainers[index]
        trainer.run(trainer.watch(worker), 2 * PARTS)
        if not index:
            trainer.flip_soon(row)
            try:
                trainer.until(worker, lambda commit: commit.reloaded)
                trainer.until(worker, lambda commit: "w0" in commit.contributors)
            finally:
                end.append(worker.step + 30)
                repaired.set()
            assert_fetched_one_part(worker)
        trainer.until(worker, lambda _: repaired.is_set() and worker.step >= end[0])

    together(configs, [each.replica for each in trainers], loop)
    assert [each.reloads for each in trainers] == [1, 0]
    assert replicated(trainers[0].replica.state) == replicated(trainers[1].replica.state)
    for trainer in trainers:
        trainer.assert_untouched()


def test_a_lone_worker_stops(configs, row):
    trainer = Trainer(Model(LARGE), outer_device=DEVICE)
    worker = trainer.watch(trainer.replica.found(configs[0]))
    with pytest.raises(NotReproducible, match="bit has flipped"), worker:
        trainer.run(worker, 2 * PARTS)
        trainer.flip_soon(row)
        trainer.run(worker, 4 * PARTS)
    assert trainer.largest_scale < 0.06


@pytest.mark.parametrize("number", [10, 11])
def test_a_lone_workers_flip_inside_its_outer_step_is_undone(configs, monkeypatch, row, number):
    def trained():
        trainer = Trainer(Model(LARGE), outer_device=DEVICE, overlap=0)
        together(configs, [trainer.replica], lambda _, worker: trainer.run(worker, 4 * PARTS))
        return replicated(trainer.replica.state)[2]

    def flipping(rule, *arguments):
        apply(rule, *arguments)
        if next(passes) == number:
            arguments[row][:1] *= 2

    sound, passes, apply = trained(), itertools.count(), Rule.apply
    monkeypatch.setattr(Rule, "apply", flipping)
    assert trained() == sound
