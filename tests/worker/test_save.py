"""A worker saves its own copy, as on a notice of preemption."""

import contextlib
import os
import signal
import threading
import time

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.group import events
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of
from swarmfill.worker import notice
from tests.transfer.proxy import Proxy
from tests.worker.rolling import Trainer, group  # noqa: F401


@pytest.fixture
def noticed(monkeypatch):
    monkeypatch.setattr(notice, "WAIT_S", 0.0)
    noticed = threading.Event()
    former = signal.signal(signal.SIGTERM, lambda *_: noticed.set())
    yield noticed
    signal.signal(signal.SIGTERM, former)


def commit_until_used(worker):
    while not worker.commit(np.ones(4)).used:
        pass


def await_backlog(worker, updates):
    while (life := worker._engine.life).backlog < updates:
        life.news += worker._engine.sidecar.receive(1)


def assert_holds(path, step, trainer):
    blank = Trainer(seed=7).state
    assert swarmfill.restore(blank, path) == step
    assert root_of(Tree(blank).capture()) == root_of(Tree(trainer.state).capture())
    assert checkpoint.read(path, "read")[0].witnesses == ("x",)


def test_a_member_saves_its_step_while_the_others_go_on(group, tmp_path):  # noqa: F811
    group.start("ab")
    worker = group.enter("x", trainer := Trainer(seed=9))
    for _ in range(3):
        worker.commit(np.ones(4))
    group.pass_steps(3)
    assert worker.save(tmp_path / "own") == tmp_path / "own"
    assert_holds(tmp_path / "own", worker.step, trainer)
    group.assert_trains_alike(worker, trainer)
    with pytest.raises(swarmfill.WorkerClosed):
        worker.save(tmp_path / "own")


def test_it_saves_when_all_others_are_dead_and_its_sidecar_got_the_notice_too(group, tmp_path):  # noqa: F811
    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9)) as worker:
        for _ in range(3):
            worker.commit(np.ones(4))
        for other in group.workers.values():
            other._engine.sidecar._process.result().kill()
        while group.jobs:
            assert isinstance(group.jobs.pop().exception(), swarmfill.WorkerClosed)
        os.kill(worker._engine.sidecar._process.result().pid, signal.SIGTERM)
        assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)


@pytest.mark.timeout(60)
def test_a_notice_ends_a_commit_that_waits_and_the_worker_can_go_on(group, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(notice, "WAIT_S", 0.0)
    group.start("abc")
    noticed = threading.Event()
    former = signal.signal(signal.SIGTERM, lambda *_: noticed.set())
    others = [each._engine.sidecar._process.result() for each in group.workers.values()]
    try:
        with group.enter("x", trainer := Trainer(seed=9)) as worker:
            for _ in range(3):
                worker.commit(np.ones(4))
            for each in others:
                each.send_signal(signal.SIGSTOP)
            threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGTERM)).start()
            while not noticed.is_set():
                worker.commit(np.ones(4))
            assert not worker.commit(np.ones(4)).used
            assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)
            worker.poll()
            monkeypatch.setattr(notice, "WAIT_S", 60.0)
            for each in others:
                each.send_signal(signal.SIGCONT)
            group.assert_trains_alike(worker, trainer)
    finally:
        signal.signal(signal.SIGTERM, former)
        for each in others:
            each.send_signal(signal.SIGCONT)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("parted", [False, True])
@pytest.mark.parametrize("moment", ["_open_puller", "_progressed"])
def test_a_notice_ends_a_repair_once(group, tmp_path, noticed, parted, moment):  # noqa: F811
    group.budget_bytes = group.budget_bytes if parted else None
    group.start("ab")
    trainer = Trainer(seed=9)
    with group.enter("x", trainer, parts=trainer.parts if parted else None) as worker:
        commit_until_used(worker)
        engine, before = worker._engine, (worker.step, trainer.digest())
        receive, usual = engine.sidecar.receive, getattr(engine._fetching, moment)
        behind = [[events.Behind("it was paused", engine.life.run, ())]]
        engine.sidecar.receive = lambda timeout_s: behind.pop() if behind else receive(timeout_s)

        def with_a_notice(*arguments):
            if parted and not noticed.is_set():
                group.pass_steps(2)  # A repair that needs no update ends without waiting at all.
            signal.raise_signal(signal.SIGTERM)
            return usual(*arguments)

        setattr(engine._fetching, moment, with_a_notice)
        assert worker.commit(np.ones(4)).used is None
        assert noticed.is_set() and (worker.step, trainer.digest()) == before
        assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)
        engine.notice.is_overdue = lambda _: engine.keeper.is_repairing
        commit_until_used(worker)  # A program that goes on is repaired all the same.
        group.pass_steps(2)
        assert trainer.digest() == group.trainers["a"].digests[worker.step]


