"""A donor whose state is not whole copies only the shards that it has."""

import contextlib
import socket

import pytest

from swarmfill.state.tree import Tree
from swarmfill.transfer.serve import ipc, shared
from swarmfill.transfer.serve.state_reader import StateReader
from swarmfill.transfer.versions import Versions
from tests.transfer.rig import make_state


def next_of(channel, kinds):
    while not isinstance(message := shared.receive(channel)[0], kinds):
        pass
    return message


@pytest.mark.parametrize(
    ("shard", "same_layout", "answer"),
    [(0, True, ipc.Copied), (1, True, ipc.Missed), (0, False, ipc.Missed)],
)
def test_an_order_from_before_a_repair_gets_no_shard_that_is_lacking(shard, same_layout, answer):
    donor, channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
    tree = Tree(make_state(size=40_000_000))
    with donor, contextlib.closing(StateReader(channel)) as reader:
        reader.publish(1, tree.capture())
        made = next_of(donor, ipc.PoolMade)
        reader.withdraw()
        order = ipc.Copy(0, b"join", 5, False, made.pool, made.layout, (shard,), (0,), False, 1)
        shared.send(donor, ipc.Reads((order,)))
        versions = Versions(made.layout if same_layout else b"another", (5, 5))
        reader.publish(5, tree.capture(), ((1, 3),), versions)
        assert type(next_of(donor, ipc.Copied | ipc.Missed)) is answer
