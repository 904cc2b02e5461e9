"""A pull that fails half way leaves a state from which no run may be founded."""

import pytest

from swarmfill.errors import ConfigError
from swarmfill.state import condition
from swarmfill.state.tree import Tree
from tests.transfer.rig import blank, make_state


def test_the_state_is_refused_until_a_pull_has_succeeded(rig):
    def fail(progress):
        if progress.verified_bytes:
            raise TimeoutError

    members, ours = rig.start(state := make_state(5)), blank(state)
    with pytest.raises(TimeoutError):
        rig.pull(ours, members, on_progress=fail)
    with pytest.raises(ConfigError, match="partly loaded"):
        condition.require_whole(Tree(ours))
    rig.pull(ours, members)
    condition.require_whole(Tree(ours))
