"""A sidecar ends after its trainer, whatever it was waiting for."""

import subprocess
import sys

PRELUDE = """
import threading
from swarmfill import shortage
from swarmfill.worker.sidecar import patience

def no_memory():
    raise MemoryError
"""


def run_as_an_orphan(program, orphan_s):
    start = f"patience.ORPHAN_S = {orphan_s}; patience.install(600.0, trainer_pid=-1)"
    line = [sys.executable, "-c", "\n".join([PRELUDE, start, program])]
    return subprocess.run(line, capture_output=True, timeout=60, check=False).returncode


def test_no_thread_waits_out_a_shortage_once_the_trainer_is_gone():
    """Such a thread may hold the lock of a module that the event loop has to import."""
    program = "threading.Thread(target=shortage.patiently, args=[no_memory]).start()"
    assert run_as_an_orphan(program, orphan_s=600) == 0


def test_it_ends_even_if_its_event_loop_is_stuck():
    assert run_as_an_orphan("threading.Event().wait()", orphan_s=0.1) == 1
