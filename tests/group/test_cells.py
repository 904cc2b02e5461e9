"""The cells of sums in stripes, as members come and go."""

import random

import pytest
from msgspec.structs import replace

from swarmfill.errors import ProtocolError
from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.cell_planner import CellPlanner
from tests.group.deals import (
    assert_each_stripe_has_one_tree,
    connections,
    parents,
    planned,
    rates_of,
    region,
)


@pytest.mark.parametrize("seed", range(3))
def test_each_death_moves_only_the_dead_owners_stripes(seed):
    chance, planner = random.Random(seed), CellPlanner()
    rates = dict.fromkeys(rates_of(96, chance), 1.0)
    before = parents(*planned(planner, rates))
    neighbors = stripes.layout(*planned(planner, rates)).cells[seed].seats
    for victim in chance.sample(neighbors, 4):
        missed = parents(*planned(planner, rates, absent=[victim]))
        del rates[victim]
        after = parents(*planned(planner, rates))
        moved = {start for (_, start), parent in before.items() if parent == victim}
        assert after == missed
        assert {key[1] for key in after if after[key] != before[key]} == moved
        before = after


def test_an_owner_that_missed_a_step_gets_its_stripes_back():
    planner, rates = CellPlanner(), rates_of(120, random.Random(0))
    before = planned(planner, rates)
    planned(planner, rates, silent=[*stripes.owners(*before)][:1])
    assert planned(planner, rates) == before


def test_a_newcomer_opens_only_its_own_connections_and_keeps_them_when_it_gets_a_rank():
    planner, rates = CellPlanner(), rates_of(120, random.Random(0))
    before = connections(*planned(planner, rates))
    as_guest = connections(*planned(planner, rates, guests=["w500"]))
    assert {name for name, _ in as_guest ^ before} == {"w500"}
    assert connections(*planned(planner, rates | {"w500": None})) == as_guest


def test_a_new_leader_keeps_the_cells_until_it_has_measured_the_rates():
    rates = rates_of(120, random.Random(0))
    view, plan = planned(CellPlanner(), rates)
    successor = CellPlanner((plan.cells, view.slots))
    assert planned(successor, dict.fromkeys(rates)) == (view, plan)
    assert len(stripes.owners(*planned(successor, dict.fromkeys(rates, 1.0)))) == len(rates)


def test_with_slack_only_a_large_gain_is_worth_a_new_deal():
    planner, rates = CellPlanner(), rates_of(12, random.Random(0))
    planner.needed_rate = 0.01
    before = planned(planner, rates)
    fastest = max(rates, key=rates.get)
    assert planned(planner, rates | {fastest: 1.3 * rates[fastest]}) == before
    assert planned(CellPlanner(), rates | {fastest: 1.3 * rates[fastest]}) != before
    assert fastest not in stripes.owners(*planned(planner, rates | {fastest: 0.1}))


def test_the_newcomers_of_a_replaced_region_own_its_stripes_from_their_first_sum():
    planner, rates = CellPlanner(), rates_of(36, random.Random(0))
    planner.needed_rate = 0.01
    planned(planner, {name: rate for name, rate in rates.items() if region(name) != "c"})
    rates = {name: None if region(name) == "c" else rate for name, rate in rates.items()}
    cells = stripes.layout(*planned(planner, rates)).cells
    assert all(region(name) == cell.region for cell in cells for name in cell.members)


@pytest.mark.parametrize("measured_every", [1, 32, 1000])
@pytest.mark.parametrize("order", [region, len], ids=["region by region", "in turn"])
def test_nobody_is_overloaded_as_a_group_grows_from_one(measured_every, order):
    planner, rates = CellPlanner(), {}
    planner.needed_rate = 0.01
    for count, name in enumerate(sorted(rates_of(160, random.Random(0)), key=order)):
        rates[name] = None
        rates = rates if count % measured_every else dict.fromkeys(rates, 1.0)
        for cell in stripes.layout(*planned(planner, rates)).cells:
            assert {*map(region, cell.members)} == {cell.region}
            assert len(cell.members) * max(cell.shares) / sum(cell.shares) < 4


def test_a_small_region_whose_owners_cannot_keep_pace_sends_to_the_others():
    planner = CellPlanner()
    planner.needed_rate = 0.72
    rates = {name: 1.0 if region(name) == "c" else 10.0 for name in rates_of(9, random.Random(0))}
    assert {*map(region, stripes.owners(*planned(planner, rates)))} == {"a", "b"}
    assert_each_stripe_has_one_tree(*planned(planner, rates))


def test_a_cell_that_has_lost_many_owners_is_dealt_anew():
    planner, rates = CellPlanner(), dict.fromkeys(rates_of(96, random.Random(0)), 1.0)
    for name in stripes.layout(*planned(planner, rates)).cells[0].seats[:8]:
        del rates[name]
    cells = stripes.layout(*planned(planner, rates)).cells
    assert [len(cell.members) for cell in cells] == [12, 12, 16, 16, 16, 16]


@pytest.mark.parametrize("seed", range(12))
def test_every_contributor_is_summed_once_whoever_comes_and_goes(seed):
    chance, planner = random.Random(seed), CellPlanner()
    rates = rates_of(chance.choice((2, 5, 20, 70)), chance)
    for number in range(1000, 1020):
        share = chance.choice((0.0, 0.05, 0.4))
        silent, absent, undialable, dead = (
            [name for name in [*rates][1:] if chance.random() < share] for _ in range(4)
        )
        guest = f"w{number}"
        view, plan = planned(planner, rates, silent, absent, [guest], undialable, length=1 << 20)
        assert not stripes.owners(view, plan).keys() & {*silent, *absent, *undialable}
        assert_each_stripe_has_one_tree(view, plan)
        rates = {name: rate for name, rate in rates.items() if name not in dead[:3]}
        rates[guest] = chance.choice((None, 25 ** chance.random()))
        planner = CellPlanner((plan.cells, view.slots)) if chance.random() < 0.2 else planner


def test_garbled_cells_are_refused_or_still_sum_every_contributor_once():
    chance, refused = random.Random(0), 0
    view, plan = planned(CellPlanner(), rates_of(12, chance), length=1 << 19)
    for _ in range(600):
        cells = [*plan.cells]
        place, field = chance.randrange(len(cells)), chance.choice(("seats", "shares", "others"))
        data = bytearray(getattr(cells[place], field))
        start, noise = chance.randint(0, len(data)), chance.choices((0, 0, 3, 7, 255, 255), k=2)
        data[start : start + chance.randint(0, 2)] = noise[: chance.randint(0, 2)]
        cells[place] = replace(cells[place], **{field: bytes(data)})
        try:
            assert_each_stripe_has_one_tree(view, replace(plan, cells=tuple(cells)))
        except ProtocolError:
            refused += 1
    assert 0 < refused < 600
