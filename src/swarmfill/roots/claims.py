"""A worker's report of its state at one step: its root, and whether it computed or copied it."""

from __future__ import annotations

import math
from collections.abc import Mapping
from types import MappingProxyType
from typing import Annotated, NamedTuple

import msgspec

from swarmfill.roots.table import MAX_PARTS, Root


class Lineage(msgspec.Struct, frozen=True, array_like=True):
    """Where a state was copied from, and what the worker's check of itself has found."""

    since: int = 0
    """The first step whose state it cannot have inherited from `donor`'s flipped bit."""
    matched: int = 0
    """The last step at which its state was found to be the group's."""
    donor: str = ""
    """The proven member on whose word alone it took its copy, if there was no second."""
    compared: bool = True
    """Two proven members, an audit or a turn have matched its copy. Until then it only repeats
    `donor`."""
    borrowed: bool = False
    """No audit or turn has matched its copy, so it may be that of another program."""
    sealed: bool = False
    """It hashed this step just after its own `apply`, and so before anybody could copy it."""
    changed: bool = False
    """A tensor has changed with no update and in no declared block, at this step or before."""
    seal: Root = b""
    """If it `changed` at this step, the root that it had before."""
    guarded: bool = False
    """No program can have made such a change, so it is a fault's."""
    idle: bool = False
    """Its `apply` has matched on an update with no gradient, and has been given no other kind."""
    unedited: Root = b""
    """If no update has followed a declared edit yet, the root of the copies that lack it.

    A guarded state still gives that root as its own, since the log may hold it already.
    """
    revalued: Root = b""
    """If only its plain values have changed at this step, the root that it had before."""
    unseen: bool = False
    """Its trainer has had no batch for this step or the last, so the program has missed a turn."""
    on_trial: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_PARTS)] = ()
    """The part groups that its `apply` has written since it `matched`, and never before."""

    def is_untried(self, step: int, proven: bool = False) -> bool:
        """Whether an `apply` that is not known to be the group's has run since the last match."""
        return not (proven and self.compared) and self.matched < step and not self.idle

    @classmethod
    def of_copy(cls, step: int, donor: str = "") -> Lineage:
        """Of a state that may only repeat `donor`'s, or with no name that of any other holder."""
        return cls(step + 1, 0, donor, compared=False)


class Claim(NamedTuple):
    name: str
    root: bytes
    proven: bool
    """Its own `apply` has given the same bytes as a proven member's."""
    lineage: Lineage = Lineage()
    parts: Mapping[int, bytes] = MappingProxyType({})
    """The roots of its parts that differ from the logged ones."""
    seniority: float = math.inf
    """A proven member's place, with 0 for the longest-serving. A dropped senior's is below that."""
    member: bool = False
    trains: bool = False
    """It has given a gradient on this step, so its program has run since the last update."""
