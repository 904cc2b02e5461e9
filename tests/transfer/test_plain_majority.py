"""Servers that belong to no group all vote."""

import contextlib

import numpy as np

from swarmfill import transfer
from swarmfill.net.authority import throwaway_run
from swarmfill.transfer.fetch.vote import Vote


def test_every_server_that_has_answered_is_asked_for_its_root(tmp_path, monkeypatch):
    keys, unasked, ask = throwaway_run(tmp_path, [*"abcdefghz"]), [], Vote._ask

    def note(vote, now):
        pending = ask(vote, now)
        unasked.extend(m.name for m in vote._roster.open if m.whole and m not in vote._asked)
        return pending

    monkeypatch.setattr(Vote, "_ask", note)
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(transfer.Server(keys[n], "127.0.0.1:0")) for n in "abcdefgh"]
        for server in servers:
            server.publish(7, {"w": np.ones(1 << 19, np.float32)})
        state = {"w": np.zeros(1 << 19, np.float32)}
        transfer.pull(state, keys["z"], [server.address for server in servers])
    assert state["w"].all() and not unasked
