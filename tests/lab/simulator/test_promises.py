"""What the docs promise about healthy runs and faults, in simulated time."""

import statistics
from dataclasses import replace

import pytest

from swarmfill.group import events
from swarmfill.group.tree import FAN_OUT
from swarmfill.lab.simulator.model import Host, root_of
from tests.lab.simulator.staging import (
    contributors,
    flip_in_apply,
    gaps_s,
    group,
    hosts,
    run_briskly_until,
    take_steps,
    view,
)


@pytest.mark.parametrize(("update_bytes", "crossings"), [(8 << 10, 3), (256 << 10, 4)])
def test_a_step_crosses_regions_three_times_and_a_bulky_one_four(update_bytes, crossings):
    world = group("abcd" * 12, step_s=0.0, update_bytes=update_bytes)
    take_steps(world, 8)
    assert statistics.median(gaps_s(world)) < 0.2 + (crossings + 0.5) * 0.04


def test_bulk_traffic_for_a_mean_does_not_grow_with_the_group():
    world = group("ab" * 30)
    take_steps(world, 5)
    world.network.bytes.clear()
    take_steps(world, 5)
    assert max(world.network.bytes.values()) / 6 < 2.1 * (FAN_OUT + 1) * world.job.update_bytes


def test_slow_trainers_and_long_steps_are_waited_for():
    slow = [replace(host, compute_s=s) for host, s in zip(hosts("aab"), (20, 20, 90), strict=True)]
    world = group(slow, step_s=20.0)
    assert contributors(world, 1) == {"w0", "w1", "w2"}
    joiner = world.join(Host("w3"))
    world.timeline.run(2)
    assert "w3" in view(world).members and joiner.life.rank is None


@pytest.mark.parametrize("region", "abcd")
def test_a_region_vanishes_in_one_gap(region):
    world = group("abcd" * 11)
    steps = len(world.checker.step_times)
    for name in view(world).trees[region]:
        world.kill(name, silent=True)
    world.settle()
    *others, longest = sorted(gaps_s(world, steps - 1))
    assert longest < 3 and max(others) < 0.8 and not world.checker.recoveries


def test_every_founder_leaves_with_no_timeout():
    world = group("aabbc")
    for host in hosts("abc", first=5):
        world.join(host)
    world.settle()
    for host in hosts("aabbc"):
        world.leave(host.name)
    world.settle()
    assert max(gaps_s(world)) < 0.9


@pytest.mark.parametrize("victim", ["w0", "w4"])
@pytest.mark.parametrize("fault", ["pause", "hang", "unheard", "deaf"])
def test_a_failed_member_is_dropped_and_comes_back(victim, fault):
    world = group("aabbc")
    others = [name for name in world.workers if name != victim]
    if fault in ("pause", "hang"):
        world.pause(victim, 8.0, trainer_only=fault == "hang")
    else:
        world.cut(*([[victim], others] if fault == "unheard" else [others, [victim]]), one_way=True)
    step = world.workers[victim].life.step
    world.timeline.run(7.5)
    assert victim not in view(world).members and world.workers[victim].life.step <= step + 1
    world.settle()
    assert max(gaps_s(world)) < 3 and world.workers[victim].life.pulls <= 1


def test_members_that_were_paused_notice_the_next_death_in_time():
    world = group("aaaaa")
    for name in ("w1", "w2", "w3", "w4"):
        world.pause(name, 5.0)
    world.timeline.run(5.5)
    steps = len(world.checker.step_times)
    world.kill(view(world).proposer, silent=True)
    world.settle()
    assert max(gaps_s(world, steps - 1)) < 3


def test_a_joiner_that_hangs_before_its_first_gradient_costs_one_short_gap():
    world = group("aab")
    joiner = world.join(Host("w3"))
    run_briskly_until(world, lambda: joiner.training)
    world.pause("w3", 20.0, trainer_only=True)
    world.timeline.run(15)
    assert max(gaps_s(world)) < 3 and "w3" not in view(world).members


def test_a_member_that_everybody_reaches_takes_over_from_one_with_a_broken_link():
    world = group("abc")
    world.cut(["w0"], ["w1"])
    world.timeline.run(6)
    assert view(world).proposer == "w2"
    assert contributors(world, view(world).step - 1) == {"w0", "w1", "w2"}


def test_a_trainer_far_slower_than_the_rest_is_soon_waited_for():
    world = group([Host("w0"), Host("w1"), Host("w2")])
    world.fault("w3", "is sixty times slower")
    world.join(Host("w3", compute_s=12.0))
    world.settle()
    take_steps(world, 3)
    assert "w3" in contributors(world, view(world).step - 1)


def test_without_a_majority_everybody_says_so_and_later_goes_on():
    world = group("abc" * 5)
    regions = list(view(world).trees.values())
    for side, other in ((0, 1), (1, 2), (0, 2)):
        world.cut(regions[side], regions[other])
    world.timeline.run(5)
    assert all("3 of the 9 voters" in worker.sidecar.stalled for worker in world.live())
    world.settle()
    assert not any(worker.sidecar.stalled for worker in world.live())
    assert not world.checker.recoveries


@pytest.mark.parametrize("slow", ["w0", "w2"])
def test_a_member_behind_a_slow_link_neither_leads_nor_relays(slow):
    world = group([replace(h, gbps=0.012) if h.name == slow else h for h in hosts("aabbbbb")])
    take_steps(world, 10)
    assert view(world).slow == (slow,) and view(world).proposer != slow
    assert slow not in [names[0] for names in view(world).trees.values()]
    assert gaps_s(world)[-1] < 0.7 + world.network.far_s / 2  # It says that it has the update.


