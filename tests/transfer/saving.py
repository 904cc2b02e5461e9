"""A state, and a pull of it for a checkpoint."""

from swarmfill.state.tree import Tree
from tests.transfer.rig import make_state, same, stamp

SIZE = 24_000_000
STATE = stamp(make_state(5, SIZE))


def save(rig, members, ours, **options):
    with rig.puller(members[:1], salvage=True) as puller:
        pulled = puller.pull(Tree(ours), **options)
    assert same(ours, stamp(make_state(5, SIZE) | {"step": pulled.step}))
    return pulled
