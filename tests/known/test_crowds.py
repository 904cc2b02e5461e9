"""What a crowd's updates cost the links between regions."""

from collections import Counter

import pytest

from tests.lab.simulator.founders_crowd import copies


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/crowds-updates-cross-regions-often.md"
)
def test_each_update_enters_a_region_once():
    entered = Counter()
    for (sender, receiver), n in copies(star_peers=4).items():
        entered[receiver[0]] += n * (sender[0] != receiver[0])
    assert entered == dict.fromkeys("abcd", 1)
