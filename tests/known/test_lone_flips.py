"""Flips that leave the same bytes as a program's own doing. Each test asserts what should be."""

import numpy as np
import pytest

from swarmfill.errors import NotReproducible
from swarmfill.lab.simulator.model import Host
from swarmfill.state import parity
from swarmfill.state.tree import Tree
from tests.lab.simulator.staging import flip_in_apply, group, keeps_its_first_state, take_steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a misbuilt standby.")
def test_a_flip_inside_the_only_members_own_apply_is_repaired_from_its_standby():
    world = group("a")
    world.join(Host("spare"), standby=True)
    take_steps(world, 8)
    flip_in_apply(world, "w0")
    world.timeline.run(10)
    assert world.live() and keeps_its_first_state(world)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It looks like an edit.")
@pytest.mark.parametrize(("length", "bits"), [(1, 1), (999, 3)], ids=["a count", "two bits"])
def test_any_flip_after_a_restore_founds_no_run(tmp_path, length, bits):
    parity.note_restored(Tree(state := {"values": np.arange(length)}))
    state["values"][0] ^= bits
    with pytest.raises(NotReproducible):
        parity.require_unflipped(Tree(state), tmp_path)
