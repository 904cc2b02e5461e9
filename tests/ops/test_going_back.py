"""A person's choice of an earlier state is waited for, and counts only for its own job."""

import asyncio
import dataclasses
import random
import time

import numpy as np
import pytest

import swarmfill
from swarmfill.descent import Descent
from swarmfill.ops import notes, places, wire
from swarmfill.worker import restarting
from swarmfill.worker.saving import starts
from tests.ops.runs import run as run
from tests.ops.waiters import alone as alone
from tests.ports import free_address


def test_a_machine_that_goes_back_says_so_until_it_has_founded(tmp_path, monkeypatch):
    async def hear(*_):
        words.append(1)
        start.is_over = len(words) == 3

    words, start = [], starts.Start(is_chosen=True)
    monkeypatch.setattr(wire, "ask_all", hear)
    config = swarmfill.Config(credentials=tmp_path, founder_wait_s=1)
    asyncio.run(restarting._announce(config, None, start))
    assert start.is_over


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
def test_a_job_restarts_after_a_fine_tune_with_the_same_settings(run, alone, tmp_path, has_folder):
    config = alone if has_folder else dataclasses.replace(alone, handover_folder=None)
    (side := tmp_path / "fine-tune").mkdir()
    with run.found("a") as worker:
        early = worker.save(side / "early")
        worker.commit(np.ones(1))
        worker.save(run.file)
    with swarmfill.found({}, id, config, step=swarmfill.restore({}, early)) as worker:
        worker.save(side / "out")
    assert swarmfill.should_restore(config, run.file)


def test_a_line_is_this_jobs_once_it_has_been_saved_in_its_folder(tmp_path):
    own, chosen = tmp_path / "job/checkpoint", Descent("new", 0, ("old",))
    assert not places.side_line(tmp_path, own)
    places.note_save(tmp_path, chosen, "s3://bucket/best")
    assert places.side_line(tmp_path, own) == "new"
    assert not places.side_line(tmp_path, None)
    for each in own.with_name("best"), *(tmp_path / f"{step}/file" for step in range(40)):
        places.note_save(tmp_path, chosen, each)
        assert not places.side_line(tmp_path, own)


def test_a_damaged_record_of_places_raises_nothing(tmp_path):
    dice, chosen = random.Random(0), Descent("new", 0, ("old",))
    places.note_save(tmp_path, chosen, "s3://bucket/job")
    (file,) = tmp_path.iterdir()
    sound = file.read_bytes()
    for _ in range(500):
        start, end = sorted(dice.sample(range(len(sound)), 2))
        file.write_bytes(sound[:start] + dice.randbytes(dice.randrange(4)) + sound[end:])
        assert isinstance(places.side_line(tmp_path, "s3://bucket/job"), str)
