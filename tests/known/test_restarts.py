"""Known bugs of restarts. Each test asserts what should happen."""

import numpy as np
import pytest

import swarmfill
from tests.ops.machines import outcome
from tests.ops.machines import pair as pair
from tests.ops.runs import run as run


@pytest.mark.xfail(reason="crash-just-after-going-back.md", strict=True, raises=AssertionError)
def test_going_back_outlasts_a_crash_before_the_first_save_with_no_handover_folder(run, pair):
    a, b = pair
    a.save("r", 500), b.save("r", 900)
    state = {"w": np.zeros(100)}
    swarmfill.found(state, id, run.config("a"), step=swarmfill.restore(state, a.file)).close()
    assert outcome(pair) != 900
