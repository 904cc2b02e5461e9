"""What keeps a step's payloads out of a queue that blocks have filled."""

import asyncio
import math
import random
import socket

import pytest

from swarmfill.group.io.pinging import Pinger, Pong
from swarmfill.group.io.spacing import Spacer
from swarmfill.group.messages import Send
from swarmfill.net import tcp


def sound(pinger, now, out_s, back_s, skew_s):
    assert pinger.ask(now)
    pinger.answered(Pong(now + out_s + skew_s), now + out_s + back_s)
    return pinger.queue_s(now + out_s + back_s)


@pytest.mark.parametrize("seed", range(5))
def test_only_the_queue_on_the_way_out_counts_whatever_the_clocks_say(seed):
    dice, pinger = random.Random(seed), Pinger()
    skew_s = dice.uniform(0, 1e6)
    assert pinger.queue_s(0) == math.inf
    sound(pinger, 0, 0.01, 0.01, skew_s)
    for tick in range(1, 50):
        out_s, back_s = dice.uniform(0, 0.04), dice.uniform(0, 0.04)
        found_s = sound(pinger, tick / 5, 0.01 + out_s, 0.01 + back_s, skew_s)
        assert found_s == pytest.approx(out_s, abs=1e-6)


def test_a_clock_that_drifts_is_no_queue():
    pinger = Pinger()
    assert max(sound(pinger, now, 0.01, 0.01, now * 1e-4) for now in range(600)) < 1e-6


def test_pings_neither_follow_a_payload_nor_pile_up():
    pinger = Pinger()
    sound(pinger, 0, 0.01, 0.01, 0)
    assert not pinger.ask(0.01, busy=True)
    assert sum(pinger.ask(tick / 20) for tick in range(1, 100)) < 10
    assert pinger.queue_s(5) == math.inf


def test_a_payload_that_waits_its_turn_holds_up_only_its_own_link():
    async def main():
        sent = []
        spacer = Spacer(lambda message: sent.append((message.address, message.payload)))
        for address, payload, wait_s in (("a", b"1", 1e6), ("b", b"2", 0), ("a", b"3", 0)):
            spacer.send(Send(address, None, payload), wait_s)
        assert sent == [("b", b"2")]
        async with asyncio.timeout(30):
            while len(sent) < 3:
                await asyncio.sleep(0.01)
        assert sent[1:] == [("a", b"1"), ("a", b"3")]

    asyncio.run(main())


def test_a_restart_leaves_the_algorithm_that_it_found():
    with socket.socket() as sock:
        tcp.tune(sock)
        before = tcp.congestion_control(sock)
        tcp.restart_bbr(sock)
        assert tcp.congestion_control(sock) == before
