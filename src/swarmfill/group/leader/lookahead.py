"""Which slots a plan is for, and how many further ones the members may sum meanwhile.

A plan continues the series of the last only if that one's total was proposed as it stood. After
any doubt, remedy or change of roles everything is summed again, so a wrong total never lasts.
See journal/sums-ahead-of-the-log.md.
"""

from __future__ import annotations

from msgspec.structs import replace

from swarmfill.group.context import Context
from swarmfill.group.events import MAX_DEPOSITS
from swarmfill.group.exchange import SERIES_S
from swarmfill.group.messages import StripePlan

_AHEAD_SLOTS, _AHEAD_BYTES = 10, 256 << 20


class Lookahead:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.first_slot = 0
        """Of the coming sum. It is a guess until the commits have said."""
        if context.last_plan:
            last = context.last_plan[0]
            is_over = last.round < context.view.round
            self.first_slot = last.slots.stop if is_over else last.first_slot
        self._ended: tuple[StripePlan, object, float] | None = None
        """The plan whose total was last proposed, with its roles and the time."""

    def ended(self, plan: StripePlan) -> None:
        self._ended = plan, self._roles(plan), self._context.clock.now

    def foresee(self) -> None:
        if self._ended and self._ended[0].round < self._context.view.round:
            self.first_slot = self._ended[0].slots.stop

    def placed(self, plan: StripePlan) -> StripePlan:
        """The plan with its slots. A series that has only just begun may be one of many that a
        crowd cuts short, so it does not go ahead."""
        ended, self._ended = self._ended, None
        if not plan.offer_bytes:
            return plan
        plan = replace(plan, first_slot=self.first_slot)
        if not (ended and plan.is_hopeful) or plan.fresh or any(plan.renewed):
            return plan
        last, roles, at = ended
        is_next = last.slots.stop == plan.first_slot and last.round < plan.round
        if not (is_next and roles == self._roles(plan) and self._context.clock.now - at < SERIES_S):
            return plan
        count = len(plan.slots)
        ahead = min(_AHEAD_SLOTS, _AHEAD_BYTES // plan.offer_bytes, MAX_DEPOSITS - count)
        # A stream takes its sinks in order, so a slot that has been opened stays open.
        ahead = max(ahead, last.open_slots.stop - plan.slots.stop)
        return replace(plan, began=last.series, ahead=ahead)

    def _roles(self, plan: StripePlan) -> object:
        view = self._context.view
        regions = {region: {*names} for region, names in view.trees.items()}
        return (
            *(view.members, view.slots, view.lift, regions, plan.guests, plan.remote),
            *(plan.receivers, plan.contributors, plan.shares, plan.cells),
            *(plan.offer_bytes, plan.is_hopeful),
        )
