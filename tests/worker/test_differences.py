"""A worker whose `apply` starts to differ is told in what. Each trainer is a thread."""

import functools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.group.events import AuditResult
from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from swarmfill.worker.checking import differences
from tests.ports import free_address

NAMED = "in 'arrays.average', 'groups.0.rate'."


def new_state():
    arrays = {name: np.zeros(100, np.float32) for name in ("first", "average", "last")}
    return {"arrays": arrays, "groups": [{"rate": 0.1, "decay": 0.5}]}


@pytest.mark.parametrize("names", ["ab", "abc"], ids=["one against one", "outvoted"])
def test_the_array_and_the_value_that_differ_are_named(names, tmp_path, monkeypatch, caplog):
    """The last worker goes wrong whenever all have counted thrice. One of three is repaired, and
    is not told if it was too late for the audit, so it then goes wrong again."""
    monkeypatch.setattr(differences, "WAIT_S", 100)
    keys, first, stop = throwaway_run(tmp_path, list(names)), free_address(), threading.Event()

    def run(name):
        state, whole = new_state(), [0]

        def apply(update):
            state["arrays"]["first"] += 1
            whole[0] = whole[0] + 1 if len(update.contributors) == len(names) else 0
            if name == names[-1] and whole[0] == 3:
                state["arrays"]["average"][7] += 1
                state["groups"][0]["rate"] *= 2

        listen, neighbors = (first, []) if name == "a" else ("127.0.0.1:0", [first])
        config = swarmfill.Config(credentials=keys[name], listen=listen, neighbors=neighbors)
        enter = swarmfill.join if neighbors else functools.partial(swarmfill.found, size=len(names))
        with enter(state, apply, config) as worker:
            while not stop.wait(0.02) and not (name == "c" and NAMED in caplog.text):
                worker.commit(np.ones(4))

    with ThreadPoolExecutor(len(names)) as pool:
        jobs = [pool.submit(run, name) for name in names]
        error = jobs[-1].exception()
        stop.set()
    assert NAMED in caplog.text
    if len(names) == 2:
        assert isinstance(error, swarmfill.NotReproducible)
        assert str(error).endswith(f"differed from a {NAMED}")
    else:
        assert [job.exception() for job in jobs] == [None] * 3


def test_fingerprints_may_come_first_and_only_those_of_the_step_count():
    ours, theirs = differences.Differences("a"), differences.Differences("b")
    states = [new_state() for _ in range(3)]
    states[1]["arrays"]["first"][0] = states[2]["arrays"]["last"][0] = 1
    for step, state in enumerate(states[1:], 1):
        theirs.note(AuditResult(step, b"root", outvoted=("a",)))
        ours.hear(theirs.take(Tree(state), step, rank=0))
    ours.note(AuditResult(2, b"root", outvoted=("a",)))
    assert ours.take(Tree(states[0]), 2, rank=5) is None
    ours.explain(error := swarmfill.NotReproducible("It differs."))
    assert str(error).endswith("in 'arrays.last'.")
