"""What `status` says of a healthy group."""

from swarmfill.group.messages import PeerState
from swarmfill.group.node.status import Traffic, describe
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, take_steps, view


def test_no_member_calls_another_lagging_for_what_that_said_long_ago():
    """Once holders have the votes, most members send each other only the bytes of the sums."""
    world, holders = group("aaa"), ["h0", "h1", "h2"]
    for name in holders:
        world.join(Host(name, stable=True), standby=True)
    world.run_until(lambda: sorted(view(world).voters) == holders, "the standbys get no votes")
    then = PeerState(index=view(world).index, step=view(world).step)
    take_steps(world, 60)
    node = world.workers["w1"].node
    peer = node.context.peers.at(view(world).members["w2"].address)
    peer.state, peer.heard_at = then, node.context.clock.now
    assert not [each.name for each in describe(node, Traffic()).members if each.lagging]