@pytest.mark.timeout(60)
def test_a_notice_does_not_bring_back_a_state_from_before_a_recovery(group, noticed):  # noqa: F811
    group.start("ab")
    with group.enter("x", Trainer(seed=9)) as worker:
        commit_until_used(worker)
        engine, custody, step = worker._engine, worker._engine.life.custody, worker.step
        custody.offered = custody.offered._replace(run=b"a former run")
        receive = engine.sidecar.receive
        behind = [[events.Behind("it was rejected", engine.life.run, ())]]
        engine.sidecar.receive = lambda timeout_s: behind.pop() if behind else receive(timeout_s)
        engine.notice.is_overdue = lambda _: engine.keeper.is_repairing
        engine.runner.on_revert = lambda: pytest.fail("The repair was given up.")
        commit_until_used(worker)
        assert not behind and worker.step > step


@pytest.mark.timeout(60)
@pytest.mark.parametrize("saved_before", [False, True])
def test_a_refused_repair_is_saved_beside_as_the_former_run(group, tmp_path, noticed, saved_before):  # noqa: F811
    def refuse(_):
        signal.raise_signal(signal.SIGTERM)
        raise swarmfill.JoinRefused("its donors have died")

    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9)) as worker:
        commit_until_used(worker)
        before = worker.save(tmp_path / "own").read_bytes() if saved_before else None
        commit_until_used(worker)
        engine, file = worker._engine, tmp_path / "own"
        run, step, entered_at_s = engine.life.run, worker.step, engine._saver.entered_at_s
        behind = [[events.Behind("it was rejected", b"n" * 16, ())]]
        engine.sidecar.receive = lambda _: behind.pop() if behind else []
        engine._fetching._pull = refuse
        worker.commit(np.ones(4))
        assert_holds(path := worker.save(file), step, trainer)
        assert path != file and (file.read_bytes() if file.exists() else None) == before
        assert checkpoint.read(path, "read")[0].run == run
        assert engine._saver.entered_at_s == entered_at_s


@pytest.mark.timeout(60)
def test_a_save_while_a_repair_dials_is_of_the_former_run(group, tmp_path, noticed):  # noqa: F811
    """Under DiLoCo, the program's thread saves while another repairs."""

    def dial(_):
        saved.append(worker.save(tmp_path / "own"))
        signal.raise_signal(signal.SIGTERM)
        raise swarmfill.JoinRefused("its donors have died")

    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9)) as worker:
        commit_until_used(worker)
        engine, saved = worker._engine, []
        run, step = engine.life.run, worker.step
        behind = [[events.Behind("it was rejected", b"n" * 16, ())]]
        engine.sidecar.receive = lambda _: behind.pop() if behind else []
        engine._fetching._pull = dial
        worker.commit(np.ones(4))
        assert not (tmp_path / "own").exists()
        assert_holds(saved[0], step, trainer)
        assert checkpoint.read(saved[0], "read")[0].run == run


