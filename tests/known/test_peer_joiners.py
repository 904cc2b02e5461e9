"""Two joiners share a slow donor's state, at a fixed rate and with nothing patched."""

import pytest

from tests.transfer.peer_joiners import both_served_enough, joined_pair


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="journal/bugs/slow-peer-is-not-measured-again.md"
)
def test_two_joiners_of_a_slow_donor_get_a_fifth_of_the_state_from_each_other(tmp_path):
    with joined_pair(tmp_path / "run") as shares:
        assert both_served_enough(shares)
