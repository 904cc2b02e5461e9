import pytest

from swarmfill import _native
from swarmfill.bulk.precedence import MOST_SHARE, Precedence
from swarmfill.group.io.step_streams import Outbound

TICK_S = 0.05


def waits(backlog, queue_s, seconds=60.0):
    """For each tick, whether blocks waited in it."""
    precedence, found = Precedence(), []
    for now in (tick * TICK_S for tick in range(1, round(seconds / TICK_S))):
        most = precedence.most_backlog
        found.append(most is not None and backlog(now) > most)
        precedence.observe(now, backlog(now), queue_s(now))
    return found


def syncs(now):
    return 200 * (round(now / TICK_S) % 8 < 3)


def test_on_a_full_link_blocks_wait_for_every_sync_and_no_longer():
    found = waits(syncs, lambda now: 0.1 * (now % 1 < 0.2))
    assert found[8:] == [bool(syncs(tick * TICK_S)) for tick in range(9, len(found) + 1)]


def test_on_a_link_with_room_they_never_wait():
    assert not any(waits(syncs, lambda now: 0.1 * (round(now / TICK_S) % 8 == 0)))
    assert not any(waits(syncs, lambda now: 0.1 * (now < 1))[round(7 / TICK_S) :])


def test_sums_that_never_pause_leave_the_blocks_their_share():
    """The pings show nothing here, so the backlog itself must be believed."""
    found = waits(lambda now: 200, lambda now: 0.0, 600)
    assert sum(found) / len(found) == pytest.approx(MOST_SHARE, abs=0.02)


def test_one_slow_receiver_does_not_hold_the_blocks_up():
    found = waits(lambda now: syncs(now) + 10, lambda now: 0.1)
    assert sum(found) / len(found) == pytest.approx(3 / 8, abs=0.01)


@pytest.mark.parametrize("is_for_sums", [False, True])
def test_only_sums_count_as_a_backlog(is_for_sums):
    outbound, before = Outbound("127.0.0.1:9", is_for_sums=is_for_sums), _native.steps_backlog()
    outbound.ship(0, memoryview(bytes(10)), 1.0, 1)  # Nobody has dialled it.
    assert _native.steps_backlog() == before + is_for_sums
