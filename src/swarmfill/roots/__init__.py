"""Decides which copy of a state is right, from its hashes, which are called roots."""

from swarmfill.roots.claims import Claim, Lineage
from swarmfill.roots.rule import Finding, weigh
from swarmfill.roots.seals import Seals
from swarmfill.roots.table import Logged, Table

__all__ = ["Claim", "Finding", "Lineage", "Logged", "Seals", "Table", "weigh"]
