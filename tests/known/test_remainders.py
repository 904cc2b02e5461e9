"""What earlier fixes have left. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, take_steps
from tests.transfer.conftest import rig as rig


def known(entry, raises=AssertionError):
    return pytest.mark.xfail(reason=f"journal/bugs/{entry}.md", raises=raises, strict=True)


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
