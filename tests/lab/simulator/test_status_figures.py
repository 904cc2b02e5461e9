"""`status` gives the true reason for which each worker went, and each link's true rate."""

import pytest

from tests.lab.simulator.staging import group, take_steps, view
from tests.lab.simulator.stripes import REGIONS, slow_down


def reasons(world):
    status = world.workers["w0"].sidecar.status
    assert sum(status.departure_counts.values()) == len(status.departures)
    return [(each.name, each.reason) for each in status.departures]


def test_a_worker_that_stands_aside_has_a_slow_link_and_is_later_lost_for_another_reason():
    world = group(REGIONS, striped=True, update_bytes=100 << 20, step_s=1.0)
    take_steps(world, 12)
    slow_down(world, "w1", 0.4)
    world.timeline.run(150)
    assert reasons(world) == [("w1", "slow_link")]
    slow_down(world, "w1", 25)
    world.settle()
    world.kill("w1", silent=True)
    world.settle()
    assert reasons(world) == [("w1", "slow_link"), ("w1", "lost")]


def test_each_member_reports_the_rates_of_its_own_link():
    world = group("aaaa", striped=True, update_bytes=100 << 20, step_s=1.0)
    slow_down(world, "w1", 4)
    take_steps(world, 6)
    scale = (100 << 20) / view(world).length  # A few bytes stand for the whole update.
    for name, gbps in ("w0", 25), ("w1", 4):
        rates = world.workers[name].sidecar.status.link_bytes_per_s
        assert [8e-9 * scale * each for each in rates] == pytest.approx([gbps, gbps])
