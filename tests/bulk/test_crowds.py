"""What a joiner and a donor spend when many join at once."""

import asyncio
import random
import time

import pytest

from swarmfill.bulk import blocks, streams
from swarmfill.bulk.flow import Flow, Intake, Reading
from swarmfill.bulk.rates import RateMeter
from swarmfill.bulk.streams import granted_streams
from swarmfill.transfer.serve import donor
from swarmfill.transfer.ticks import Coalesced


@pytest.mark.parametrize("tuned", [False, True])
@pytest.mark.parametrize("rtt_s", [0.004, 0.03, 0.08])
def test_a_crowd_opens_fewer_streams(rtt_s, tuned, monkeypatch):
    monkeypatch.setattr(blocks, "cores", lambda: 32)
    alone, crowd = (streams.stream_count(rtt_s, 300_000_000, tuned, each) for each in (1, 12))
    assert alone > crowd > 0 and crowd <= max(4, alone / 5)


def test_streams_in_slow_start_are_opened_only_while_there_is_time_for_it():
    flow = Flow(Reading(rtt_s := 0.04, 40, 0), Intake())
    flow.window_bytes = 100e6
    assert streams.streams_for(flow, 5, False) == 96
    assert streams.streams_for(flow, 10 * rtt_s, True) == 46  # 25 Gbps, at 2.75 MB a stream.
    assert not streams.streams_for(flow, 4 * rtt_s, True)
    assert not streams.streams_for(flow, 10 * rtt_s, False)
    assert streams.streams_for(flow, 5, False, 32_000_000) == 16  # No window exceeds the state.
    assert streams.streams_for(flow, 5, True, 32_000_000) == 1
    assert streams.streams_for(flow, 5, True, 4_000_000_000) == 15  # Enough to fetch it in 4 s.
    assert streams.can_help(rtt_s, 4 * rtt_s, True) > streams.can_help(rtt_s, 4 * rtt_s, False)


def test_few_cores_open_few_streams(monkeypatch):
    monkeypatch.setattr(blocks, "cores", lambda: 2)
    assert 8 * streams.stream_share(8) == 128
    assert 8 * streams.stream_share(8, tuned=True) == 40


@pytest.mark.parametrize("seed", range(20))
def test_a_steady_rate_is_read_as_that_however_late_the_readings(seed):
    draw, meter, now, rate = random.Random(seed), RateMeter(), 0.0, 2e8
    for _ in range(200):
        now += draw.choice([0.002, 0.002, 0.005, 0.03])
        meter.observe(now, int(now * rate), 0.002, busy=True, paced=False)
        assert meter.busy_s < 0.05 or 0.8 * rate < meter.rate < 1.3 * rate


def test_many_calls_share_a_turn_and_none_goes_unanswered():
    turns = []

    async def play():
        work = Coalesced(lambda: turns.append(time.monotonic()))
        work.request(60)
        for _ in range(100):
            work.request()
        while not turns:
            await asyncio.sleep(0.001)
        work.request()
        while len(turns) < 2:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.05)

    asyncio.run(asyncio.wait_for(play(), 30))
    assert len(turns) == 2


def test_a_donor_is_not_taken_for_slow_while_a_burst_gets_going():
    assert not donor._is_slow([0, 0, 2e6, 0, 9e6, 4e7, 2e8])
    assert donor._is_slow([0, 1e7, 5e7, 6e7, 4e7, 6e7, 6e7, 5e7]) and donor._is_slow([0, 6e7] * 15)
    assert not donor._is_slow([9e8] * 30)


def test_a_sender_grants_a_crowd_few_streams_and_a_lone_receiver_all_it_dials():
    small, large = 300_000_000, 27_000_000_000
    assert granted_streams([], 0, small) == granted_streams([], 0, 0) == 256
    assert granted_streams([64], 0, small) == 128
    assert granted_streams([], 24, small) == granted_streams([4] * 24, 0, small) == 4
    assert granted_streams([4] * 24, 0, large) == 10
    assert granted_streams([128, 128], 0, large) == 4
