"""What a worker says in each step of the group, beside any offer."""

from __future__ import annotations

import math
from typing import NamedTuple

from swarmfill.data.lending import Report
from swarmfill.outer.verdict import Claim


class Header(NamedTuple):
    weight: float = 0.0
    """Of the offer. 0 if there is none."""
    loss: float = math.nan
    step_s: float = 0.0
    left_s: float = 0.0
    due: bool = False
    """Its trainer has reached the step at which the sync is due."""
    idle: bool = False
    """Its trainer's last commit had no gradient."""
    spoiled: bool = False
    """It has no offer because its training was not finite."""
    hung: bool = False
    pending: bool = False
    """It has steps that some part has yet to send."""
    report: Report = Report()
    still: bool = False
    """It has not moved the part's rows for padding."""
    offered: int = 0
    """How many batches of the report's lease the offer holds, with those of earlier ones."""
    void: int | None = None
    """The number of a lease that it gives up, since it has lost what it had yet to send."""
    lead: int = 0
    """How many batches it needs to hold. See `Schedule.lead`."""
    lagging: tuple[str, ...] = ()
    """See `Hand`."""
    claim: Claim = Claim()
