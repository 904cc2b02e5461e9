"""What must not grow with the group, shown on one that is just large enough."""

import pytest

from swarmfill.group.leader import jury
from swarmfill.group.messages import Beat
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


def parents(world):
    """Whom each member sends each stripe to, in the next sum."""
    nodes = {each.name: each.node for each in world.live()}
    take_steps(world, 1)
    run_briskly_until(world, lambda: all(node.exchange for node in nodes.values()))
    return {(n, duty.start): duty.parent for n in nodes for duty in nodes[n].exchange.duties}


@pytest.mark.parametrize("victim", ["w3", "w0"], ids=["an owner", "the leader"])
def test_a_death_moves_no_other_owners_stripes(victim):
    world = group("a" * 20 + "bb", striped=True)
    take_steps(world, 17)  # The rates are next looked at after 32 sums.
    before = parents(world)
    assert view(world).proposer == "w0"
    world.kill(victim)
    after = parents(world)
    its_stripes = {start for (_, start), parent in before.items() if parent == victim}
    assert {key[1] for key in after if after[key] != before[key]} <= its_stripes


def test_the_leader_weighs_the_members_claims_once_in_a_step(monkeypatch):
    world, rule, steps = group("aabbcc", striped=True), jury.rule, []
    take_steps(world, 1)

    def counted(view, *facts):
        steps.append(view.index)
        return rule(view, *facts)

    monkeypatch.setattr(jury, "rule", counted)
    take_steps(world, 5)
    assert len(steps) == len({*steps}) >= 4


@pytest.mark.parametrize("phase", [0.1, 0.4, 0.7])
def test_one_cut_link_is_avoided_before_the_whole_sum_stands_still(phase):
    world, plans = striped(500 << 20), []
    next_step(world)
    since = len(world.checker.step_times) - 1
    world.timeline.run(phase * gaps_s(world, -2)[0])
    watch(world, lambda _, __, body, ___: isinstance(body, Beat) and plans.append(body.stance.plan))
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
