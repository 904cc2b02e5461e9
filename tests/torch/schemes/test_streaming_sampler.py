"""Streaming DiLoCo passes over a data set, on real groups."""

import itertools
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import torch
from torch.distributed.fsdp import fully_shard

import swarmfill
from swarmfill import Sampler, checkpoint
from swarmfill.data.lending import Lender
from swarmfill.torch import DiLoCo, Replica, StreamingDiLoCo
from swarmfill.torch.schemes.local import checksum
from swarmfill.torch.schemes.local.stopwatch import Stopwatch
from swarmfill.torch.schemes.streaming.rule import Rule
from swarmfill.torch.schemes.streaming.synced import Synced
from tests.torch.data.samples import LENGTH, Samples
from tests.torch.schemes.streaming import PATIENCE_S, wait_for
from tests.torch.schemes.tallying import Trainer, assert_each_counts_once
from tests.torch.support import replicated, together


def seen_by(*trainers):
    return sorted(index for trainer in trainers for index in trainer.seen)


@pytest.mark.parametrize("options", [{}, {"parts": 1}, {"overlap": 0}], ids=str)
def test_a_lone_workers_last_batches_reach_every_part(configs, options):
    trainer = Trainer(**options)
    trainer.run(trainer.replica.found(configs[0]))
    assert seen_by(trainer) == list(range(LENGTH)) and trainer.sampler.done
    assert trainer.weights().flatten().tolist() == pytest.approx([-1] * 4 * LENGTH, abs=0.1)


def test_three_workers_make_one_pass_and_end_with_the_same_weights(configs):
    """The founder prefetches. Like any program's, its loader is forked from the main thread."""
    trainers = [Trainer(403) for _ in range(3)]

    def join(index):
        trainers[index].run(trainers[index].replica.join(configs[index]))

    with ThreadPoolExecutor(2) as pool:
        others = pool.map(join, (1, 2))
        trainers[0].run(trainers[0].replica.found(configs[0], size=3), num_workers=2)
        list(others)
    assert seen_by(*trainers) == list(range(403)) and all(each.seen for each in trainers)
    first, *others = (trainer.replica.synced()["0"] for trainer in trainers)
    assert all(torch.equal(first, other) for other in others)


def test_one_pass_through_a_leave_a_join_and_a_nan(configs):
    trainers, joined = [Trainer(403) for _ in range(3)], []

    def founder(count):
        if count == 40:
            worker = trainers[2].replica.join(configs[2])
            joined.append(pool.submit(trainers[2].run, worker))
        return math.nan if count in (5, 6) else 1

    def loop(index, worker):
        trainers[index].run(worker, each=(lambda n: 1 if n < 9 else None) if index else founder)

    with ThreadPoolExecutor(1) as pool:
        together(configs, [trainer.replica for trainer in trainers[:2]], loop)
        joined[0].result()
    assert_each_counts_once(trainers[0])
    assert trainers[2].seen


def test_a_trainer_that_pauses_keeps_its_batches_when_another_joins(configs):
    founder, joiner = Trainer(403), Trainer(403)
    with founder.replica.found(configs[0]) as worker:
        lender, pace = founder.replica._lender, founder.replica._sync_thread._pace
        lease = lender.lease("w0")
        wait_for(lambda: pace.hangs(time.monotonic()))
        with joiner.replica.join(configs[1]) as other:
            assert len(next(other.batches(range(403)))) and lender.lease("w0") == lease
        assert next(worker.batches(range(403))).tolist() == founder.sampler.batch(0, 1)


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_a_join_returns_before_its_lease_and_the_first_batch_waits_for_it(
    configs, scheme, monkeypatch
):
    models = [torch.nn.Linear(4, 4) for _ in range(2)]
    founder, joiner = (
        scheme(
            m, torch.optim.SGD(m.parameters()), inner_steps=4, sampler=Sampler(400, inner_steps=4)
        )
        for m in models
    )
    lend, last_step = Lender.lend, [math.inf]

    def withholding(self, update, names, *terms):
        lend(self, update, [n for n in names if n == "w0" or update.step > last_step[0]], *terms)

    monkeypatch.setattr(Lender, "lend", withholding)
    with founder.found(configs[0]), joiner.join(configs[1]) as worker:
        assert torch.equal(models[0].weight, models[1].weight)
        assert not joiner.sampler.batch(worker.rank, worker.size)
        last_step[0] = worker.core.step + 2
        assert len(next(worker.batches(range(400)))) == 1


