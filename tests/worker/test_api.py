"""The public API, with real sidecars and sockets. Each trainer is a thread."""

import os
import signal
import sys
import threading
import time

import numpy as np
import psutil
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run
from tests.worker.groups import Trainer, commit_until_used
from tests.worker.groups import group as group


def test_a_joiner_gets_the_state_and_then_counts(group):
    group.start("abc")
    trainer, progress = Trainer(seed=9), []
    config = group.config("new")
    with swarmfill.join(trainer.state, trainer.apply, config, on_progress=progress.append) as new:
        assert not new.ranked
        assert not new.commit(np.full(4, 1e9)).used
        assert 0 <= new.rank < new.size
        result = commit_until_used(new, np.ones(4))
        assert "new" in result.contributors
        assert trainer.state["last"] == 1.0
    group.assert_agrees(trainer)
    assert sum(new.report.bytes_by_source.values()) == 1_200_000 == progress[-1].verified_bytes
    with pytest.raises(swarmfill.WorkerClosed):
        new.commit(np.ones(4))


def test_the_mean_is_weighted(group):
    group.start()
    trainer = Trainer()
    with swarmfill.join(trainer.state, trainer.apply, group.config("new")) as new:
        while len(new.commit(np.full(4, 5.0), weight=3).contributors) < 2:
            pass
        assert trainer.state["last"] == (1 + 3 * 5) / 4


def test_a_gather_keeps_each_contributors_bytes(group):
    group.start(gradient=lambda: b"founder", reduction="gather")
    trainer = Trainer()
    with swarmfill.join(trainer.state, trainer.apply, group.config("new")) as new:
        while len((result := new.commit(b"\0\xff")).contributors) < 2:
            pass
    parts = dict(zip(result.contributors, trainer.state["last"], strict=True))
    assert parts == {"a": b"founder", "new": b"\0\xff"}


def test_a_bad_gradient_is_an_error_that_changes_nothing(group):
    group.start("ab")
    trainer = Trainer()
    with swarmfill.join(trainer.state, trainer.apply, group.config("new")) as new:
        commit_until_used(new, np.ones(4))
        with pytest.raises(TypeError):
            new.commit(["text"])
        with pytest.raises(ValueError, match="weight"):
            new.commit(np.ones(4), weight=float("nan"))
        with pytest.raises(ValueError, match="cannot use this gradient"):
            commit_until_used(new, np.ones(5))
        commit_until_used(new, np.ones(4))
    group.assert_agrees(trainer)


def test_a_flipped_bit_is_repaired(group):
    group.start("abc")
    trainer = Trainer()
    with swarmfill.join(trainer.state, trainer.apply, group.config("new")) as new:
        commit_until_used(new, np.ones(4))
        trainer.state["weights"].view(np.uint32)[200_000] ^= 1 << 31
        while not new.commit(np.ones(4)).reloaded:
            pass
        commit_until_used(new, np.ones(4))
        assert new.statistics().reloads == 1
    group.assert_agrees(trainer)


def test_an_apply_that_is_not_reproducible_is_named(group):
    group.start("abc")
    trainer = Trainer()

    def apply(update):
        trainer.apply(update)
        trainer.state["weights"][-1] += 1

    with (
        pytest.raises(swarmfill.NotReproducible, match="same bits"),
        swarmfill.join(trainer.state, apply, group.config("new")) as new,
    ):
        while True:
            new.commit(np.ones(4))


def test_a_standby_follows_until_it_is_promoted(group):
    group.start("ab")
    trainer = Trainer(seed=9)

    def apply(update):
        trainer.apply(update)
        assert "new" not in update.contributors or spare_steps == []
        if spare_steps and update.step == spare_steps[0] + 10:
            spare_steps.clear()
            os.kill(os.getpid(), signal.SIGUSR1)

    spare_steps = []
    with swarmfill.standby(trainer.state, apply, group.config("new")) as spare:
        spare_steps.append(first := spare.step)
        worker = spare.wait()
        assert worker.step >= first + 10
        commit_until_used(worker, np.ones(4))
    group.assert_agrees(trainer)


def test_a_different_layout_loads_nothing(group):
    group.start()
    state = {"weights": np.zeros(7, np.float32)}
    with pytest.raises(swarmfill.LayoutMismatch, match="'weights'"):
        swarmfill.join(state, print, group.config("new"))
    assert list(state) == ["weights"]
    assert not state["weights"].any()


def test_another_runs_certificate_is_named(group, tmp_path):
    group.start()
    group.keys |= throwaway_run(tmp_path / "other", ["new"])
    with pytest.raises(swarmfill.CredentialsError, match="run"):
        swarmfill.join(Trainer().state, print, group.config("new"))


def test_join_never_founds(group):
    with pytest.raises(swarmfill.ConfigError, match="found"):
        swarmfill.join({}, print, group.config("new"))


def test_a_dead_sidecar_is_an_error(group):
    trainer = Trainer()
    before = set(psutil.Process().children())
    with swarmfill.found(trainer.state, trainer.apply, group.config("a")) as worker:
        (sidecar,) = set(psutil.Process().children()) - before
        sidecar.kill()
        with pytest.raises(swarmfill.WorkerClosed, match="sidecar"):
            commit_until_used(worker, np.ones(4))
    assert not sidecar.is_running()


def test_an_interrupted_join_says_that_the_state_is_partly_loaded(group):
    group.start()

    def interrupt(progress):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt, match="partly loaded"):
        swarmfill.join(Trainer(9).state, print, group.config("new"), on_progress=interrupt)


def test_no_run_is_founded_from_what_a_failed_join_has_left(group):
    group.start()

    def interrupt(progress):
        raise KeyboardInterrupt

    trainer, config = Trainer(9), group.config("new")
    with pytest.raises(KeyboardInterrupt, match="partly loaded"):
        swarmfill.join(trainer.state, trainer.apply, config, on_progress=interrupt)
    with pytest.raises(swarmfill.ConfigError, match="partly loaded"):
        swarmfill.found(trainer.state, trainer.apply, config).close()
    swarmfill.join(trainer.state, trainer.apply, config).close()
    swarmfill.found(trainer.state, trainer.apply, config).close()


def test_a_standby_offers_its_copy_after_the_run_until_it_is_stopped(group, tmp_path, caplog):
    group.start()
    trainer = Trainer()
    with swarmfill.standby(trainer.state, trainer.apply, group.config("new")) as spare:

        def save_and_stop():
            try:
                while "Every member has left" not in caplog.text:
                    time.sleep(0.01)
                checkpoint.pull(group.config("b", neighbors=[spare.address]), tmp_path / "saved")
            finally:
                spare.interrupt()

        threading.Timer(0.5, group.stop.set).start()
        threading.Thread(target=save_and_stop, daemon=True).start()
        with pytest.raises(swarmfill.WorkerClosed):
            spare.wait()
        assert swarmfill.restore(Trainer().state, tmp_path / "saved") == spare.step


def test_a_forked_child_and_an_odd_import_path_do_no_harm(group, monkeypatch, tmp_path):
    monkeypatch.setattr("sys.path", [*sys.path, tmp_path])
    trainer = Trainer()
    with swarmfill.found(trainer.state, trainer.apply, group.config("a")) as worker:
        if (child := os.fork()) == 0:
            worker.close()
            os._exit(0)
        os.waitpid(child, 0)
        assert worker.commit(np.ones(4)).used
