"""The commits by which a run only sends its last round are no steps of its schedule."""

import threading
import time

import pytest
import torch

import swarmfill
from swarmfill.torch import DiLoCo, StreamingDiLoCo
from tests.torch.schemes.streaming import PATIENCE_S
from tests.torch.support import in_background, together


class Job:
    def __init__(self, scheme=StreamingDiLoCo, **options):
        self.model = torch.nn.Linear(64, 8)
        optimizer = torch.optim.SGD(self.model.parameters(), 0.01)
        self.scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, 400)
        self.replica = scheme(self.model, optimizer, self.scheduler, inner_steps=8, **options)

    def step(self, worker):
        self.model(torch.ones(64)).sum().backward()
        return worker.commit()

    def drain_step(self):
        """As `commit` does in a handover. True once the run is drained."""
        return self.replica._drain_step(self.replica._sync_thread)[1]

    def resumes_at(self, config, path):
        step = swarmfill.restore(self.replica.state, path)
        with self.replica.found(config, step=step) as worker:
            assert worker.step == self.scheduler.last_epoch
            return worker.step


def test_a_run_that_gets_more_epochs_goes_on_from_its_last_batch(configs, tmp_path):
    job = Job(sampler=swarmfill.Sampler(20))
    with job.replica.found(configs[0]) as worker:
        for _ in worker.batches(range(20)):
            job.step(worker)
        path = worker.save(tmp_path / "saved")
    assert Job(sampler=swarmfill.Sampler(20, epochs=2)).resumes_at(configs[0], path) == 20


def test_the_loss_outlasts_the_syncs_that_follow_the_last_batch(configs):
    job = Job(sampler=swarmfill.Sampler(40))
    with job.replica.found(configs[0]) as worker:
        for _ in worker.batches(range(40)):
            job.model(torch.ones(64)).sum().backward()
            worker.commit(2.5)
        assert worker.loss == 2.5


def test_a_drain_that_is_called_off_has_added_no_steps(configs, tmp_path):
    job = Job(overlap=0)
    with job.replica.found(configs[0]) as worker:
        for _ in range(10):
            job.step(worker)
        for _ in range(30):
            job.drain_step()
        assert [job.step(worker).step for _ in range(3)] == [11, 12, 13]
        assert job.scheduler.last_epoch == 13
        path = worker.save(tmp_path / "saved")
    assert Job(parts=4).resumes_at(configs[0], path) == 13


def test_a_plain_drain_adds_no_steps_and_waits_for_the_work_of_a_busy_trainer(configs):
    jobs, back, end = [Job(DiLoCo), Job(DiLoCo)], threading.Event(), threading.Barrier(2)

    def loop(index, worker):
        while worker.step < 10 + index:
            jobs[index].step(worker)
        end.wait(PATIENCE_S)
        early = [] if index else [jobs[0].drain_step() for _ in range(3)]
        back.wait(PATIENCE_S) if index else back.set()
        while not jobs[index].drain_step():
            pass
        return any(early), worker.step, jobs[index].model.bias.tolist()

    first, second = together(configs, [job.replica for job in jobs], loop)
    assert first == second and first[:2] in {(False, 10), (False, 11)}  # Either trainer's steps.


def test_nor_has_one_during_which_a_worker_joins(configs, tmp_path):
    job, joiner = Job(), Job()
    with job.replica.found(configs[0]) as first:
        for _ in range(10):
            job.step(first)
        for _ in range(30):
            job.drain_step()
        with joiner.replica.join(configs[1]) as second:
            while not joiner.drain_step():
                pass
            assert second.step == 10
            path = second.save(tmp_path / "saved")
    assert Job().resumes_at(configs[0], path) == 10


