"""What a pull waits for, and for how long others must wait for it."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmfill.bulk.streams import Counters
from swarmfill.state.tree import Tree
from swarmfill.transfer import wire
from swarmfill.transfer.fetch.join import Calls, Join
from swarmfill.transfer.fetch.roster import Roster, Terms
from tests.transfer.rig import blank, make_state, same, stamp, training


class Line:
    """To a member that says nothing, or with no name to a host that does not answer."""

    instead, key, heard_bytes, error, counters = (), b"key", 0, None, Counters()

    def __init__(self, address):
        self.address, self.name, self.sent = address, address * address.isalpha(), []
        self.rtt_s = 0.001 if self.name else float("inf")

    def send(self, request):
        self.sent.append(request)

    def receive(self):
        return []

    def close(self):
        self.error = ConnectionAbortedError()


def test_a_long_list_of_silent_neighbors_is_dialled_in_turns():
    lines, neighbors = [], (*map(str, range(900)), "member")

    def dial(address):
        lines.append(Line(address))
        return lines[-1]

    roster = Roster(Terms("own", neighbors, b"join"), dial, 0.0)
    for tick in range(100):
        list(roster.poll(tick / 10))
        assert sum(not each.error for each in lines) <= wire.MAX_NEIGHBORS
    assert roster.members["member"].greeted and roster.served_at > 5


class Describing(Join):
    def _open_streams(self):
        pass

    def _review(self):
        pass


@pytest.mark.parametrize(("flows", "asked"), [(True, 1), (False, 8)])
def test_no_other_member_is_asked_while_a_description_is_arriving(flows, asked):
    join = Describing(Terms("own", (*"abcdefgh",), b"join"), Line, None, Calls(), 0.0)
    next(task := join._get_outline(describe := wire.Describe(0, False)))
    for tick in range(1, 4000 if flows else 801):
        join.tick(tick / 100)
        join.roster.members["a"].line.heard_bytes += 30_000 * flows
        next(task)  # Nor is it given up after 30 s.
        if tick == 800:
            assert sum(describe in each.line.sent for each in join.roster.members.values()) == asked


def test_a_hung_joiner_gives_the_donors_room_to_the_next(rig):
    state, hung, go_on = stamp(make_state(5)), threading.Event(), threading.Event()
    members = rig.start(state, budget_bytes=6_000_000)

    def hang(progress):
        if progress.verified_bytes == progress.total_bytes:
            hung.set()
            go_on.wait()

    with training(members), rig.puller(members, "j1") as first, ThreadPoolExecutor(2) as threads:
        slow = threads.submit(first.pull, Tree(blank(state)), on_progress=hang)
        try:
            assert hung.wait(60)
            with rig.puller(members) as second:
                later, ours = members[0].state["step"] + 2, blank(state)
                pulled = threads.submit(second.pull, Tree(ours), min_step=later)
                try:
                    step = pulled.result(90).step
                finally:
                    go_on.set()
                    pulled.exception()
        finally:
            go_on.set()
        slow.result()
    assert same(ours, stamp(make_state(5) | {"step": step}))
