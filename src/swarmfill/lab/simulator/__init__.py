"""Runs the production decisions of many workers in one thread, on a seeded network and clock.

Real here: the group's node, a worker's life, a joiner's pinning, a donor's leases, and a rolling
pull's ledger, planner, check and setbacks.
Modelled: the links, the state (a few integers), freezing, moving blocks, a donor of parts, and whom
a rolling pull dials.
"""
