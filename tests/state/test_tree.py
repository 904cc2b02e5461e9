import gc
import random
from collections import OrderedDict
from copy import deepcopy

import numpy as np
import pytest

from swarmfill.errors import LayoutMismatch, UnsupportedValue
from swarmfill.state import arrays, codec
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


def test_a_new_counter_leaves_the_layout_the_same_object():
    state = make(7) | {"returned": {}}
    tree = Tree(state)
    before = tree.capture().describe()
    state.update(rate=0.5, returned={3: ["w1"]})
    counted = tree.capture().describe()
    state["gapped"] = np.ones(4)
    replaced = tree.capture()
    assert before.tensors is counted.tensors is replaced.describe().tensors
    assert before.values != counted.values
    assert state["gapped"].tobytes() in map(bytes, replaced.buffers())


def random_value(chance, depth=0):
    kind = chance.randrange(9 if depth < 3 else 5)
    if kind < 5:
        plain = chance.choice([0, 0.0, -0.0, 1, True, None, "a", b"a", {1}, np.float32(1)])
        return np.full(chance.randrange(3), chance.random()) if kind < 2 else plain
    items = [random_value(chance, depth + 1) for _ in range(chance.randrange(4))]
    maker = (list, tuple, dict, OrderedDict)[kind - 5]
    return maker(items if kind < 7 else zip(["a", 1, (2, 3), "b"], items, strict=False))


def change_something(chance, container):
    keys = list(container) if isinstance(container, dict) else range(len(container))
    key = chance.choice(keys) if keys else None
    inner = container[key] if keys else None
    if isinstance(inner, dict | list | tuple) and chance.random() < 0.7:
        change_something(chance, inner)
    elif isinstance(inner, np.ndarray) and chance.random() < 0.3:
        inner.shape = (*inner.shape, 1)
    elif isinstance(container, tuple):
        pass
    elif keys and chance.random() < 0.7:
        container[key] = random_value(chance, chance.choice([2, 3]))
    elif isinstance(container, list):
        container.insert(0, container.pop() if keys and chance.random() < 0.5 else inner)
    else:
        container[chance.choice(["a", "c", 1.0, key])] = container.pop(key, 5)


@pytest.mark.parametrize("seed", range(60))
def test_what_is_kept_between_captures_never_hides_a_change(seed):
    def plainly(root):
        names, found = {}, {}

        def reduce(value, path):
            if isinstance(value, np.generic):
                return str(value.dtype), value.tobytes()
            found[names.setdefault(id(value), path)] = value.shape, value.tobytes()
            return names[id(value)]

        return codec.encode(root, reduce), found

    chance = random.Random(seed)
    state = {name: random_value(chance) for name in "wxyz"}
    follower = deepcopy(state)
    tree, following = Tree(state), Tree(follower)
    tree.prepare()
    following.prepare()
    for _ in range(40):
        change_something(chance, state)
        capture = tree.capture()
        pairs = zip(capture.describe().tensors, capture.buffers(), strict=True)
        found = {spec.name: (spec.shape, bytes(buffer)) for spec, buffer in pairs}
        assert (capture.describe().values, found) == plainly(state)
        copy(tree, following)
        assert plainly(follower) == plainly(state)


def test_an_array_out_of_order_is_copied_only_when_it_is_read(monkeypatch):
    state, copied, bytes_of = {"a": np.eye(3)[:, :2], "b": np.ones((2, 3)).T}, [], arrays.bytes_of
    monkeypatch.setattr(arrays, "bytes_of", lambda each: copied.append(each) or bytes_of(each))
    buffers = Tree(state).capture().buffers()
    assert (len(buffers), copied) == (2, [])
    assert buffers[-1] == buffers[1:][0] == state["b"].tobytes()
    assert len(copied) == 1


def test_a_tree_that_contains_itself_is_refused():
    state = {"w": np.ones(1), "inner": []}
    tree = Tree(state)
    tree.prepare()
    state["inner"].append(state)
    with pytest.raises(UnsupportedValue, match="contains itself"):
        tree.capture().describe()
    assert gc.isenabled()


@pytest.mark.parametrize("text", ["plain", "\x92\xa3str\xa1w", b"\x92\x92\xa3str\xa1w"])
def test_a_value_may_look_like_what_follows_it(text):
    def make(note):
        return {"note": note, "w": 0, "v": [1, note, np.ones(1)], "seen": {"by": [note]}}

    ours = make(None)
    seen = ours["seen"]
    copy(Tree(make(text)), Tree(ours))
    assert repr(ours) == repr(make(text))
    assert ours["seen"] is seen
