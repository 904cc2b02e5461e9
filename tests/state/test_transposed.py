"""Arrays that are not in C order are read where they lie."""

import math
import operator
import threading

import numpy as np
import pytest

from swarmfill import _native, transfer
from swarmfill.state import arrays
from swarmfill.state.store import Range
from swarmfill.state.tree import Tree
from swarmfill.transfer.store import store_of
from swarmfill.worker.checking.hasher import Hasher


def watch_copies(monkeypatch, on_copy):
    bytes_of = arrays.bytes_of
    monkeypatch.setattr(arrays, "bytes_of", lambda each: on_copy(each.nbytes) or bytes_of(each))


def test_a_hash_of_transposed_arrays_copies_none_of_them(monkeypatch):
    state, copied = {"w": np.ones((512, 512)).T}, []
    watch_copies(monkeypatch, copied.append)
    Hasher().root(Tree(state))
    transfer.root_of(Tree(state).capture())
    assert not copied


def test_a_read_of_a_transposed_array_gives_way_to_a_step():
    endless = np.broadcast_to(np.ones((512, 512)).T, (1 << 18, 512, 512))
    scan = store_of(Tree({"w": endless}).capture()).scan([Range((0,), 0, endless.nbytes)])
    threading.Timer(0.01, scan.cancel).start()
    assert scan.run(1) is None


@pytest.mark.parametrize("seed", range(20))
def test_any_range_has_the_bytes_of_c_order(seed):
    chance = np.random.default_rng(seed)
    shapes = [(701, 333), (3, 70_001), (50_001, 3), (40, 50, 61), (200_003,), (9, 7), (0, 4)]
    views = [np.transpose, np.flip, np.asarray, lambda each: each[::2]]
    made = [
        views[chance.integers(len(views))](chance.random(shapes[at]))
        for at in chance.permutation(len(shapes))
    ]
    tree = Tree({str(at): array for at, array in enumerate(made)})
    store, places = store_of(tree.capture()), chance.permutation(len(made))[1:].tolist()
    expected = b"".join(made[at].tobytes() for at in places)
    for _ in range(10):
        start = int(chance.integers(len(expected)))
        size = min(int(2 ** chance.uniform(0, 22)), len(expected) - start)
        copy = memoryview(bytearray(size))
        store.scan([Range(places, start, size)], [copy]).run(2)
        assert copy == expected[start : start + size]
    assert [bytes(each) for each in store.memory(places)] == [made[at].tobytes() for at in places]


def random_view(rng, base):
    """Its axes are in any order, and some are reversed, cut short or have gaps."""
    steps = rng.choice([1, 1, -1, 2], base.ndim)
    view = base[tuple(slice(None, None, step) for step in steps)]
    view = view[tuple(slice(rng.integers(min(size, 2)), None) for size in view.shape)]
    return view.transpose(rng.permutation(base.ndim))


@pytest.mark.parametrize("dtype", ["u1", "i2", ">f4", "f8", "c16", "S3", "M8[s]"])
def test_every_byte_of_a_view_keeps_its_place_and_no_other_is_written(dtype):
    rng, dtype = np.random.default_rng(0), np.dtype(dtype)
    for shape in 6 * [(50_000, 3), (601, 457), (40, 1, 33, 21, 9), (150_001,), (2,) * 17]:
        content = bytearray(rng.bytes(math.prod(shape) * dtype.itemsize))
        base, seed = np.frombuffer(content, dtype).reshape(shape), rng.integers(1 << 32)
        ours, numpys = np.zeros_like(base), np.zeros_like(base)
        view, *targets = (random_view(np.random.default_rng(seed), a) for a in (base, ours, numpys))
        expected, start = view.tobytes(), int(rng.integers(view.nbytes))
        piece = bytearray(int(rng.integers(view.nbytes - start)) + 1)
        _native.Scan([(_native.Memory([view]), start, len(piece))], [piece]).run(2)
        arrays.fill(targets[0], expected)
        targets[1][...] = view
        found = bytes(arrays.bytes_of(view)), piece, ours.tobytes()
        wanted = expected, expected[start : start + len(piece)], numpys.tobytes()
        assert list(map(operator.eq, found, wanted)) == [True] * 3


def test_filling_some_fields_of_transposed_records_leaves_the_others():
    records = np.ones((300, 300), "i4,i4,i4")
    view = records[["f0", "f2"]].T
    arrays.fill(view, bytes(view.nbytes))
    assert (records == np.array((0, 1, 0), records.dtype)).all()
