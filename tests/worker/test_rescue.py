"""The last holder of the state writes it to disk before the batch that may end it."""

import contextlib
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

import swarmfill
from swarmfill import Sampler, headroom
from swarmfill.net.authority import throwaway_run
from swarmfill.worker.saving import backup, rescue
from tests.ports import free_address
from tests.worker.rescue_files import rescue_files


class Run:
    """A founder, and visitors that each give one gradient and go."""

    def __init__(self, folder):
        self.folder, self.keys = folder, throwaway_run(folder / "keys", "abc")
        self.state, self.change = {"weights": np.zeros(4, np.float32)}, 1
        self.worker = swarmfill.found(self.state, self.apply_to(self.state), self.config("a"))

    def config(self, name, *neighbors):
        return swarmfill.Config(
            credentials=self.keys[name], listen="127.0.0.1:0", neighbors=neighbors
        )

    def apply_to(self, state):
        return lambda update: np.add(state["weights"], self.change, out=state["weights"])

    def host(self, name, in_order=False):
        """Gives the rescue files that there were while the visitor was a member."""

        def visit():
            state = {"weights": np.zeros(4, np.float32)}
            config = self.config(name, self.worker.address)
            with swarmfill.join(state, self.apply_to(state), config) as visitor:
                while not visitor.commit([1.0]).used:
                    pass
                visitor.commit([1.0])
                if in_order:
                    visitor.bid_farewell(None)
                return rescue_files(self.folder)

        with ThreadPoolExecutor() as pool:
            visited = pool.submit(visit)
            while not visited.done() or self.worker.size > 1:
                self.worker.commit([1.0])
        return visited.result()


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(backup, "_FOLDERS", ())
    monkeypatch.setattr(headroom, "is_in_memory", lambda folder: False)
    with (run := Run(tmp_path)).worker:
        yield run


def test_the_survivors_file_is_logged_and_restores_the_step_at_which_it_was_left_alone(run, caplog):
    run.host("b")
    [path] = rescue_files(run.folder)
    with pytest.raises(ZeroDivisionError), run.worker:
        raise ZeroDivisionError
    state = {"weights": np.zeros(4, np.float32)}
    step = swarmfill.restore(state, path)
    assert 0 < step <= run.worker.step and state["weights"].tolist() == [step] * 4
    assert str(path) in caplog.text


def test_it_is_written_once_and_deleted_while_there_is_company(run):
    run.host("b")
    first = rescue_files(run.folder)
    run.worker.commit([1.0])
    assert rescue_files(run.folder) == first != []
    assert run.host("c") == []
    assert len(second := rescue_files(run.folder)) == 1 and second != first


@pytest.mark.parametrize(("status", "stays"), [(None, False), (0, False), (3, True)])
def test_it_is_deleted_when_the_worker_ends_well(run, status, stays):
    run.host("b")
    with contextlib.suppress(SystemExit), run.worker:
        if status is not None:
            sys.exit(status)
    assert len(list(run.folder.glob(f"{rescue.FOLDER_PREFIX}*"))) == stays


@pytest.mark.parametrize("is_ruined", [False, True])
def test_a_survivor_that_trains_on_and_fails_replaces_its_file_with_a_sound_state(run, is_ruined):
    run.host("b")
    [path], state = rescue_files(run.folder), {"weights": np.zeros(4, np.float32)}
    first, run.change = swarmfill.restore(state, path), np.nan if is_ruined else 1
    with pytest.raises(SystemExit), run.worker:
        run.worker.commit([1.0])
        sys.exit(3)
    assert len(rescue_files(run.folder)) == 1 + is_ruined
    assert swarmfill.restore(state, path) == (first if is_ruined else run.worker.step)


@pytest.mark.parametrize("saves", [False, True])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_it_stays_when_the_worker_is_stopped_before_it_has_saved(run, number, saves):
    before = signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        run.host("b")
        with pytest.raises((KeyboardInterrupt, SystemExit)), run.worker:
            if saves:
                run.worker.save(run.folder / "saved")
            signal.raise_signal(number)
    finally:
        signal.signal(signal.SIGTERM, before)
    assert len(rescue_files(run.folder)) == (not saves)


def test_a_founder_that_has_seen_no_death_writes_none(run):
    run.worker.commit([1.0])
    run.host("b", in_order=True)
    assert not rescue_files(run.folder)


def test_a_full_disk_costs_one_warning_and_no_step(run, monkeypatch, caplog):
    monkeypatch.setattr(backup, "SPARE_BYTES", 1 << 62)
    run.host("b")
    assert all(run.worker.commit([1.0]).used for _ in range(3))
    assert caplog.text.count("no rescue file could be written") == 1
    assert not list(run.folder.glob(f"{rescue.FOLDER_PREFIX}*"))


def counting_job():
    state = {"seen": np.zeros(400, np.int32), "data": (sampler := Sampler(400, 4)).state}

    def apply(update):
        for rank in update.ranks:
            state["seen"][sampler.batch(rank, update.size)] += 1
        sampler.advance(update)

    return state, apply, sampler


def test_what_the_survivor_has_trained_alone_is_saved_before_it_tries_the_others_batch(run):
    def die_on_a_batch():
        state, apply, sampler = counting_job()
        with swarmfill.join(state, apply, run.config("c", address)) as visitor:
            while not visitor.commit([1.0]).used:
                pass
            return sampler.batch(visitor.rank, visitor.size)

    state, apply, sampler = counting_job()
    config = replace(run.config("b"), listen=(address := free_address()))
    with ThreadPoolExecutor() as pool:
        visited = pool.submit(die_on_a_batch)
        worker = swarmfill.found(state, apply, config, size=2)
        while not visited.done() or worker.size > 1:
            worker.commit([1.0])
    with worker:
        while sampler.batch(0, 1) != visited.result():
            assert worker.commit([1.0]).step < 200
        [path] = rescue_files(run.folder)
        assert swarmfill.restore(rescued := counting_job()[0], path) == worker.step
    assert rescued["seen"].sum() == 396


def test_a_batch_that_was_begun_with_company_costs_only_the_steps_since_the_last_checkpoint(run):
    """No file can come before it, since its worker does not know yet that it will be the last."""

    def visit():
        state, apply, _ = counting_job()
        with swarmfill.join(state, apply, run.config("c", config.listen)) as visitor:
            while visitor.step < 10:
                visitor.commit([1.0])

    (state, apply, _), config = counting_job(), replace(run.config("b"), listen=free_address())
    with ThreadPoolExecutor() as pool, pytest.raises(IndexError):
        visited = pool.submit(visit)
        with swarmfill.found(state, apply, config, size=2) as worker:
            while worker.step < 10:
                if worker.commit([1.0]).step == 5:
                    saved = worker.save(run.folder / "saved")
            visited.result()
            raise IndexError("a label is out of range")
    state, apply, sampler = counting_job()
    step = swarmfill.restore(state, saved)
    with swarmfill.found(state, apply, run.config("b"), step=step) as worker:
        while not sampler.done:
            worker.commit([1.0])
    assert step == 5 and state["seen"].tolist() == [1] * 400 and not sampler.skipped
