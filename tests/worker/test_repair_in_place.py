"""A repair mends the objects that the program holds, and leaves its seeded state alone."""

import functools

import numpy as np
import pytest

import swarmfill
from tests.worker.flipping import run as run


@pytest.mark.parametrize("parts", [None, {"w": "w"}])
def test_a_repaired_member_keeps_its_seeded_state(run, parts):
    seeded = {name: {"seed": 0, "counts": np.zeros(2)} for name in "abc"}
    for name, own in seeded.items():
        enter = swarmfill.join if run.peers else swarmfill.found
        run.start(name, functools.partial(enter, seeded=own, parts=parts))
        own["seed"] = own["counts"][:] = ord(name)
    run.wait(lambda: sum(len(each.contributors) == 3 for each in run.commits["c"]) > 3)
    run.flip_and_heal("b")
    assert (seeded["b"]["seed"], *seeded["b"]["counts"]) == (ord("b"),) * 3
