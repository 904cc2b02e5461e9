"""A bit that flips between a restore and a founding is told from the program's changes."""

import copy
import random

import numpy as np
import pytest

from swarmfill.errors import NotReproducible
from swarmfill.state import parity
from swarmfill.state.tree import Tree


@pytest.fixture
def state():
    values = np.random.default_rng(0).random(1_100_003, np.float32)
    state = {"w": values, "t": np.ones((99, 3)).T, "rate": np.ones(1), "mask": np.zeros(999, bool)}
    state |= {"table": np.arange(999), "count": np.array(6), "scale": np.array(0.3, np.float32)}
    parity.note_restored(Tree(state))
    return state


@pytest.mark.parametrize("seed", range(12))
def test_one_flipped_bit_is_named(state, seed):
    draw, memory = random.Random(seed), state["w"].view(np.uint32)
    at = [0, len(memory) - 1][seed] if seed < 2 else draw.randrange(len(memory))
    memory[at] ^= 1 << (bit := draw.choice([0, 7, 10, 27, 28, 29, 30]))
    with pytest.raises(NotReproducible, match=f"'w', in byte {4 * at + bit // 8:,},"):
        parity.require_unflipped(Tree(state))


@pytest.mark.parametrize("value", [0.5, 0.25, -1, 1.5, np.inf])
def test_a_slight_change_of_one_bit_passes_only_if_it_comes_again(state, tmp_path, value):
    def found_after_restore(place):
        state["t"][:] = 1
        parity.note_restored(Tree(state))
        state["t"][1, place] = value
        parity.require_unflipped(Tree(state), tmp_path)

    for place in (7, 8):
        with pytest.raises(NotReproducible, match="one bit of 't'"):
            found_after_restore(place)
    with pytest.raises(NotReproducible, match="one bit of 't'"):
        parity.require_unflipped(Tree(state), tmp_path)  # With no restore, nothing has repeated.
    found_after_restore(7)


@pytest.mark.parametrize(
    ("name", "byte", "bit"), [("table", 80, 0), ("table", 87, 6), ("mask", 7, 0), ("scale", 3, 6)]
)
def test_so_does_one_in_integers_a_mask_or_a_small_array(state, tmp_path, name, byte, bit):
    memory = state[name].reshape(-1).view(np.uint8)
    memory[byte] ^= 1 << bit
    with pytest.raises(NotReproducible, match=f"one bit of '{name}', in byte {byte},"):
        parity.require_unflipped(Tree(state), tmp_path)
    memory[byte] ^= 1 << bit
    parity.note_restored(Tree(state))
    memory[byte] ^= 1 << bit
    parity.require_unflipped(Tree(state), tmp_path)


def test_another_state_is_not_compared_with_the_restored_one(state):
    (other := copy.deepcopy(state))["w"].view(np.uint32)[5] ^= 1 << 30
    parity.require_unflipped(Tree(other))


def test_a_programs_changes_pass_and_hide_no_flip_elsewhere(state):
    state["t"] *= 0.5  # The same bit of an odd number of values.
    state["rate"] *= 0.5
    state["count"] += 1
    state["mask"][7:9], state["w"][:10], state["new"] = True, 0, np.ones(999)
    state["w"].view(np.uint8)[-9] ^= 64
    with pytest.raises(NotReproducible, match="'w'"):
        parity.require_unflipped(Tree(state))
    state["w"].view(np.uint8)[-9] ^= 64
    parity.require_unflipped(Tree(state))
