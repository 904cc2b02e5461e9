"""A relay on loopback that spoils or slows what passes."""

import contextlib
import itertools
import socket
import threading
import time

from swarmfill.net import address as addresses


class Proxy:
    """Stands before a donor, and does something to the first few bulk streams once they flow.

    All streams together keep to the `rate`. So many of the first connections are `swallowed`.
    """

    def __init__(self, target, spoil=lambda data: data, rate=None, swallowed=0):
        self.rate, self._link, self._swallowed = rate, threading.Lock(), swallowed
        self._target, self._spoil, self._spoiled = addresses.parse(target), spoil, itertools.count()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError), contextlib.ExitStack() as lost:
            for _ in range(self._swallowed):
                lost.enter_context(self._listener.accept()[0])
            while True:
                near, far = self._listener.accept()[0], socket.create_connection(self._target)
                for pair in ((near, far), (far, near)):
                    threading.Thread(target=self._pump, args=pair, daemon=True).start()

    def _pump(self, source, sink):
        passed, spoiled = 0, False
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                passed += len(data)
                if passed > 200_000 and not spoiled:
                    spoiled = True
                    data = self._spoil(data) if next(self._spoiled) < 2 else data
                if data is None:
                    break
                if self.rate and len(data) > 4096:
                    with self._link:
                        time.sleep(len(data) / self.rate)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
