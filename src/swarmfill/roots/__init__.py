"""Which bytes are right: a worker's check of itself, the logged roots, and the rule on them."""

from swarmfill.roots.claims import Claim, Lineage
from swarmfill.roots.rule import Finding, weigh
from swarmfill.roots.seals import Seals
from swarmfill.roots.table import Logged, Table

__all__ = ["Claim", "Finding", "Lineage", "Logged", "Seals", "Table", "weigh"]
