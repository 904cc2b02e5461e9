"""Which slots a plan is for, how many further ones may be summed meanwhile, and under which deals.

A slot keeps the roles that it was opened with. New roles, and a further contributor, begin with the
first slot that nobody can have begun, so they void nothing. Receivers may come and go. Only after a
doubt, a remedy or a contributor's loss is everything summed again, so a wrong total never lasts.
See journal/sums-ahead-of-the-log.md and journal/fixed-roles.md.
"""

from __future__ import annotations

from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.errors import ProtocolError
from swarmfill.group.allreduce import cells, stripes
from swarmfill.group.context import Context
from swarmfill.group.events import MAX_DEPOSITS
from swarmfill.group.exchange import SERIES_S
from swarmfill.group.log.records import Member, View
from swarmfill.group.messages import MAX_DEALS, Deal, StripePlan

_AHEAD_BYTES = 256 << 20
_SPARE_SLOTS = 4
"""The next step's slots are open, and so many more. Each puts off the next deal."""
_FEW_SLOTS = 2
"""With no more in a step, little is under way. It is summed again for a newcomer, who then counts
at once."""
_SHORT_SLOTS, _SHORT_S = 5, 2.0
"""A step needs no more than both to hide its round trips."""


def _slots_ahead(offer_bytes: int, count: int) -> int:
    return min(count + _SPARE_SLOTS, _AHEAD_BYTES // offer_bytes, MAX_DEPOSITS - count)


def next_length(plan: StripePlan | None, asked: int, has_stops: bool) -> int:
    """Of the step after that plan's. A long one hides members' stops. But it is dear to sum again,
    spends the overlap, and puts off every remedy for a slow link. So it may follow only a step that
    `has_stops`, and in which nothing was summed again."""
    if not (plan and plan.offer_bytes) or asked % plan.offer_bytes:
        return asked
    if has_stops and plan.series[0] < plan.round:
        return asked
    count = max(_SHORT_SLOTS, int(_SHORT_S * plan.needed_rate / plan.offer_bytes))
    return min(asked, count * plan.offer_bytes) if plan.needed_rate else asked


def open_bytes(offer_bytes: int, count: int) -> int:
    """What a sidecar needs for the open sums, beside its updates, in steps of so many slots."""
    slots = count + _slots_ahead(offer_bytes, count)
    return slots * offer_bytes if slots > 1 else 0


class _Roles(NamedTuple):
    """Under one deal."""

    cut: object
    """What all the deals of a series must share."""
    trees: object
    """All that fixes the stripes' ways between the owners."""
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
        return cls(cut, (owned, layout.owners.keys() & layout.contributors, ways), cells, givers)

    def keeps(self, last: _Roles) -> bool:
        is_settled = all(self.cells.get(each, n) == n for each, n in last.cells.items())
        return self[:2] == last[:2] and last.givers <= self.givers and is_settled


class Lookahead:
    def __init__(self, context: Context) -> None:
        """A new leader goes on with the series of the last plan that it has followed."""
        self._context = context
        self.first_slot = 0
        """Of the coming sum. It is a guess until the commits have said."""
        self._last: tuple[StripePlan, View] | None = None
        """The last plan, unless something was wrong with it."""
        self._ended_at: float | None = None
        """When its total was proposed."""
        if context.last_plan and (view := context.planned_in):
            last = context.last_plan[0]
            is_over = last.round < context.view.round
            self.first_slot = last.slots.stop if is_over else last.first_slot
            if last.offer_bytes and last.round >= context.view.round - 1:
                self._last, self._ended_at = (last, view), context.clock.now if is_over else None

    def ended(self) -> None:
        """The last plan's total is proposed."""
        self._ended_at = self._context.clock.now

    def give_up(self) -> None:
        self._last = None

    def foresee(self) -> None:
        if self._last and self._ended_at and self._last[0].round < self._context.view.round:
            self.first_slot = self._last[0].slots.stop

    @property
    def has_room(self) -> bool:
        """For a further deal in the series."""
        earlier = self._last[0].earlier if self._last else ()
        return sum(deal.stop > self.first_slot for deal in earlier) < MAX_DEALS

    def placed(self, plan: StripePlan, thin: Collection[str] = ()) -> StripePlan:
        """The plan with its slots. The `thin` cannot even send their offers at the syncs' pace."""
        if not plan.offer_bytes:
            self._last = None
            return plan
        ahead = _slots_ahead(plan.offer_bytes, plan.length // plan.offer_bytes) * plan.is_hopeful
        plan = replace(plan, first_slot=self.first_slot, ahead=ahead)
        if self._last and self._follows(plan, self._last[0]):
            continued = self._continued(plan, *self._last)
            plan = continued if continued and not self._lingers(continued, thin) else plan
        self._last, self._ended_at = (plan, self._context.view), None
        return plan

    def _lingers(self, plan: StripePlan, names: Collection[str]) -> bool:
        """Whether one of those owns only in open slots, which are then quicker to sum again."""
        if not (names and plan.earlier):
            return False
        view = self._context.view
        former = stripes.owners(view, plan).keys() - stripes.layout(view, plan).owners.keys()
        return not former.isdisjoint(names)

    def _follows(self, plan: StripePlan, last: StripePlan) -> bool:
        if not plan.is_hopeful or plan.fresh or any(plan.renewed):
            return False
        if last.round == plan.round:
            return last.slots == plan.slots
        is_recent = self._ended_at and self._context.clock.now - self._ended_at < SERIES_S
        return bool(is_recent) and last.slots.stop == plan.first_slot

    def _continued(self, plan: StripePlan, last: StripePlan, before: View) -> StripePlan | None:
        """None if some open slot cannot keep its roles."""
        view, opened = self._context.view, last.open_slots.stop
        roles, last_roles = _Roles.of(view, plan), _Roles.of(before, last)
        new = roles.givers - last_roles.givers
        if roles.cut != last_roles.cut or not last_roles.givers <= roles.givers:
            return None
        if new and (len(plan.slots) <= _FEW_SLOTS or last.round == plan.round):
            return None
        deals = [*last.earlier]
        if not roles.keeps(last_roles) and not (deals and deals[-1].stop == opened):
            deals.append(Deal(opened, last.shares, last.cells, last.remote, last.via))
        earlier = []
        for deal in (each for each in deals if each.stop > plan.first_slot):
            earlier.append(carried := _carried(deal, before, view))
            if not _keeps(view, plan.dealt(carried), _Roles.of(before, last.dealt(deal))):
                return None
        if len(earlier) > MAX_DEALS:
            return None
        starts = {name: slot for name, slot in last.starts.items() if slot > plan.first_slot}
        starts |= dict.fromkeys(sorted(each.name for each in new), opened)
        # A stream takes its sinks in order, so a slot that has been opened stays open.
        ahead = max(plan.ahead, opened - plan.slots.stop)
        return replace(plan, began=last.series, ahead=ahead, starts=starts, earlier=(*earlier,))


def _carried(deal: Deal, before: View, view: View) -> Deal:
    """With the ranks of that view."""
    if before.slots == view.slots:
        return deal
    shares = dict(zip(before.slots, deal.shares, strict=False))
    moved = cells.follow(cells.decode(deal.cells, before.slots), view.slots, view.trees)
    by_rank = bytes(shares.get(name, 0) for name in view.slots)
    return replace(deal, shares=by_rank, cells=cells.encode(moved, view.slots))


def _keeps(view: View, plan: StripePlan, roles: _Roles) -> bool:
    try:
        is_sound = not any(plan.shares) or stripes.layout(view, plan).loses_nothing
        return (
            is_sound
            and plan.leader in stripes.layout(view, plan).homes
            and _Roles.of(view, plan).keeps(roles)
        )
    except ProtocolError:  # One of its owners no longer takes part.
        return False
