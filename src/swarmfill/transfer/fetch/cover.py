"""The step of a pull that takes the state whole, and who is to hold which shards of it. Pure.

The donors hold the step in stripes, as large as their pools allow. If even those cannot cover it,
a checkpoint or a worker may ask them to stay at the step.
"""

from __future__ import annotations

import functools
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmfill.bulk.earliest_finish import ArrivalLine, deal
from swarmfill.bulk.flow import JUMP_RATE
from swarmfill.transfer import wire
from swarmfill.transfer.division import Shape, shards_of
from swarmfill.transfer.fetch import steps, vote
from swarmfill.transfer.fetch.deal import stripes
from swarmfill.transfer.fetch.join import FIRST_ANSWER_S, ROOM_S, reservations
from swarmfill.transfer.fetch.roster import NEIGHBOR_WAIT_S, Member, Roster

_COPY_RATE = 8e9
"""The assumed rate in bytes a second, for choosing a step that donors have time to copy."""
_YOUNG_S, _GROWTH_S = 2.0, 0.5
"""Another joiner's copy is shared while it is young, or once the pools have had time to grow."""
_LAG_S = 1.0
_ORDER_RTTS, _FAR_S = 5, 0.08
_shape = functools.lru_cache(2)(Shape)


class Choice(NamedTuple):
    shape: Shape
    step: int
    overdue_at: float
    holds: Mapping[str, Sequence[int]] = {}
    """Empty if the donors stay at the step, or only their roots are wanted."""
    stay: bool = False
    shared: bool = False


class Wait(NamedTuple):
    """No step can be chosen yet. After `limit_s`, the pull is refused with `reason`."""

    reason: str
    limit_s: float


_UNANSWERED = Wait("the members are slow to answer", ROOM_S)


