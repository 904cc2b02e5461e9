"""The names that a certificate may give to a worker, a pool or a lab, and how it spells them."""

import re

WORKER_NAME = re.compile(r"\w[\w.@:-]{0,63}", re.ASCII)
LAB_NAME = re.compile(r"[a-z0-9][a-z0-9-]{0,31}")
"""Lower case only, because X.509 ignores case where it compares a name with its signer's.

For that reason it is also the rule for a pool's name.
"""
INSTANCE_ID = re.compile(r"[0-9a-f]{16}")
INSTANCE_MARK = "+"
"""It stands between a pool's name and an instance's id. No other name can have it."""

POOL, OBSERVER, OBSERVER_POOL = "pool", "observer", "observer pool"
"""A subject's unit. Releases that do not know these take only subjects with no unit."""


def keeps_copy(name: str, handover_folder: object) -> bool:
    """An instance of a pool does not, since no later process will have its name."""
    return handover_folder is not None and not is_instance(name)


def is_instance(name: str) -> bool:
    return INSTANCE_MARK in name


def pool_of(name: str) -> str:
    """The name itself, unless it is an instance's."""
    return name.partition(INSTANCE_MARK)[0]
