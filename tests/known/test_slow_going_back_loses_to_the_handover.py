"""A handover's founder should yield to a machine that goes back, whatever `founder_wait_s` is."""

import asyncio
import dataclasses

import pytest

import swarmfill
from swarmfill.errors import NoRunFound
from swarmfill.ops import notes, wire
from swarmfill.worker import restarting
from swarmfill.worker.saving import starts
from tests.ops.runs import run as run
from tests.ports import free_address

BUG = "slow-going-back-loses-to-the-handover.md"


@pytest.mark.xfail(reason=BUG, strict=True, raises=AssertionError)
def test_a_machine_that_goes_back_says_so_until_it_has_founded(tmp_path, monkeypatch):
    async def hear(*_):
        words.append(1)
        start.is_over = len(words) == 3

    words, start = [], starts.Start(is_chosen=True)
    monkeypatch.setattr(wire, "ask_all", hear)
    config = swarmfill.Config(credentials=tmp_path, founder_wait_s=1)
    asyncio.run(restarting._announce(config, None, start))
    assert start.is_over


@pytest.mark.xfail(reason=BUG, strict=True, raises=pytest.fail.Exception)
def test_a_closed_jobs_founder_does_not_found_within_the_handovers_wait(run, tmp_path):
    own, late = free_address(), free_address()
    config = dataclasses.replace(
        run.config("b", own, late), listen=own, handover_folder=tmp_path / "kept", founder_wait_s=2
    )
    (folder := notes.folder_of(config, "b")).mkdir(parents=True)
    with run.found("b") as worker:
        worker.save(folder / "copy")
        ended = worker._engine.life.run.hex()
    notes.begin(folder, notes.Note("copy", ended, 0, "b", (), 1, 600, "mean", True))
    assert not swarmfill.should_restore(config, run.file)
    with pytest.raises(NoRunFound):
        swarmfill.join({}, id, config).close()
