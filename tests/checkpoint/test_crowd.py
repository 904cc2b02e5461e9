"""Of the workers that are preempted together, a few write, and the others rely on those."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from swarmfill import checkpoint
from swarmfill.checkpoint import crowd
from swarmfill.checkpoint import file_format as form
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree
from swarmfill.worker.saving.saver import Saver
from tests.checkpoint.folders import run_id
from tests.cli.site import eventually


class Site:
    """Its storage takes nothing until it is `opened`."""

    def __init__(self, folder, pool):
        self._keys, self._pool = throwaway_run(folder / "keys", ["a"])["a"], pool
        self.file, self.opened = folder / "saves/checkpoint", threading.Event()
        self.file.parent.mkdir()
        self.written, self.waiting = [], set()

    def save(self, step, value=1.0):
        own = Saver(Credentials.load(self._keys), "step", lambda: run_id("x"))
        own.publish(step, Tree({"w": np.full(9, value)}).capture())
        options = {"on_piece": lambda: self.waiting.add(own), "is_last": True}
        return self._pool.submit(own.save_checkpoint, self.file, **options)

    def preempt(self, workers):
        saves = [self.save(7) for _ in range(workers)]
        eventually(lambda: len(self.written) + len(self.waiting) == workers)
        return saves

    def step(self):
        return checkpoint.read(self.file, "read")[0].step


@pytest.fixture
def site(tmp_path, monkeypatch):
    def slowly(*arguments, write=form.write):
        site.written.append(None)
        site.opened.wait()
        write(*arguments)

    monkeypatch.setattr(crowd, "PATIENCE_S", 600.0)
    monkeypatch.setattr(form, "write", slowly)
    with ThreadPoolExecutor(12) as pool:
        yield (site := Site(tmp_path, pool))
        site.opened.set()


def test_three_of_ten_write(site):
    saves = site.preempt(10)
    site.opened.set()
    assert {each.result().path for each in saves} == {site.file}
    assert (len(site.written), site.step()) == (crowd.WRITERS, 7)
    assert [*site.file.parent.iterdir()] == [site.file]


def test_a_later_step_waits_for_nobody(site):
    saves = [*site.preempt(4), site.save(8)]
    eventually(lambda: len(site.written) == crowd.WRITERS + 1)
    site.opened.set()
    assert all(each.result() for each in saves) and site.step() == 8


def test_other_bytes_of_the_step_are_still_written(site):
    saves, other = site.preempt(3), site.save(7, value=2.0)
    eventually(lambda: site.waiting)
    site.opened.set()
    assert other.result().path != site.file and all(each.result() for each in saves)


def test_the_marks_of_dead_writers_hold_nobody_back(site, monkeypatch):
    monkeypatch.setattr(crowd, "PATIENCE_S", 0.2)
    for number in range(crowd.WRITERS):
        site.file.with_name(f".checkpoint.{run_id('x')[:8].hex()}-7-{number}.writing").touch()
    site.opened.set()
    assert site.save(7).result().path == site.file
    assert [*site.file.parent.iterdir()] == [site.file]
