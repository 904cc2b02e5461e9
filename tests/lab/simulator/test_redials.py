"""A standby beside a stopped run waits quietly."""

from unittest import mock

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, take_steps


def test_a_standby_dials_dead_members_only_now_and_then():
    take_steps(world := group("aaa"), 2)
    standby = world.join(Host("p"), standby=True)
    world.timeline.run(3)
    for name in "w0", "w1", "w2":
        world.kill(name)
    world.timeline.run(3)
    with mock.patch.object(
        standby.node, "disconnected", wraps=standby.node.disconnected
    ) as refused:
        world.timeline.run(2)
    assert refused.call_count < 200
