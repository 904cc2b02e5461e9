"""Which slots a plan is for, and how many further ones the members may sum meanwhile.

A plan continues the series of the last only if nothing was wrong with that one. After any doubt,
remedy or change of owners everything is summed again, so a wrong total never lasts. Receivers may
come and go. While the group is behind, a newcomer's offers count from the first slot that nobody
can have begun. See journal/sums-ahead-of-the-log.md.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.group.allreduce import stripes
from swarmfill.group.context import Context
from swarmfill.group.events import MAX_DEPOSITS
from swarmfill.group.exchange import SERIES_S
from swarmfill.group.log.records import Member, View
from swarmfill.group.messages import StripePlan

_AHEAD_SLOTS, _AHEAD_BYTES = 12, 256 << 20


def _slots_ahead(offer_bytes: int, count: int) -> int:
    return min(_AHEAD_SLOTS, _AHEAD_BYTES // offer_bytes, MAX_DEPOSITS - count)


def open_bytes(offer_bytes: int, count: int) -> int:
    """What a sidecar needs for the open sums, beside its updates, in steps of so many slots."""
    slots = count + _slots_ahead(offer_bytes, count)
    return slots * offer_bytes if slots > 1 else 0


class _Roles(NamedTuple):
    trees: object
    """All that fixes the stripes, and their ways between the owners."""
    cells: Mapping[Member, int]
    """Of each receiver."""
    givers: frozenset[Member]

    @classmethod
    def of(cls, view: View, plan: StripePlan) -> _Roles:
        layout = stripes.layout(view, plan)
        # A cell with one contributor adds nothing, and its owner deposits with the next.
        are_adding = [len(layout.contributors.intersection(c.members)) > 1 for c in layout.cells]
        owned = [cell._replace(others=()) for cell in layout.cells]
        ways = [cell.region for cell in layout.roots], layout.via, are_adding
        cut = plan.offer_bytes, stripes.stripe_bytes(view, plan), view.lift, plan.is_hopeful
        homes = ((name, n) for n, cell in enumerate(layout.cells) for name in cell.members)
        cells = {view.members[name]: n for name, n in homes if name in view.members}
        givers = frozenset(each for each in cells if each.name in layout.contributors)
        return cls((owned, layout.owners.keys() & layout.contributors, ways, cut), cells, givers)

    def keeps(self, last: _Roles) -> bool:
        is_settled = all(self.cells.get(each, n) == n for each, n in last.cells.items())
        return self.trees == last.trees and last.givers <= self.givers and is_settled


class Lookahead:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.first_slot = 0
        """Of the coming sum. It is a guess until the commits have said."""
        if context.last_plan:
            last = context.last_plan[0]
            is_over = last.round < context.view.round
            self.first_slot = last.slots.stop if is_over else last.first_slot
        self._last: tuple[StripePlan, _Roles] | None = None
        """The last plan, unless something was wrong with it."""
        self._ended_at: float | None = None
        """When its total was proposed."""
        self._is_behind = False

    def ended(self, is_behind: bool) -> None:
        """The last plan's total is proposed. The trainers may have had no time to spare."""
        self._ended_at, self._is_behind = self._context.clock.now, is_behind

    def give_up(self) -> None:
        self._last = None

    def foresee(self) -> None:
        if self._last and self._ended_at and self._last[0].round < self._context.view.round:
            self.first_slot = self._last[0].slots.stop

    def placed(self, plan: StripePlan) -> StripePlan:
        """The plan with its slots. A series that has only just begun may be one of many that a
        fault cuts short, so it does not go ahead."""
        if not plan.offer_bytes:
            self._last = None
            return plan
        plan = replace(plan, first_slot=self.first_slot)
        roles = _Roles.of(self._context.view, plan)
        if self._last and self._follows(plan, self._last[0]) and roles.keeps(self._last[1]):
            plan = self._continued(plan, self._last[0], roles.givers - self._last[1].givers)
        if plan.is_hopeful and not plan.began:
            plan = replace(plan, ahead=_slots_ahead(plan.offer_bytes, len(plan.slots)))
        self._last, self._ended_at = (plan, roles), None
        return plan

    def _follows(self, plan: StripePlan, last: StripePlan) -> bool:
        if not plan.is_hopeful or plan.fresh or any(plan.renewed):
            return False
        if last.round == plan.round:
            return last.slots == plan.slots
        is_recent = self._ended_at and self._context.clock.now - self._ended_at < SERIES_S
        return bool(is_recent) and last.slots.stop == plan.first_slot

    def _continued(self, plan: StripePlan, last: StripePlan, new: frozenset[Member]) -> StripePlan:
        opened = last.open_slots.stop
        if new and not (self._is_behind and last.round < plan.round):
            return plan
        starts = {name: slot for name, slot in last.starts.items() if slot > plan.first_slot}
        starts |= dict.fromkeys(sorted(each.name for each in new), opened)
        ahead = _slots_ahead(plan.offer_bytes, len(plan.slots))
        # A stream takes its sinks in order, so a slot that has been opened stays open.
        ahead = max(ahead, opened - plan.slots.stop)
        return replace(plan, began=last.series, ahead=ahead, starts=starts)
