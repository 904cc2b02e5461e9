"""Faults in a group whose steps each rewrite one part, as under streaming DiLoCo."""

import pytest
from msgspec.structs import replace

from swarmfill.lab.history import Corrupted
from tests.faults.playing import load


@pytest.fixture
def streamed(played):
    return lambda name: played(replace(load(name, parts=True), workload="streaming", tensors=100))


@pytest.mark.parametrize("fault", ["dies", "freezes"])
def test_a_join_outlives_its_best_donor(streamed, fault):
    result = streamed(f"donor-{fault}")
    join = result.joins["j0"]
    assert (join.outcome, join.retries) == ("committed", 0)
    assert sum(join.bytes_by_source.values()) == result.report.state_bytes


def test_a_flipped_bit_is_repaired(streamed):
    result = streamed("bit-flips-unasked")
    flipped = {each.host for each in result.run.histories if each.first(Corrupted)}
    assert flipped
    assert {host for host, each in result.workers.items() if each.reloads} == flipped


def test_the_checker_sees_an_offer_from_a_damaged_part(streamed, customize):
    customize(
        "from swarmfill.lab.streaming import DeclaredTree as T; T.may_offer = lambda *_: True"
    )
    with pytest.raises(AssertionError, match="an offer from a part with a flipped bit was used"):
        streamed("bit-flips-unasked")