@pytest.mark.parametrize("has_work", [False, True])
def test_without_a_sampler_a_drain_waits_for_the_work_of_a_busy_trainer(configs, has_work):
    jobs, stepped, ended = [Job(), Job()], threading.Event(), threading.Event()

    def loop(index, worker):
        if index:
            jobs[1].step(worker) if has_work else None
            stepped.set()
            return ended.wait(PATIENCE_S)
        try:
            assert stepped.wait(PATIENCE_S)
            while True:
                is_drained, headers = jobs[0].drain_step(), jobs[0].replica._books.headers
                if headers.keys() == {"w0", "w1"} and headers["w1"].hung and headers["w0"].draining:
                    return is_drained
        finally:
            ended.set()

    assert together(configs, [job.replica for job in jobs], loop)[0] == (not has_work)


def dealt(scheme, samples, **options):
    return Job(scheme, sampler=swarmfill.Sampler(samples, inner_steps=8, **options))


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo])
def test_the_commits_after_the_end_of_the_data_are_no_steps(configs, scheme, tmp_path):
    job = dealt(scheme, 20)
    with job.replica.found(configs[0]) as worker:
        for _ in worker.batches(range(20)):
            job.step(worker)
        assert (worker.step, job.scheduler.last_epoch) == (20, 20)
        path = worker.save(tmp_path / "saved")
    assert dealt(scheme, 20, epochs=2).resumes_at(configs[0], path) == 20


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo])
def test_a_loop_that_goes_by_steps_still_ends_if_its_data_ends_first(configs, scheme):
    job, steps = dealt(scheme, 20), []
    with job.replica.found(configs[0]) as worker:
        while worker.step < 40 and len(steps) < 1000:
            has_batch = job.replica.sampler.batch(worker.rank, worker.size)
            steps.append((job.step(worker) if has_batch else worker.commit()).step)
    assert steps == sorted(steps) and steps[-1] == 40


@pytest.mark.parametrize("scheme", [StreamingDiLoCo, DiLoCo])
def test_nor_are_those_of_a_group_whose_last_batches_have_to_wait(configs, scheme):
    jobs = [dealt(scheme, 24), dealt(scheme, 24)]
    pool = jobs[0].replica.sampler.open_pool()
    pool.put(span.noting(due=150) for span in pool.take(4))
    pool.commit()

    def loop(index, worker):
        steps = []
        for _ in worker.batches(range(24)):
            steps += worker.step, jobs[index].step(worker).step
        return [*steps, worker.step]

    for steps in together(configs, [job.replica for job in jobs], loop):
        assert steps == sorted(steps) and 12 <= steps[-1] < 100


def test_the_group_ends_at_a_step_that_one_worker_has_reached_with_no_training(configs, tmp_path):
    job = dealt(StreamingDiLoCo, 20, shuffle=False)
    with job.replica.found(configs[0]) as worker:
        for _ in worker.batches(dict.fromkeys([*range(19), -1], 0)):  # The last cannot be read.
            job.step(worker)
        step, path = worker.step, worker.save(tmp_path / "saved")
    assert dealt(StreamingDiLoCo, 20, epochs=2).resumes_at(configs[0], path) == step


def test_steps_on_a_programs_own_data_after_the_samplers_end_are_kept(configs, tmp_path):
    job = dealt(StreamingDiLoCo, 20, shuffle=False)
    with job.replica.found(configs[0]) as worker:
        for _ in worker.batches(range(20)):
            job.step(worker)
        while worker.step < 60:
            job.step(worker)
        path = worker.save(tmp_path / "saved")
    assert 56 <= dealt(StreamingDiLoCo, 20, epochs=2).resumes_at(configs[0], path) <= 60


def test_a_trainer_that_the_syncs_have_passed_still_sees_the_end_of_an_empty_step(configs):
    """As when it waits in `editing` while a joiner trains. Its sync thread then never rests."""
    editor, joiner = Job(), Job()
    with editor.replica.found(configs[0]) as first, joiner.replica.join(configs[1]) as second:
        while second.step < 40:
            joiner.step(second)
        steps = in_background(
            lambda: [editor.replica.take_empty_step(first.core) for _ in range(20)]
        )
        give_up_at = time.monotonic() + PATIENCE_S
        while not steps.done() and time.monotonic() < give_up_at:
            joiner.step(second)
        steps.result(0)
