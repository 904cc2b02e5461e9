"""Joiners of one step pass shards to each other when their donor is too slow for all."""

import gc
import weakref

from swarmfill.transfer import StateReader
from tests.transfer.peer_joiners import both_served_enough, joined_pair
from tests.transfer.streams import wait_until


def test_two_joiners_of_a_slow_donor_serve_each_other_and_then_let_go(
    tmp_path, monkeypatch, request
):
    """One pair of three may meet the open race of tests/known/test_peer_joiners.py."""
    publish, offered, readers, pairs = StateReader.publish, [], [], []

    def watched(state_reader, step, capture, *rest):
        readers.append(state_reader)
        if state_reader is not readers[0]:  # The first is the donor's.
            offered.append(weakref.ref(capture))
        publish(state_reader, step, capture, *rest)

    monkeypatch.setattr(StateReader, "publish", watched)
    request.addfinalizer(gc.enable)
    gc.disable()

    for name in "abc":
        offered.clear()
        readers.clear()
        with joined_pair(tmp_path / name) as shares:
            pairs.append(shares)
            wait_until(lambda: offered and all(each() is None for each in offered))
    assert all(map(any, pairs)) and sum(map(both_served_enough, pairs)) >= 2, pairs
