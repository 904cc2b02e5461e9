"""A step that was confirmed outlives the workers' leaving."""

from dataclasses import replace

import pytest

from swarmfill.group.node.lifecycle import LEAVE_S
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    group,
    hosts,
    listen,
    next_step,
    run_briskly_until,
    slow_down,
    take_steps,
    view,
)


def leave_after_a_step(world, names):
    """Each leaves as soon as its own trainer has the step."""
    step, waiting = max(world.workers[name].step for name in names) + 2, {*names}

    def all_gone():
        for name in sorted(waiting):
            if world.workers[name].step >= step:
                world.leave(name)
                waiting.remove(name)
        return not waiting

    run_briskly_until(world, all_gone)
    return step


def with_a_slow_standby(world, gbps):
    """It has just begun to receive an update that w0 has applied. No step waits for a standby."""
    spare = world.join(Host("spare"), standby=True)
    world.timeline.run(5)
    next_step(world)
    world.timeline.run(0.1)
    slow_down(world, ["spare"], gbps)
    step = view(world).step + 1
    run_briskly_until(world, lambda: world.workers["w0"].step == step)
    return spare, step


def leaves_a_slow_standby_behind(world):
    spare, step = with_a_slow_standby(world, 0.04)
    world.leave("w0")
    return spare, step


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("regions", ["a", "aaa"])
def test_a_standby_gets_the_last_step_of_workers_that_leave(regions, seed):
    world = group(regions, seed, update_bytes=4 << 20, sliced=True)
    spare = world.join(Host("spare", "far", gbps=0.2), standby=True)
    world.timeline.run(5)
    step = leave_after_a_step(world, [each.name for each in hosts(regions)])
    world.timeline.run(8)
    assert (spare.step, spare.sidecar.status.stall_cause) == (step, "ended")
    assert all(each.sidecar.lane.dead for each in world.workers.values() if each is not spare)


def test_a_leaver_stays_for_as_long_as_the_last_update_is_moving():
    world = group("a", reduction="gather", update_bytes=40_000_000)
    spare, step = leaves_a_slow_standby_behind(world)
    world.timeline.run(LEAVE_S + 1)
    assert not world.workers["w0"].sidecar.lane.dead
    world.timeline.run(30)
    assert world.workers["w0"].sidecar.lane.dead
    assert spare.step >= step


def test_a_leaver_from_which_nothing_is_taken_goes():
    world = group("aaa")
    world.cut(["w0"], world.workers)
    world.leave("w0")
    world.timeline.run(LEAVE_S + 0.3)
    assert world.workers["w0"].sidecar.lane.dead


@pytest.mark.parametrize("leavers", [["w0"], ["w0", "w2"], ["w0", "w1"], ["w1", "w2"]])
def test_voters_may_leave_while_gradients_take_long_to_cross(leavers):
    world = group("aaa"[: len(leavers) + 1], update_bytes=4_000_000)
    next_step(world)
    for each in world.live():  # Each gradient now takes 10 s.
        each.sidecar.host = replace(each.sidecar.host, gbps=0.003)
    world.fault("every link", "is slow")
    world.timeline.run(1.5)
    step = view(world).step
    for name in leavers:
        world.leave(name)
    world.timeline.run(90)
    assert view(world).step > step + 3
    assert all(world.workers[name].sidecar.lane.dead for name in leavers)


def test_a_leaver_that_was_once_evicted_stays_for_the_last_update_too():
    world = group("aa", reduction="gather", update_bytes=40_000_000)
    world.join(Host("w2"))
    take_steps(world, 8)
    world.pause("w0", 6)
    take_steps(world, 30)
    world.leave("w1"), world.leave("w2")
    take_steps(world, 3)
    leaves_a_slow_standby_behind(world)
    world.timeline.run(LEAVE_S + 1)
    assert not world.workers["w0"].sidecar.lane.dead


@pytest.mark.parametrize("live_gbps", [None, 0.02, 0.003])
@pytest.mark.parametrize(("frozen", "live"), [("w1", "w2"), ("w2", "w1")])
def test_a_member_whose_last_bytes_are_still_arriving_is_not_made_the_only_voter(
    frozen, live, live_gbps
):
    world = group("abc", update_bytes=4_000_000)
    next_step(world)
    slow_down(world, [frozen], 0.01)
    if live_gbps:
        slow_down(world, [live], live_gbps)
    world.timeline.run(1)
    world.pause(frozen, 100)
    world.leave("w0")
    step = view(world).step
    world.timeline.run(60 if live_gbps else 20)
    assert view(world).voters == (live,) and view(world).step > step + 3


@pytest.mark.parametrize(("regions", "sending"), [("ab", "w1"), ("abc", "w1"), ("abc", "w2")])
def test_a_leaver_does_not_wait_for_a_slow_answer_that_it_can_do_without(regions, sending):
    world = group(regions, update_bytes=4_000_000)
    next_step(world)
    slow_down(world, [sending], 0.001)
    world.timeline.run(1)
    world.leave("w0")
    world.timeline.run(2)
    assert "w0" not in view(world).members


