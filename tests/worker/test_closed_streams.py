"""Some launchers start a job with its standard streams closed."""

import subprocess
import sys

import pytest

from swarmfill.net.authority import throwaway_run

JOB = """
import sys, numpy, swarmfill
config = swarmfill.Config(credentials=sys.argv[1], listen="127.0.0.1:0")
with swarmfill.found({}, id, config) as worker:
    assert worker.commit(numpy.ones(3)).used
"""


@pytest.mark.parametrize("closed", ["<&-", ">&-", "<&- >&- 2>&-"])
def test_a_worker_trains_with_its_standard_streams_closed(tmp_path, closed):
    keys = throwaway_run(tmp_path, ["a"])["a"]
    words = ["sh", "-c", f'exec "$@" {closed}', "sh", sys.executable, "-c", JOB, keys]
    done = subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)
    assert done.returncode == 0, done.stderr
