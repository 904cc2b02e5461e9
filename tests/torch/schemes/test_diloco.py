"""Plain DiLoCo on real groups: whose work is in a round, and whom the round waits for."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import swarmfill
from swarmfill.torch import DiLoCo, optim
from swarmfill.torch.schemes.diloco.roll_call import Timetable
from swarmfill.torch.schemes.local import sync_thread
from tests.torch.schemes.streaming import PATIENCE_S, wait_for
from tests.torch.support import replicated, together

pytestmark = pytest.mark.usefixtures("unhurried")


class Trainer:
    """Each step moves its own weight by 1, and a round applies the plain mean."""

    def __init__(self, index, inner_steps=10):
        self.index, self.model = index, torch.nn.ParameterList([torch.zeros(3)])
        optimizer = torch.optim.SGD(self.model.parameters(), lr=1.0)
        self.replica = DiLoCo(
            self.model, optimizer, inner_steps=inner_steps, outer=lambda each: optim.SGD(each, 1.0)
        )

    def step(self, worker):
        (-self.model[0][self.index]).backward()
        return worker.commit()

    def run(self, worker, total):
        commits = []
        while worker.step < total:
            commits.append(self.step(worker))
        return commits


def stop_short(monkeypatch, worker, steps_left):
    """Its steps are too quick for any clock to stop it."""
    timetable = worker._training._sync_thread._timetable
    monkeypatch.setattr(timetable, "fits", lambda now, left: left > steps_left)


@pytest.mark.parametrize("spare", [False, True], ids=["join", "standby"])
def test_a_replacement_counts_in_the_round_under_way_by_what_it_did(configs, monkeypatch, spare):
    founder, joiner = Trainer(0), Trainer(1)
    with founder.replica.found(configs[0]) as first, ThreadPoolExecutor(1) as pool:
        founder.run(first, 16)
        if spare:
            standby = joiner.replica.standby(configs[1])
            standby.promote()
        with standby.wait() if spare else joiner.replica.join(configs[1]) as second:
            stop_short(monkeypatch, second, steps_left=6)
            late = pool.submit(joiner.run, second, 20)
            wait_for(lambda: second.core.ranked and joiner.replica._sync_thread._stopped)
            assert founder.run(first, 20)[-1].contributors == ("w0", "w1")
            assert [(each.step, each.used) for each in late.result()] == [
                (step, True) for step in (11, 12, 13, 20)
            ]
    for trainer in (founder, joiner):
        assert trainer.model[0].tolist() == pytest.approx([10 + 10 * 10 / 14, 4 * 4 / 14, 0])
    assert replicated(joiner.replica.state) == replicated(founder.replica.state)


def test_a_round_ends_without_a_hung_trainer_that_stays_a_member(configs):
    trainers, passed, back = [Trainer(at) for at in range(2)], threading.Event(), threading.Event()

    def loop(index, worker):
        trainer = trainers[index]
        trainer.run(worker, 13)
        if index:
            assert passed.wait(PATIENCE_S)
            wait_for(lambda: trainer.replica._sync_thread._round.steps == 60)
            late = trainer.step(worker)
            back.set()
            return late.step, late.used, trainer.step(worker).used, worker.statistics().reloads
        commits = trainer.run(worker, 60)
        size = worker.core.size  # The other leaves soon after it is back.
        passed.set()
        assert back.wait(PATIENCE_S)
        return {each.contributors for each in commits if each.contributors}, size

    sound, hung = together(configs, [trainer.replica for trainer in trainers], loop)
    assert sound == ({("w0",)}, 2) and hung == (60, False, True, 0)


def test_a_trainer_that_stays_hung_gives_up_its_place(configs, monkeypatch):
    monkeypatch.setattr(sync_thread, "HUNG_S", 1.0)
    trainers, dropped = [Trainer(at) for at in range(3)], threading.Event()

    def loop(index, worker):
        trainers[index].run(worker, 10)
        while index < 2 and worker.size == 3 and not dropped.is_set():
            trainers[index].step(worker)
        if index < 2:
            dropped.set()
        return dropped.wait(PATIENCE_S)

    assert all(together(configs, [trainer.replica for trainer in trainers], loop))


def test_a_founder_that_hangs_at_once_does_not_void_the_first_round(configs, monkeypatch):
    monkeypatch.setattr("swarmfill.torch.schemes.diloco.roll_call.FIRST_STEP_S", 0)
    trainers, done = [Trainer(at) for at in range(2)], threading.Event()

    def loop(index, worker):
        if not index:
            return done.wait(PATIENCE_S)
        commits = trainers[1].run(worker, 10)
        done.set()
        return commits[-1].used

    assert all(together(configs, [trainer.replica for trainer in trainers], loop))
    assert trainers[1].model[0].tolist() == [0, 10, 0]


def test_a_pause_of_every_trainer_loses_no_step(configs):
    trainer = Trainer(0)
    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 19)
        timetable, calls = trainer.replica._sync_thread._timetable, worker.core.step
        wait_for(lambda: timetable.busy_s(sync_thread.time.monotonic()) > 2.5)
        wait_for(lambda: worker.core.step > calls)
        assert trainer.step(worker).used and trainer.model[0].tolist() == [20, 0, 0]


def test_a_step_that_overruns_leaves_the_earlier_ones_in_the_round(configs, monkeypatch):
    monkeypatch.setattr(Timetable, "may_overrun", lambda self, now: True)
    trainers, ready, passed = [Trainer(at) for at in range(2)], threading.Event(), threading.Event()

    def loop(index, worker):
        trainers[index].run(worker, 5)
        if index:
            ready.set()
            assert passed.wait(PATIENCE_S)
        assert ready.wait(PATIENCE_S)
        commits = trainers[index].run(worker, 10)
        passed.set()
        return commits[-1].used

    assert together(configs, [trainer.replica for trainer in trainers], loop) == [True, False]
    assert trainers[1].model[0].tolist() == pytest.approx([10 * 10 / 15, 5 * 5 / 15, 0])


def test_a_checkpoint_says_that_it_counts_the_groups_steps(configs, tmp_path):
    trainer = Trainer(0)
    with trainer.replica.found(configs[0]) as worker:
        trainer.run(worker, 10)
        pull = ["pull", "--credentials", configs[1].credentials, tmp_path / "saved", worker.address]
        said = subprocess.check_output([sys.executable, "-m", "swarmfill", *pull], text=True)
    assert said.startswith("Wrote group step ")


def test_a_failure_of_the_outer_optimizer_is_raised_by_commit(configs):
    trainer = Trainer(0)
    trainer.replica._outer.step = lambda: 1 / 0
    with trainer.replica.found(configs[0]) as worker, pytest.raises(ZeroDivisionError):
        trainer.run(worker, 10)


def test_a_loop_may_ask_the_sampler_for_its_batches_itself(configs):
    model, sampler = torch.nn.Linear(1, 1), swarmfill.Sampler(24, 2, inner_steps=3)
    replica = DiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=3, sampler=sampler)
    seen = []
    with replica.found(configs[0]) as worker:
        while not sampler.done:
            seen += sampler.batch(worker.rank, worker.size, worker.step % 3)
            model.bias.sum().backward()
            worker.commit()
    assert sorted(seen) == list(range(24))


def test_no_offer_is_on_hand_while_the_next_is_written_over_it(configs, monkeypatch, unhurried):
    monkeypatch.setattr(
        "swarmfill.torch.schemes.diloco.roll_call.Timetable.may_overrun", lambda *_: True
    )
    model, on_hand = torch.nn.Linear(1, 1), []
    replica = DiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=3)
    offer = replica._offer
    replica._offer = lambda: on_hand.append(replica._sync_thread._offer.values) or offer()
    with replica.found(configs[0]) as worker:
        for _ in range(3):
            model.bias.sum().backward()
            worker.commit()
    assert [each is None for each in on_hand] == [True] * 3


def test_a_loaders_process_keeps_no_copy_of_the_outer_momentum(configs):
    def child_has_it():
        if not (pid := os.fork()):
            os._exit(int(bool(state["momentum_buffer"][512, :64].any())))
        return bool(os.waitpid(pid, 0)[1])

    model = torch.nn.Linear(1024, 1024, bias=False)
    replica = DiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=1)
    with replica.found(configs[0]) as worker:
        model.weight.sum().backward()
        worker.commit()
        (state,) = replica._outer.state.values()
        assert not child_has_it() and state["momentum_buffer"].all()
    assert child_has_it()


def buffers_that_the_thread_reads(config):
    from tests.device.stand_in import PLACE

    model = torch.nn.Linear(8, 8)
    model.register_buffer("counts", torch.ones(8, device=PLACE))
    replica = DiLoCo(model, torch.optim.SGD(model.parameters()), inner_steps=2)
    with replica.found(config) as worker:
        model.counts += 1
        model.bias.sum().backward()
        worker.commit()
        kept = replica.state._copy_seeded()["buffers"]["model.counts"]
        return kept.is_cpu, kept.tolist()


def test_the_thread_that_syncs_reads_no_buffer_from_a_gpu(lab):
    assert lab.run(1, buffers_that_the_thread_reads, lab.config("a")) == [(True, [2.0] * 8)]


def test_after_a_restore_with_other_inner_steps_rounds_end_on_their_multiples(configs, tmp_path):
    first, second = Trainer(0), Trainer(0, inner_steps=20)
    with first.replica.found(configs[0]) as worker:
        first.run(worker, 30)
        path = worker.save(tmp_path / "saved")
    step = swarmfill.restore(second.replica.state, path)
    with second.replica.found(configs[0], step=step) as worker:
        assert [each.step for each in second.run(worker, 80) if each.contributors] == [40, 60, 80]
    assert second.model[0].tolist() == [80, 0, 0]


def test_with_a_sampler_a_slow_workers_samples_count_as_much_as_any(configs, monkeypatch):
    models = [torch.nn.ParameterList([torch.zeros(24)]) for _ in "ab"]
    replicas = [
        DiLoCo(
            *(model, torch.optim.SGD(model.parameters(), 1.0)),
            inner_steps=10,
            outer=lambda each: optim.SGD(each, 1.0),
            sampler=swarmfill.Sampler(24, inner_steps=10),
        )
        for model in models
    ]

    def loop(index, worker):
        stop_short(monkeypatch, worker, steps_left=8 * index)
        for sample in worker.batches(range(24)):
            (-models[index][0][sample].sum()).backward()
            if worker.commit().step == 10:
                break

    together(configs, replicas, loop)
    assert sorted(models[0][0].tolist()) == [0] * 12 + [0.5] * 12
