"""A donor says in its handshake how many streams it grants, and the rest cost no key exchange."""

import asyncio
import contextlib
import os
import select
import socket

import numpy as np
import pytest

from swarmfill import _native
from swarmfill.bulk.flow import FEW_STREAMS
from swarmfill.bulk.streams import MAX_STREAMS, Inflow
from swarmfill.net import tcp
from swarmfill.net.link import Service, connect
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.donor_link import DonorLink
from tests.transfer.streams import Port, carry, counters, wait_until

STATE = {"step": 1, "weights": np.arange(1 << 18, dtype=np.float32)}


def first_bytes(sock):
    """None while it is silent, and empty once it has been reset."""
    try:
        return sock.recv(4, socket.MSG_PEEK) if select.select([sock], [], [], 0)[0] else None
    except ConnectionResetError:
        return b""


@pytest.mark.parametrize("wanted", [2, 5, 12, "stop", "trim"])
def test_connections_ahead_are_silent_until_they_are_used_or_ended(wanted):
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        inflow, endpoint = Inflow(), listener.getsockname()
        stack.callback(inflow.stop)
        inflow.widen(endpoint, 2, ahead=10)
        socks = [stack.enter_context(listener.accept()[0]) for _ in range(12)]

        def said(what):
            return [first_bytes(each) for each in socks].count(what)

        wait_until(lambda: said(Service.BULK.value) == 2)
        assert said(None) == 10 and inflow.counters.threads == 2
        if isinstance(wanted, str):
            getattr(inflow, wanted)()
            wait_until(lambda: not said(None))
            return
        inflow.widen(endpoint, wanted)
        assert inflow.counters.threads >= wanted, "the first orders count on all of them"
        wait_until(lambda: not said(None))
        assert said(Service.BULK.value) <= wanted and said(b"") >= 12 - wanted
        # One whose thread was still connecting is dialled again, so up to two may be new.
        assert said(Service.BULK.value) >= wanted - 2


def test_a_connection_ahead_carries_blocks_like_any_other():
    key, content = os.urandom(_native.KEY_BYTES), os.urandom(1 << 20)
    outlet, inlet = _native.Outlet(key), _native.Inlet(key)
    outlet.accept(8)
    outlet.steer(1 << 40, 8, 0.0)
    with Port() as port:
        inlet.dial("127.0.0.1", str(port.number), 1, 7)
        inlet.dial("127.0.0.1", str(port.number), 7)
        wait_until(lambda: counters(inlet).streams == 8)
        assert carry(outlet, inlet, content) == content


@pytest.mark.parametrize(("others", "granted"), [(0, MAX_STREAMS), (3, FEW_STREAMS)])
def test_a_far_joiner_opens_only_what_the_handshake_grants(rig, monkeypatch, others, granted):
    (member,), credentials = rig.start(STATE), rig.credentials("j1")
    monkeypatch.setattr(tcp, "rtt_s", lambda sock: 0.08)
    dials = []

    def widen(self, endpoint, count, ahead=0):
        dials.append((count, ahead))
        return True

    monkeypatch.setattr(Inflow, "widen", widen)

    async def join():
        crowd = []
        for _ in range(others):
            crowd.append(await connect(member.address, Service.TRANSFER, credentials))
            crowd[-1].send(wire.Open(0, os.urandom(8), None, os.urandom(_native.KEY_BYTES)))
            await crowd[-1].receive(wire.ANSWERS)
        named = asyncio.Event()

        def on_news(is_routine=False):
            line.widen(MAX_STREAMS)
            if line.name:
                named.set()

        line = DonorLink(member.address, credentials, False, on_news, -1, single=True)
        await named.wait()
        for each in (line, *crowd):
            each.close()

    asyncio.run(join())
    assert dials == [(FEW_STREAMS, MAX_STREAMS - FEW_STREAMS), (granted, 0)]
