"""Runs the production decisions of many workers in one thread, on a seeded network and clock.

Real here: the group's node, a worker's life, every pull (rolling, whole, or for roots only), and a
donor's server, orders and pool. Modelled: the links and their streams, the state (a few integers),
and the state reader that reads it.
"""
