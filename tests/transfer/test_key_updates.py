"""A stream that lasts gets new TLS keys."""

import contextlib
import socket

import numpy as np

from swarmfill import transfer
from swarmfill.net.authority import throwaway_run
from swarmfill.net.link import Service
from tests.transfer.proxy import Proxy

KEY_UPDATE_BYTES = 5 + 1 + 16  # The message, its inner type and the tag.


class Counter(Proxy):
    """It lets only one bulk stream through, and notes the lengths of the donor's records."""

    def __init__(self, target):
        self.records, self._streams = [], []
        super().__init__(target)

    def _pump(self, source, sink):
        if source.getpeername() != self._target:
            if source.recv(4, socket.MSG_PEEK) == Service.BULK.value:
                self._streams.append(source)
            if source not in self._streams[1:]:
                super()._pump(source, sink)
            return
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while len(head := stream.read(5)) == 5:
                self.records.append(size := int.from_bytes(head[3:]))
                sink.sendall(head + stream.read(size))


def test_a_long_stream_updates_its_key_and_delivers_every_byte(tmp_path):
    keys = throwaway_run(tmp_path, ["donor", "joiner"])
    state = {"w": np.random.default_rng(0).integers(1, 2**63, 9 << 20)}
    with transfer.Server(keys["donor"], "127.0.0.1:0") as server:
        server.publish(1, state)
        with contextlib.closing(Counter(server.address)) as proxy:
            transfer.pull(ours := {"w": np.zeros_like(state["w"])}, keys["joiner"], [proxy.address])
    assert (ours["w"] == state["w"]).all()
    assert KEY_UPDATE_BYTES in proxy.records[len(proxy.records) // 2 :]
