"""When one pull's wait for the other proven members counts for the next."""

import pytest

from swarmfill.transfer.fetch.wall import Wall


@pytest.mark.parametrize(
    ("waited_s", "proven_member", "pause_s", "stands"),
    [(5, "a", 0.1, True), (3, "a", 0.1, False), (5, "b", 0.1, False), (5, "a", 2, False)],
)
def test_only_a_whole_wait_counts_for_the_same_proven_member_at_once(
    waited_s, proven_member, pause_s, stands
):
    wall = Wall()
    wall.begin(0)
    wall.watch("a", waited_s)
    wall.begin(now := waited_s + pause_s)
    assert not wall.stands
    wall.watch(proven_member, now)
    assert wall.stands == stands


def test_the_wait_begins_again_once_another_proven_member_has_been_reached():
    wall = Wall()
    wall.begin(0)
    wall.watch("a", 5)
    wall.watch(None, 5.1)
    wall.watch("a", 5.2)
    assert not wall.stands
