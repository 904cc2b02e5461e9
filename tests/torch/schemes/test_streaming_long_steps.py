"""Real groups whose steps take longer than the time from one sync to the next."""

import math
import threading
import time

import pytest
import torch

import swarmfill
from swarmfill.outer import consignor
from swarmfill.outer.offers import Offers
from swarmfill.torch import StreamingDiLoCo
from swarmfill.torch.schemes.streaming.pace import SyncPace
from tests.torch.schemes.lockstep import keep_in_lockstep
from tests.torch.schemes.streaming import PATIENCE_S, shares_of, wait_for
from tests.torch.support import replicated, together

PARTS, LENGTH = 16, 150


class Trainer:
    """In each part every sample has a block of its own, which its gradient moves by one.

    `counts` says how often each sample has reached each part, and `steps` has how many syncs each
    of the group's steps carried.
    """

    def __init__(self, dealt=True, overlap=PARTS - 1):
        self.model = torch.nn.ParameterList([torch.zeros(PARTS, LENGTH, 64)])
        self.replica = StreamingDiLoCo(
            *(self.model, torch.optim.SGD(self.model.parameters(), lr=1.0)),
            inner_steps=PARTS,
            overlap=overlap,
            outer_momentum=0,
            precision=torch.float32,
            sampler=swarmfill.Sampler(LENGTH) if dealt else None,
        )
        self.counts, self.steps, synced = torch.zeros(PARTS, LENGTH), [], self.replica._synced
        apply = synced.apply

        def counting(*arguments):
            before = [synced.weights(part)[::64].clone() for part in range(PARTS)]
            outcome = apply(*arguments)
            for sync in outcome.syncs:
                part = sync.number % PARTS
                self.counts[part] += (before[part] - synced.weights(part)[::64]) * shares_of(sync)
            self.steps += [len(outcome.syncs)] if outcome.syncs else []
            return outcome

        synced.apply = counting

    def step(self, worker, sample):
        self.model[0][:, sample].sum().backward()
        worker.commit()

    def run(self, worker, each=lambda count: True):
        """It goes on for as long as `each` is true."""
        for count, sample in enumerate(worker.batches(range(LENGTH))):
            if not each(count):
                return
            self.step(worker, sample)


@pytest.fixture
def long_steps(monkeypatch):
    """Every step has room for five syncs, so some span the end of a round."""
    monkeypatch.setattr(SyncPace, "sending", lambda *_: 5)


@pytest.fixture(params=["in turn", "deposited ahead"])
def flight(request, monkeypatch):
    if request.param == "deposited ahead":
        monkeypatch.setattr(consignor, "LEAST_BYTES", 0)


def test_offers_are_deposited_while_the_step_before_is_applied(configs, monkeypatch):
    monkeypatch.setattr(consignor, "LEAST_BYTES", 0)
    monkeypatch.setattr(SyncPace, "sending", lambda *_: 1)
    keep_in_lockstep(monkeypatch, 0)
    put, deposited = consignor.Consignor.put, []
    trainers = [Trainer(dealt=False) for _ in range(2)]

    def noted(self, sync, offer, now):
        deposited.extend([(self, sync)] if offer[0] is not None else [])
        put(self, sync, offer, now)

    def loop(index, worker):
        trainer = trainers[index]
        synced, own = trainer.replica._synced, trainer.replica._sync_thread._consignor
        apply = synced.apply

        def once_the_next_is_deposited(*given):
            wait_for(lambda: not 3 <= synced.syncs < 6 or (own, synced.syncs + 1) in deposited)
            return apply(*given)

        synced.apply = once_the_next_is_deposited
        for _ in range(10):
            trainer.step(worker, index)

    monkeypatch.setattr(consignor.Consignor, "put", noted)
    together(configs, [each.replica for each in trainers], loop)
    assert sum(4 <= sync <= 6 for _, sync in deposited) == 6, "an offer has travelled twice"
    for index in 0, 1:
        assert trainers[0].counts[:10, index].tolist() == pytest.approx(range(1, 11), rel=0.02)


