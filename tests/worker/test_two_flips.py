"""A bit flips in each of a pair within one step."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.state.parts import Parts
from swarmfill.state.tree import Tree
from swarmfill.transfer.division import divided
from swarmfill.worker.checking.spare import Spare


@pytest.mark.timeout(120)
def test_a_pair_with_a_small_state_puts_both_bits_back(tmp_path):
    keys = throwaway_run(tmp_path, ["a", "b"])
    states = [{"w": np.ones(1000, np.float32)} for _ in keys]

    def train(place, worker):
        flips, together = True, 0
        with worker:
            while together < 10:
                if flips and together == 5:
                    states[place]["w"].view(np.uint32)[place] ^= 1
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


def test_a_change_of_several_bits_is_left():
    spare, tree = Spare(), Tree(state := {"w": np.zeros(9, np.uint8)})
    spare.keep(tree)
    state["w"][4] = 3
    spare.undo_flip(tree)
    assert state["w"][4] == 3


def test_small_parts_that_only_the_library_writes_have_a_root_each():
    tensors = Tree({name: np.ones(9) for name in "abcd"}).capture().describe().tensors
    parts = Parts({name: name for name in "abcd"}, apart="ab")
    found = [each.parts for each in divided(tensors, parts).part_groups]
    assert found == [(), ("a",), ("b",), ("c", "d")]
