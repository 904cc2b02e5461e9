"""Updates made by hand for a sampler, and copies of a sampler as a join or a restore makes them."""

from swarmfill import Sampler, Update
from swarmfill.state import restoring
from swarmfill.state.tree import Tree


def update(size, used, failed=()):
    names = [tuple(f"w{rank}" for rank in ranks) for ranks in (used, failed)]
    return Update(0, names[0], len(used), b"", (), tuple(used), size, names[1], tuple(failed))


def pulled(sampler):
    """A worker with other settings, after a join."""
    fresh = Sampler(sampler.length, 99, seed=99)
    description = Tree({"data": sampler.state}).capture().describe()
    Tree({"data": fresh.state}).load(description).finish(description)
    return fresh


def step_of(step, names, departed=()):
    ranks = tuple(range(len(names)))
    return Update(step, tuple(names), 1.0, b"", ranks=ranks, size=len(names), departed=departed)


def restored(saved, sampler):
    capture = Tree({"data": saved}).capture()
    restoring.restore(Tree({"data": sampler.state}), restoring.Saved(capture.describe(), [], 0))
    return sampler
