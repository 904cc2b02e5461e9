"""An `apply` that replaces its arrays needs no room for the old ones."""

import weakref

import numpy as np
import pytest

from swarmfill.state import collector, flat
from swarmfill.state.tree import Tree
from swarmfill.transfer.fetch.target import StateTarget
from tests.worker.rolling import Trainer, group  # noqa: F401


@pytest.fixture(autouse=True)
def all_states_are_large(monkeypatch):
    monkeypatch.setattr(flat, "SLIGHT_BYTES", 1000)


class Replacing(Trainer):
    def __init__(self, **options):
        super().__init__(**options)
        self.kept = []

    def apply(self, update):
        for name in update.scope:
            layer = self.state["layers"][name]
            old, layer["w"] = weakref.ref(layer["w"]), layer["w"].copy()
            self.kept += [(update.step, name)] * (old() is not None)
        super().apply(update)


def test_neither_a_member_nor_a_rolling_joiner_keeps_what_apply_has_replaced(group, monkeypatch):  # noqa: F811
    monkeypatch.setattr("tests.worker.rolling.Trainer", Replacing)
    group.start("a")
    joiner = Replacing(seed=9)
    group.assert_trains_alike(group.enter("x", joiner, on_progress=group.slowly), joiner)
    assert joiner.partial and (group.trainers["a"].kept, joiner.kept) == ([], [])


@pytest.mark.parametrize(("size", "count"), [(100, 1), (1000, 8)])
def test_a_small_state_is_walked_once_and_a_large_one_once_in_each_step(size, count):
    tree, walks = Tree({"w": np.zeros(size)}), set()
    for _ in range(8):
        walks |= {tree.capture()._flatten().memory for _ in range(3)}
        tree.changing()
    assert len(walks) == count


def test_a_repair_keeps_nothing_that_apply_has_replaced():
    state = {"a": np.zeros(1000), "b": np.zeros(1000)}
    target = StateTarget(tree := Tree(state, parts={name: name for name in state}))
    shape = target.open(None, whole=False)
    target.settle(range(len(shape.shards)))
    tree.changing()
    old, state["a"] = weakref.ref(state["a"]), state["a"].copy()
    assert old() is None


@pytest.mark.parametrize("size", [1 << 20, 1000])
def test_an_apply_that_begins_to_replace_after_some_steps_keeps_nothing(size):
    tree = Tree(state := {"w": np.zeros(size)})
    for _ in range(10):
        tree.capture().describe()
        tree.changing()
    old, state["w"] = weakref.ref(state["w"]), state["w"].copy()
    assert old() is None


def test_a_load_leaves_no_cycle_that_keeps_an_array_until_the_next_collection():
    def make():
        log = []
        return {"pair": (np.zeros(1000), log), "log": log}

    tree, description = Tree(state := make()), Tree(make()).capture().describe()
    with collector.paused():
        tree.load(description).finish(description)
        tree.changing()
        old = weakref.ref(state.pop("pair")[0])
        assert old() is None
