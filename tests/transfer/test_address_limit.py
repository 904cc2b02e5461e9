"""A donor under `ulimit -v` serves from the pool that it has addresses for."""

import subprocess
import sys

PROGRAM = """
import mmap, resource, socket
from swarmfill.state.layout import Tensor
from swarmfill.state.parts import Parts
from swarmfill.transfer.serve import shared
from swarmfill.transfer.serve.step_reader import Layout

names = [f"p{number}" for number in range(40)]
tensors = tuple(Tensor(name, "uint8", (100 << 20,), 100 << 20) for name in names)
used = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
resource.setrlimit(resource.RLIMIT_AS, (used + (3 << 30),) * 2)
shared.Pages.resize = lambda *_: None
reader, donor = socket.socketpair(type=socket.SOCK_SEQPACKET)
Layout(reader, tensors, False, Parts({name: name for name in names}), None)
made, _ = shared.receive(donor)
assert 4000 << 20 <= 12 * made.usual * made.slot_bytes and made.usual < made.most
"""


def test_a_pool_has_no_more_addresses_than_the_limit_leaves():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True, timeout=60)