def test_a_joiner_gets_its_lease_in_the_step_that_ranks_it(configs, monkeypatch):
    monkeypatch.setattr(Stopwatch, "hangs", lambda *_: False)  # The founder's trainer is idle.
    founder, joiner, leased = Trainer(403), Trainer(403), []
    deal = founder.replica._dealer.deal

    def noting(update, outcome):
        finished = deal(update, outcome)
        if "w1" in update.arrived:
            leased.append(
                ("w1" in outcome.headers, bool(founder.replica._lender.lease("w1").spans))
            )
        return finished

    founder.replica._dealer.deal = noting
    with founder.replica.found(configs[0]), joiner.replica.join(configs[1]):
        wait_for(lambda: leased)
    assert leased == [(False, True)]


def test_the_others_finish_a_hung_trainers_batches(configs):
    trainers, done = [Trainer() for _ in range(2)], threading.Event()

    def loop(index, worker):
        trainers[index].run(worker, each=lambda n: index == 0 or n != 2 or done.wait(PATIENCE_S))
        done.set()

    together(configs, [trainer.replica for trainer in trainers], loop)
    assert_each_counts_once(trainers[0])
    assert len(trainers[1].seen) == 4


def test_an_unreadable_sample_costs_no_other(configs):
    trainers = [Trainer() for _ in range(2)]
    replicas = [trainer.replica for trainer in trainers]
    together(configs, replicas, lambda index, worker: trainers[index].run(worker, Samples(bad=[7])))
    assert seen_by(*trainers) == [index for index in range(LENGTH) if index != 7]
    assert trainers[0].sampler.skipped == 1


def test_a_restored_run_goes_on_with_the_batches_that_were_left(configs, tmp_path):
    first, second, path = Trainer(overlap=0), Trainer(), tmp_path / "saved"
    first.run(
        first.replica.found(configs[0]),
        each=lambda count: 1 if count < 10 else checkpoint.pull(configs[1], path) and None,
    )
    step = swarmfill.restore(second.replica.state, path)
    assert replicated(second.replica.state)[2] == replicated(first.replica.state)[2]
    second.run(second.replica.found(configs[0], step=step))
    assert_each_counts_once(first, second)
    assert len(first.seen) == 20 and second.seen[:6] == first.seen[-6:]


@pytest.mark.parametrize("pause_steps", [3, 20])
def test_a_trainer_that_pauses_keeps_the_steps_whose_syncs_it_misses(configs, pause_steps):
    trainers = [Trainer(203) for _ in range(2)]
    synced = trainers[0].replica._synced

    def pause(count):
        if count == 6:
            end = synced.syncs + pause_steps
            wait_for(lambda: synced.syncs >= end or trainers[0].sampler.done)
        return 1

    def loop(index, worker):
        trainers[index].run(worker, each=pause if index else lambda _: 1)

    together(configs, [trainer.replica for trainer in trainers], loop)
    assert_each_counts_once(trainers[0])


@pytest.mark.parametrize("fault", ["weights", "optimizer"])
def test_the_batches_of_work_that_was_not_finite_are_dealt_again(configs, fault):
    trainer = Trainer()

    def spoil(count):
        if count == 9 and fault == "weights":
            trainer.model[0].data[-1, -1] = 1e30
        elif count == 9:
            trainer.optimizer.state[trainer.model[0]]["moment"] = torch.tensor(math.inf)
        return 1

    trainer.run(trainer.replica.found(configs[0]), each=spoil)
    assert_each_counts_once(trainer)


