"""A bit flips in a real worker. Each trainer is a thread."""

import contextlib

import numpy as np
import pytest

import swarmfill
from swarmfill.state.tree import Tree
from swarmfill.worker.checking.hasher import Hasher
from tests.worker.flipping import Run
from tests.worker.flipping import run as run

pytestmark = pytest.mark.timeout(120)


def test_a_large_states_wild_gradient_is_checked_before_it_counts(run, monkeypatch):
    monkeypatch.setattr(Hasher, "cost_s", 1000.0)
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.start("c", swarmfill.join)
    run.wait(lambda: len(run.commits["c"]) > 10)
    run.flip_and_heal("b")


def test_a_large_states_flip_reaches_no_other_worker(run, monkeypatch):
    monkeypatch.setattr(Hasher, "cost_s", 1000.0)
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.start("c", swarmfill.join)
    run.wait(lambda: len(run.commits["c"]) > 10)
    run.flips.add("b")
    run.wait(lambda: not run.flips)
    step = run.peers["a"].step
    run.wait(lambda: run.peers["a"].step > step + 3)
    assert (run.states["a"]["w"] == 0.5).all()


def test_a_flip_that_no_gradient_shows_is_found(run, monkeypatch):
    monkeypatch.setattr(Hasher, "cost_s", 0.03)
    monkeypatch.setattr(Run, "gradient", lambda *_: np.zeros(1000, np.float32))
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.join)
    run.start("c", swarmfill.join)
    run.wait(lambda: len(run.commits["c"]) > 10)
    run.flip_and_heal("b")


def test_two_standbys_outvote_the_only_member_and_repair_it(run):
    run.start("a", swarmfill.found)
    run.start("b", swarmfill.standby)
    run.start("c", swarmfill.standby)
    step = run.peers["a"].step
    run.wait(lambda: min(each.step for each in run.peers.values()) > step + 10)
    run.flip_and_heal("a")


def test_a_root_sees_every_bit_and_every_value():
    state = {"a": np.zeros(3001, np.uint8), "b": np.zeros(70 << 20, np.uint8), "rate": 1}
    with contextlib.closing(Hasher()) as hasher:
        usual = hasher.seal(tree := Tree(state))
        for name, place in ("a", 0), ("a", -1), ("b", 40 << 20), ("b", -1):
            state[name][place] ^= 1
            assert hasher.root(tree) != usual
            state[name][place] ^= 1
        assert hasher.root(tree) == usual
        state["rate"] = 2
        assert hasher.root(tree) != usual
