"""Properties of the sums, the trees and the voters."""

import random
from collections import Counter

import numpy as np
import pytest

from swarmfill.group import tree
from swarmfill.group.allreduce.sums import Sum
from swarmfill.group.events import Contribute
from swarmfill.group.leader import voters
from swarmfill.group.log.records import Member


def members_of(regions):
    return {f"w{n}": Member(f"w{n}", 1, f"w{n}", region) for n, region in enumerate(regions)}


def test_summing_leaves_a_kept_gradient_as_it_was():
    """A recovered run enters the trainer's gradient again."""
    own, other = (np.full(4, value, np.float32) for value in (1, 2))
    total = Sum("mean")
    for rank, values in enumerate((own, other)):
        part = Sum.of("mean", rank, Contribute(0, 1.0, values.view(np.uint8).data))
        total.add(part, keep=values is own)
    assert total.total(*total.kinds()).payload == np.full(4, 3, np.float32).tobytes()
    assert own.tolist() == [1] * 4


@pytest.mark.parametrize("seed", range(20))
def test_trees_hold_everybody_and_a_death_moves_few_edges(seed):
    chance = random.Random(seed)
    regions = {f"w{n}": f"r{chance.randrange(1 + seed)}" for n in range(chance.randint(2, 300))}
    before = tree.Topology(tuple(regions), tree.refill({}, regions), tree.FAN_OUT)
    del regions[chance.choice(list(regions))]
    after = tree.Topology(tuple(regions), tree.refill(before.trees, regions), tree.FAN_OUT)
    assert len(after.heads) <= tree.MAX_TREES
    assert sorted(name for head in after.heads for name in after.subtree(head)) == sorted(regions)
    assert sum(before.parent(name) != after.parent(name) for name in regions) <= tree.FAN_OUT + 1


@pytest.mark.parametrize("seed", range(200))
def test_no_minority_region_holds_half_of_the_votes(seed):
    chance = random.Random(seed)
    members = members_of(
        chance.choices("abcd", [chance.random() for _ in range(4)], k=chance.randint(1, 40))
    )
    current = tuple(chance.sample(list(members), chance.randint(1, min(9, len(members)))))
    chosen = voters.choose(members, members, current, (), current[0])
    sizes = Counter(member.region for member in members.values())
    region, seats = Counter(members[name].region for name in chosen).most_common(1)[0]
    assert len(chosen) % 2 == 1
    assert 2 * seats < len(chosen) or 2 * sizes[region] >= len(members)
    assert set(voters.choose(members, members, chosen, (), chosen[0])) == set(chosen)
