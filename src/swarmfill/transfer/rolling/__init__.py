"""The rolling pull: each part comes at its own step, and the whole is checked at one.

A donor is `reader` in the trainer's process and `server` with its `pool` in the sidecar. A joiner
is `roller`, which drives the pure `ledger`, `planner` and `check` over its `roster` of members.
"""
