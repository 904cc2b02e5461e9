"""What must not grow with the group, shown on one that is just large enough."""

import pytest

from swarmfill.group.leader import selecting
from tests.lab.simulator.staging import (
    group,
    run_briskly_until,
    take_steps,
    view,
)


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
    world, rule, steps = group("aabbcc", striped=True), selecting.select, []
    take_steps(world, 1)

    def counted(view, *facts):
        steps.append(view.index)
        return rule(view, *facts)

    monkeypatch.setattr(selecting, "select", counted)
    take_steps(world, 5)
    assert len(steps) == len({*steps}) >= 4