@pytest.mark.timeout(60)
def test_a_copy_that_replays_a_recovered_run_takes_the_name_once_compared(group, tmp_path):  # noqa: F811
    """`recover` never reached it, so its bytes may be the ones that the operator rejected."""

    def publish_and_save(*what):
        engine._publish = publish
        publish(*what)
        saved.append((worker.step, worker.save(file), file.exists()))

    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9)) as worker:
        commit_until_used(worker)
        engine, file, saved = worker._engine, tmp_path / "own", []
        life, receive, publish = engine.life, engine.sidecar.receive, engine._publish
        run, step, sources = life.run, life.step, (group.workers["a"].address,)
        group.pass_steps(3)
        life.run = b"a former run"
        life.custody.offered = life.custody.offered._replace(run=life.run)
        behind = [[events.Behind("it was recovered", run, sources, recovered_step=step)]]
        engine.sidecar.receive = lambda timeout_s: behind.pop() if behind else receive(timeout_s)
        engine._publish = publish_and_save
        commit_until_used(worker)
        replayed_step, path, took_the_name = saved[0]
        assert replayed_step > step and path.exists() and not took_the_name
        assert worker.save(file) == file and not worker.statistics().reloads
        assert_holds(file, worker.step, trainer)


@pytest.mark.timeout(60)
def test_a_notice_ends_the_wait_of_a_standby_that_lags(group, tmp_path, monkeypatch, noticed):  # noqa: F811
    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9), swarmfill.standby) as spare:
        engine, first = spare._engine, spare._engine.life.step
        apply = engine._arrays._apply

        def slowly(update):
            assert update.step < first + 4, "It went on through its backlog."
            group.pass_steps(2)
            apply(update)

        group.pass_steps(6)
        engine._arrays._apply = slowly
        signal.raise_signal(signal.SIGTERM)
        worker = spare.wait()
        assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)
        engine._arrays._apply = apply
        monkeypatch.setattr(notice, "WAIT_S", 60.0)
        group.assert_trains_alike(worker, trainer)


@pytest.mark.timeout(60)
def test_a_notice_ends_the_replay_of_a_member(group, tmp_path, monkeypatch, noticed):  # noqa: F811
    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9)) as worker:
        commit_until_used(worker)
        first = worker.step
        await_backlog(worker, 8)
        signal.raise_signal(signal.SIGTERM)
        assert worker.commit(np.ones(4)).used is None
        assert worker.step < first + 4, "It went on through its backlog."
        assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)
        monkeypatch.setattr(notice, "WAIT_S", 60.0)
        group.assert_trains_alike(worker, trainer)


@pytest.mark.timeout(60)
def test_a_notice_ends_the_replay_of_a_repair(group, tmp_path, noticed):  # noqa: F811
    def slow_pull(effect):
        loaded = pull(effect)
        await_backlog(worker, 8)
        return loaded

    def counted(update):
        replayed.append(update.step)
        signal.raise_signal(signal.SIGTERM)
        apply(update)

    group.budget_bytes = None
    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9), parts=None) as worker:
        commit_until_used(worker)
        engine, before, replayed = worker._engine, (worker.step, trainer.digest()), []
        receive, pull, apply = engine.sidecar.receive, engine._fetching._pull, engine._arrays._apply
        behind = [[events.Behind("it was paused", engine.life.run, ())]]
        engine.sidecar.receive = lambda timeout_s: behind.pop() if behind else receive(timeout_s)
        engine._fetching._pull, engine._arrays._apply = slow_pull, counted
        assert worker.commit(np.ones(4)).used is None
        assert len(replayed) == 1 and (worker.step, trainer.digest()) == before
        assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)
        engine._fetching._pull, engine._arrays._apply, engine.notice.is_overdue = (
            pull,
            apply,
            lambda _: False,
        )
        commit_until_used(worker)
        group.pass_steps(2)
        assert trainer.digest() == group.trainers["a"].digests[worker.step]


@pytest.mark.timeout(60)
def test_a_notice_ends_a_stay_for_a_checkpoint(group, tmp_path, noticed):  # noqa: F811
    def crawl(progress):
        """The pull goes on, or the donor would soon leave the step by itself."""
        if progress.verified_bytes and not noticed.is_set():
            os.kill(os.getpid(), signal.SIGTERM)
        if finished.is_set():
            raise InterruptedError

    finished, group.budget_bytes = threading.Event(), 1 << 20
    with (
        group.enter("x", trainer := Trainer(seed=9)) as worker,
        contextlib.closing(Proxy(worker.address, rate=2e5)) as slow,
    ):
        config = swarmfill.Config(credentials=group.keys["y"], neighbors=[slow.address])
        pull = group.threads.submit(checkpoint.pull, config, tmp_path / "pulled", on_progress=crawl)
        try:
            while not noticed.is_set():
                assert not pull.done(), pull.result()
                worker.commit(np.ones(4))
            for _ in range(2):
                worker.commit(np.ones(4))
            assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)
        finally:
            finished.set()
        assert pull.exception()  # While its donor is there, or it would wait for another.


