"""A repair close to `ulimit -v` does not abort its worker."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.worker.rolling import group  # noqa: F401

PROGRAM = """
import mmap, resource, sys, time
import swarmfill
from swarmfill.worker import effects
from swarmfill import headroom
from tests.worker.rolling import Trainer

swarmfill.shortage.PATIENCE_S = 1.0  # The limit is never lifted.
keys, neighbor, spare_bytes = sys.argv[1:]
headroom.is_in_memory = lambda _: True
trainer = Trainer(seed=9)
config = swarmfill.Config(credentials=keys, listen="127.0.0.1:0", neighbors=[neighbor])
with swarmfill.standby(trainer.state, trainer.apply, config) as standby:
    def repair():
        yield effects.Keep()
        yield effects.Pull(standby._engine.life.run, (), 0)
        yield effects.Revert()

    # A new standby maps its pool in the background, which takes about 118 MiB of addresses.
    layouts = standby._engine._arrays.reader._layouts
    while not (layouts.latest and layouts.latest.pool.pages._ready_bytes):
        time.sleep(0.01)
    used = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
    resource.setrlimit(resource.RLIMIT_AS, (used + int(spare_bytes),) * 2)
    try:
        standby._engine.run(repair())
    except swarmfill.JoinRefused as error:
        assert "no room for a copy" in str(error) and not error.state_changed
        assert int(spare_bytes) < 100 << 20
    except swarmfill.WorkerClosed as error:
        assert "Nothing was overwritten" in str(error) and int(spare_bytes) < 100 << 20
"""


def test_a_repair_near_the_address_limit_succeeds_or_is_refused(group):  # noqa: F811
    group.budget_bytes = None
    group.start("a")
    for name, spare_mib in zip("xyzb", (30, 32, 44, 120), strict=True):
        given = group.keys[name], group.workers["a"].address, spare_mib << 20
        line = [sys.executable, "-c", PROGRAM, *map(str, given)]
        subprocess.run(line, check=True, timeout=60, cwd=Path(__file__).parents[2])


THREADS = """
import mmap, resource, sys, threading
from swarmfill import headroom, shortage

def start_threads(count):
    for _ in range(count):
        shortage.start(threading.Thread(target=threading.Event().wait, daemon=True))

shortage.PATIENCE_S = 0.0
threading.stack_size(1 << 20)
start_threads(int(sys.argv[1]))
used = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
resource.setrlimit(resource.RLIMIT_AS, (used + (250 << 20),) * 2)
start_threads(6)
assert headroom.free_memory_bytes() > 200 << 20, headroom.free_memory_bytes() >> 20
"""


@pytest.mark.parametrize("earlier_threads", [0, 10])
def test_new_threads_leave_the_last_addresses_to_the_repair(earlier_threads):
    """glibc would reserve 64 MiB for each. After eight arenas it would accept no new limit."""
    subprocess.run([sys.executable, "-c", THREADS, str(earlier_threads)], check=True)
