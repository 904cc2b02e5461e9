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


def after_two_preemptions():
    """A sampler at its end. Two of its three workers went while they held one batch."""
    sampler, names, unlucky = Sampler(2000, 4, shuffle=False), ["a", "b", "c"], 1000
    for step in range(1, 2000):
        holders = [n for rank, n in enumerate(names) if unlucky in sampler.batch(rank, len(names))]
        gone = {name: names.index(name) for name in holders if len(names) > 1}
        ranks = tuple(rank for rank, name in enumerate(names) if name not in gone)
        size, names = len(names), [name for name in names if name not in gone]
        terms = {"ranks": ranks, "size": size, "absent": gone, "departed": tuple(gone)}
        sampler.advance(Update(step, tuple(names), 1, b"", **terms))
    return sampler
