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
PULLER = """
from swarmfill.transfer.background import Background
Background("swarmfill-puller").close()
"""
LOGGED = f"""
import subprocess
log, started, start = open("/dev/null", "w"), [], subprocess.Popen
subprocess.Popen = lambda *given, **named: started.append(start(*given, **named)) or started[-1]
{JOB}
assert [each.wait(60) for each in started] == [0]
"""


def assert_succeeds(closed, program, *arguments):
    words = ["sh", "-c", f'exec "$@" {closed}', "sh", sys.executable, "-c", program, *arguments]
    done = subprocess.run(words, capture_output=True, text=True, timeout=100, check=False)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("closed", ["<&-", ">&-", "<&- >&- 2>&-"])
def test_a_worker_trains_with_its_standard_streams_closed(tmp_path, closed):
    assert_succeeds(closed, JOB, throwaway_run(tmp_path, ["a"])["a"])


@pytest.mark.parametrize("closed", ["<&-", ">&-", "2>&-", "<&- >&- 2>&-"])
def test_the_loop_of_a_pull_ends_without_aborting_the_process(closed):
    assert_succeeds(closed, PULLER)


def test_the_sidecar_ends_well_if_a_log_has_taken_the_number_of_standard_error(tmp_path):
    assert_succeeds("2>&-", LOGGED, throwaway_run(tmp_path, ["a"])["a"])
