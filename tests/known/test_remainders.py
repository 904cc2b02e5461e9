"""What earlier fixes have left. Each test asserts what should happen."""

import pytest

from tests.lab.simulator.nats import standby_that_missed_a_join
from tests.transfer.conftest import rig as rig


def known(entry, raises=AssertionError):
    return pytest.mark.xfail(reason=f"journal/bugs/{entry}.md", raises=raises, strict=True)


@known("hidden-worker-knows-no-member")
def test_a_hidden_standby_finds_a_group_that_was_replaced_while_it_was_cut_off():
    world, standby = standby_that_missed_a_join()
    world.leave("w0")
    world.timeline.run(2)
    world.settle()
    assert not standby.lane.dead, "it had to be restarted"
