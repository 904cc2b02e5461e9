"""What earlier fixes have left. Each test asserts what should happen."""

import contextlib

import numpy as np
import pytest

from swarmfill import ConfigError
from swarmfill.lab.simulator.model import Host
from swarmfill.state import condition
from swarmfill.state.tree import Tree
from tests.lab.simulator.staging import group, take_steps
from tests.transfer.conftest import rig as rig


def known(entry, raises=AssertionError):
    return pytest.mark.xfail(reason=f"journal/bugs/{entry}.md", raises=raises, strict=True)


@known("recut-memory-hides-a-partial-load", pytest.fail.Exception)
def test_partly_loaded_memory_is_refused_however_it_is_cut(rig):
    def fail(progress):
        if progress.verified_bytes:
            raise TimeoutError

    flat, members = np.zeros(1_000_000), rig.start({"w": np.ones(1_000_000), "step": 5})
    with contextlib.suppress(TimeoutError):
        rig.pull({"w": flat, "step": 0}, members, on_progress=fail)
    assert flat.any()
    with pytest.raises(ConfigError, match="partly loaded"):
        condition.require_whole(Tree({"a": flat[:500_000], "b": flat[500_000:]}))


@known("hidden-worker-knows-no-member")
def test_a_hidden_standby_finds_a_group_that_was_replaced_while_it_was_cut_off():
    world = group("a")
    standby = world.join(Host("spare", nat="lab"), standby=True)
    world.timeline.run(2)
    world.cut(["spare"], ["w0"])
    world.join(Host("w1"))
    take_steps(world, 10)
    world.leave("w0")
    world.timeline.run(2)
    world.settle()
    assert not standby.lane.dead, "it had to be restarted"
