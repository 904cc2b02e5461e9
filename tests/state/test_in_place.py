"""A load fills the objects that the program holds."""

import numpy as np
import pytest

from swarmfill.errors import UnsupportedValue
from swarmfill.state.tree import Tree
from tests.state.loading import begun
from tests.state.support import copy, root


def locked(array):
    array.flags.writeable = False
    return array


def in_use(state):
    (tree := begun(state)).capture()
    return tree


@pytest.mark.parametrize(
    "around",
    [
        lambda items: {"w": np.zeros(2), "seen": items},
        lambda items: {"w": np.zeros(2), "log": {"seen": [items]}},
        lambda items: [(np.zeros(2), items)],
        lambda items: {"seen": items, "again": items},
    ],
)
@pytest.mark.parametrize("seeded", [False, True])
def test_a_set_stays_the_programs(around, seeded):
    ours, theirs = around(own := {"stale"}), around({1, (2, 3), np.int8(4)})
    copy(*(begun({}, each) if seeded else begun(each) for each in (theirs, ours)))
    assert own == {1, (2, 3), 4}
    own.add("later")
    assert "later" in repr(ours)


FORMS = {
    "plain": lambda values: values,
    "transposed": lambda values: values.reshape(2, 3).T,
    "reversed": lambda values: values[::-1],
    "no axes": lambda values: values[5:].reshape(()),
    "empty": lambda values: values[:0],
    "padded": lambda values: values.astype(np.dtype([("a", "u1"), ("b", "f8")], align=True)),
}


@pytest.mark.parametrize("form", FORMS.values(), ids=FORMS)
@pytest.mark.parametrize("when", ["before", "after"])
def test_a_locked_array_is_filled_and_stays_locked(form, when):
    own, right = form(np.zeros(6)), form(np.arange(6.0))
    own.flags.writeable = right.flags.writeable = when == "after"
    source, target = begun({"w": right}), begun(state := {"w": own})
    locked(own)
    copy(source, target)
    assert state["w"] is own and own.tolist() == right.tolist() and not own.flags.writeable


def test_a_repair_in_place_mends_the_locked_array_and_not_a_copy():
    tree = in_use(state := {"w": (own := np.zeros(2))})
    locked(own)
    load = tree.load(tree.capture().describe())
    load.buffers()[0][:8] = np.float64(7).tobytes()
    load.settle([0])
    assert state["w"] is own and own.tolist() == [7, 0]


def test_an_array_that_was_locked_when_it_was_last_read_is_loaded():
    root(tree := in_use({"w": (own := locked(np.zeros(2)))}))
    own.flags.writeable = True
    copy(begun({"w": np.ones(2)}), tree)
    assert own.tolist() == [1, 1]


def test_a_locked_first_value_that_apply_replaces_is_not_overwritten():
    first = locked(np.zeros(2))
    founder, joiner = in_use(ours := {"w": first}), begun(theirs := {"w": np.empty(2)})
    copy(founder, joiner)
    theirs["w"] = theirs["w"] + 1
    copy(joiner, founder)
    assert (ours["w"].tolist(), first.tolist()) == ([1, 1], [0, 0])
    with pytest.raises(UnsupportedValue, match=r"'w'.*read-only"):
        copy(joiner, Tree({"w": first}))


def test_memory_that_cannot_be_written_stays_if_it_is_right_and_is_named_if_not():
    memory = bytearray(np.arange(3.0))
    table = np.frombuffer(memoryview(memory).toreadonly())
    founder, joiner = in_use(state := {"table": table}), begun({"table": np.empty(3)})
    copy(founder, joiner)
    copy(joiner, founder)
    assert state["table"] is table
    memory[0] ^= 1
    with pytest.raises(UnsupportedValue, match=r"'table'.*cannot be written"):
        copy(joiner, founder)
