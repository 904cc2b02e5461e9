"""A pull saves the run that has taken the place of the one that it first saw."""

import contextlib
import dataclasses

import swarmfill
from swarmfill import checkpoint
from swarmfill.checkpoint import runs
from tests.ops.runs import run as run
from tests.ports import free_address


def test_a_pull_that_spans_a_change_of_run_saves_the_new_one(run, monkeypatch):
    def before_the_change(*arguments):
        monkeypatch.setattr(runs, "to_save", to_save)
        workers.close()
        workers.enter_context(swarmfill.found({}, id, config, step=9))
        return to_save(*arguments)

    config, to_save = dataclasses.replace(run.config("a"), listen=free_address()), runs.to_save
    monkeypatch.setattr(runs, "to_save", before_the_change)
    with contextlib.ExitStack() as workers:
        workers.enter_context(swarmfill.found({}, id, config))
        checkpoint.pull(run.config("timer", config.listen), run.file)
    assert swarmfill.restore({}, run.file) == 9