def sharded(config, path, leaves_at):
    """Its rows and its parts end in different places."""
    model = torch.nn.Linear(LENGTH, 5, bias=False)
    torch.nn.init.zeros_(model.weight)
    fully_shard(model, mesh=torch.distributed.init_device_mesh("cpu", (2,)))
    optimizer, sampler = torch.optim.SGD(model.parameters(), lr=2.0), Sampler(LENGTH, 2)
    options = {"inner_steps": 4, "outer_momentum": 0, "precision": torch.float32}
    replica = StreamingDiLoCo(model, optimizer, sampler=sampler, **options)
    step = 0 if leaves_at else swarmfill.restore(replica.state, path)
    with replica.found(config, step=step) as worker:
        for count, batch in enumerate(worker.batches(torch.eye(LENGTH)), 1):
            model(batch).sum().backward()
            worker.commit()
            if count == leaves_at:
                return worker.save(path)
    return replica.synced()["weight"].full_tensor()


def test_ranks_train_on_a_restored_batch_only_in_the_parts_that_lack_it(lab):
    lab.run(2, sharded, lab.config("a"), "saved", 10)
    weights, _ = lab.run(2, sharded, lab.config("a"), "saved", None)
    assert weights[:, weights.amin(0) > -1.5].sub(-1).abs().max() < 0.2
    assert (weights.amin(0) <= -1.5).sum() == LENGTH % 2  # Both ranks train on a last, odd one.


def test_syncs_that_were_missed_before_a_roll_back_are_forgotten(configs, tmp_path):
    founder, other = Trainer(403), Trainer(403)
    with founder.replica.found(configs[0]) as worker:
        path = worker.save(tmp_path / "saved")
        other.run(other.replica.join(configs[1]), each=lambda n: 1 if n < 12 else None)
        wait_for(lambda: founder.replica._synced.syncs >= 8)
        founder.replica._synced.missed[0].fill_(1)  # As if it had trained before it paused.
    step = swarmfill.restore(founder.replica.state, path)
    with founder.replica.found(configs[0], step=step):
        assert not founder.model[0].any()


@pytest.mark.parametrize("streams", [True, False])
@pytest.mark.parametrize("goes_back", [None, "by a load", "through data"])
def test_a_process_that_founds_the_run_again_repeats_no_sample(configs, streams, goes_back):
    model, sampler = torch.nn.ParameterList([torch.zeros(4, 60)]), Sampler(60, inner_steps=12)
    terms = {"inner_steps": 12, "sampler": sampler}
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    if streams:
        replica = StreamingDiLoCo(model, optimizer, parts=4, outer_momentum=0, **terms)
    else:
        replica = DiLoCo(model, optimizer, outer=lambda each: torch.optim.SGD(each, lr=1), **terms)
    step = 0
    for last in (19, None):
        with replica.found(configs[0], step=step) as worker:
            for count, batch in enumerate(worker.batches(range(60))):
                model[0][:, batch].sum().backward()
                worker.commit()
                if count == last:
                    break
        step = worker.core.step
        synced = replica.synced()["0"] if streams else replica._vector.params[0]
        if goes_back == "by a load":
            model.load_state_dict({"0": synced})
        elif goes_back:
            model[0].data.copy_(synced)
    weights = replica.synced()["0"] if streams else model[0]
    assert sampler.done and weights.round().unique().tolist() == [-1]


@pytest.mark.parametrize("scheme", [Replica, DiLoCo, StreamingDiLoCo])
def test_a_gradient_that_was_never_committed_is_not_taken_into_the_next_run(configs, scheme):
    model, steps = torch.nn.Linear(4, 4), {} if scheme is Replica else {"inner_steps": 4}
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    replica = scheme(model, optimizer, sampler=Sampler(60, **steps), **steps)
    with pytest.raises(OSError, match="away"), replica.found(configs[0]) as worker:
        for _ in worker.batches(range(60)):
            model.weight.sum().backward()
            raise OSError("the metrics server is away")
    with replica.found(configs[0], step=worker.core.step):
        assert model.weight.grad is None


