"""What a state reader gives its donor while the state is not whole, or changes its layout."""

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


def test_a_new_layout_of_the_same_size_takes_no_second_pool():
    donor, channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
    state, made = make_state(), []
    with donor, contextlib.closing(StateReader(channel, 6_000_000)) as reader:
        for step in (1, 2):
            with reader.changing():
                state["arrays"][0] = state["arrays"][0][:-1]
            reader.publish(step, Tree(state).capture())
            made.append(next_of(donor, ipc.PoolMade))
    assert made[0].layout != made[1].layout and made[0].pool == made[1].pool