def test_a_sync_that_waits_holds_its_offer_and_no_copy_of_its_part(configs, monkeypatch):
    monkeypatch.setattr(consignor, "LEAST_BYTES", 0)
    keep_in_lockstep(monkeypatch, 0)
    trainer, stalled, released = Trainer(dealt=False), threading.Event(), threading.Event()
    synced, copies = trainer.replica._synced, []
    apply, new_copy = synced.apply, synced.new_copy

    def apply_late(*given):
        if synced._offers:
            stalled.set()
            released.wait(PATIENCE_S)
        return apply(*given)

    synced.apply = apply_late
    synced.new_copy = lambda *given: copies.append(new_copy(*given)) or copies[-1]
    with trainer.replica.found(configs[0]) as worker:
        staged = trainer.replica._sync_thread._box.staged
        for _ in range(12):
            trainer.step(worker, 0)
            assert stalled.wait(PATIENCE_S)
            wait_for(lambda: all(each.encoded for each in staged.values()))
        released.set()
    assert len(copies) == 12 and len({each.spare.data_ptr() for each in copies}) == 1


def test_syncs_that_come_due_during_a_step_go_out_together(configs):
    trainer, released = Trainer(dealt=False), threading.Event()
    apply = trainer.replica._synced.apply
    with trainer.replica.found(configs[0]) as worker:
        trainer.step(worker, 0)
        wait_for(lambda: trainer.steps)
        trainer.replica._synced.apply = lambda *given: released.wait(PATIENCE_S) and apply(*given)
        for _ in range(14):
            trainer.step(worker, 0)
        released.set()
    assert sum(trainer.steps) == 15 and max(trainer.steps) == 5
    assert trainer.counts[:, 0].tolist() == pytest.approx([*range(1, 16), 0], rel=0.02)


@pytest.mark.parametrize("event", ["none", "leaves", "flip", "infinity", "no overlap"])
def test_each_sample_reaches_each_part_once(configs, long_steps, flight, event):
    trainers = [Trainer(), Trainer(), Trainer(overlap=0) if event == "no overlap" else Trainer()]

    def last(count):
        if count == 9 and event in ("flip", "infinity"):
            trainers[2].model[0].data[12, 3, 5] = 1e12 if event == "flip" else math.inf
        return not (count == 9 and event == "leaves")

    def loop(index, worker):
        trainers[index].run(worker, *[last] * (index == 2))

    together(configs, [each.replica for each in trainers], loop)
    assert (trainers[0].counts - 1).abs().max() < 0.05 and max(trainers[0].steps) == 5
    assert torch.equal(*(each.replica.synced()["0"] for each in trainers[:2]))


def test_workers_that_stop_in_the_middle_of_a_step_agree_and_can_go_on(
    configs, long_steps, flight, tmp_path
):
    trainers, resumed = [Trainer(dealt=False) for _ in range(3)], Trainer(dealt=False)

    def loop(index, worker):
        while worker.step < 23:
            trainers[index].step(worker, 0)
        return None if index else worker.save(tmp_path / "saved")

    path, *_ = together(configs, [each.replica for each in trainers], loop)
    assert [each.replica._synced.syncs for each in trainers] == [23] * 3
    assert len({replicated(each.replica.state)[2] for each in trainers}) == 1
    with resumed.replica.found(
        configs[0], step=swarmfill.restore(resumed.replica.state, path)
    ) as w:
        while w.step < 40:
            resumed.step(w, 0)
    assert resumed.replica._synced.syncs == 40


@pytest.mark.parametrize("dealt", [False, True], ids=["no sampler", "a sampler"])
def test_work_that_misses_a_sum_goes_out_with_the_parts_next_sync(configs, monkeypatch, dealt):
    keep_in_lockstep(monkeypatch, 0)
    make = Offers.make

    def missing_some(self, sync, staged, *more):
        return make(self, sync, None if self._name == "w1" and sync in (3, 4, 5) else staged, *more)

    monkeypatch.setattr(Offers, "make", missing_some)
    trainers = [Trainer(dealt, overlap=0) for _ in range(2)]

    def loop(index, worker):
        if dealt:
            trainers[index].run(worker)
        while not dealt and worker.step < 3 * PARTS:
            trainers[index].step(worker, 2 * worker.step + index)

    together(configs, [each.replica for each in trainers], loop)
    assert (trainers[0].counts[:, : LENGTH if dealt else 4 * PARTS] - 1).abs().max() < 0.05


def test_trainers_that_wait_for_slow_sums_do_not_trail_the_pace(configs):
    trainers, behind = [Trainer(dealt=False, overlap=0) for _ in range(2)], []

    def loop(index, worker):
        synced = trainers[index].replica._synced

        def slowly(*arguments, apply=synced.apply):
            time.sleep(0.05)
            outcome = apply(*arguments)
            behind.extend(header.behind for header in outcome.headers.values())
            return outcome

        synced.apply = slowly
        while worker.step < PARTS:
            trainers[index].step(worker, 2 * worker.step + index)

    together(configs, [each.replica for each in trainers], loop)
    assert behind and not any(behind)
