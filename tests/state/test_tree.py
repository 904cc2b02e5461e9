import numpy as np
import pytest

from swarmfill.errors import LayoutMismatch, UnsupportedValue
from swarmfill.state.tree import Tree
from tests.state.support import copy


def make(fill):
    tied = np.full((2, 3), fill, np.float32)
    return {
        "layers": [{"w": tied, "head": tied}, (np.full((), fill, np.int64), fill)],
        "strided": (np.arange(12.0).reshape(3, 4) * fill).T,
        "gapped": (np.arange(8.0) * fill)[::2],
        "empty": np.zeros((0, 4)),
        "rate": np.float32(fill),
        fill: "a key that only one side has",
    }


def test_loads_in_place_whatever_the_strides_and_key_order():
    theirs, ours = make(7), dict(reversed(make(1).items()))
    layers, strided = ours["layers"], ours["strided"]
    copy(Tree(theirs), Tree(ours))
    assert repr(ours) == repr(theirs)
    assert ours["layers"] is layers
    assert ours["strided"] is strided
    assert layers[0]["w"] is layers[0]["head"]
    assert Tree(ours).capture().describe() == Tree(theirs).capture().describe()


def test_seeded_state_is_copied_at_capture():
    theirs, ours = {"mean": np.ones(3), "n": 4}, {"mean": np.zeros(3), "n": 0}
    description = Tree({}, theirs).capture().describe()
    theirs["mean"] += 1
    Tree({}, ours).load(description).finish(description)
    assert ours["mean"].tolist() == [1, 1, 1]
    assert ours["n"] == 4


@pytest.mark.parametrize(
    ("ours", "message"),
    [
        ({"w": np.zeros(4, np.float32)}, r"'w' is float32\[4\] here but float32\[3\]"),
        ({"w": np.zeros(3, np.int32)}, r"'w' is int32\[3\] here"),
        ({}, "'w' is missing here"),
        ({"w": np.zeros(3, np.float32), "b": np.zeros(1)}, "'b' .* but missing"),
    ],
)
def test_a_different_layout_is_named(ours, message):
    with pytest.raises(LayoutMismatch, match=message):
        copy(Tree({"w": np.ones(3, np.float32)}), Tree(ours))


def test_a_different_seeded_layout_is_refused_before_loading():
    ours = {"w": np.zeros(3)}
    with pytest.raises(LayoutMismatch, match="mean"):
        copy(Tree({"w": np.ones(3)}, {"mean": np.ones(2)}), Tree(ours, {"mean": np.ones(5)}))
    assert not ours["w"].any()


@pytest.mark.parametrize(
    "state",
    [
        {"w": np.array([object()])},
        {"w": np.ma.masked_array([1.0])},
        {"a.b": np.ones(1), "a": {"b": np.ones(1)}},
        {"w": np.frombuffer(b"readonly", np.uint8)},
        (np.ones(1),),
    ],
)
def test_what_cannot_be_loaded_is_refused(state):
    with pytest.raises(UnsupportedValue):
        copy(Tree(state), Tree(state))


@pytest.mark.parametrize(
    "change",
    [
        lambda state: state["layers"][0].update(w=np.ones((2, 3), np.float32)),
        lambda state: state["layers"].append(None),
        lambda state: state.update(rate=np.float32(2)),
        lambda state: state.update(rate=state.pop("rate")),
        lambda state: state["seen"].add(3),
        lambda state: state["strided"].fill(5),
        lambda state: setattr(state["layers"][0]["w"], "dtype", np.int32),
    ],
)
def test_each_capture_sees_what_apply_changed(change):
    def contents(tree):
        capture = tree.capture()
        return capture.describe(), [bytes(buffer) for buffer in capture.buffers()]

    state = make(7) | {"seen": {1}}
    tree = Tree(state)
    before = contents(tree)
    change(state)
    assert contents(tree) == contents(Tree(state)) != before
