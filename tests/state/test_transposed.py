"""Arrays that are not in C order are copied only as far as they are read."""

import numpy as np
import pytest

from swarmfill.group.events import TURN, Spot
from swarmfill.state import arrays
from swarmfill.state.store import Range
from swarmfill.state.tree import Tree
from swarmfill.transfer.store import HostStore, store_of
from swarmfill.worker.checking.hasher import Hasher


def watch_copies(monkeypatch, on_copy):
    bytes_of = arrays.bytes_of
    monkeypatch.setattr(arrays, "bytes_of", lambda each: on_copy(each.nbytes) or bytes_of(each))


def test_a_narrow_spot_does_not_copy_a_whole_state_of_transposed_arrays(monkeypatch):
    state, copied = {"w": np.ones((512, 512)).T}, []
    watch_copies(monkeypatch, copied.append)
    Hasher().root(Tree(state), Spot(0, TURN // 64))
    assert sum(copied) < state["w"].nbytes / 2


def test_a_read_of_a_transposed_array_gives_way_to_a_step(monkeypatch):
    array, copied = np.ones((512, 512)).T, []
    store, everything = store_of(Tree({"w": array}).capture()), [Range((0,), 0, array.nbytes)]
    scan = store.scan(everything)
    watch_copies(monkeypatch, lambda size: copied.append(size) or scan.cancel())
    assert scan.run(1) is None
    assert sum(copied) < array.nbytes / 2
    plain = HostStore([memoryview(array.tobytes())])
    assert store.scan(everything).run(1) == plain.scan(everything).run(1)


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


def test_a_wide_read_makes_few_copies_since_each_may_wait_for_the_gil(monkeypatch):
    array, copied = np.ones((2048, 2048)).T, []
    store = store_of(Tree({"w": array}).capture())
    watch_copies(monkeypatch, copied.append)
    store.scan([Range((0,), array.nbytes // 2, 1)]).run(1)
    store.scan([Range((0,), 0, array.nbytes)]).run(1)
    assert sum(copied) == array.nbytes and len(copied) < 16 and max(copied) <= 8 << 20


@pytest.mark.parametrize("seed", range(12))
def test_copies_in_strips_keep_every_value_in_its_place(seed):
    rng = np.random.default_rng(seed)
    shape = [(5000, 3), (301, 257), (40, 1, 33, 21)][seed % 3]
    array = rng.integers(1 << 15, size=shape).astype(rng.choice(["i2", ">f4", "c16"]))
    array = array.transpose(rng.permutation(array.ndim))[:: rng.choice([1, -1]), ...]
    content = arrays.bytes_of(array)
    assert bytes(content) == array.tobytes()
    arrays.fill(blank := np.zeros_like(array), content)
    assert np.array_equal(blank, array)
