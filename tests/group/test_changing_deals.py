"""Several deals at once on real streams. `play` checks that every sum is exact."""

import random

import pytest

from swarmfill.group.allreduce.cell_planner import CellPlanner
from swarmfill.group.events import MAX_DEPOSITS
from swarmfill.group.io import exchanger
from swarmfill.group.io.step_streams import Inbound
from tests.group.striped import deposit_ahead, play


@pytest.mark.parametrize("count", [1, 13])
def test_open_slots_keep_their_owners_while_each_step_deals_anew(tmp_path, monkeypatch, count):
    begin, plans = exchanger.Exchanger._begin, {}

    def anew(planner, view, names, rates, now, has_room, plan=CellPlanner.plan):
        chance, names = random.Random(view.round), sorted(names)
        if has_room:
            planner._cells, planner._last = (), None
            planner.chosen = chance.sample(names, chance.randint(1, len(names)))
        chosen = {*getattr(planner, "chosen", ())}.intersection(names)
        return plan(planner, view, chosen or names, rates, now)

    def note(self, exchange):
        plans[exchange.plan.round] = exchange.plan
        begin(self, exchange)

    async def story(group, workers):
        for worker in workers:
            deposit_ahead(worker, lambda _, number=worker.number: number, count)

        def went_on():
            """Steps whose slots were summed under an earlier deal, with no second try."""
            first = (plan for plan in plans.values() if plan.attempt[2] == 0)
            return sum(bool(plan.earlier) for plan in first)

        await group.until(lambda: went_on() > 8)
        workers[3].kill()
        for _ in range(3):
            await group.train([*workers[:3], workers[4]])

    monkeypatch.setattr(CellPlanner, "plan", anew)
    monkeypatch.setattr(exchanger.Exchanger, "_begin", note)
    play(tmp_path, story)


def test_an_edge_that_a_deal_has_long_dropped_goes_on_with_its_streams(tmp_path, monkeypatch):
    """A receiver that took new streams under the old key would lose what came on the old."""
    owners, keys, opened = [], [], Inbound.__init__

    def dealt(planner, view, names, rates, now, has_room, plan=CellPlanner.plan):
        chosen = {*owners}.intersection(names) or names
        if has_room and getattr(planner, "chosen", None) != owners:
            planner._cells, planner._last, planner.chosen = (), None, [*owners]
        return plan(planner, view, chosen, rates, now)

    def note(self, address, key):
        keys.append(key)
        opened(self, address, key)

    async def story(group, workers):
        for worker in workers:
            deposit_ahead(worker, lambda _, number=worker.number: number, 1)
        for steps, names in (4, []), (2 * MAX_DEPOSITS, ["w1"]), (4, []):
            owners[:] = names
            for _ in range(steps):
                await group.train(workers)

    monkeypatch.setattr(CellPlanner, "plan", dealt)
    monkeypatch.setattr(Inbound, "__init__", note)
    play(tmp_path, story)
    assert len(keys) == len({*keys}) > 0
