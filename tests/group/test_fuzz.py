"""Damaged copies of real messages may cost their sender its link, and must crash nobody."""

import contextlib
import random

import msgspec
import pytest

from swarmfill.errors import ProtocolError, SwarmfillError
from swarmfill.group.messages import Envelope, Heartbeat, Send
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.sidecar import Sidecar
from swarmfill.net import frames
from tests.group.damage import damaged
from tests.lab.simulator.staging import group

DECODER = msgspec.msgpack.Decoder(Envelope)


@pytest.mark.parametrize("seed", range(20))
def test_damaged_messages_crash_nobody(seed, monkeypatch):
    chance, deliver, tried = random.Random(seed), Sidecar.on_message, set()
    regions = chance.choice(("abb", "aabbc", "a" * 11))
    job = {"reduction": chance.choice(("mean", "gather"))} if seed < 12 else {"striped": True}
    world = group(regions, seed, **job)

    def deliver_with_damage(sidecar, sender, send):
        body = send.envelope.body
        if chance.random() < (0.02 if isinstance(body, Heartbeat) else 0.3):
            tried.add(type(body))
            raw = msgspec.msgpack.decode(msgspec.msgpack.encode(send.envelope))
            raw[-1] = damaged(raw[-1], chance)
            payload = chance.choice((send.payload,) * 5 + (b"", b"abc", bytes(8)))
            with contextlib.suppress(ProtocolError):
                envelope = frames.decode(DECODER, msgspec.msgpack.encode(raw))
                deliver(sidecar, sender, Send(send.address, envelope, payload))
        with contextlib.suppress(ProtocolError):
            deliver(sidecar, sender, send)

    # A well-formed lie can break a promise, since members are trusted. Only crashes count here.
    for judgement in ("polled", "told", "applied", "loaded", "joined", "left"):
        monkeypatch.setattr(world.checker, judgement, lambda *_: None)
    monkeypatch.setattr(Sidecar, "on_message", deliver_with_damage)
    world.fault("network", "damages messages")
    world.join(Host("w11"))
    world.timeline.run(2)
    world.kill("w0")
    world.join(Host("w12", "b"))
    world.timeline.run(3)
    for worker in world.live():
        with contextlib.suppress(SwarmfillError):
            worker.sidecar.node.recover(["w1"], worker.sidecar.now)
    world.timeline.run(0.5)
    assert len(tried) >= 5
