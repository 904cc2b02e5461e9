"""What a crowd asks of the few voters stays within bounds."""

from collections import Counter

import pytest
from msgspec.structs import replace

from swarmfill.group.context import Context
from swarmfill.group.node.machine import Node
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.network import Network
from tests.lab.simulator.staging import group, listen, run_briskly_until, take_steps, view

CROWD = 60


@pytest.fixture
def world():
    world = group("abc", source_bytes=1 << 30)
    take_steps(world, 3)
    world.fault("a crowd", "comes")
    return world


def let_in(world):
    joiners = [world.join(Host(f"j{n}", "abc"[n % 3])) for n in range(CROWD)]
    world.run_until(lambda: all(each.join_s for each in joiners), "some did not join")


def test_a_poll_walks_the_learners_only_a_few_times_however_many_they_are(world, monkeypatch):
    walks, most, learners, poll = [], [], Context.learners, Node.poll

    def counted(node, now):
        walks.clear()
        outputs = poll(node, now)
        most.append(len(walks))
        return outputs

    monkeypatch.setattr(Context, "learners", lambda self: walks.append(1) or learners(self))
    monkeypatch.setattr(Node, "poll", counted)
    let_in(world)
    assert 0 < max(most) < 8


def test_a_crowd_knocks_at_a_voter_in_turn(world, monkeypatch):
    knocks, knock = Counter(), Network.knock

    def counted(network, source, address, *rest):
        if address == "w0" and source.host.name not in view(world).voters:
            knocks[int(2 * world.timeline.now)] += 1
        knock(network, source, address, *rest)

    monkeypatch.setattr(Network, "knock", counted)
    let_in(world)
    world.timeline.run(4)
    assert knocks.total() > CROWD - 9 and max(knocks.values()) < 0.7 * CROWD


def test_newcomers_whose_first_link_to_the_leader_is_slow_do_not_dial_every_voter():
    world = group("abc" * 4, source_bytes=1 << 30)
    take_steps(world, 8)
    leader, voters = view(world).proposer, {*view(world).voters}
    donor = next(name for name in view(world).members if name not in voters)
    world.cut(["new"], [leader])
    said, joiner = listen(world), world.join(Host("new", "a"), [donor], standby=True)
    world.timeline.run(5)
    watched = joiner.sidecar.node.context.peers._watched
    assert len(voters & {*watched}) < 4 and not said("Stalled")
    world.timeline.run(5)
    assert voters <= {*joiner.sidecar.node.context.peers._watched}


def test_the_members_of_a_large_group_name_different_witnesses(world):
    let_in(world)
    take_steps(world, 4)
    named = Counter(each.sidecar.node.addresses(own=False)[0] for each in world.live())
    assert max(named.values()) < 5


def test_a_standby_that_still_hears_the_last_member_after_its_leave_has_no_leader_to_wait_for():
    world = group("a")
    standby = world.join(Host("spare"), standby=True)
    world.run_until(lambda: standby.sidecar.donor.held, "it did not stand by")
    node = standby.sidecar.node
    world.leave("w0")
    run_briskly_until(world, lambda: not node.view.members)
    source = node.context.peers.table["w0"]
    node._follower.source, source.state = "w0", replace(source.state, quorate=True)
    assert not node.heartbeats._is_in_line(node.replica, node._follower)
