"""Releases that cannot train together say so before any state moves."""

import numpy as np
import pytest
from msgspec.structs import replace

import swarmfill
from swarmfill import checkpoint
from swarmfill.transfer import wire
from tests.ops.runs import run  # noqa: F401
from tests.ports import free_address

pytestmark = pytest.mark.timeout(120)


@pytest.mark.parametrize(("noticed_by", "dead"), [("joiner", 0), ("joiner", 1), ("donor", 0)])
def test_another_release_is_refused_with_its_state_untouched(run, monkeypatch, noticed_by, dead):  # noqa: F811
    """An older release makes no check. The donor's sidecar does not see the patches."""
    opening, ours = wire.Open, wire.GROUP_PROTOCOL
    told, expected = (ours, ours + 1) if noticed_by == "joiner" else (0, ours)
    state = {"w": np.zeros(4)}
    with swarmfill.found({"w": np.ones(4)}, id, run.config("a")) as a:
        monkeypatch.setattr(wire, "GROUP_PROTOCOL", expected)
        monkeypatch.setattr(wire, "Open", lambda *fields: replace(opening(*fields), protocol=told))
        with pytest.raises(swarmfill.JoinRefused, match="runs another release"):
            swarmfill.standby(state, id, run.config("b", a, *[free_address()] * dead)).close()
        assert not state["w"].any()
        checkpoint.pull(run.config("timer", a), run.file)
    swarmfill.restore(state, run.file)
    assert state["w"].all()
