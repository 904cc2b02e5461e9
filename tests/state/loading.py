"""Begins the load of one state into another."""

from swarmfill.state.tree import Tree


def begun(state, seeded=None):
    tree = Tree(state, seeded)
    tree.prepare()
    return tree
