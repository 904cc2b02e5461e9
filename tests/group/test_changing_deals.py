"""Several deals at once on real streams. `play` checks that every sum is exact."""

import random

import pytest

from swarmfill.group.allreduce.cell_planner import CellPlanner
from swarmfill.group.io import exchanger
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
