"""A reset may reach only the sender of a stream. The receiver never writes, so it sees nothing."""

import contextlib
import socket
import threading

from msgspec.structs import replace

from swarmfill import _native
from swarmfill.group.io import step_streams
from swarmfill.group.leader.lookahead import Lookahead
from swarmfill.net import address as addresses
from tests.group.striped import deposit_ahead, play


class Middlebox(contextlib.ExitStack):
    """Passes connections on, until it ends them at the dialled side alone."""

    def __init__(self):
        super().__init__()
        self._dialled = []

    def way_to(self, address):
        """For one connection."""
        listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        threading.Thread(target=self._serve, args=(listener, address), daemon=True).start()
        self.callback(_hang_up, listener)
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def reset(self):
        for each in self._dialled:
            _hang_up(each)

    def _serve(self, listener, address):
        with contextlib.suppress(OSError):
            near = self.enter_context(listener.accept()[0])
            self._dialled.append(far := socket.create_connection(addresses.parse(address)))
            self.callback(_hang_up, near)
            with far:
                threading.Thread(target=_pass, args=(near, far), daemon=True).start()
                _pass(far, near)


def _pass(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)


def _hang_up(sock):
    with contextlib.suppress(OSError):
        sock.shutdown(socket.SHUT_RDWR)


def test_senders_replace_the_streams_that_a_member_behind_nat_counts_on(tmp_path, monkeypatch):
    dial, placed = step_streams._dial, Lookahead.placed

    async def story(group, workers):
        own, passed = workers[4].service._exchanger, set()

        def through_middlebox(end, address, count):
            if any(each._inlet is end for each in own._inbound.values()):
                passed.add(end)
                dial(end, middlebox.way_to(address), 1)
            elif not (isinstance(end, _native.Outlet) and address == workers[4].address):
                dial(end, address, count)

        def flowing():
            inbound = own._inbound.items()
            return {n: e.key for n, e in inbound if e._inlet in passed and e.received_bytes}

        monkeypatch.setattr(step_streams, "_dial", through_middlebox)
        for worker in workers:
            deposit_ahead(worker, lambda _, number=worker.number: number, 1)
            worker.service._exchanger._outbound.pop(own._me, None)
        await group.until(flowing)
        await group.train(workers)
        dead = flowing()
        middlebox.reset()
        await group.until(lambda: any(dead.get(n, key) != key for n, key in flowing().items()))

    def without_remedy(lookahead, plan, thin):
        """A member that only trails is no holdout, and so gets none."""
        return placed(lookahead, replace(plan, renewed=b"", fresh=False), thin)

    monkeypatch.setattr(Lookahead, "placed", without_remedy)
    with Middlebox() as middlebox:
        play(tmp_path, story)
