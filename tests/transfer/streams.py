"""The native streams by themselves, on the test's own loopback ports."""

import itertools
import os
import socket
import threading
import time
from array import array

from swarmfill import _native
from swarmfill.bulk.streams import Counters
from swarmfill.net.link import Service

STEP, SINK, VERSION = 5, 1, 1


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.0005)


def counters(inlet):
    return Counters(*inlet.counters())


def dial(end, listener, streams):
    end.dial("127.0.0.1", str(listener.getsockname()[1]), streams)


def accept(listener):
    sock, _ = listener.accept()
    sock.recv(len(Service.BULK), socket.MSG_WAITALL)
    return sock


def hashes_of(content):
    return _native.Scan([(_native.Memory([content]), 0, len(content))]).run(1)[0]


def ship(outlet, content, serial=0, *, sink=SINK, shard=0, version=VERSION, step=STEP, theirs=b""):
    outlet.ship(serial, (sink, shard, version, step), content, hashes_of(content), theirs)


class Port:
    def __init__(self):
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.number = self._listener.getsockname()[1]
        self._thread = threading.Thread(target=self._serve)
        self._thread.start()

    def connect(self, streams, sender_dials=False):
        key = os.urandom(_native.KEY_BYTES)
        outlet, inlet = _native.Outlet(key), _native.Inlet(key)
        dialer, host = (outlet, inlet) if sender_dials else (inlet, outlet)
        host.accept(streams)
        dial(dialer, self._listener, streams)
        outlet.steer(1 << 40, 4, 0.0)
        return outlet, inlet

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._listener.close()

    def _serve(self):
        while True:
            try:
                sock = accept(self._listener)
            except ConnectionError:
                continue
            except OSError:
                return
            _native.accept_stream(sock.detach())


class Target:
    """A sink of shards of these sizes, which lie end to end in zeroed buffers."""

    def __init__(self, *sizes, number=SINK, cuts=(), mirrors=(), widens=False):
        edges = [0, *sorted(cuts), sum(sizes)]
        self.buffers = [bytearray(stop - start) for start, stop in itertools.pairwise(edges)]
        memory, self.left = _native.Memory(self.buffers, writable=True), array("I", sizes)
        memory.mirror([(start, buffer, widens) for start, buffer in mirrors])
        starts = itertools.accumulate(sizes, initial=0)
        spans = [(memory, start, size) for start, size in zip(starts, sizes, strict=False)]
        self.sink = _native.Sink(number, spans, self.left)
        self.sink.expect(0, len(sizes), VERSION)

    @property
    def content(self):
        return b"".join(self.buffers)

    def is_full(self):
        return not any(self.left)


def expect(inlet, *sizes, number=SINK):
    inlet.expect((target := Target(*sizes, number=number)).sink, 1)
    return target


def carry(outlet, inlet, content):
    """What arrives when this is shipped."""
    target = expect(inlet, len(content))
    ship(outlet, content)
    wait_until(target.is_full)
    return target.content
