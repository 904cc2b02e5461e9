"""What a joiner and a donor spend when many join at once."""

import asyncio
import random
import time
from types import SimpleNamespace

import pytest

from swarmfill.transfer import blocks, machine
from swarmfill.transfer.fetch import streams
from swarmfill.transfer.rolling.roster import Roster
from swarmfill.transfer.schedule.rates import Meter
from swarmfill.transfer.ticks import Coalesced

RTTS_S = 0.004, 0.03, 0.03, 0.06, 0.08


class Feed:
    dialed = 0

    def dial(self, state_bytes, most, leading):
        self.dialed = max(self.dialed, most)


def roster_of(joiners, state_bytes):
    roster = Roster(None, [str(each) for each in RTTS_S], False, None, None)
    roster.state_bytes = state_bytes
    for number, rtt_s in enumerate(RTTS_S):
        roster.members[str(number)] = SimpleNamespace(
            name=str(number),
            feed=Feed(),
            promising=True,
            peer=SimpleNamespace(endpoint=True, rtt_s=rtt_s),
            opened=SimpleNamespace(joiners=joiners),
        )
    return roster


def dialed(roster):
    roster.open_streams()
    return [each.feed.dialed for each in roster.members.values()]


@pytest.fixture
def demand(monkeypatch):
    monkeypatch.setattr(blocks, "cores", lambda: 32)
    return lambda value: monkeypatch.setattr(machine, "demand", lambda: value)


def test_a_crowd_opens_fewer_streams_and_a_large_state_more(demand):
    demand(0)
    alone, crowd, large = (dialed(roster_of(*each)) for each in ((1, 3e8), (12, 3e8), (12, 24e9)))
    assert all(a > c >= b > 0 for a, b, c in zip(alone, crowd, large, strict=True))
    assert sum(alone) > 20 * sum(crowd) and sum(large) > 3 * sum(crowd)


def test_a_crowd_that_shares_cores_starts_on_its_nearest_donors_and_then_uses_all(demand):
    demand(3)
    roster = roster_of(12, 3e8)
    assert [bool(each) for each in dialed(roster)] == [True, True, False, False, False]
    roster._began -= 60
    assert all(dialed(roster))


@pytest.mark.parametrize(("joiners", "state_bytes"), [(1, 3e8), (12, 24e9)])
def test_a_busy_machine_alone_costs_no_donor(demand, joiners, state_bytes):
    demand(3)
    assert all(dialed(roster_of(joiners, state_bytes)))


def test_few_cores_open_few_streams(monkeypatch):
    monkeypatch.setattr(blocks, "cores", lambda: 2)
    assert 8 * streams.stream_share(8) == 128


@pytest.mark.parametrize("seed", range(20))
def test_a_steady_rate_is_read_as_that_however_late_the_readings(seed):
    draw, meter, now, rate = random.Random(seed), Meter(), 0.0, 2e8
    for _ in range(200):
        now += draw.choice([0.002, 0.002, 0.005, 0.03])
        meter.observe(now, int(now * rate), 0.002, busy=True)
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
