"""Of two runs that train, a joiner ends in the stronger, even if that answers late."""

import threading

import numpy as np
import pytest

import swarmfill
from swarmfill.transfer.fetch.join import RunReplaced
from swarmfill.transfer.fetch.roster import Roster
from swarmfill.worker import effects
from swarmfill.worker.life import Life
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


def test_it_chooses_again_if_that_run_then_refuses_it():
    def next_pull(effect):
        while not isinstance(effect, effects.Pull):
            effect = flow.send(0.0)
        return effect.run

    flow, replaced = Life().join(), RunReplaced("a neighbor trains in a larger run", True)
    replaced.rival = b"rival", "b"
    assert next_pull(next(flow)) is None
    assert next_pull(flow.throw(replaced)) == b"rival"
    assert next_pull(flow.throw(swarmfill.JoinRefused("no member can serve"))) is None
    with pytest.raises(swarmfill.JoinRefused):
        flow.throw(swarmfill.JoinRefused("no member can serve"))
