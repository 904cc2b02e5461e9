"""The native walk and the bulk passes give what the plain ones do, and keep nothing alive."""

import random
import sys
from collections import OrderedDict

import numpy as np
import pytest

from swarmfill.errors import UnsupportedValue
from swarmfill.state import arrays, codec, identity
from swarmfill.state.outline import Outline
from swarmfill.state.placement import c_strides
from swarmfill.state.tree import Tree

KEYS = "a", "é", "", "x.y", 7, None, (1, "k"), 2.5, b"z"


def random_array(chance):
    shape = [chance.choice((0, 1, 1, 2, 3)) for _ in range(chance.randrange(4))]
    array = np.zeros(shape, chance.choice(("f4", "u1", ">i2", "f2", "c8", "i1,i4")))
    forms = array, array.T, array[..., None], np.broadcast_to(array, (2, *shape))
    unaligned = np.zeros(9, np.uint8)[1:].view("f8")
    return chance.choice((*forms, unaligned, np.zeros(8)[::8], np.zeros((4, 6))[:1, :3]))


def random_tree(chance, shared, depth=0):
    if depth and chance.random() < depth / 4:
        return chance.choice((1, "text", {3}, [], np.float32(2), shared, random_array(chance)))
    items = [random_tree(chance, shared, depth + 1) for _ in range(chance.randrange(5))]
    kind = chance.choice((dict, OrderedDict, list, tuple))
    keys = chance.sample(KEYS, len(items))
    return kind(items if kind in (list, tuple) else zip(keys, items, strict=True))


@pytest.mark.parametrize("seed", range(4))
def test_a_walk_encodes_a_tree_as_the_codec_does(seed):
    chance, shared = random.Random(seed), np.zeros(3)
    for _ in range(200):
        tree, names = {"root": random_tree(chance, shared)}, {}

        def reduce(value, path, names=names):
            is_array = isinstance(value, np.ndarray)
            return (
                names.setdefault(id(value), path) if is_array else arrays.reduce_scalar(value, "")
            )

        expected, outline = codec.encode(tree, reduce), Outline(tree)
        assert (outline.values, outline.names) == (expected, names) and outline.refresh()
        assert {name: id(each) for name, each in outline.arrays.items()} == {
            name: key for key, name in names.items()
        }


@pytest.mark.parametrize("last", [0, np.zeros(1, object), np.zeros(1)], ids=str)
def test_a_walk_keeps_no_reference_even_if_it_fails(last):
    key, array = "".join("key"), np.zeros(1)
    inner = {key: array, 5: [array, (array, 1.5)]}
    tree, watched = {"a": inner, "a.key": last}, (key, array, inner, array.dtype)
    before = [*map(sys.getrefcount, watched)]
    for _ in range(3):
        try:
            Outline(tree)
        except UnsupportedValue as error:
            assert isinstance(last, np.ndarray) and "a.key" in str(error)
        else:
            assert last == 0 and not isinstance(last, np.ndarray)
    assert [*map(sys.getrefcount, watched)] == before


def test_the_bulk_passes_agree_with_a_look_at_each_array():
    chance, other = random.Random(0), memoryview(b"")
    found = [random_array(chance) for _ in range(2000)]
    odd, views = arrays.oddities(found), arrays.all_own_bytes(found, other)
    unusual, locked = {*odd.unusual}, {*odd.locked}
    for at, (array, view) in enumerate(zip(found, views, strict=True)):
        is_dense = array.strides == c_strides(array.shape, array.itemsize)
        assert (at in unusual) != bool(array.size and array.flags.aligned and is_dense)
        assert (at in locked) != array.flags.writeable
        own = arrays.own_bytes(array, other)
        assert (view is other, view.nbytes, view.format) == (own is other, own.nbytes, own.format)
    assert odd.has_views and not arrays.oddities([np.zeros(1)]).has_views


@pytest.mark.parametrize("values", [4, 1 << 24], ids=["held", "large"])
def test_an_array_is_known_as_lent_for_as_long_as_it_lives(values):
    state = {"w": np.zeros(values, np.float32)}
    (tree := Tree(state)).prepare()
    key = id(state["w"])
    del tree
    assert identity.was_lent(state["w"]) and not identity.was_lent(np.zeros(4))
    state.clear()
    Tree({}).prepare()
    assert key not in identity._lent


def test_a_first_walk_and_a_load_call_no_python_for_each_array():
    def calls(count):
        tree, made = Tree({f"l{n}": {"w": np.zeros(3), "m": np.zeros(2)} for n in range(count)}), []
        sys.setprofile(lambda _, event, __: made.append(event == "call"))
        try:
            tree.prepare()
            tree.load(tree.capture().describe())
        finally:
            sys.setprofile(None)
        return sum(made)

    assert calls(2000) < 4 * 2000  # A few for each container.
