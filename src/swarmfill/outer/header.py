"""What a worker says in each step of the group, beside its offers' values."""

from __future__ import annotations

import math
from typing import Annotated, NamedTuple

import msgspec

from swarmfill.data.lending import Report
from swarmfill.outer.recipe import Recipe
from swarmfill.outer.screening import Claim


class Entry(NamedTuple):
    """What a worker says about one of the step's syncs."""

    weight: float = 0.0
    """Of its offer. 0 if it has sent none."""
    offered: int = 0
    """How many batches of the lease this offer covers, together with the earlier offers."""
    still: int = 0
    """The part's rows for padding that it has not moved. See `stillness`."""
    claim: Claim = Claim()
    owed: float = 0.0
    """If it has missed the sync while it trains, the weight of the work that it will send later."""
    tokens: float = 0.0
    """The sum of the weights that `commit` was given for the steps in its offer."""


class Header(NamedTuple):
    entries: Annotated[tuple[Entry, ...], msgspec.Meta(min_length=1)] = (Entry(),)
    """One for each sync that the step has room for, from the group's next sync on."""
    due: int = 0
    """How many of those syncs its trainer has reached."""
    loss: float = math.nan
    step_s: float = 0.0
    left_s: float = 0.0
    """The seconds until its trainer reaches the first of those syncs."""
    idle: bool = False
    """Its trainer's last commit had no gradient."""
    spoiled: bool = False
    """It lacks an offer because its training was not finite."""
    hung: bool = False
    pending: bool = False
    """It has steps that some part has yet to send."""
    report: Report = Report()
    void: int | None = None
    """The number of a lease that it gives up, since it has lost what it had yet to send."""
    lead: int = 0
    """How many batches it needs to hold. See `Schedule.lead`."""
    lagging: tuple[str, ...] = ()
    """See `Hand`."""
    draining: bool = False
    """Its trainer takes no further batch, because of a handover."""
    trained_to: int = 0
    """The last step of the schedule at which its trainer had a batch."""
    idle_steps: int = 0
    """See `OuterState.idle_steps`."""
    rests: bool = False
    """The sampler had no batch for its trainer's last commit."""
    behind: int = 0
    """By how many of its steps it trails the group's pace, while the syncs trail that too."""
    recipe: Recipe | None = None
    """Its own, if that is to replace the run's."""

    def entry(self, at: int) -> Entry:
        """A worker with no entry for one of the step's syncs has sent no offer for it."""
        if at < len(self.entries):
            return self.entries[at]
        return Entry(claim=Claim(life=self.entries[0].claim.life))
