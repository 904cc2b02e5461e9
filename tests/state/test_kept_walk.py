"""A small state's walk is kept from step to step, and misses no change."""

import contextlib
import sys

import numpy as np
import pytest

from swarmfill import _native
from swarmfill.state.tree import Tree
from swarmfill.transfer import root_of, store
from swarmfill.worker.checking.hasher import Hasher


def test_a_hash_neither_joins_the_buffers_again_nor_reads_each_arrays_attributes(monkeypatch):
    def calls(count):
        tree, seen = Tree(state := {"step": 0, "all": [np.zeros(1) for _ in range(count)]}), []
        root_of(tree.capture())
        tree.changing()
        state["step"], before = 1, sys.getprofile()
        with monkeypatch.context() as patch:
            patch.setattr(store, "HostStore", None)
            sys.setprofile(lambda frame, *_: seen.append(frame.f_code.co_filename))
            try:
                root_of(tree.capture())
            finally:
                sys.setprofile(before)
        return sum(each.endswith("outline.py") for each in seen)

    assert calls(10_000) == calls(1)


def test_nor_does_a_workers_seal_or_check(monkeypatch):
    root = root_of((tree := Tree({"w": np.zeros(1)})).capture())
    monkeypatch.setattr(store, "HostStore", None)
    with contextlib.closing(Hasher()) as hasher:
        assert hasher.seal(tree) == hasher.root(tree) == root


CHANGES = {
    "a value": lambda state: state["a"].fill(1),
    "a padded value": lambda state: state["b"].fill(1),
    "a shape": lambda state: state["a"].resize(3, 2, refcheck=False),
    "a type": lambda state: state["a"].__setstate__(np.zeros((2, 3), int).__reduce__()[2]),
    "an array": lambda state: state.update(a=np.ones((2, 3))),
    "a key": lambda state: state.update(c=state.pop("b")),
}


@pytest.mark.parametrize("dtype", [float, np.dtype([("x", "u1"), ("y", "f8")], align=True)])
@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_each_change_gives_the_root_of_a_new_walk(change, dtype):
    tree = Tree(state := {"a": np.zeros((2, 3)), "b": np.zeros(2, dtype)})
    before = root_of(tree.capture())
    change(state)
    assert before != root_of(tree.capture()) == root_of(Tree(state).capture())


@pytest.mark.parametrize(("kind", "item"), [(np.ndarray, b""), (bytes, b""), (object, np.ones(1))])
def test_only_arrays_have_forms(kind, item):
    with pytest.raises(TypeError):
        _native.forms(kind, [item])


@pytest.mark.parametrize("count", [1, 2, 3])
def test_the_same_objects_are_as_many(count):
    assert _native.are_same(iter([None] * count), [None] * 2) == (count == 2)
