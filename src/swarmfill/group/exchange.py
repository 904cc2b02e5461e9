"""One member's part in a sum in stripes, as the node hands it to its driver."""

from __future__ import annotations

from typing import NamedTuple

from swarmfill.group.events import Contribute, Reduction
from swarmfill.group.log.records import Member
from swarmfill.group.messages import StripePlan


class Duty(NamedTuple):
    """One member's part in one stripe."""

    start: int
    stop: int
    parent: str | None
    feeders: tuple[str, ...]
    """Whose values it adds to its own."""
    followers: tuple[str, ...]
    """Who gets the total from it."""


class Exchange(NamedTuple):
    """What the driver is to carry out, for as long as the node names it."""

    run: bytes
    plan: StripePlan
    reduction: Reduction
    duties: tuple[Duty, ...]
    contribution: Contribute | None
    members: dict[str, Member]
    peers: dict[str, Member]
    """Those that it sends to or hears from."""
    me: Member
    owners: frozenset[str]
    step: int
    """The step on which the gradients were computed."""
    renewed: frozenset[str] = frozenset()
    """The peers to which it opens new streams."""
