"""Sums in stripes go on around a link or a member that holds them up."""

import pytest

from swarmfill.group.leader.latecomers import Latecomers
from swarmfill.group.messages import Heartbeat
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    contributors,
    gaps_s,
    group,
    next_step,
    run_briskly_until,
    take_steps,
    view,
    watch,
)
from tests.lab.simulator.stripes import striped


@pytest.mark.parametrize("phase", [0.1, 0.4, 0.7])
def test_one_cut_link_is_avoided_before_the_whole_sum_stands_still(phase):
    world, plans = striped(500 << 20), []
    next_step(world)
    since = len(world.checker.step_times) - 1
    world.timeline.run(phase * gaps_s(world, -2)[0])
    watch(
        world,
        lambda _, __, body, ___: isinstance(body, Heartbeat) and plans.append(body.state.plan),
    )
    world.cut(["w1"], ["w2"])
    take_steps(world, 4)
    assert max(gaps_s(world, since)) < 3.5
    assert len(contributors(world, view(world).step - 1)) == len(world.workers)
    assert not any(plan and plan.fresh for plan in plans)


def test_a_new_leader_does_not_have_to_find_a_cut_link_again():
    world = group("abababab", striped=True, update_bytes=36 << 20)
    take_steps(world, 8)
    world.cut(["w3"], ["w5"])
    take_steps(world, 8)
    assert max(gaps_s(world, -9)) > 1.5
    since = len(world.checker.step_times) - 1
    world.kill("w0")
    world.kill("w1")  # So that the cell of that link is dealt anew.
    take_steps(world, 8)
    assert max(gaps_s(world, since)) < 1.5


def test_a_leader_that_rests_does_not_wait_for_its_undialable_children(monkeypatch):
    """It is the only member that can be dialled, so it cannot hand over."""
    world = group([Host("w0"), *(Host(f"w{n}", nat=f"{n}") for n in (1, 2, 3))], striped=True)
    world.timeline.run(10)
    world.fault("w0", "misses a sum's deadline twice")
    monkeypatch.setattr(Latecomers, "may_rest", lambda *_: True)  # A second guard, tested apart.
    with monkeypatch.context() as patch:
        patch.setattr(Latecomers, "_left_behind", lambda *_: ["w0"])
        run_briskly_until(world, lambda: view(world).resting)
    steps = len(world.checker.step_times)
    world.timeline.run(4)
    assert view(world).proposer == "w0" and len(world.checker.step_times) > steps + 3
