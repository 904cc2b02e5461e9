"""Sample states, and a donor that serves one for a checkpoint."""

import numpy as np
import pytest

import swarmfill
from swarmfill import checkpoint
from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from swarmfill.transfer import Server


def sample(scale):
    """Odd sizes, so that a careless layout would misalign the wider types."""
    state = {
        "bytes": np.arange(3, dtype=np.uint8) * scale,
        "layers": [np.arange(6.0).reshape(2, 3).T * scale, np.full(5, scale, np.float16)],
        "scalar": np.array(7 * scale, np.int32),
        "empty": np.zeros((0, 4), np.float32),
        "swapped": np.full(2, scale, ">f4"),
        "when": np.full(1, scale, "datetime64[s]"),
        "__metadata__": np.full(1, bool(scale)),
        "schedule": {1: (0.5 * scale, "warm" * scale)},
    }
    return state, {"running": np.full(2, scale, np.float32)}


def contents(state, seeded=None):
    capture = Tree(state, seeded).capture()
    return capture.describe(), [bytes(buffer) for buffer in capture.buffers()]


class Donor:
    def __init__(self, folder):
        keys = throwaway_run(folder / "keys", ["donor", "operator"])
        self.server = Server(keys["donor"], "127.0.0.1:0")
        self.config = swarmfill.Config(
            credentials=keys["operator"], neighbors=[self.server.address]
        )
        self.path = folder / "out/step.safetensors"
        self.path.parent.mkdir()

    def pull(self, step, state, seeded=None, **options):
        self.server.withdraw()
        self.server.publish(step, Tree(state, seeded))
        return checkpoint.pull(self.config, self.path, **options)

    def assert_holds(self, step, state):
        blank = {"w": np.zeros_like(state["w"])}
        assert swarmfill.restore(blank, self.path) == step
        assert contents(blank) == contents(state)
        earlier = self.path.parent.glob("*-earlier.safetensors")
        assert set(self.path.parent.iterdir()) == {self.path, *earlier}


@pytest.fixture
def donor(tmp_path):
    donor = Donor(tmp_path)
    with donor.server:
        yield donor


def noise(megabytes):
    return {"w": np.random.default_rng(megabytes).integers(1, 2**63, megabytes << 17)}