@pytest.mark.parametrize("sending", [["w2", "w3"], ["w1", "w3"], ["w1", "w2", "w3"]])
def test_members_with_gradients_in_transit_keep_their_seats_at_a_leave(sending):
    world = group("abcd", update_bytes=4_000_000)
    next_step(world)
    slow_down(world, sending, 0.003)
    world.fault("some links", "are slow")
    world.timeline.run(1)
    world.leave("w0")
    world.run_until(lambda: "w0" not in view(world).members, "it has not left", look_s=0.01)
    assert len(view(world).voters) == 3


@pytest.mark.parametrize("frozen", [None, "w3", "w4"])
def test_leavers_that_see_no_payload_stay_until_an_heir_has_answered(frozen):
    world = group("abcde", update_bytes=4_000_000)
    next_step(world)
    slow_down(world, ["w3", "w4"], 0.003)
    world.fault("two links", "are slow")
    world.timeline.run(1.5)
    step = view(world).step
    if frozen:
        world.pause(frozen, 100)
    for name in ("w0", "w1", "w2"):
        world.leave(name)
    world.timeline.run(90)
    assert all(world.workers[name].step >= step + 3 for name in {"w3", "w4"} - {frozen})
    assert all(world.workers[name].sidecar.lane.dead for name in ("w0", "w1", "w2"))


def test_most_voters_may_leave_while_the_heirs_gradient_takes_long_to_cross():
    world = group("aaaaa", update_bytes=4_000_000)
    next_step(world)
    heir = world.workers["w4"].sidecar
    heir.host = replace(heir.host, gbps=0.003)
    world.fault("w4", "is slow")
    world.timeline.run(1.5)
    step = view(world).step
    for name in ("w0", "w1", "w2", "w3"):
        world.leave(name)
    world.timeline.run(60)
    assert view(world).step > step + 3


@pytest.mark.parametrize("back_s", [0.0, 0.3, 1.0])
@pytest.mark.parametrize(("slow", "away"), [("w3", "w4"), ("w4", "w3")])
def test_a_voter_that_has_skipped_the_last_update_does_not_stand_in_for_its_holders(
    slow, away, back_s
):
    world = group("aaaaa", update_bytes=4_000_000, log_steps=1, step_s=0.0)
    take_steps(world, 5)
    world.cut([away], world.workers)
    take_steps(world, 3)
    run_briskly_until(world, lambda: world.workers[slow].sidecar.node.replica.round.entered)
    slow_down(world, [slow], 0.01)
    step = view(world).step + 1
    run_briskly_until(world, lambda: all(world.workers[f"w{n}"].step == step for n in range(3)))
    world.heal()
    world.timeline.run(back_s)
    for name in ("w0", "w1", "w2"):
        world.leave(name)
    world.timeline.run(30)
    assert world.workers[slow].step >= step


@pytest.mark.parametrize("after_s", [3.0, 3.4, 3.8, 4.2, 4.6, 5.0])
def test_a_busy_voter_does_not_resign_in_favor_of_a_member_that_has_just_died(after_s):
    world = group("aa")
    take_steps(world, 20)
    world.pause("w0", 12, trainer_only=True)
    world.timeline.run(after_s)
    assert view(world).voters == ("w0",)
    world.kill("w1", silent=True)
    world.timeline.run(15)
    take_steps(world, 5)


@pytest.mark.parametrize("frozen", [None, "w3", "w4"])
def test_leavers_hand_over_within_their_notice_although_the_heirs_uplinks_are_full(frozen):
    world = group("abcde", update_bytes=4_000_000)
    next_step(world)
    slow_down(world, ["w3", "w4"], 0.002)
    world.fault("two links", "are slow")
    world.timeline.run(1.5)
    if frozen:
        world.pause(frozen, 100)
    for name in ("w0", "w1", "w2"):
        world.leave(name)
    world.timeline.run(LEAVE_S)
    assert {*view(world).voters} <= {"w3", "w4"} - {frozen}


def test_leavers_hand_over_within_their_notice_to_a_hidden_heir_whose_uplink_is_full():
    hidden = [Host(name, nat="lab") for name in ("h3", "h4")]
    world = group([*hosts("abc"), *hidden], update_bytes=4_000_000)
    take_steps(world, 12)
    next_step(world)
    slow_down(world, ["h3", "h4"], 0.002)
    world.fault("two links", "are slow")
    world.timeline.run(1.5)
    for name in ("w0", "w1", "w2"):
        world.leave(name)
    world.timeline.run(LEAVE_S)
    assert {*view(world).voters} <= {"h3", "h4"}


@pytest.mark.parametrize("others", ["", "a"])
def test_a_leaver_soon_tells_its_trainer_if_nobody_who_stays_has_its_step(others):
    world = group("a" + others, update_bytes=4_000_000)
    _, step = with_a_slow_standby(world, 0.002)
    said = listen(world)
    world.leave("w0")
    world.timeline.run(1.5)
    assert said(f"Lingering(held_step={step - 1})") == ([] if others else ["w0"])
