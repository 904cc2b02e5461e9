"""A link with little room is timed by its bytes, and its queue is kept short."""

import asyncio
import functools
import types

import pytest
import uvloop
from msgspec.structs import replace

from swarmfill import _native
from swarmfill.group import events
from swarmfill.group.allreduce import attempts, stripes
from swarmfill.group.catchup.learner import Follower
from swarmfill.group.catchup.pace import LearnerPace
from swarmfill.group.context import Context
from swarmfill.group.io import step_streams
from swarmfill.group.io.link_meter import LinkMeter
from swarmfill.group.io.step_streams import Edge, Outbound
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.messages import StripePlan
from tests.group.rig import Group
from tests.group.striped import deposit_ahead, play


def with_stream(tmp_path, story):
    """Its receiver reads nothing but filler."""

    async def main():
        listener = Group(tmp_path).add().listener
        outbound = Outbound(address := f"127.0.0.1:{listener.port}")
        inbound = step_streams.Inbound(address, outbound.key)
        inbound._inlet.dial("127.0.0.1", str(listener.port), 1)
        outbound.begin()

        async def until(done):
            async with asyncio.timeout(30):
                while not done():
                    await asyncio.sleep(0.01)
                    outbound.look()

        try:
            await story(outbound, until)
        finally:
            listener.close()

    uvloop.run(main())


def test_a_short_packet_does_not_count_as_a_full_one(tmp_path):
    async def story(outbound, until):
        for count in range(1, 11):
            outbound.warm(5000)
            await until(lambda n=count: outbound.sent_bytes >= 5000 * n)
        await until(lambda: outbound.delivered_bytes >= 50_000)
        assert outbound.delivered_bytes < 60_000

    with_stream(tmp_path, story)


def test_a_tight_edge_has_little_in_flight(tmp_path):
    async def story(outbound, until):
        outbound.limit(Edge(0.1, 1 << 20, 1 << 16, is_far=False), 1e6, is_tight=True)
        outbound.look()
        windows = []
        outbound._outlet = Spy(outbound._outlet, windows)
        outbound.warm(4 << 20)
        await until(lambda: outbound.delivered_bytes > 4 << 20)
        assert 0 < max(windows) < _native.BLOCK_BYTES

    with_stream(tmp_path, story)


class Spy:
    def __init__(self, outlet, windows):
        self._outlet, self._windows = outlet, windows

    def steer(self, window_bytes, *rest):
        self._windows.append(window_bytes)
        self._outlet.steer(window_bytes, *rest)

    def __getattr__(self, name):
        return getattr(self._outlet, name)


@pytest.mark.parametrize(
    ("flying_bytes", "queue_s", "is_waiting"),
    [(1 << 20, 0.05, True), (1 << 20, 0.002, False), (0, 0.05, False)],
)
def test_bytes_wait_if_they_are_in_a_queue_on_the_way(flying_bytes, queue_s, is_waiting):
    outbound = Outbound("127.0.0.1:1", accepts=False)
    outbound._outlet = types.SimpleNamespace(
        shipped=list, unacknowledged=lambda: flying_bytes, path=lambda: (0, 0, 0.08, queue_s)
    )
    assert outbound.is_waiting == is_waiting


def test_both_ways_of_a_tight_link_are_limited_and_call_for_no_new_plan(tmp_path, monkeypatch):
    shares, advanced, lost = stripes.shares, attempts.Attempts.advanced, []
    monkeypatch.setattr(stripes, "shares", lambda v, names, _: shares(v, {*names} - {"w5"}, {}))
    monkeypatch.setattr(LinkMeter, "overflows_below", lambda *_: False)
    monkeypatch.setattr(
        StripePlan, "rates_by_name", lambda _, slots: dict.fromkeys(slots, 1e9) | {"w5": 1.0}
    )
    monkeypatch.setattr(Outbound, "is_lost", property(lambda each: each.tight_rate > 0))

    def noted(own, exchange, headway):
        if "w5" in exchange.tight:
            lost.append(headway.has_lost_streams)
        advanced(own, exchange, headway)

    async def story(group, workers):
        def are_limited():
            exchangers = [each.service._exchanger for each in workers]
            totals = [(to.name, o) for each in exchangers for to, o in each._outbound.items()]
            is_up = exchangers[4]._courier._is_tight
            return is_up and {name for name, each in totals if each.tight_rate} >= {"w5"}

        for worker in workers:
            deposit_ahead(worker, lambda _, number=worker.number: number)
        await group.until(are_limited)
        monkeypatch.setattr(attempts.Attempts, "advanced", noted)
        await group.until(lambda: len(lost) > 30)
        assert not any(lost)

    play(tmp_path, story)


def is_sent_away(context, pace, times_needed, group_times_needed, between=lambda: None):
    """Of a member that trails, and fetches at the first rate while the group goes at the second."""
    size, clock = 1_000_000, context.clock
    for tick in range(200):
        clock.now, made = tick / 10, int(tick / 10 * group_times_needed)
        state = types.SimpleNamespace(step=made + 5, made_bytes=(made + 5) * size)
        peer = types.SimpleNamespace(name="w0", incarnation=1, heartbeat_at=clock.now, state=state)
        if pace.measure(context.view, [peer], size, int(clock.now * times_needed * size)):
            return True
        between()
    return False


def member():
    """Its training makes a megabyte a second."""
    context = Context(Member("w1", 1, "w1", ""))
    context.begin(genesis(context.me, events.Found(0, "mean", 1, 0)), 1 << 30)
    context.view = replace(context.view, ranked={"w1": 0})
    context.last_plan = types.SimpleNamespace(needed_rate=1_000_000), ()
    return context


@pytest.mark.parametrize(("times_needed", "expected"), [(1.3, False), (0.5, True)])
def test_a_member_need_keep_pace_only_with_the_training(times_needed, expected):
    context = member()
    assert is_sent_away(context, LearnerPace(context), times_needed, 3) == expected


def test_the_totals_that_come_in_stripes_do_not_count_as_missed():
    follower = Follower(context := member(), (), 1 << 20)
    receive = functools.partial(follower.poll_as_member, context.view, None, has_update=True)
    assert not is_sent_away(context, follower.pace, 0.1, 1, between=receive)