class Cover:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.patience_s, self.margin_s = 0.0, steps.MARGIN_S
        self.compares = False
        """Whether to compare roots first, in case the joiner's state is right. It needs no room."""
        self.left: dict[Member, int] = {}
        """The last step that each member is known to have left."""
        self.slow = False
        """A stay would be long, so the donors are asked for the memory that they have free."""
        self.stalled: set[str] = set()
        self.oldest = roster.terms.min_step
        """The oldest step whose copy may be shared with another joiner. A retry never goes back."""
        self.halted: int | None = None
        """The step at which the donors have been asked to stay."""
        self._heard_at = math.inf

    def choose(self, now: float, waited_s: float) -> Choice | Wait:
        roster, terms = self._roster, self._roster.terms
        places = {m: m.position for m in roster.open if m.whole and m.position}
        places = {m: at for m, at in places.items() if at.step > self.left.get(m, -1)}
        halted = {m: at._replace(period_s=0) for m, at in places.items() if at.step == self.halted}
        places = halted or places
        leaders = [m for m in places if vote.may_lead(roster, m) and m.name not in roster.shunned]
        layouts = Counter((m.opened.layout, m.opened.state_bytes) for m in leaders if m.opened)
        if not layouts or not roster.donors:
            answering = (m for m in roster.members.values() if m.greeted and not m.failure)
            if terms.authority and not any(vote.may_lead(roster, each) for each in answering):
                return Wait("the authority does not serve", self.patience_s)
            return Wait("no member had a step to give", max(FIRST_ANSWER_S, self.patience_s))
        (layout, size_bytes), _ = layouts.most_common(1)[0]
        places = {m: at for m, at in places.items() if m.opened and m.opened.layout == layout}
        self._heard_at, copy_s = min(self._heard_at, now), size_bytes / _COPY_RATE
        until = self._heard_at + min(4 * copy_s, NEIGHBOR_WAIT_S)
        if roster.hopeful(now) and not roster.alarm.is_past(until, now):
            return _UNANSWERED  # One that answers later may have left the step by then.
        if shortage := vote.shortage(roster, now):
            return Wait(shortage, max(self.patience_s, NEIGHBOR_WAIT_S))
        positions = [places[each] for each in leaders if each in places]
        period_s = max(each.period_s for each in positions)  # One may be catching up.
        positions = [each._replace(period_s=period_s * bool(each.period_s)) for each in positions]
        top = max(positions, key=lambda each: each.step)
        step = steps.first_safe(now, positions, self.margin_s + min(copy_s, top.period_s / 2))
        if step < terms.min_step:
            reason = f"no member has reached step {terms.min_step}"
            return Wait(reason, max(FIRST_ANSWER_S, self.patience_s))
        answer_s = max((_answer_s(each, now) for each in roster.hopeful(now)), default=0.0)
        if top.first_safe(now, answer_s + self.margin_s) > step:
            roster.alarm.set(now + min(answer_s, self.margin_s))
            return _UNANSWERED  # The step would be over before all could be asked for it.
        due_s = top.wait_s(now, step)
        overdue_at = now + due_s + top.period_s / 2 + steps.OVERDUE_S
        choice = Choice(_shape(layout, (0, size_bytes)), step, overdue_at)
        if not size_bytes or (self.compares and not top.is_stepping(now)):
            return choice
        rooms = {
            member: at.room
            for member in sorted(roster.donors, key=lambda each: each.name)  # As other joiners do.
            if (at := places.get(member)) and _will_have(at, step, now, due_s + _LAG_S)
        }
        return self._striped(choice, rooms) or self._short(choice, rooms, now, waited_s)

    def _striped(self, choice: Choice, rooms: Mapping[Member, int]) -> Choice | None:
        shards, cost_s = range(len(choice.shape.sizes)), choice.shape.shard_bytes / JUMP_RATE
        bids = {m.name: ArrivalLine(m.line.rtt_s, cost_s, room) for m, room in rooms.items()}
        sound = {name: bid for name, bid in bids.items() if name not in self.stalled}
        shares = deal(len(shards), sound)[0] or deal(len(shards), bids)[0]
        extents = {member.name: room for member, room in rooms.items()}
        return choice._replace(holds=stripes(shards, shares, extents)) if shares else None

    def _short(
        self, choice: Choice, rooms: Mapping[Member, int], now: float, waited_s: float
    ) -> Choice | Wait:
        """Decides what to do when the donors' pools cannot hold the whole state."""
        roster, count = self._roster, len(choice.shape.sizes)
        wanted = reservations(count, list(rooms), self.slow)
        if shared := self._shared(choice, now, _YOUNG_S if waited_s < _GROWTH_S else math.inf):
            return shared
        crowded = Wait(f"the donors have had no room for {ROOM_S:.0f} s", ROOM_S)
        if (most := sum(wanted.values())) >= count:
            for member, shards in wanted.items():
                member.ask(wire.Reserve(shards))
            return crowded
        needed = math.ceil(count * len(wanted) / most) if most else 1
        roster.want_donors(max(needed, len(roster.donors)) + 1)
        reason = _shortage(choice.shape, len(wanted), most, needed)
        if not roster.is_exhausted(now):
            return Wait(reason, max(self.patience_s, FIRST_ANSWER_S))
        # Other joiners lack the same room, so it is no use to wait for them.
        known = [each for each in roster.members.values() if each.whole or not each.peer]
        enough_known = needed <= len(known) > len(wanted)
        if not (roster.terms.salvage or self.compares):
            unheard = any(not (each.opened or each.failure) for each in known)
            patience_s = self.patience_s * (enough_known or unheard)
            # A group that has shrunk could otherwise never grow back, or repair a member.
            if not (roster.terms.address and most and waited_s >= patience_s):
                return Wait(reason, patience_s)
        if enough_known and waited_s < _LAG_S:
            return crowded
        if self.compares:
            return choice
        return choice._replace(stay=True) if any(rooms.values()) else crowded

    def _shared(self, choice: Choice, now: float, oldest_s: float) -> Choice | None:
        roster, found = self._roster, dict[int, dict[str, list[int]]]()
        oldest = self.oldest
        if roster.terms.run and not roster.terms.salvage:
            # A worker that pulls again may have found the updates after an old copy gone.
            oldest = max(oldest, choice.step - 1)
        for member in roster.donors:
            # Room may still be reserved for a next step that has not come in its time.
            newest = choice.step + bool(member.position and member.position.is_stepping(now))
            for kept in member.position.kept if member.position else ():
                if oldest <= kept.step <= newest:
                    holds = found.setdefault(kept.step, {})
                    if kept.age_s < oldest_s:
                        holds[member.name] = sorted(shards_of(kept.shards))
        for step, holds in sorted(found.items(), reverse=True):
            if len(set().union(*holds.values())) == len(choice.shape.sizes):
                return choice._replace(step=step, holds=holds, shared=True)
        if any(found.values()):  # The rest of those stripes is with other members.
            roster.want_donors(len(roster.donors) + 1)
        return None


def _answer_s(member: Member, now: float) -> float:
    """Returns how soon a dialled member should have answered and received an order."""
    rtt_s = member.line.rtt_s if member.line.rtt_s < math.inf else _FAR_S
    return max(0.0, member.since + _ORDER_RTTS * rtt_s - now)


def _will_have(position: steps.Position, step: int, now: float, within_s: float) -> bool:
    coming = position.is_stepping(now) and position.wait_s(now, step) < within_s
    return position.step == step or (position.step < step and coming)


def _shortage(shape: Shape, donors: int, shards: int, needed: int) -> str:
    whose = "the one donor" if donors == 1 else f"the {donors} donors"
    return (
        f"a pull at one step needs room for all {shape.nbytes:,} bytes, and {whose} can spare "
        f"{shards * shape.shard_bytes:,}. It takes {needed} such donors, or a "
        f"`snapshot_budget_bytes` of {-(-shape.nbytes // max(donors, 1)):,} on each that there is. "
        "A worker that can roll the state in by `parts` needs neither"
    )
