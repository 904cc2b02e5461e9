"""The common state, which comes with the description."""

import numpy as np

from swarmfill.net.authority import throwaway_run
from swarmfill.state.tree import Tree
from swarmfill.transfer import Puller, Server, StateReader


def test_a_transposed_common_array_is_loaded_before_touches_can_read_it(tmp_path, monkeypatch):
    def tree(table):
        return Tree({"table": table.reshape(4, 3).T, "w": np.ones(1 << 18)}, parts={"w": "w"})

    start, parts = StateReader.__init__, tree(np.zeros(12)).parts
    monkeypatch.setattr(StateReader, "__init__", lambda *given: start(*given, parts=parts))
    keys, own = throwaway_run(tmp_path, ["a", "new"]), np.zeros(12)
    with Server(keys["a"], "127.0.0.1:0") as server:
        server.publish(1, tree(np.arange(12.0)))
        with Puller(keys["new"], [server.address]) as puller:
            calls = {"on_pinned": lambda *_: None, "on_progress": lambda _: None}
            drive = puller.roll(tree(own), min_step=0, shunned=frozenset(), **calls)
            drive.run(drive.join.begin(False))
            assert own.tolist() == [*range(12)]
