"""A donor fails in the middle of a transfer, or is not fit to be one."""

import pytest

from swarmfill.lab.history import Applied, Progressed

FAULTS = ["dies", "vanishes", "freezes", "leaves", "slows"]


@pytest.mark.parametrize("fault", FAULTS)
def test_with_the_real_margin_a_failing_donor_may_cost_a_retry_and_nothing_else(played, fault):
    result = played(f"donor-{fault}")
    assert result.joins["j0"].outcome == "committed"
    assert ("w1" in result.survivors) == (fault in ("freezes", "slows"))
    assert {"w0", "j0"} <= result.survivors


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.usefixtures("wide_margin")
def test_its_shards_move_to_others_and_verified_ones_are_kept(played, fault):
    result = played(f"donor-{fault}")
    join = result.joins["j0"]
    assert (join.outcome, join.retries) == ("committed", 0)
    verified = [each.verified_bytes for each in result.history("j0").all(Progressed)]
    assert verified == sorted(verified)
    assert join.bytes_by_source["w1"] > 0
    assert sum(join.bytes_by_source.values()) == result.report.state_bytes
    assert ("w1" in result.survivors) == (fault in ("freezes", "slows"))


def test_a_flipped_bit_is_not_inherited_and_is_repaired(played):
    result = played("donor-is-corrupt")
    assert result.joins["j0"].outcome == "committed"
    assert {host for host, each in result.workers.items() if each.reloads} == {"w1"}


def test_a_join_that_loses_all_its_neighbors_goes_on_from_others(played):
    result = played("holders-lost")
    join = result.joins["j0"]
    assert join.outcome == "committed"
    assert join.bytes_by_source.keys() - {"w1", "w2"}
    steps = {each.step for each in result.history("j0").all(Progressed)}
    assert (len(steps) > 1) == (join.retries > 0)


def test_no_byte_comes_from_a_member_that_lacks_the_step(played):
    result = played("stale-neighbors")
    for join in result.joins.values():
        assert join.outcome == "committed"
        by_then_ms = join.start_ms + join.transfer_ms
        applied = result.history("w1").all(Applied)
        reached = max((x.step for x in applied if result.run.ms(x.at_s) < by_then_ms), default=0)
        assert join.snapshot_step <= reached or not join.bytes_by_source.get("w1")
    assert "w1" in result.survivors
