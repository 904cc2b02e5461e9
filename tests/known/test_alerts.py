"""The time of the last save is reported even if the checkpoint did not change."""

import numpy as np
import pytest

import swarmfill
from swarmfill.ops import wire
from tests.cli.site import eventually
from tests.ops.runs import run as run


@pytest.mark.xfail(
    reason="journal/bugs/save-beside-quiets-the-alert.md", raises=AssertionError, strict=True
)
def test_a_save_that_goes_beside_the_checkpoint_does_not_make_it_look_new(run):
    def saved_at_s():
        return run.ask(worker, wire.AskStatus(), wire.Status).trainer.get("saved_at_s")

    state = {"w": np.zeros(4)}
    with swarmfill.found(state, lambda _: state["w"].fill(np.nan), run.config("a")) as worker:
        current = worker.save(run.file)
        eventually(saved_at_s)
        first_s = saved_at_s()
        worker.commit(np.ones(4))
        if worker.save(run.file) == current:
            pytest.fail("The ruined state took the checkpoint's name.")
        worker.commit(np.ones(4))  # The sidecar has then heard of the save.
        assert saved_at_s() == first_s
