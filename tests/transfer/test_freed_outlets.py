"""Freeing an outlet ends all of its threads, whatever they were about to wait for."""

import subprocess
import sys
from pathlib import Path

PROGRAM = """
import faulthandler, time
from tests.transfer.streams import Port, counters, ship, wait_until

with Port() as port:
    for turn in range(150):
        faulthandler.dump_traceback_later(30, exit=True)
        outlet, inlet = port.connect(8)
        outlet.steer(1 << 40, 64, 0.0)
        wait_until(lambda: counters(inlet).streams == 8)
        ship(outlet, bytes(1_000_000))
        time.sleep(turn % 10 * 1e-5)
        del outlet, inlet
"""


def test_an_outlet_that_is_freed_during_its_last_blocks_does_not_hang():
    """A stream lets go of the lock while it leaves the last blocks to faster ones. It is a race."""
    subprocess.run([sys.executable, "-c", PROGRAM], cwd=Path(__file__).parents[2], check=True)
