"""What joins cost the group, by the arithmetic, in the lab's report and in a worker's status."""

import pytest

from swarmfill.group.lost_time import LostTime
from swarmfill.lab.report import report_of
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.summary import summary
from tests.lab.simulator.staging import gaps_s, group, take_steps
from tests.lab.story import Story


def test_joins_that_overlap_share_a_delay_and_spread_is_no_loss():
    lost = LostTime([0.4])
    assert lost.step(0.7, ["a"]) == lost.step(1.0, ["a", "b"]) == {}
    assert lost.step(0.5, ["c"]) == pytest.approx({"a": 0.6, "b": 0.3})
    assert lost.step(0.2, ["c"]) == {}
    assert lost.step(0.4, []) == {"c": 0}


def test_no_cost_is_claimed_before_a_usual_step_is_known():
    lost = LostTime()
    assert lost.step(9.0, ["a"]) == lost.step(0.4, []) == {}


def test_the_report_counts_delays_during_a_join_and_no_others():
    story = Story()
    story.train(4)
    story.call_join()
    story.now_s += 0.5
    story.train()
    story.pull()
    story.admit()
    story.now_s += 0.25
    story.train()
    story.now_s += 3
    story.train(3)
    report = report_of(story.end())
    assert report.lost_ms == report.joins[0].lost_ms == pytest.approx(750, abs=5)
    assert f"Joins cost the group {report.lost_ms:.0f} ms" in summary(report)


def test_every_member_counts_what_a_slow_freeze_cost():
    """The cost depends on the busiest donor's share of the shards, which varies by seed."""
    losses_s = []
    for seed in range(5):
        world = group("aab", seed, freeze_s=1.5, transfer_s=1.0)
        take_steps(world, 10)
        since, usual_s = len(world.checker.step_times) - 1, gaps_s(world)[-1]
        world.join(Host("w3"))
        take_steps(world, 15)
        lost_s = sum(gap_s - usual_s for gap_s in gaps_s(world, since))
        losses_s.append(lost_s)
        for name in ("w0", "w1", "w2"):
            status = world.workers[name].sidecar.status
            assert status.joins_seen == 1
            assert status.lost_s == status.last_lost_s == pytest.approx(lost_s, abs=0.3)
    assert sorted(losses_s)[2] > 1
