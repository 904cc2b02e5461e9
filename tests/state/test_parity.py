"""A bit that flips between a restore and a founding is told from the program's changes."""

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
    parity.note_restored(Tree(state).capture())
    yield state
    parity.note_restored(Tree({}).capture())


@pytest.mark.parametrize("seed", range(12))
def test_one_flipped_bit_is_named(state, seed):
    draw, memory = random.Random(seed), state["w"].view(np.uint8)
    byte = [0, len(memory) - 1][seed] if seed < 2 else draw.randrange(len(memory))
    memory[byte] ^= 1 << draw.randrange(8)
    with pytest.raises(NotReproducible, match=f"'w', in byte {byte:,},"):
        parity.require_unflipped(Tree(state).capture())


def test_a_programs_changes_pass_and_hide_no_flip_elsewhere(state):
    state["t"] *= 0.5  # The same bit of an odd number of values.
    state["rate"] *= 0.5
    state["mask"][7], state["w"][:10], state["new"] = True, 0, np.ones(999)
    state["w"].view(np.uint8)[-9] ^= 4
    with pytest.raises(NotReproducible, match="'w'"):
        parity.require_unflipped(Tree(state).capture())
    state["w"].view(np.uint8)[-9] ^= 4
    parity.require_unflipped(Tree(state).capture())