def test_a_learner_that_cannot_keep_up_is_told_and_holds_nobody_up():
    world = group("aaa", update_bytes=4_000_000, transfer_s=3.0)
    lines = []
    world._tracer = lines.append
    world.fault("w3", "has a slow link")
    world.join(Host("w3", gbps=0.02))
    world.timeline.run(30)
    assert any("w3: fails" in line and "Mbit/s" in line for line in lines)
    assert "w3" not in view(world).members and max(gaps_s(world)) < 0.5


@pytest.mark.parametrize("cleanly", [False, True])
def test_a_run_is_recovered_from_a_standby_once_every_member_has_gone(cleanly):
    world = group("aaa")
    standby = world.join(Host("w3"), standby=True)
    world.timeline.run(3)
    for name in ("w0", "w1", "w2"):
        world.leave(name) if cleanly else world.kill(name, silent=True)
    world.timeline.run(20)
    step = standby.life.step
    world.recover([standby])
    take_steps(world, 3)
    assert step > 5 and standby.training and standby.life.step > step


def test_survivors_with_the_recovered_state_replay_and_a_corrupt_one_pulls():
    world = group("a" * 9, step_s=0.0)
    take_steps(world, 3)
    for number in range(4, 9):
        world.kill(f"w{number}", silent=True)
    world.timeline.run(3)
    world.workers["w3"].flip_bit()
    pulls = {worker.name: worker.life.pulls for worker in world.live()}
    world.settle()
    assert {w.name for w in world.live() if w.life.pulls > pulls[w.name]} == {"w3"}


def test_a_hung_proven_member_that_wakes_to_break_a_tie_keeps_its_seat():
    world = group("aaa")
    take_steps(world, 3)
    members = dict(view(world).members)
    flip_in_apply(world, "w2")
    world.pause("w1", 12.0, trainer_only=True)
    world.timeline.run(11)
    assert world.workers["w0"].sidecar.status.stall_cause == "jury"
    world.settle()
    assert view(world).members["w1"] == members["w1"] and world.workers["w2"].life.pulls == 2


def test_gradients_that_are_not_finite_cost_only_themselves():
    world = group("aab")
    for name, left in (("w0", {"w1", "w2"}), ("w1", {"w2"}), ("w2", set())):
        world.fault(name, "gives gradients that are not finite")
        world.workers[name].defect = "nan"
        take_steps(world, 3)
        assert contributors(world, view(world).step - 1) == left
    world.settle()


def test_standbys_have_distinct_turns():
    world = group("aab")
    standbys = [world.join(host, standby=True) for host in hosts("abc", first=3)]
    world.timeline.run(3)
    assert sorted(each.life.standing.shortfall_rank for each in standbys) == [0, 1, 2]


@pytest.mark.parametrize(
    ("weight", "payload"),
    [(1.0, bytes(8)), (1.0, bytes(3)), (0.0, bytes(16)), (float("nan"), bytes(16))],
)
def test_an_unusable_gradient_is_rejected(weight, payload):
    world = group("aab", step_s=5.0)
    lines = []
    world._tracer = lines.append
    world.fault("w1", "contributes wrongly")
    world.timeline.run(1)
    root = root_of(world.workers["w1"].state)
    contribution = events.Contribute(view(world).step, weight, payload, root=root)
    world.workers["w1"].sidecar.submit(contribution)
    world.settle()
    assert any("w1: Rejected" in line for line in lines)


def test_nothing_grows_with_joins_and_leaves():
    def held(node):
        paxos, office = node.replica.agreement, node.replica.office
        tables = (node.context.peers.table, paxos._votes, node.replica._early, office._requests)
        return sum(map(len, (*tables, node.view.members, node.context.log._entries)))

    world = group("aaa", log_steps=10)
    sizes = []
    for host in hosts("ab" * 15, first=3):
        joiner = world.join(host, ["w0", "w1"])
        world.run_until(lambda joiner=joiner: joiner.training, "it did not join")
        world.leave(host.name)
        world.timeline.run(0.5)
        sizes.append(held(world.workers["w0"].sidecar.node))
    assert max(sizes[20:]) <= max(sizes[:20]) + 2


def test_a_learner_that_goes_round_dead_sources_says_that_the_majority_is_lost():
    world = group("aaaaa")
    spare = world.join(Host("spare"), ["w0"], standby=True)
    world.timeline.run(3)
    for name in ("w1", "w2", "w3", "w4"):
        world.kill(name, silent=True)
    world.timeline.run(5)
    world.pause("w0", 2)
    world.timeline.run(5)
    for _ in range(40):
        world.timeline.run(0.3)
        assert spare.sidecar.status.stall_cause == "majority"


def test_a_dropped_member_whose_donors_all_leave_as_it_begins_to_pull_is_called_back():
    world = group("aaa", log_steps=4)
    away = world.workers["w2"]
    world.pause("w2", 10)
    world.timeline.run(9.9)
    run_briskly_until(world, lambda: not away.sidecar.node.view)
    world.cut(["w2"], ["w0", "w1", "w3"])
    world.join(Host("w3"))
    take_steps(world, 8)
    world.leave("w0"), world.leave("w1")
    world.timeline.run(2)
    world.settle()
    assert away.training


def test_flipped_bits_with_sound_steps_between_them_never_stop_a_member():
    world = group("aaa")
    member = world.workers["w2"]
    for _ in range(5):
        world.fault("w2", "has a bit flipped")
        member.flip_bit()
        take_steps(world, 6)
    world.settle()
    assert member.training and member.life.pulls == 6
