"""Joins through a link that a whole region shares."""

import pytest
from msgspec.structs import replace

from swarmfill.lab import scenario
from tests.faults.playing import FOLDER, PATIENCE_MS


def test_a_crowd_behind_one_uplink_is_reported_with_its_bounds(played):
    full = scenario.load(FOLDER.parent / "lost-region.json")
    hosts = [full.host(name) for name in ("w0", "w1", "j0", "j1")]
    joins = [replace(each, neighbors=("w0", "w1"), at_ms=500) for each in full.events[:2]]
    small = replace(full, state_bytes=5_000_000, update_bytes=4000, duration_ms=PATIENCE_MS)
    small = replace(small, tensors=100, snapshot_budget_bytes=2_500_000)
    report = played(replace(small, hosts=tuple(hosts), events=tuple(joins))).report
    [crowd] = report.crowds
    assert sorted(crowd.hosts) == ["j0", "j1"]
    assert (crowd.donors_bound_ms, crowd.swarm_bound_ms) == pytest.approx((80, 40))
    assert crowd.last_join_ms == max(each.join_ms for each in report.joins)
    assert report.uplink_bytes["europe"] > small.state_bytes / 2
