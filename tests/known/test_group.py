"""Open bugs of the group. Each test asserts what should happen."""

import pytest

from swarmfill.group import events
from tests.worker.world import member, standing, stepped


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("nothing is sent for a step that has passed")
def test_the_note_of_a_late_gradient_reaches_the_others():
    world, life = member()
    world.head += 1
    world.news += [standing(world.head, rank=1), stepped(world.head)]
    world.run(life.commit(events.Contribute(life.step, 1.0, b"late", note=b"important")))
    world.run(life.commit(events.Contribute(life.step, 1.0, b"on time")))
    assert any("important" in repr(each) for each in world.told(events.Event))
