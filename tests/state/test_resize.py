"""`ndarray.resize` works on the arrays of a small state."""

import gc
import weakref

import numpy as np

import swarmfill
from swarmfill.state.tree import Tree
from tests.state.loading import begun
from tests.state.support import copy, root
from tests.worker.groups import group as group


def test_a_run_resizes_its_arrays_before_and_after_a_restore(group, tmp_path):
    def grow(array):
        array.resize(len(array) + 1, refcheck=False)
        array[-1] = len(array)

    state, seeded, step = {"w": np.zeros(1)}, {"seen": np.zeros(1)}, 0
    for name in "ab":
        terms = state, lambda _: grow(state["w"]), group.config(name)
        with swarmfill.found(*terms, seeded=seeded, step=step) as worker:
            for _ in range(2):
                grow(seeded["seen"])
                worker.commit(np.ones(4))
            path = worker.save(tmp_path / name)
        step = swarmfill.restore(state, path, seeded=seeded)
    assert state["w"].tolist() == seeded["seen"].tolist() == [0, 2, 3, 4, 5]


def test_an_array_that_is_back_at_its_old_size_is_read_where_it_now_lies():
    root(tree := begun(state := {"w": np.zeros(8)}))
    for size in (1 << 23, 8):
        state["w"].resize(size, refcheck=False)
    state["w"] += 1
    assert root(tree) == root(Tree({"w": np.ones(8)}))


def test_an_array_is_still_known_after_its_tree_has_gone_and_is_not_kept_alive():
    begun(state := {"w": (own := np.zeros(2))})
    gc.collect()
    own.flags.writeable = False
    copy(begun({"w": np.ones(2)}), Tree(state))
    assert own.tolist() == [1, 1]
    gone = weakref.ref(own)
    del own, state
    gc.collect()
    assert gone() is None
