"""Releases that cannot train together say so before any state moves."""

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.transfer import wire
from tests.ports import free_address
from tests.worker.test_trust import run  # noqa: F401

pytestmark = pytest.mark.timeout(120)


@pytest.mark.parametrize("dead", [0, 1])
def test_another_release_is_refused_with_its_state_untouched(run, monkeypatch, dead):  # noqa: F811
    """The donor serves from its sidecar, which does not see the patch."""
    state = {"w": np.zeros(4)}
    with swarmfill.found({"w": np.ones(4)}, id, run.config("a")) as a:
        monkeypatch.setattr(wire, "GROUP_PROTOCOL", wire.GROUP_PROTOCOL + 1)
        with pytest.raises(swarmfill.JoinRefused, match="runs another release"):
            swarmfill.standby(state, id, run.config("b", a, *[free_address()] * dead)).close()
        assert not state["w"].any()
        checkpoint.pull(run.config("timer", a), run.file)
    swarmfill.restore(state, run.file)
    assert state["w"].all()
