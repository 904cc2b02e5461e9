"""The yardstick for a join: plain TCP from the same donors, from cold, into fresh memory.

Every stream sends without pause until the receiver has enough bytes in all, so the work is divided
perfectly. Nothing is encrypted or hashed, and nobody trains.
"""

import contextlib
import itertools
import mmap
import os
import socket
import sys
import threading
import time

from benchmarks.real.memory import held
from benchmarks.real.site import Site
from swarmfill.net import address as addresses

PIECE_BYTES = 2 << 20
COOLING_S = 10
"""A host that takes free memory back has done so by then."""
PROGRAM = [sys.executable, "-m", "benchmarks.real.plain_tcp"]


def best_time_s(site: Site, size: int, cold: bool) -> float:
    """The best of several numbers of streams, which grow with each donor's round trip."""
    for donor in site.donors:
        site.start(donor, [*PROGRAM, "send", site.address(donor)]).stdout.readline()
    times_s = []
    for least, per_ms in (4, 0.5), (4, 1), (4, 2), (16, 1):
        streams = [
            site.address(donor)
            for donor in site.donors
            for _ in range(max(least, int(per_ms * site.rtt_ms(donor))))
        ]
        if cold:
            time.sleep(COOLING_S)
        else:
            with held(size):
                pass
        receiver = site.start(site.joiner, [*PROGRAM, "receive", str(size), *streams])
        times_s.append(float(receiver.communicate()[0]))
        time.sleep(0.3)  # The links' queues drain.
    return min(times_s)


def send(address: str) -> None:
    payload = os.urandom(8 * PIECE_BYTES)

    def pour(stream: socket.socket) -> None:
        with stream, contextlib.suppress(OSError):
            while True:
                stream.sendall(payload)

    with socket.create_server(addresses.parse(address), backlog=1024) as listener:
        print("listening", flush=True)
        while True:
            threading.Thread(target=pour, args=listener.accept()[:1], daemon=True).start()


def receive(size: str, *streams: str) -> None:
    wanted = max(1, int(size) // PIECE_BYTES)
    memory = mmap.mmap(-1, (wanted + len(streams)) * PIECE_BYTES, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    offsets, landed = itertools.count(0, PIECE_BYTES), itertools.count(1)
    done = threading.Event()

    def drain(address: str) -> None:
        stream = socket.create_connection(addresses.parse(address))
        for offset in offsets:
            count = stream.recv_into(memoryview(memory)[offset:], PIECE_BYTES, socket.MSG_WAITALL)
            if count < PIECE_BYTES:
                os.abort()  # The sender has died, so no time would be true.
            if next(landed) >= wanted:
                done.set()
                return

    began_s = time.monotonic()
    for address in streams:
        threading.Thread(target=drain, args=[address], daemon=True).start()
    done.wait()
    print(time.monotonic() - began_s, flush=True)
    os._exit(0)


if __name__ == "__main__":
    {"send": send, "receive": receive}[sys.argv[1]](*sys.argv[2:])
