"""A copy that differs from the logged roots replaces no checkpoint."""

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run
from swarmfill.net.credentials import Credentials
from swarmfill.state.tree import Tree
from swarmfill.worker.saving.custody import Copy
from swarmfill.worker.saving.saver import Saver

OPEN = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/disputed-standby-saves-over-the-checkpoint.md",
)


@pytest.mark.parametrize("disputes", [pytest.param(True, marks=OPEN), False])
def test_only_a_disputed_copy_goes_beside_the_checkpoint(tmp_path, disputes):
    path, held = tmp_path / "saved.safetensors", Copy(b"r" * 16, 1)
    keys = throwaway_run(tmp_path / "keys", "a")
    saver = Saver(Credentials.load(keys["a"]), "step", lambda: held.run, lambda: held)
    saver.publish(1, Tree({"w": np.zeros(4)}).capture())
    saver.save(path)
    held = held._replace(step=2, disputes=disputes)
    saver.publish(2, Tree({"w": np.ones(4)}).capture())
    assert swarmfill.restore({"w": np.zeros(4)}, saver.save(path)) == 2
    assert swarmfill.restore({"w": np.zeros(4)}, path) == (1 if disputes else 2)
