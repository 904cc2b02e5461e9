"""A person's choice of an earlier state is waited for, and is never undone in silence."""

import dataclasses
import threading
import time

import numpy as np
import pytest

import swarmfill
from swarmfill.ops import wire
from swarmfill.start import notes
from tests.cli.site import eventually
from tests.ops.runs import run as run
from tests.ports import free_address
from tests.start.waiters import StillWaiting
from tests.start.waiters import alone as alone


def test_a_machine_that_goes_back_says_so_until_it_has_founded(run, monkeypatch):
    async def hear(addresses, credentials, request, *_):
        words.append(request.founds)

    words, config = [], dataclasses.replace(run.config("a"), founder_wait_s=1)
    monkeypatch.setattr(wire, "ask_all", hear)
    before = {*threading.enumerate()}
    assert swarmfill.should_found(config)
    (announcer,) = (x for x in {*threading.enumerate()} - before if x.name == "swarmfill-start")
    eventually(lambda: words[:3] == [True] * 3)
    swarmfill.found({}, id, config).close()
    eventually(lambda: not announcer.is_alive())


def test_a_closed_jobs_founder_does_not_found_within_the_handovers_wait(run, tmp_path):
    own, late = free_address(), free_address()
    config = dataclasses.replace(
        run.config("b", own, late), listen=own, handover_folder=tmp_path / "kept", founder_wait_s=0
    )
    (folder := notes.folder_of(config, "b")).mkdir(parents=True)
    with run.found("b") as worker:
        worker.save(folder / "copy")
        ended = worker._engine.life.run.hex()
    notes.begin(folder, notes.Note("copy", ended, 0, "b", (), 1, 4, "mean", True))
    assert not swarmfill.should_restore(config, run.file)
    began = time.monotonic()
    with swarmfill.join({}, id, config):
        assert time.monotonic() - began >= 4


@pytest.mark.parametrize("has_folder", [False, True])
def test_a_run_that_saved_only_elsewhere_makes_the_job_ask(run, alone, tmp_path, has_folder):
    config = alone if has_folder else dataclasses.replace(alone, handover_folder=None)
    (side := tmp_path / "fine-tune").mkdir()
    with run.found("a") as worker:
        early = worker.save(side / "early")
        worker.commit(np.ones(1))
        worker.save(run.file)
    with swarmfill.found({}, id, config, step=swarmfill.restore({}, early)) as worker:
        worker.save(side / "out")
    with pytest.raises(StillWaiting, match=r"has step 1 .* If it was another job"):
        swarmfill.should_restore(config, run.file)
    swarmfill.found({}, id, config, step=swarmfill.restore({}, run.file)).close()
    assert swarmfill.should_restore(config, run.file)
