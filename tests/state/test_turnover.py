"""An `apply` that replaces its arrays needs no room for the old ones."""

import weakref

import numpy as np
import pytest

from swarmfill.state import collector, turnover
from swarmfill.state.tree import Tree
from swarmfill.transfer.fetch.target import StateTarget
from tests.worker.rolling import Trainer, group  # noqa: F401


@pytest.fixture(autouse=True)
def all_states_are_large(monkeypatch):
    monkeypatch.setattr(turnover, "SLIGHT_BYTES", 1000)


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


def test_the_walk_of_a_state_that_changes_in_place_is_still_kept():
    tree, walks = Tree({"w": np.zeros(1000)}), []
    for _ in range(8):
        walks.append(tree.capture()._flatten().memory)
        tree.changing(whole=True)
    assert walks[0] is not walks[1] and walks[-1] is walks[-2]


def test_a_repair_keeps_nothing_that_apply_has_replaced():
    state = {"a": np.zeros(1000), "b": np.zeros(1000)}
    target = StateTarget(tree := Tree(state, parts={name: name for name in state}))
    shape = target.open(None, whole=False)
    target.settle(range(len(shape.shards)))
    tree.changing(whole=True)
    old, state["a"] = weakref.ref(state["a"]), state["a"].copy()
    assert old() is None


@pytest.mark.parametrize(("replacing", "kept"), [([0], True), ([0, 3], False)])
def test_the_walk_is_kept_again_after_one_replacement_but_not_after_two(replacing, kept):
    tree, walks = Tree(state := {"w": np.zeros(1000)}), []
    for step in range(12):
        walks.append(tree.capture()._flatten().memory)
        tree.changing(whole=True)
        if step in replacing:
            state["w"] = state["w"].copy()
    assert (walks[-1] is walks[-2]) == kept


SMALL = pytest.mark.xfail(reason="Their walk is kept by then.", raises=AssertionError, strict=True)


@pytest.mark.parametrize("size", [1 << 20, pytest.param(1000, marks=SMALL)])
def test_an_apply_that_begins_to_replace_after_some_steps_keeps_nothing(size):
    tree = Tree(state := {"w": np.zeros(size)})
    for _ in range(10):
        tree.capture().describe()
        tree.changing(whole=True)
    old, state["w"] = weakref.ref(state["w"]), state["w"].copy()
    assert old() is None


def test_a_load_leaves_no_cycle_that_keeps_an_array_until_the_next_collection():
    def make():
        log = []
        return {"pair": (np.zeros(1000), log), "log": log}

    tree, description = Tree(state := make()), Tree(make()).capture().describe()
    with collector.paused():
        tree.load(description).finish(description)
        tree.changing(whole=True)
        old = weakref.ref(state.pop("pair")[0])
        assert old() is None
