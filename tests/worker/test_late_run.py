"""Of two runs that train, a joiner ends in the stronger, even if that answers late."""

import threading

import numpy as np
import pytest

import swarmfill
from swarmfill.transfer.fetch.roster import Roster
from tests.worker.groups import commit_until_used
from tests.worker.groups import group as group


@pytest.mark.parametrize("parts", [None, {"u": "u", "v": "v"}])
def test_a_joiner_changes_to_a_longer_run_that_answers_during_its_pull(group, monkeypatch, parts):
    def enter(how, name, value, neighbors=(), **options):
        states[name] = {key: np.full(1 << 18, value) for key in "uv"}
        config = group.config(name, neighbors=neighbors)
        return how(states[name], id, config, parts=parts, **options)

    def delayed(roster, member, now, receive=Roster._receive):
        if member.name != "b" or roster.run:  # It answers only once a run has been chosen.
            receive(roster, member, now)
        if member.name == "b" and member.introduction:
            answered.set()

    def progressed(_):
        assert answered.wait(60)

    states, answered = {}, threading.Event()
    for name, value, step in (("a", 1.0, 0), ("b", 2.0, 1_000_000)):
        group.workers[name] = worker = enter(swarmfill.found, name, value, step=step)
        group.jobs.append(group.threads.submit(group.train, worker, lambda: np.ones(4)))
    monkeypatch.setattr(Roster, "_receive", delayed)
    neighbors = [each.address for each in group.workers.values()]
    with enter(swarmfill.join, "new", 0.0, neighbors, on_progress=progressed) as joiner:
        assert commit_until_used(joiner, np.ones(4)).step > 1_000_000
    assert all((each == 2).all() for each in states["new"].values())
