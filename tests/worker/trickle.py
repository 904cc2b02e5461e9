"""Slows a rolling pull, since loopback would carry a small state between two steps."""

from swarmfill.transfer.fetch.planner import Planner


def one_part_group_at_a_time(monkeypatch, moment=object):
    """A planner opens a part group only once the last has landed, and `moment()` has changed."""
    plan, opened_at = Planner.plan, {}

    def trickle(planner):
        now, free = moment(), planner._free
        due = not planner._ledger.drafts and opened_at.get(planner) != now
        planner._free = [free.pop()] if due and free else []
        try:
            return plan(planner)
        finally:
            if due and planner._ledger.drafts:
                opened_at[planner] = now
            planner._free = sorted(free + planner._free)

    monkeypatch.setattr(Planner, "plan", trickle)
