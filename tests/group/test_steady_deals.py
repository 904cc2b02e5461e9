"""Under streaming, a deal changes seldom and moves only the stripes that must move."""

import random

import pytest

from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.cell_planner import CellPlanner
from tests.group.deals import assert_each_stripe_has_one_tree, parents, planned, rates_of


def steady():
    planner = CellPlanner()
    planner.needed_rate = 1.0
    return planner


def equal(size, rate=4.2):
    return {f"w{number}": rate for number in range(size)}


def loads(view, plan, rates):
    return {
        name: (1 + len(cell.members) * share / sum(cell.shares)) / rates[name]
        for cell in stripes.layout(view, plan).cells
        for name, share in cell.owners.items()
    }


def test_many_slow_links_lose_their_stripes_at_once_and_few_others_move():
    planner, rates = steady(), equal(160)
    before = parents(*planned(planner, rates))
    slow = [*rates][4::5][:30]
    view, plan = planned(planner, rates := rates | dict.fromkeys(slow, 1.4))
    assert stripes.owners(view, plan).keys() == rates.keys() - {*slow}
    assert max(loads(view, plan, rates).values()) < 0.6
    moved = [key for key, parent in parents(view, plan).items() if parent != before[key]]
    assert len(moved) < 0.25 * len(before)


def test_rates_that_wander_within_the_slack_change_nothing():
    planner, rates, chance = steady(), equal(60, 6.0), random.Random(0)
    before = planned(planner, rates)
    for _ in range(20):
        assert planned(planner, {name: chance.uniform(3.2, 20) for name in rates}) == before


def test_shares_follow_the_rates_once_an_owner_is_pressed():
    planner, rates = steady(), equal(42)
    planned(planner, rates)
    rates |= {"w0": 2.2, "w3": 7.0}
    owners = stripes.owners(*planned(planner, rates))
    assert owners.get("w0", 0) < owners["w6"] < owners["w3"]


def test_an_owner_that_has_missed_a_step_costs_one_change_and_not_two():
    planner, rates = steady(), equal(42)
    planned(planner, rates)
    without = planned(planner, rates, silent=["w5"])[1]
    assert planned(planner, rates)[1].cells == without.cells


def test_a_crowd_is_dealt_stripes_a_few_times_and_before_anybody_is_overloaded():
    planner, deals = steady(), set()
    for size in range(12, 161):
        view, plan = planned(planner, rates := equal(size))
        deals.add(frozenset(stripes.owners(view, plan).items()))
        assert max(loads(view, plan, rates).values()) < 0.75
    assert len(deals) <= 8


def test_a_new_leader_keeps_the_deal():
    planner, rates = steady(), equal(60)
    planned(planner, rates)
    view, plan = planned(planner, rates := rates | {"w1": 1.0, "w7": 2.0})
    successor = CellPlanner((plan.cells, view.slots))
    successor.needed_rate = 1.0
    assert planned(successor, dict.fromkeys(rates)) == (view, plan)


@pytest.mark.parametrize("seed", range(12))
def test_every_contributor_is_summed_once_whoever_comes_and_goes(seed):
    chance, planner = random.Random(seed), steady()
    rates = rates_of(chance.choice((2, 5, 20, 70)), chance)
    for number in range(1000, 1020):
        share = chance.choice((0.0, 0.05, 0.4, 0.9))
        silent, absent, undialable, dead = (
            [name for name in [*rates][1:] if chance.random() < share] for _ in range(4)
        )
        guest = f"w{number}"
        view, plan = planned(planner, rates, silent, absent, [guest], undialable, length=1 << 20)
        assert not stripes.owners(view, plan).keys() & {*silent, *absent, *undialable}
        assert_each_stripe_has_one_tree(view, plan)
        rates = {name: rate for name, rate in rates.items() if name not in dead[:3]}
        rates[guest] = chance.choice((None, 25 ** chance.random()))
        rates[chance.choice([*rates])] = 25 ** chance.random()
        planner.needed_rate = chance.choice((1.0, 1.0, 4.0, 0.0))


@pytest.mark.parametrize(("dip_s", "is_relieved"), [(1, False), (6, True)])
def test_an_owner_is_relieved_only_if_its_link_stays_slow(dip_s, is_relieved):
    planner, rates = steady(), equal(42)
    before = planned(planner, rates, now=0.0)
    planned(planner, rates, now=100.0)
    for turn in range(1, 2 * dip_s + 1):
        planned(planner, rates | {"w0": 2.2}, now=100 + turn / 2)
    assert (planned(planner, rates, now=110.0) != before) == is_relieved
