"""A worker counts as left behind only once its trainer has applied all that it holds."""

import pytest

from swarmfill.group import events
from tests.group.modelled_links import TICK_S, Group


@pytest.mark.parametrize("backlog_bytes", [1 << 40, 1], ids=["delivered", "held back"])
def test_a_survivor_is_not_deserted_while_it_replays(backlog_bytes):
    def is_deserted():
        for _ in range(round(10 / TICK_S)):
            group.ticks += 1
            for name in group.links:
                survivor.disconnected(name, refused=True)
            group.notices += survivor.poll(group.now)
        stall = group.heard(events.Stalled)[-1]
        assert stall.cause == "majority"
        return stall.is_deserted

    group = Group(1000, [100, 100])
    group.run(60, lambda: group.view.step > 1)
    survivor, first = group.nodes["j0"], group.view.step
    survivor.command(events.Follow(group.view.run, first, ("w0", "w1"), backlog_bytes), group.now)
    survivor.command(events.Applied(first), group.now)
    group.run(60, lambda: survivor.view and survivor.view.step == first + 3)
    for step in range(first + 1, first + 4):
        assert not is_deserted()
        survivor.command(events.Applied(step), group.now)
    assert is_deserted()
