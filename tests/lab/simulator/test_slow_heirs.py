"""Voters leave, and are killed while an update still crosses the links of those who stay."""

import pytest

from swarmfill.group.leader.deadlines import Deadlines, Overdue
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.sidecar import Sidecar
from tests.lab.simulator import stripes
from tests.lab.simulator.staging import (
    contributors,
    group,
    hosts,
    next_step,
    run_briskly_until,
    slow_down,
    take_steps,
    view,
)

NOTICE_S = 10


def with_full_downlinks(regions, heirs, **job):
    """An update has just begun to cross to the heirs, which takes 16 s."""
    world = group(regions, update_bytes=4_000_000, **job)
    take_steps(world, 6)
    next_step(world)
    # A simulated link is as slow both ways, so it slows only once the gradients have crossed.
    replicas = [world.workers[name].sidecar.node.replica for name in heirs]
    world.timeline.run(0.1)
    run_briskly_until(world, lambda: all(each.round.entered for each in replicas))
    slow_down(world, heirs, 0.002)
    world.fault("some links", "are slow")
    return world


def leave_and_kill(world, heirs):
    """Returns the last step that a leaver's trainer was told of."""
    leavers = [each for name, each in world.workers.items() if name not in heirs]
    for each in leavers:
        world.leave(each.name)
    world.timeline.run(NOTICE_S)
    for each in leavers:
        if not each.sidecar.lane.dead:
            world.kill(each.name)
    return max(each.step for each in leavers)


def check_inheritance(world, heirs):
    """The others leave and are killed, and the heirs go on from the last confirmed step."""
    confirmed = leave_and_kill(world, heirs)
    slow_down(world, heirs, 25.0)
    take_steps(world, 3)
    assert all(world.workers[name].step > confirmed for name in heirs)
    assert not world.checker.recoveries


@pytest.mark.parametrize("after_s", [0.0, 0.5, 2, 5, 9, 15.5, 17])
@pytest.mark.parametrize(
    ("regions", "heirs"),
    [
        ("abcde", ["w3", "w4"]),
        ("aaaaa", ["w3", "w4"]),
        ("aa", ["w1"]),
        ("abc", ["w2"]),
        ("aaabbbaaabbb", ["w10", "w11"]),
    ],
)
def test_no_confirmed_step_is_lost_and_the_run_goes_on(regions, heirs, after_s):
    world = with_full_downlinks(regions, heirs)
    world.timeline.run(after_s)
    check_inheritance(world, heirs)


@pytest.mark.parametrize("after_s", [0.0, 2, 9])
@pytest.mark.parametrize("regions", ["a", "ab", "abc"])
def test_hidden_heirs_get_the_votes_within_the_notice(regions, after_s):
    heirs = ["h3", "h4"]
    world = with_full_downlinks([*hosts(regions), *(Host(n, nat="lab") for n in heirs)], heirs)
    world.timeline.run(after_s)
    confirmed = leave_and_kill(world, heirs)
    assert {*view(world).voters} <= {*heirs}
    slow_down(world, heirs, 25.0)
    take_steps(world, 3)
    assert all(world.workers[name].step > confirmed for name in heirs)


@pytest.mark.parametrize("after_s", [5, 9.7, 11, 20])
@pytest.mark.parametrize("regions", ["aaabb", "aaaaa", "aaabbb"])
def test_a_sum_that_has_stalled_is_not_confirmed_before_it_has_spread(regions, after_s):
    """It goes on without the heirs, whose streams fail, and whose copies take 16 s."""
    world = group(regions, striped=True, update_bytes=4_000_000)
    take_steps(world, 8)
    next_step(world)
    others, heirs = [*world.workers][:3], [*world.workers][3:]
    world.fault("some streams", "fail")
    world.network.blocked |= {pair for a in others for b in heirs for pair in ((a, b), (b, a))}
    slow_down(world, heirs, 0.002)
    world.timeline.run(after_s)
    check_inheritance(world, heirs)


def test_a_sum_that_has_stalled_is_confirmed_once_two_thirds_hold_it():
    """One copy takes 16 s, and the other ten times as long."""
    world = group("aaabb", striped=True, update_bytes=4_000_000)
    take_steps(world, 8)
    next_step(world)
    step, others, heirs = view(world).step, [*world.workers][:3], [*world.workers][3:]
    world.fault("some streams", "fail")
    world.network.blocked |= {pair for a in others for b in heirs for pair in ((a, b), (b, a))}
    slow_down(world, ["w4"], 0.0002)
    slow_down(world, ["w3"], 0.002)
    world.timeline.run(20)
    assert view(world).step == step
    world.timeline.run(40)
    assert view(world).step > step


@pytest.mark.parametrize("silent", [False, True])
def test_dead_voters_are_replaced_while_an_update_spreads(silent):
    world = with_full_downlinks("abcde", ["w3", "w4"])
    world.timeline.run(1)
    world.kill("w1", silent), world.kill("w2", silent)
    world.timeline.run(NOTICE_S)
    world.kill("w0", silent)
    slow_down(world, ["w3", "w4"], 25.0)
    take_steps(world, 3)


def test_a_sum_in_stripes_is_closed_without_at_most_a_third_of_the_members(monkeypatch):
    def trickling(sidecar, exchange, headway, report=Sidecar.on_headway):
        """Real streams count each byte, where simulated ones count whole stripes."""
        report(sidecar, exchange, headway._replace(moved_bytes=int(sidecar.now * 1e3)))

    monkeypatch.setattr(Sidecar, "on_headway", trickling)
    world = group("aaaaa", striped=True, update_bytes=280 << 20, step_s=3.2, period_s=3.2)
    take_steps(world, 12)
    stripes.slow_down(world, "w3", 0.5)
    world.run_until(lambda: view(world).resting == ["w3"], "it does not rest")
    stripes.slow_down(world, "w4", 1.0)
    monkeypatch.setattr(Deadlines, "overdue", lambda *_: Overdue([], ["w4"]))
    step = view(world).step
    take_steps(world, 4)
    assert all("w4" in contributors(world, step + later) for later in (1, 2, 3))