def founded_again(configs, lives, last_line):
    """The workers leave at a step at which a sync is due, and the first then goes on alone."""

    def train(index, worker, last=None):
        with worker:
            for batch in worker.batches(range(lives[0].length)):
                lives[index].model[0][:, batch].sum().backward()
                worker.commit()
                if last and worker.step >= last:
                    last_line(lives[index])
                    break
        return worker.core.step

    step = together(configs, [each.replica for each in lives], lambda *a: train(*a, 35))[0]
    train(0, lives[0].replica.found(configs[0], step=step))
    return (lives[0].weights() > -0.1).sum(1).tolist()


def test_weights_that_a_program_loads_before_it_leaves_are_not_taken_for_its_own_work(configs):
    def load(trainer):
        trainer.model.load_state_dict(trainer.replica.synced())

    missed = founded_again(configs, [Trainer(240, inner_steps=20, parts=4, overlap=3)], load)
    assert missed == [0] * 4


def test_a_sync_that_lands_while_a_worker_leaves_is_in_the_run_that_it_founds_again(configs):
    lives = [Trainer(240, inner_steps=20, parts=4) for _ in range(2)]
    assert founded_again(configs, lives, lambda _: None) == [0] * 4


def test_an_evaluation_before_a_second_found_repeats_no_sample(configs):
    def evaluate(trainer):
        trainer.model.load_state_dict({"0": trainer.model[0].detach().clone()})

    trainer = Trainer(240, inner_steps=20, parts=4)
    founded_again(configs, [trainer], evaluate)
    assert trainer.weights().round().unique().tolist() == [-1]


def test_a_trainer_whose_lease_was_taken_back_founds_again_without_its_unsent_steps(configs):
    trainers, done = [Trainer(240, inner_steps=20, parts=4) for _ in range(2)], threading.Event()

    def loop(index, worker):
        def pause(count):
            if index or count < 9:
                return 1
            assert done.wait(PATIENCE_S)
            wait_for(lambda: trainers[0].sampler.done)
            return None

        trainers[index].run(worker, each=pause)
        done.set()
        return worker.core.step

    step = together(configs, [each.replica for each in trainers], loop)[0]
    before = trainers[0].weights()
    with trainers[0].replica.found(configs[0], step=step):
        torch.testing.assert_close(trainers[0].weights(), before)


def test_a_clamp_after_the_last_commit_repeats_no_sample_after_a_second_found(configs):
    trainer = Trainer(240, inner_steps=20, parts=4)
    founded_again(configs, [trainer], lambda _: trainer.model[0].data[0, 0].add_(0.01))
    assert trainer.weights().round().unique().tolist() == [-1]


def lone_worker(scheme):
    model, sampler = torch.nn.ParameterList([torch.zeros(4, 60)]), Sampler(60, inner_steps=12)
    terms = {"outer": lambda each: torch.optim.SGD(each, lr=1)}
    terms = terms if scheme is DiLoCo else {"parts": 4, "outer_momentum": 0}
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    return model[0], scheme(model, optimizer, inner_steps=12, sampler=sampler, **terms)


def train_on(weights, worker, steps=None):
    for batch in itertools.islice(worker.batches(range(60)), steps):
        weights[:, batch].sum().backward()
        worker.commit()


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_no_commit_takes_a_checksum_of_the_model(configs, monkeypatch, scheme):
    weights, replica = lone_worker(scheme)
    with replica.found(configs[0]) as worker:
        monkeypatch.setattr(checksum, "_sum_of_bits", spy := mock.Mock(wraps=checksum._sum_of_bits))
        train_on(weights, worker, 30)
        assert not spy.called


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_a_second_found_refuses_other_weights_while_batches_are_unsent(configs, tmp_path, scheme):
    weights, replica = lone_worker(scheme)
    with replica.found(configs[0]) as worker:
        train_on(weights, worker, 20)
        path = worker.save(tmp_path / "saved")
    weights.data[0, 0] += 0.01
    before = weights.detach().clone()
    with pytest.raises(swarmfill.ConfigError, match=r"swarmfill\.restore"):
        replica.found(configs[0], step=worker.core.step)
    assert torch.equal(weights, before)
    step = swarmfill.restore(replica.state, path)
    weights.data[0, 0] += 0.01
    with replica.found(configs[0], step=step) as worker:
        train_on(weights, worker)
    ends = weights if scheme is DiLoCo else replica.synced()["0"]
    assert ends.round().unique().tolist() == [-1]


