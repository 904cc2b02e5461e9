"""A bit flips in each of a pair within one step."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.state.parts import Parts
from swarmfill.state.tree import Tree
from swarmfill.transfer.division import divided, root_of
from swarmfill.worker.checking.blocks import blocks_of, undo_flip


@pytest.mark.timeout(120)
@pytest.mark.parametrize("count", [1000, 3_000_000])
def test_a_pair_puts_both_bits_back(tmp_path, count):
    keys = throwaway_run(tmp_path, ["a", "b"])
    states = [{"w": np.ones(count, np.float32)} for _ in keys]

    def train(place, worker):
        flips, together = True, 0
        with worker:
            while together < 10:
                if flips and together == 5:
                    states[place]["w"].view(np.uint32)[-place] ^= 1
                    flips = False
                together += len(worker.commit(np.ones(4)).contributors) == 2

    def enter(how, place, neighbors):
        config = swarmfill.Config(
            credentials=keys["ab"[place]], listen="127.0.0.1:0", neighbors=neighbors
        )
        return how(states[place], lambda _: None, config)

    founder = enter(swarmfill.found, 0, [])
    with ThreadPoolExecutor(2) as threads:
        [*threads.map(train, range(2), (founder, enter(swarmfill.join, 1, [founder.address])))]
    assert all((state["w"] == 1).all() for state in states)


@pytest.mark.parametrize("changes", [{4: 3}, {4: 1, 70_000: 1}])
def test_a_change_of_several_bits_is_left(changes):
    tree = Tree(state := {"w": np.zeros(70_001, np.uint8)})
    sealed = blocks_of(tree.capture())
    state["w"][[*changes]] = [*changes.values()]
    undo_flip(tree, sealed)
    assert {at: state["w"][at] for at in changes} == changes


@pytest.mark.parametrize("flipped", ["plain", "transposed", "locked"])
def test_the_bit_is_found_in_any_kind_of_array(flipped):
    arrays = np.random.default_rng(0).integers(0, 99, (3, 90, 100))
    state = {
        "plain": arrays[0].copy(),
        "transposed": arrays[1].copy().T,
        "locked": arrays[2].copy(),
    }
    state["locked"].flags.writeable, tree = False, Tree(state)
    sealed = blocks_of(tree.capture())
    state["locked"].flags.writeable = True
    state[flipped][5, 7] ^= 4
    state["locked"].flags.writeable = False
    undo_flip(tree, sealed)
    assert root_of(tree.capture()) == sealed.root


def test_small_parts_that_only_the_library_writes_have_a_root_each():
    tensors = Tree({name: np.ones(9) for name in "abcd"}).capture().describe().tensors
    parts = Parts({name: name for name in "abcd"}, apart="ab")
    found = [each.parts for each in divided(tensors, parts).part_groups]
    assert found == [(), ("a",), ("b",), ("c", "d")]
