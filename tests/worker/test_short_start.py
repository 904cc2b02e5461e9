"""A worker that starts during a shortage of descriptors waits for its end. The limit is real."""

import subprocess
import sys

import numpy as np
import pytest

import swarmfill
from swarmfill.net.authority import throwaway_run

PROGRAM = """
import logging, resource, sys
import numpy as np
from swarmfill import Config, standby

class Lift(logging.Handler):
    def emit(self, record):
        resource.setrlimit(resource.RLIMIT_NOFILE, usual)
        print("waited")

keys, neighbor, limit = sys.argv[1:]
usual, state = resource.getrlimit(resource.RLIMIT_NOFILE), {"w": np.zeros(8)}
config = Config(credentials=keys, listen="127.0.0.1:0", neighbors=[neighbor])
logging.getLogger("swarmfill.shortage").addHandler(Lift())
resource.setrlimit(resource.RLIMIT_NOFILE, (int(limit), usual[1]))
with standby(state, id, config):
    print(state["w"].sum())
"""


@pytest.mark.parametrize("limit", [3, 7, 15, 19])
def test_a_join_waits_for_descriptors(tmp_path, limit):
    """These limits meet the credentials, the sidecar's pipes, its process and the event loop."""
    keys = throwaway_run(tmp_path, ["a", "b"])
    config = swarmfill.Config(credentials=keys["a"], listen="127.0.0.1:0")
    with swarmfill.found({"w": np.ones(8)}, id, config) as founder:
        line = [sys.executable, "-B", "-c", PROGRAM, keys["b"], founder.address, str(limit)]
        said = subprocess.run(line, stdout=subprocess.PIPE, text=True, timeout=90, check=True)
    assert said.stdout.split() == ["waited", "8.0"]