def test_synced_weights_that_are_loaded_and_changed_before_leaving_are_not_the_workers_own(configs):
    weights, replica = lone_worker(StreamingDiLoCo)
    with replica.found(configs[0]) as worker:
        train_on(weights, worker, 20)
        weights.data.copy_(replica.synced()["0"] + 0.01)
    with pytest.raises(swarmfill.ConfigError, match="Cannot found again"):
        replica.found(configs[0], step=worker.core.step)


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
@pytest.mark.parametrize("edits", [False, True])
def test_a_trainer_that_paused_founds_again_from_the_groups_weights(configs, scheme, edits):
    """Unless the program has written its own, even one value and through `.data`."""
    models = [torch.nn.ParameterList([torch.zeros(4, 61)]) for _ in range(2)]
    streams, done = scheme is StreamingDiLoCo, threading.Event()
    terms = {"outer": lambda each: torch.optim.SGD(each, lr=1)}
    terms = {"outer_momentum": 0, "precision": torch.float32} if streams else terms
    replicas = [
        scheme(m, torch.optim.SGD(m.parameters(), 1), inner_steps=4, **terms) for m in models
    ]

    def loop(index, worker):
        while index and worker.step < 16:
            models[1][0].sum().backward()
            worker.commit()
        if index:
            done.set()
        else:
            assert done.wait(PATIENCE_S)
            wait_for(lambda: replicas[0]._group_steps() >= 12)
        return worker.core.step

    step = together(configs, replicas, loop)[0]
    if edits:
        models[0][0].data[0, 0] = 5
    with replicas[0].found(configs[0], step=step):
        assert models[0][0].sum() == 5 if edits else models[0][0].max() < -7


def evaluates_and_founds_again(config, scheme):
    model = torch.nn.Linear(60, 5, bias=False)
    torch.nn.init.zeros_(model.weight)
    fully_shard(model, mesh=torch.distributed.init_device_mesh("cpu", (2,)))
    terms = {"outer": lambda each: torch.optim.SGD(each, lr=1)}
    terms = terms if scheme is DiLoCo else {"outer_momentum": 0, "precision": torch.float32}
    optimizer, sampler = torch.optim.SGD(model.parameters(), lr=2), Sampler(60, 2, inner_steps=12)
    replica, step = scheme(model, optimizer, sampler=sampler, inner_steps=12, **terms), [0]
    for last in (19, None):
        with replica.found(config, step=step[0]) as worker:
            for count, batch in enumerate(worker.batches(torch.eye(60))):
                model(batch).sum().backward()
                worker.commit()
                if count == last:
                    model.weight.detach().mul_(2).div_(2)
                    break
        step = [0 if torch.distributed.get_rank() else worker.core.step]
        torch.distributed.broadcast_object_list(step)
    return model.weight.full_tensor().round().unique().tolist()


@pytest.mark.parametrize("scheme", [DiLoCo, StreamingDiLoCo])
def test_ranks_that_evaluate_before_a_second_found_repeat_no_sample(lab, scheme):
    assert lab.run(2, evaluates_and_founds_again, lab.config("a"), scheme) == [[-1]] * 2


@pytest.mark.parametrize("precision", [torch.bfloat16, torch.float32])
def test_catching_up_with_a_missed_sync_widens_no_whole_part(precision):
    """That took longer than a sync, so a joiner missed syncs as fast as it caught up."""
    synced, dice = Synced([1_000_003], precision, Rule(4, 1.0, 0)), torch.manual_seed(0)
    now, before = (torch.randn(1_000_003, generator=dice).to(precision) for _ in range(2))
    synced.weights(0).copy_(now)
    synced.missed[0] = before
    with torch.profiler.profile(profile_memory=True) as profile:
        moved = synced.take_missed(0)
    assert torch.equal(moved, now.float() - before.float()) and not synced.missed
    assert max(each.cpu_memory_usage for each in profile.events()) < 1 << 20
