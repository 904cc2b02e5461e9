"""A learner behind a slow link, where the source's heartbeats queue behind the updates that it
feeds."""

import random
import re
from collections import deque
from types import SimpleNamespace

import pytest

from swarmfill.group import events
from swarmfill.group.catchup import pace
from swarmfill.group.log.records import Member
from swarmfill.group.log.store import CAP_BYTES, Entry, Log
from swarmfill.group.messages import Send
from swarmfill.group.node.machine import Node

TICK_S = 0.02
STEP_TICKS = 20
HEARTBEAT_BYTES = 100


class Pair:
    """A founder that steps every 400 ms, and a learner. Only the link towards it is slow.

    One step in `round_steps` has a gradient, and the rest are like DiLoCo's roll calls.
    """

    def __init__(self, update_bytes, bytes_per_s, round_steps=1, log_bytes=CAP_BYTES):
        members = (Member(name, 1, name, "") for name in ("w0", "j0"))
        self.founder, self.learner = (Node(each, log_bytes=log_bytes) for each in members)
        self.round_steps = round_steps
        self.gradient, self.bytes_per_s = bytes(update_bytes), bytes_per_s
        self.ticks, self.queue, self.credit_bytes, self.notices = 0, deque(), 0.0, []
        self.founder.command(events.Found(0, "mean", 1, 1000), self.now)

    @property
    def now(self):
        return self.ticks * TICK_S

    @property
    def lag(self):
        return self.founder.view.step - (self.learner.view.step if self.learner.view else 0)

    def follow(self, backlog_steps, pulled):
        self.run(60, lambda: self.founder.view.step > backlog_steps)
        self.learner.command(events.Follow(self.founder.view.run, 1, ("w0",), 1 << 30), self.now)
        if pulled:
            self.learner.command(events.Applied(1), self.now)
        else:
            self.learner.command(events.Pulling({"w0": 0}), self.now)

    def behind(self):
        return [each for each in self.notices if isinstance(each, events.Behind)]

    def run(self, seconds, until):
        for _ in range(round(seconds / TICK_S)):
            if until():
                return
            self.ticks += 1
            self._train()
            self._carry()
            for output in self.learner.poll(self.now):
                if isinstance(output, Send):
                    self.founder.receive("j0", "j0", output.envelope, output.payload, self.now)
                else:
                    self.notices.append(output)

    def _train(self):
        if self.ticks % STEP_TICKS == 0:
            step = self.founder.view.step
            given = (b"", events.Flaw.DECLARED) if step % self.round_steps else (self.gradient,)
            self.founder.command(events.Contribute(step, 1.0, *given), self.now)
        for output in self.founder.poll(self.now):
            if isinstance(output, Send):
                self.queue.append(output)
            elif isinstance(output, events.Stepped):
                self.founder.command(events.Applied(output.step), self.now)

    def _carry(self):
        if not self.queue:
            self.credit_bytes = 0.0
            return
        self.credit_bytes += self.bytes_per_s * TICK_S
        self.learner.heard("w0", 0.01, True, self.now)
        while (
            self.queue
            and (size := HEARTBEAT_BYTES + len(self.queue[0].payload)) <= self.credit_bytes
        ):
            self.credit_bytes -= size
            send = self.queue.popleft()
            self.learner.receive("w0", "w0", send.envelope, send.payload, self.now)


@pytest.mark.parametrize("pulled", [False, True])
@pytest.mark.parametrize("backlog_steps", [2, 30])
@pytest.mark.parametrize("update_s", [1.6, 3.2, 20])
def test_it_is_refused_with_the_rates_after_a_few_updates(update_s, backlog_steps, pulled):
    pair = Pair(160_000, 160_000 / update_s)
    pair.follow(backlog_steps, pulled)
    if not pulled and update_s < 20:  # Its pull would go on, so it ends.
        pair.run(5, pair.behind)
        pair.learner.command(events.Applied(1), pair.now)
    pair.run(10 + 6 * update_s, pair.behind)
    (behind,) = pair.behind()
    assert behind.hopeless
    needed, carried = map(float, re.findall(r"\d+\.\d", behind.reason))
    assert needed == pytest.approx(3.2, rel=0.25)  # A trial counts five or more whole steps.
    assert carried < needed / 2


