"""Learners behind one link fetch each slice of an update across it once, and pass it on."""

import random
from collections import defaultdict

import pytest

from swarmfill.bulk.rendezvous import priority
from swarmfill.group import events
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Send
from swarmfill.group.node.machine import Node
from tests.group.modelled_links import TICK_S, Group, Link


class Crowd(Group):
    """The members share one link into the crowd, of four times the rate that the updates need."""

    def __init__(self, count, update_bytes=600_000, knows=lambda: True):
        super().__init__(update_bytes, [1, 1])
        self.run(60, lambda: self.view.step > 1)
        self.uplink, self.crossed_bytes = Link(4 * self.needed), 0
        self.learners, self.got = [f"k{n}" for n in range(count)], defaultdict(list)
        self.first_step, self.senders = self.view.step, {}
        for name in self.learners:
            node = self.nodes[name] = Node(Member(name, 1, name, ""))
            node.command(
                events.Follow(self.view.run, self.view.step, ("w0", "w1"), 1 << 40), self.now
            )
            peers = tuple(each for each in self.learners if knows())
            node.command(events.Pulling({}, peers), self.now)

    def play(self, seconds):
        """Gives how often each byte of the updates has crossed meanwhile."""
        step, self.crossed_bytes = self.view.step, 0
        self.advance(seconds)
        return self.crossed_bytes / (self.view.step - step) / self.update_bytes

    def advance(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.run(TICK_S)
            for send in self.uplink.arrivals():
                self.crossed_bytes += len(send.payload)
                super()._deliver(self.senders.pop(id(send)), send)
            for name in self.learners:
                self._poll_learner(name)

    def require_all_right(self):
        for name in self.learners:
            steps = range(self.first_step + 1, self.view.step - 1)
            assert self.got[name][: len(steps)] == [(step, True) for step in steps]

    def _poll_learner(self, name):
        for output in self.nodes[name].poll(self.now):
            assert not isinstance(output, events.Behind)
            if isinstance(output, Send):
                super()._deliver(name, self.carried(name, output))
            elif isinstance(output, events.Stepped):
                self.got[name].append(
                    (output.step, bytes(output.payload) == self.updates[output.step])
                )

    def _deliver(self, name, send):
        if send.address.startswith("k"):
            self.senders[id(send)] = name
            self.uplink.queue.append(send)
        else:
            super()._deliver(name, send)


@pytest.mark.parametrize("update_bytes", [100_000, 600_000])
def test_each_byte_crosses_once(update_bytes):
    crowd = Crowd(9, update_bytes)
    assert crowd.play(6) < 1.2
    crowd.require_all_right()


@pytest.mark.parametrize("seed", range(3))
def test_learners_that_know_different_peers_wait_for_each_other_in_no_circle(seed):
    draw = random.Random(seed)
    crowd = Crowd(6, knows=lambda: draw.random() < 0.7)
    crowd.play(6)
    crowd.require_all_right()


def test_the_slices_of_a_silent_third_go_to_the_rest():
    crowd = Crowd(9)
    crowd.play(2)
    del crowd.learners[:3]
    assert crowd.play(5) < 1.3
    crowd.require_all_right()


def test_a_peer_that_damages_slices_costs_time_and_is_not_asked_again():
    def damage(name, send):
        spoiled = Send(send.address, send.envelope, bytes(len(send.payload)))
        return spoiled if name == "k0" else send

    crowd = Crowd(4)
    crowd.carried = damage
    crowd.play(4)
    assert crowd.play(4) < 1.5
    crowd.require_all_right()


def test_a_request_that_a_peer_was_not_ready_for_is_repeated_soon():
    """A peer drops all requests until it has a view of its own."""
    crowd = Crowd(6)
    crowd.carried = lambda _, send: None if send.address.startswith("k") else send
    crowd.play(0.5)
    crowd.carried = lambda _, send: send
    crowd.play(0.6)
    assert all(crowd.got[name] for name in crowd.learners)


def test_learners_are_not_refused_for_the_time_that_they_wait_for_each_other():
    crowd = Crowd(4)
    crowd.uplink.bytes_per_s = 0.5 * crowd.needed
    crowd.play(8)
    crowd.uplink.bytes_per_s = 4 * crowd.needed
    assert crowd.play(4) < 2.4  # The backlog is as much again, and it too crosses only once.
    crowd.require_all_right()


def test_a_peer_that_answers_pings_but_passes_on_too_slowly_does_not_set_the_pace():
    """It gives one update's pieces in the time of three."""
    crowd = Crowd(9, 1_300_000)
    owners = [max(crowd.learners, key=lambda name: priority(name, n)) for n in range(10)]
    slow, began = min(owners, key=owners.count), (crowd.now, crowd.view.index)
    held = []
    crowd.carried = lambda name, send: held.append(send) if name == slow and send.payload else send
    for _ in range(60):
        crowd.advance(0.1)
        while held and held[0].envelope.body.index - began[1] <= (crowd.now - began[0]) / 1.2:
            Group._deliver(crowd, slow, held.pop(0))
    assert all(crowd.view.step - crowd.got[name][-1][0] <= 4 for name in crowd.learners)


def test_each_byte_crosses_once_into_a_large_crowd():
    crowd = Crowd(20)
    crowd.play(1)
    assert crowd.play(3) < 1.2
    crowd.require_all_right()


def test_a_learner_that_came_before_its_crowd_gets_the_updates_that_the_rest_never_had():
    crowd = Crowd(20)
    *others, early = sorted(crowd.learners, key=lambda name: priority(name, 0))
    crowd.learners = []
    crowd.advance(1.5)
    for name in others:
        follow = events.Follow(crowd.view.run, crowd.view.step, ("w0", "w1"), 1 << 40)
        crowd.nodes[name].command(follow, crowd.now)
        crowd.nodes[name].command(events.Pulling({}, (*others, early)), crowd.now)
    crowd.learners = [*others, early]
    crowd.advance(5)
    crowd.learners = [early]
    crowd.require_all_right()


def test_a_large_crowd_whose_pulls_end_with_a_backlog_still_shares_it():
    crowd = Crowd(20)
    crowd.uplink.bytes_per_s = 0.3 * crowd.needed
    crowd.play(3)
    for name in crowd.learners:
        crowd.nodes[name].command(events.Applied(crowd.first_step), crowd.now)
    crowd.play(3)
    assert 0 < len({send.address for send in crowd.uplink.queue if send.payload}) <= 3


def test_a_large_crowd_outlives_all_that_fetch_for_it():
    crowd = Crowd(22)
    crowd.play(1)
    crowd.learners = sorted(crowd.learners, key=lambda name: priority(name, 0))[3:]
    crowd.play(8)
    assert crowd.play(2) < 2.5
    crowd.require_all_right()


@pytest.mark.parametrize(("count", "open_count"), [(10, 0), (17, 0), (17, 5), (20, 0)])
def test_learners_that_cannot_be_dialled_cost_each_other_one_wait(count, open_count):
    def carried(name, send):
        is_cut = name in crowd.learners and send.address in crowd.learners[open_count:]
        return None if is_cut else send

    crowd = Crowd(count, 100_000)
    crowd.uplink.bytes_per_s, crowd.carried = 100 * crowd.needed, carried
    crowd.play(4)
    for _ in range(8):
        crowd.play(1)
        crowd.require_all_right()


def test_they_share_once_they_can():
    crowd = Crowd(9, 100_000)
    crowd.uplink.bytes_per_s = 100 * crowd.needed
    crowd.carried = lambda name, send: None if name[0] == send.address[0] == "k" else send
    crowd.play(4)
    crowd.carried = lambda _, send: send
    crowd.play(2)
    assert crowd.play(2) < 1.2
    crowd.require_all_right()
