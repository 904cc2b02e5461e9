import math

import pytest

from swarmfill.transfer.serve.pacing import Pacer, Path

NIC = 60e6


def run(pacer, start_s, seconds, joiners, lost, queue_s):
    """Each joiner's share of a full NIC, for a while."""
    for tick in range(int(start_s * 20), int((start_s + seconds) * 20)):
        sent = int(NIC / joiners * tick / 20)
        path = Path(sent, int(sent * lost), 0.002, queue_s)
        pacer.observe(tick / 20, dict.fromkeys(range(joiners), path))
    return pacer.rate


def test_an_overflowing_queue_is_given_room_and_the_limit_then_lapses():
    pacer = Pacer()
    assert 0.8 * NIC < run(pacer, 0, 1, 25, lost=0.3, queue_s=0.01) < 0.95 * NIC
    assert run(pacer, 1, 4, 25, lost=0, queue_s=0) == math.inf


@pytest.mark.parametrize(("lost", "queue_s"), [(0.05, 0.0), (0.0, 0.05)])
def test_loss_alone_or_delay_alone_is_no_overflow(lost, queue_s):
    assert run(Pacer(), 0, 2, 4, lost, queue_s) == math.inf


def test_a_lone_joiners_limit_ends_soon_in_case_its_link_has_sped_up():
    pacer = Pacer()
    assert run(pacer, 0, 1, 1, lost=0.3, queue_s=0.01) < NIC
    assert run(pacer, 1, 0.6, 1, lost=0, queue_s=0) == math.inf
