"""Work that grows with an update's size makes no healthy worker look dead or late."""

import asyncio
import threading

import numpy as np
import pytest
import uvloop

from swarmfill.group import events
from swarmfill.group.allreduce import sums
from swarmfill.group.clock import Clock
from swarmfill.group.io import service
from swarmfill.group.io.turns import Turns
from swarmfill.group.members.stragglers import TrainerWatch
from swarmfill.group.messages import Envelope, Gossip, Heartbeat, PeerState
from tests.group.rig import Group


@pytest.fixture
def large(monkeypatch):
    """Every update counts as large, and the first sum after `hold.set()` waits for `go.set()`."""
    monkeypatch.setattr(service, "_LARGE_STEP_BYTES", 0)
    hold, held, go, scaled = threading.Event(), threading.Event(), threading.Event(), sums._scaled

    def slowly(data, weight):
        if weight == 3 and hold.is_set():
            held.set()
            assert go.wait(30), "the event loop was blocked"
        return scaled(data, weight)

    monkeypatch.setattr(sums, "_scaled", slowly)
    yield hold, held, go
    go.set()


def test_a_member_whose_sum_outlasts_every_timeout_is_waited_for(tmp_path, large):
    hold, held, go = large

    async def main():
        group = Group(tmp_path)
        workers = await group.found(3)
        first = workers[0].step
        hold.set()
        await group.until(held.is_set)
        await asyncio.sleep(3)
        assert len(workers[2].service.status().members) == 3
        go.set()
        await group.until(lambda: workers[0].step > first + 10)
        later = [each for step, each in workers[0].steps.items() if step > first]
        assert {each.contributors for each in later} == {later[0].contributors}
        assert {tuple(np.unique(np.frombuffer(e.payload, np.float32))) for e in later} == {(14,)}
        assert not any(worker.got(events.Stalled) for worker in workers)

    uvloop.run(main())


def test_heartbeats_cost_no_more_in_a_large_step_than_in_a_small_one(tmp_path, large, monkeypatch):
    """Each once took a thread's turn and a description of the group, which stopped a large one."""

    async def main():
        worker, *_ = await Group(tmp_path).found(1)
        node, described = worker.service._node, []
        monkeypatch.setattr(worker.service, "_poll_soon", lambda: None)
        worker.service._turns.finish()
        monkeypatch.setattr(Turns, "_start", lambda *_: pytest.fail("it went to the thread"))
        monkeypatch.setattr(worker.service, "_describe", lambda: described.append(1))
        for at in range(1, 100):
            beat = Heartbeat(at, 0, PeerState(), Gossip())
            worker.service.on_message("x:1", "x", Envelope(node.context.run, 1, beat), b"")
        assert node.context.peers.table["x:1"].heartbeat_at == 99 and not described

    uvloop.run(main())


def test_a_member_whose_sum_never_ends_is_dropped(tmp_path, large, monkeypatch):
    hold, _, _ = large

    async def main():
        group = Group(tmp_path)
        workers = await group.found(3)
        monkeypatch.setattr(service, "_LEAST_BUSY_S", 0.3)
        hold.set()
        await group.train(workers[:2])

    uvloop.run(main())


@pytest.mark.parametrize("hurried", [False, True])
def test_turns_keep_their_order_behind_a_lengthy_one_and_stop_at_a_failure(hurried):
    async def main():
        turns, go, seen = Turns(), threading.Event(), []
        turns.take(lambda _: go.wait(30) and "lengthy", seen.append, lengthy=True)
        turns.take(lambda _: "brief", lambda word: turns.take(lambda _: 1 / 0) or seen.append(word))
        turns.take(lambda _: "another", seen.append, lengthy=True)
        assert turns.busy and not seen
        go.set()
        if hurried:
            turns.finish()
        while not (hurried or turns.failure):
            await asyncio.sleep(0.01)
        turns.take(lambda _: "late", seen.append)
        assert seen == ["lengthy", "brief", "another"]
        assert isinstance(turns.failure, ZeroDivisionError)

    uvloop.run(asyncio.wait_for(main(), 60))


@pytest.mark.parametrize(("update_bytes", "absent"), [(1 << 20, True), (2 << 30, False)])
def test_a_trainer_gets_time_for_a_large_update_and_gradient_to_pass(update_bytes, absent):
    watch = TrainerWatch(clock := Clock())
    for size in (update_bytes, 0):
        watch.stepped(size)
    for tick in range(100):
        clock.advance(tick / 10)
        watch.judge(0.01, 0, False)
    assert watch.absent == absent


def test_a_large_gather_is_joined_in_rank_order():
    given = [np.random.default_rng(size).bytes(size) for size in (3_000_001, 0, 5, 1 << 20)]
    total = sums.Sum("gather")
    for rank, payload in reversed(list(enumerate(given))):
        total.add(sums.Sum.of("gather", rank, events.Contribute(0, 1.0, payload)), keep=True)
    (kind,) = total.kinds()
    assert total.total(kind).payload == b"".join(given)
