"""A pull that fails half way leaves a state from which no run may be founded."""

import numpy as np
import pytest

from swarmfill.errors import ConfigError
from swarmfill.state import condition
from swarmfill.state.tree import Tree
from tests.transfer.rig import blank, make_state


def fail(progress):
    if progress.verified_bytes:
        raise TimeoutError


def test_new_views_of_the_same_memory_are_refused_too(rig):
    flat, members = np.zeros(2_000_000), rig.start({"w": np.ones(1_000_000), "step": 5})
    with pytest.raises(TimeoutError):
        rig.pull({"w": flat[:1_000_000], "step": 0}, members, on_progress=fail)
    with pytest.raises(ConfigError, match="partly loaded"):
        condition.require_whole(Tree({"w": flat[:1_000_000]}))
    condition.require_whole(Tree({"w": flat[1_000_000:]}))


def test_the_state_is_refused_until_a_pull_has_succeeded(rig):
    members, ours = rig.start(state := make_state(5)), blank(state)
    with pytest.raises(TimeoutError):
        rig.pull(ours, members, on_progress=fail)
    with pytest.raises(ConfigError, match="partly loaded"):
        condition.require_whole(Tree(ours))
    rig.pull(ours, members)
    condition.require_whole(Tree(ours))


def test_partly_loaded_memory_is_refused_however_it_is_cut(rig):
    flat, members = np.zeros(1_000_000), rig.start({"w": np.ones(1_000_000), "step": 5})
    with pytest.raises(TimeoutError):
        rig.pull({"w": flat, "step": 0}, members, on_progress=fail)
    assert flat.any()
    with pytest.raises(ConfigError, match="partly loaded"):
        condition.require_whole(Tree({"a": flat[:500_000], "b": flat[500_000:]}))
