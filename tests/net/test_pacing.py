"""The limit of a link that was accepted with a large first window."""

import asyncio
import socket

import pytest

from swarmfill.net import listener, tcp
from swarmfill.net.link import Service, connect
from swarmfill.net.pacing import Limit, SocketPacer
from tests.net.keys import TEXT, keys  # noqa: F401

RTT_S, TICK_S = 0.08, 0.01


def carry(limit, link_rate, seconds, others_queue_s=0.0):
    """A sender that always has more, and hears of a tick one round trip later. Gives the queues."""
    flight, queue_bytes, queues_s = [(0.0, RTT_S)] * round(RTT_S / TICK_S), 0.0, []
    for tick in range(round(seconds / TICK_S)):
        waiting_bytes = queue_bytes + limit.bytes_per_s * TICK_S
        sent_bytes = min(waiting_bytes, link_rate * TICK_S)
        queue_bytes = min(waiting_bytes - sent_bytes, 10 * link_rate * RTT_S)
        queues_s.append(queue_bytes / link_rate)
        flight.append((sent_bytes / TICK_S, RTT_S + queues_s[-1] + others_queue_s))
        limit.observe(tick * TICK_S, *flight.pop(0), drained=False)
    return queues_s


@pytest.mark.parametrize("others_queue_s", [0.0, 0.05])
def test_it_finds_a_fast_links_rate_sooner_than_slow_start(others_queue_s):
    limit = Limit(RTT_S)
    carry(limit, 1e9, 12 * RTT_S, others_queue_s)  # Slow start needs 13 round trips.
    assert limit.bytes_per_s > 2e9


@pytest.mark.parametrize("link_rate", [2.5e6, 12.5e6])
def test_it_settles_just_above_a_slow_links_rate(link_rate):
    limit = Limit(RTT_S)
    carry(limit, link_rate, 12 * RTT_S)
    assert link_rate < limit.bytes_per_s < 1.2 * link_rate


@pytest.mark.parametrize(("rtt_s", "rises"), [(RTT_S, True), (1.5 * RTT_S, False)])
def test_a_short_payload_raises_it_only_if_it_met_no_queue(rtt_s, rises):
    limit = Limit(RTT_S)
    first = limit.bytes_per_s
    limit.observe(0.0, 1e5, rtt_s, drained=False)
    limit.observe(0.01, 1e5, RTT_S, drained=True)
    assert (limit.bytes_per_s > first) == rises


@pytest.mark.parametrize(("rtt_s", "rises"), [(0.08, True), (0.001, False)])
def test_a_far_joiners_link_starts_faster_and_a_near_ones_no_slower(monkeypatch, rtt_s, rises):
    paces = []
    monkeypatch.setattr(tcp, "least_rtt_s", lambda _: rtt_s)
    monkeypatch.setattr(tcp, "pace", lambda _, bytes_per_s: paces.append(bytes_per_s))
    with socket.socket() as sock:
        SocketPacer(sock, lambda: 0).hasten()
    assert paces[-1] * rtt_s > 512 << 10 if rises else paces[-1] == paces[0]


def test_an_accepted_link_follows_the_kernels_readings_and_needs_no_padding(keys, monkeypatch):  # noqa: F811
    monkeypatch.setattr(tcp, "window_segments", lambda _: 3000)
    monkeypatch.setattr(tcp, "least_rtt_s", lambda _: 0.008)
    monkeypatch.setattr(tcp, "delivery_rate", lambda _: 5e8)

    def pace(link):
        return int.from_bytes(link.socket.getsockopt(socket.SOL_SOCKET, 47, 8), "little")

    async def main():
        accepted = asyncio.Queue()

        async def hold(link):
            accepted.put_nowait(link)
            await link.receive(TEXT)

        port = listener.Listener("127.0.0.1:0", keys["a"])
        port.handle(Service.STATUS, hold)
        port.start()
        dialed = await connect(f"127.0.0.1:{port.port}", Service.STATUS, keys["b"])
        link = await accepted.get()
        assert pace(link) < 20e6
        assert link.window_bytes <= 32 << 10
        monkeypatch.setattr(tcp, "unacknowledged_bytes", lambda _: 1)
        monkeypatch.setattr("swarmfill.net.channel.Channel.pad", lambda _: pytest.fail("padded"))
        link.pad()
        link.send("large", bytes(1 << 20))
        await dialed.receive(TEXT)
        await asyncio.sleep(0.01)
        assert pace(link) >= 5e8
        dialed.close()
        port.close()

    asyncio.run(main())
