"""What one edge's streams say of their progress."""

import types

from swarmfill.bulk.streams import Counters
from swarmfill.group.io.step_streams import Inbound


def test_a_block_that_was_cut_short_is_no_progress_at_each_new_dial():
    inbound, counts = Inbound("127.0.0.1:1", bytes(48)), set()
    cut_short = Counters(read_bytes=104_093, wire_bytes=69_632, stored_bytes=69_632)
    for threads in 1, 0, 1, 0:
        inbound._inlet = types.SimpleNamespace(
            counters=lambda n=threads: cut_short._replace(threads=n)
        )
        counts.add(inbound.received_bytes)
    assert len(counts) == 1