def test_a_worker_that_has_saved_on_its_notice_stays_again(group, tmp_path, noticed):  # noqa: F811
    with group.enter("x", Trainer(seed=9)) as worker:
        state_reader, answers = worker._engine._arrays.reader, []
        changing = state_reader.changing

        def asked(gives_up, touched):
            answers.append(gives_up(0.0))
            return changing(gives_up, touched)

        state_reader.changing = asked
        for _ in range(2):
            signal.raise_signal(signal.SIGTERM)
            worker._engine.notice.is_overdue = lambda since: since == 0.0
            worker.commit(np.ones(4))
            worker.save(tmp_path / "own")
            worker.commit(np.ones(4))
    assert answers == [True, False] * 2


@pytest.mark.timeout(60)
def test_a_slow_apply_after_a_notice_does_not_cost_its_commit(group, noticed):  # noqa: F811
    """A program may train on after a notice, and only a second update is a backlog."""
    with group.enter("x", Trainer(seed=9)) as worker:
        engine = worker._engine
        engine.notice.is_overdue = lambda _: engine.life.step > step
        for step in range(3):  # noqa: B007
            assert worker.commit(np.ones(4)).used


@pytest.mark.timeout(60)
def test_a_notice_ends_a_standbys_wait_and_it_can_go_on(group, tmp_path, monkeypatch, noticed):  # noqa: F811
    group.start("ab")
    with group.enter("x", trainer := Trainer(seed=9), swarmfill.standby) as spare:
        signal.raise_signal(signal.SIGTERM)
        worker = spare.wait()
        assert noticed.is_set() and not worker._engine.life.member
        assert_holds(worker.save(tmp_path / "own"), worker.step, trainer)
        monkeypatch.setattr(notice, "WAIT_S", 60.0)
        group.assert_trains_alike(worker, trainer)


@pytest.mark.parametrize("stands_by", [False, True])
def test_a_step_that_was_only_applied_does_not_date_its_run(group, tmp_path, stands_by):  # noqa: F811
    """A worker that wakes applies what has waited for it, although its run may be long dead."""
    group.start("a")
    with group.enter("x", Trainer(seed=9), swarmfill.standby if stands_by else None) as worker:
        entered_ms, engine = int(time.time() * 1000), worker._engine
        group.pass_steps(2)
        if not stands_by:
            commit_until_used(worker)
        paused_ms, step = int(time.time() * 1000), worker.step
        group.pass_steps(2)
        while worker.step == step:
            engine.run(engine.life._following.drain())
        dated_ms = checkpoint.read(worker.save(tmp_path / "own"), "read")[0].time_ms
        assert dated_ms <= paused_ms and (stands_by or dated_ms > entered_ms)


def test_the_programs_handler_is_put_back(group, monkeypatch):  # noqa: F811
    monkeypatch.setattr(notice, "_open", [])
    former = signal.signal(signal.SIGTERM, print)
    with group.enter("x", Trainer()) as worker:
        worker.commit(np.ones(4))
    assert signal.signal(signal.SIGTERM, former) is print


def test_a_founder_saves_at_once_but_not_from_inside_apply(group, tmp_path):  # noqa: F811
    trainer = Trainer(seed=9)
    apply = trainer.apply

    def saving(update):
        with pytest.raises(swarmfill.SwarmfillError, match="middle of a step"):
            worker.save(tmp_path / "torn")
        apply(update)

    trainer.apply = saving
    with group.enter("x", trainer) as worker:
        assert_holds(worker.save(tmp_path / "own"), 0, trainer)
        worker.commit(np.ones(4))
        assert_holds(worker.save(tmp_path / "own"), 1, trainer)
        runs = {checkpoint.read(each, "read")[0].run for each in tmp_path.glob("own*")}
        assert runs == {worker._engine.life.run} and not list(tmp_path.glob("torn*"))
