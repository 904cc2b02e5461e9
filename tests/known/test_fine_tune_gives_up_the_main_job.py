"""Another job that ran with this one's settings should not give this one up."""

import dataclasses

import numpy as np
import pytest

import swarmfill
from tests.ops.runs import run as run
from tests.ops.waiters import StillWaiting
from tests.ops.waiters import alone as alone


@pytest.mark.xfail(reason="fine-tune-gives-up-the-main-job.md", strict=True, raises=StillWaiting)
def test_a_job_restarts_after_a_fine_tune_with_the_same_settings(run, alone, tmp_path):
    config = dataclasses.replace(alone, handover_folder=None)
    (side := tmp_path / "fine-tune").mkdir()
    with run.found("a") as worker:
        early = worker.save(side / "early")
        worker.commit(np.ones(1))
        worker.save(run.file)
    with swarmfill.found({}, id, config, step=swarmfill.restore({}, early)) as worker:
        worker.save(side / "out")
    assert swarmfill.should_restore(config, run.file)