def test_a_pull_that_starves_the_updates_and_their_heartbeats_is_held():
    pair = Pair(160_000, 800_000)
    pair.follow(2, pulled=False)
    pair.run(3, pair.behind)
    assert events.Crowded(True) not in pair.notices
    pair.bytes_per_s = 5000
    pair.run(5, pair.behind)
    assert events.Crowded(True) in pair.notices


@pytest.mark.parametrize("seed", range(12))
def test_a_link_with_room_to_spare_clears_any_backlog(seed):
    draw = random.Random(seed)
    update_bytes, backlog_steps = 4 * draw.randint(1000, 300_000), draw.randint(1, 60)
    spare = draw.choice([2, 10, 1000])
    pair = Pair(update_bytes, spare * update_bytes / 0.4)
    pair.follow(backlog_steps, pulled=True)
    pair.run(2 + 1.5 * 0.4 * backlog_steps / (spare - 1), lambda: pair.lag == 0)
    assert (pair.lag, pair.behind()) == (0, [])


@pytest.mark.parametrize("log_bytes", [1, CAP_BYTES])
@pytest.mark.parametrize("share", [0.3, 0.6, 0.9])
@pytest.mark.parametrize("update_bytes", [200_000, 4_000_000])
def test_a_link_need_only_carry_each_rounds_update_within_a_round(update_bytes, share, log_bytes):
    pair = Pair(update_bytes, update_bytes / (share * 20), 50, log_bytes)
    pair.follow(1, pulled=True)
    pair.run(110, pair.behind)
    pair.run(20, lambda: pair.lag == 0)
    assert (pair.lag, pair.behind()) == (0, [])


@pytest.mark.parametrize("log_bytes", [1, CAP_BYTES])
def test_a_link_that_needs_two_rounds_for_a_rounds_update_is_refused(log_bytes):
    pair = Pair(4_000_000, 100_000, 50, log_bytes)
    pair.follow(1, pulled=True)
    pair.run(250, pair.behind)
    (behind,) = pair.behind()
    needed, carried = map(float, re.findall(r"\d+\.\d", behind.reason))
    assert behind.hopeless and carried < needed == pytest.approx(1.6, rel=0.5)


def test_a_rounds_update_is_kept_for_a_learner_through_the_roll_calls_that_follow():
    def view(index):
        return SimpleNamespace(index=index, step=index, state_bytes=0)

    log = Log(view(0), cap_bytes=1)
    for index, payload in enumerate([bytes(100), *[b""] * 8], 1):
        log.append(Entry(None, payload, view(index), 0.0, True, True))
        log.trim(0.0, needed_index=0, fetching=True)
    assert log.after(0)


def test_the_time_after_a_refusal_is_not_taken_for_a_slow_link():
    measured = pace.LearnerPace(None)
    measured._announced += ((n, pace._Count(n / 10, n, 0, n * 4_000_000)) for n in range(100))
    assert measured.overtaken(refused_at=0.1) is None
    assert measured.overtaken(refused_at=10.0).carried == pytest.approx(10)


def test_nor_is_a_source_that_has_sent_nothing():
    measured = pace.LearnerPace(None)
    measured._announced += ((n, pace._Count(n / 10, 0, 0, n * 4_000_000)) for n in range(100))
    assert measured.overtaken(refused_at=10.0) is None


@pytest.mark.parametrize("cut_s", [1.4, 3.6])
def test_a_cut_is_no_slow_link_also_on_a_host_that_has_lagged(cut_s):
    """Such a host waits longer before it calls a member silent."""
    pair = Pair(160_000, 440_000)
    pair.follow(30, pulled=True)
    pair.run(3, pair.behind)
    carry, pair._carry = pair._carry, bool
    pair.learner.context.clock.allowance_s = 4.0
    pair.run(cut_s, pair.behind)
    pair._carry = carry
    pair.run(10, pair.behind)
    assert pair.behind() == []


def test_a_learner_whose_sources_heartbeats_are_queued_turns_to_the_other_members():
    """Each heartbeat names the step that has just come, so the learner never seems to lag."""
    pair = Pair(160_000, 10e6)
    pair.run(60, lambda: pair.founder.view.step)
    pair.learner.command(events.Follow(pair.founder.view.run, 1, ("w0",), 1 << 30), pair.now)
    pair.run(3, pair.behind)
    follower = pair.learner._follower
    assert not follower.suppliers
    pair.bytes_per_s = 20_000
    pair.run(3, pair.behind)
    assert follower.suppliers
