"""How arrays lie in memory changes no digest, and a load follows what `apply` did to them."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from swarmfill.errors import LayoutMismatch, ProtocolError
from swarmfill.state import codec
from swarmfill.state.layout import Description, Tensor
from swarmfill.state.tree import Tree
from tests.state.loading import begun
from tests.state.support import copy, root


def start():
    return {"w": np.arange(24, dtype=np.float32).reshape(4, 6), "m": np.ones((4, 6)), "old": []}


def unaligned(values):
    array = np.empty(values.nbytes + 1, np.uint8)[1:].view(values.dtype).reshape(values.shape)
    array[...] = values
    return array


def overlapping(state):
    whole = np.arange(30.0)
    state.update(m=whole[:24].reshape(4, 6), tail=whole[:3:-2])


CHANGES = {
    "add": lambda s: s.update(moment=np.full(5, 3, np.int16)),
    "append": lambda s: s["old"].append(s["w"].copy()),
    "remove": lambda s: s.pop("m", None),
    "resize": lambda s: s.setdefault("log", np.ones(2)).resize(5, refcheck=False),
    "reshape": lambda s: s.update(m=np.ones((2, 7))),
    "retype": lambda s: s.update(m=np.ones((4, 6), ">f4")),
    "records": lambda s: s.update(m=np.zeros(3, np.dtype("u1, f8", align=True))),
    "row-major": lambda s: s.update(m=np.ones((4, 6))),
    "column-major": lambda s: s.update(m=np.asfortranarray(s["w"], float)),
    "reverse": lambda s: s.update(m=s["w"].astype(float)[::-1]),
    "gaps": lambda s: s.update(m=np.arange(48.0).reshape(4, 12)[:, ::2]),
    "misalign": lambda s: s.update(m=unaligned(s["w"].astype(float))),
    "broadcast": lambda s: s.update(m=np.broadcast_to(np.arange(6.0), (4, 6))),
    "view": lambda s: s.update(a=s["w"][1:3, ::-2].T),
    "whole view": lambda s: s.update(a=s["w"][:]),
    "unshare": lambda s: s.update(a=s["w"] + 1),
    "overlap": overlapping,
}


def lie(state):
    named = {key: value for key, value in state.items() if key != "old"}
    return {
        key: (a.strides, a.flags.aligned, {k for k, b in named.items() if np.shares_memory(a, b)})
        for key, a in named.items()
    }


changes = st.lists(st.sampled_from(sorted(CHANGES)), max_size=4)


@settings(max_examples=400, deadline=None, derandomize=True)
@given(changes, changes)
def test_a_load_follows_whatever_apply_did_since_the_run_began(own, groups):
    ours, theirs = start(), start()
    target, source, weights = begun(ours), begun(theirs), ours["w"]
    theirs["w"] *= 3
    for state, names in ((ours, own), (theirs, groups)):
        for name in names:
            CHANGES[name](state)
    copy(source, target)
    assert ours["w"] is weights
    assert (repr(ours), lie(ours)) == (repr(theirs), lie(theirs))
    assert target.capture().describe() == source.capture().describe()


def test_an_abandoned_load_adds_and_removes_nothing():
    ours, theirs = start(), start()
    source = begun(theirs)
    CHANGES["add"](theirs)
    CHANGES["remove"](theirs)
    Tree(ours).load(source.capture().describe())
    assert repr(ours) == repr(start())


def test_another_program_is_still_refused_by_a_run_that_has_grown():
    theirs = start()
    source = begun(theirs)
    CHANGES["add"](theirs)
    with pytest.raises(LayoutMismatch, match="'m' is missing here"):
        copy(source, Tree({"w": theirs["w"].copy()}))


def test_a_joiner_that_was_built_grown_follows_the_later_changes():
    ours, theirs = start(), start()
    source = begun(theirs)
    for state in (ours, theirs):
        CHANGES["add"](state)
    copy(source, target := Tree(ours))
    CHANGES["reshape"](theirs)
    copy(source, target)
    assert repr(ours) == repr(theirs)


def test_seeded_state_may_grow_too():
    ours, theirs = {"seen": np.zeros(1)}, {"seen": np.zeros(1)}
    source = begun({}, theirs)
    theirs.update(seen=np.arange(3.0), more=np.ones(2))
    copy(source, Tree({}, ours))
    assert repr(ours) == repr(theirs)


@pytest.mark.parametrize("lay_out", [np.asfortranarray, unaligned])
def test_an_array_that_its_owner_laid_out_is_never_replaced_there_or_elsewhere(lay_out, caplog):
    states = [start() for _ in range(3)]
    states[1]["w"] = lay_out(states[1]["w"])
    arrays = [state["w"] for state in states]
    founder, odd, third = map(begun, states)
    assert root(founder) == root(odd)
    for source, target in ((founder, odd), (founder, odd), (odd, third), (odd, founder)):
        copy(source, target)
    assert all(state["w"] is array for state, array in zip(states, arrays, strict=True))
    assert caplog.text.count("'w' has other strides") == 1


def test_arrays_that_overlap_on_one_side_only_are_refused():
    whole = np.arange(4.0)
    shared, apart = {"a": whole, "b": whole[:2]}, {"a": np.ones(4), "b": np.ones(2)}
    for source, target in ((shared, apart), (apart, shared)):
        with pytest.raises(LayoutMismatch, match="shares with"):
            copy(Tree(source), Tree(target))


@pytest.mark.parametrize(
    "dtype",
    [
        np.longdouble,
        np.clongdouble,
        np.dtype("u1, f8", align=True),
        np.dtype([("inner", np.dtype("u1, i4", align=True), (2,)), ("wide", np.longdouble)]),
    ],
)
def test_padding_is_not_digested(dtype):
    def make(litter):
        array = np.full(3 * np.dtype(dtype).itemsize, litter, np.uint8).view(dtype)
        leaves = [array]
        while leaves:
            leaf = leaves.pop()
            if leaf.dtype.names:
                leaves += [leaf[name] for name in leaf.dtype.names]
            else:
                np.add(1, 1, out=leaf, dtype=leaf.dtype)
        return {"array": array, "scalar": 0 if array.dtype.names else array[0]}

    ours, theirs = make(1), make(2)
    assert root(Tree(ours)) == root(Tree(theirs))
    theirs["array"][1] = 7
    assert root(Tree(ours)) != root(Tree(theirs))
    copy(Tree(theirs), Tree(ours))
    assert np.array_equal(ours["array"], theirs["array"])


def test_a_load_leaves_the_fields_between_a_views_own_alone():
    ours, theirs = np.zeros(3, "i4, i4, i4"), np.ones(3, "i4, i4, i4")
    ours["f1"] = 5
    copy(*(Tree({"ends": each[["f0", "f2"]]}) for each in (theirs, ours)))
    assert ours.tolist() == [(1, 5, 1)] * 3


def test_a_description_without_a_placement_loads_into_the_arrays_as_they_lie(caplog):
    def make(fill):
        whole = np.full((2, 3), fill, order="F")
        return {"whole": whole, "row": whole[0]}

    ours, seeded, capture = make(0), {"n": np.zeros(1)}, Tree(make(1)).capture()
    old = Tree({"n": np.ones(1)}).capture().describe().values
    old = codec.encode((old, [("n", "float64", (1,), np.ones(1).tobytes())]))
    description = Description(capture.describe().tensors, capture.describe().values, old)
    load = Tree(ours, seeded).load(description)
    for into, content in zip(load.buffers(), capture.buffers(), strict=True):
        into[:] = content
    load.finish(description)
    assert (repr(ours), lie(ours), seeded["n"]) == (repr(make(1)), lie(make(1)), 1)
    assert not caplog.text


@pytest.mark.parametrize("spec", [("object", (1,), 8), ("float32", (2,), 4), ("[(", (1,), 1)])
def test_a_new_array_that_cannot_be_is_refused(spec):
    good = Tree(start()).capture().describe()
    with pytest.raises(ProtocolError, match="'x'"):
        tensors = (*good.tensors, Tensor("x", *spec))
        Tree(start()).load(Description(tensors, good.values, good.seeded))
