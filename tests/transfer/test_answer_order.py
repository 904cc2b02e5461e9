"""The order in which a donor answers a new session."""

from swarmfill.state.tree import Tree
from swarmfill.transfer import StateReader
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.server import ShardServer
from tests.transfer.rig import blank, make_state, roll, same


def test_a_donor_opens_a_session_before_it_describes_the_state(rig, monkeypatch):
    """A busy sidecar hears of its new pool and of the description in one turn."""
    hear, held = ShardServer.hear, []

    def together(self, message, *rest):
        if not self.orders.pool and not isinstance(message, ipc.Published | ipc.Described):
            held.append((message, *rest))
            return
        while held:
            hear(self, *held.pop(0))
        hear(self, message, *rest)

    monkeypatch.setattr(ShardServer, "hear", together)
    state = make_state(5, tensors=2)
    tree = Tree(ours := blank(state), parts={"first": "arrays.0", "second": "arrays.1"})
    start = StateReader.__init__
    monkeypatch.setattr(StateReader, "__init__", lambda *given: start(*given, parts=tree.parts))
    with rig.puller(rig.start(state)) as puller:
        roll(puller, tree)
    assert same(ours, state)
