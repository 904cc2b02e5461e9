"""A worker that came lately and is the only trainer is compared with the run's last rounds."""

import pytest

from swarmfill.outer.screening import Claim, Memory, Offered, judge

PARTS = 6


def claim(size):
    return Claim(Offered(size, 24), sent=True, largest=Offered(size, 24))


@pytest.mark.xfail(reason="journal/bugs/lone-newcomer-is-its-own-median.md")
@pytest.mark.parametrize(
    "groups",
    [["ad", "d", "d"], ["d"], ["d"] * 2 * PARTS],
    ids=["left alone in its first round", "after one offer", "never in company"],
)
def test_its_outsized_offer_is_held(groups):
    memory, groups = Memory.of(PARTS), ["abc"] * 3 * PARTS + groups
    for sync, names in enumerate(groups):
        screening = judge(memory, sync % PARTS, dict.fromkeys(names, claim(1.0)))
        assert not screening.put_off
        memory = screening.memory.among(names)
    screening = judge(memory, len(groups) % PARTS, {"d": claim(400.0)})
    assert screening.put_off and "d" in screening.held
