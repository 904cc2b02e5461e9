"""A fault that follows another, and what a healed partition leaves behind, in simulated time."""

import itertools
import random

import pytest

from swarmfill.group.catchup.learner import Follower
from swarmfill.group.messages import Prepare
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import contributors, gaps_s, group, take_steps, view, watch

FAULTS = ("dies", "pauses", "unheard", "deaf")


def strike(world, victim, fault):
    others = [name for name in world.workers if name != victim]
    if fault == "dies":
        world.kill(victim, silent=True)
    elif fault == "pauses":
        world.pause(victim, 10.0)
    else:
        world.cut(*([[victim], others] if fault == "unheard" else [others, [victim]]), one_way=True)


@pytest.mark.parametrize("faults", [*itertools.product(FAULTS, FAULTS)], ids="-".join)
@pytest.mark.parametrize("first", ["proposer", "head", "leaf"])
def test_a_proposer_that_fails_soon_after_another_member_costs_no_long_gap(first, faults):
    world = group("abcd" * 3)
    take_steps(world, 4)
    world.timeline.run(random.Random(f"{first}{faults}").uniform(0, 0.4))
    since, before = len(world.checker.step_times) - 1, view(world)
    victim = {"proposer": "w0", "head": before.trees["b"][0], "leaf": before.trees["c"][-1]}[first]
    strike(world, victim, faults[0])
    world.timeline.run(1.5)
    second = view(world).proposer
    strike(world, second, faults[1])
    take_steps(world, 10)
    assert max(gaps_s(world, since)) < 3
    spared = {n: m for n, m in before.members.items() if n not in (victim, second)}
    assert spared.items() <= view(world).members.items()
    assert contributors(world, view(world).step - 1) == spared.keys()


def test_links_that_heal_one_after_another_cost_nobody_its_place():
    """TCP notices a heal on each link at its own next try."""
    world = group("abc" * 3)
    take_steps(world, 4)
    before, regions = view(world), list(view(world).trees.values())
    for side, other in itertools.combinations(regions, 2):
        world.cut(side, other)
    world.timeline.run(6)
    world.heal()
    world.cut(regions[2], (*regions[0], *regions[1]))
    take_steps(world, 1)
    world.timeline.run(1.2)
    world.settle()
    assert view(world).members == before.members


@pytest.mark.parametrize("seed", range(8))
def test_a_member_whose_link_flaps_does_not_keep_a_dead_one_in_the_group(seed):
    world = group("a" * 7, seed)
    take_steps(world, 4)
    world.kill("w6", silent=True)
    for _ in range(8):
        world.cut(["w5"], ["w0"])
        world.timeline.run(1.1)
        world.heal()
        world.timeline.run(0.4)
    assert "w6" not in view(world).members


def test_a_learner_with_a_dead_source_hears_from_the_proposer_why_steps_stop(monkeypatch):
    world = group("aaaaa")
    standby = world.join(Host("w5"), ["w4"], standby=True)
    take_steps(world, 6)
    monkeypatch.setattr(Follower, "_failing", lambda *_: False)
    for name in ("w2", "w3", "w4"):
        world.kill(name, silent=True)
    world.timeline.run(4)
    assert standby.sidecar.status.stall_cause == "majority"


@pytest.mark.parametrize("seed", range(12))
def test_a_new_proposer_does_not_wait_again_for_those_below_a_silent_head(seed):
    """Timed from the proposer's death, since the seed decides how old the step is by then."""
    world, bids = group("abcd" * 3, seed), []
    take_steps(world, 4)
    world.timeline.run(seed % 4 / 10)
    since, lost = len(world.checker.step_times) - 1, view(world).trees["b"][::2]
    world.cut(lost, [name for name in world.workers if name not in lost])
    world.timeline.run(1.3)  # Just too soon for the step to end.
    killed_at, step = world.timeline.now, len(world.checker.step_times)

    def see(sender, receiver, body, size):
        if isinstance(body, Prepare):
            bids.append(world.timeline.now)

    watch(world, see)
    world.kill("w0", silent=True)
    take_steps(world, 6)
    ended_at = world.checker.step_times[step]
    assert 0 < ended_at - bids[0] < 0.55  # With a second wait it is over 0.9.
    assert ended_at - killed_at < 1.15
    assert max(gaps_s(world, step)) < 0.55
    assert max(gaps_s(world, since)) < 3


@pytest.mark.parametrize("seed", range(12))
def test_a_voter_that_has_just_promised_a_candidate_does_not_outbid_it(seed):
    world, candidates = group("aaab" * 3, seed), set()
    take_steps(world, 4)
    watch(world, lambda a, b, body, size: candidates.update([a] * isinstance(body, Prepare)))
    world.timeline.run(seed / 30)
    world.kill("w0", silent=True)
    take_steps(world, 3)
    assert len(candidates) == 1
