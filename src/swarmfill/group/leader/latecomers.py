"""Remembers whose work comes late, whatever the cause, and says whom the steps go without.

Such a member is named in the log, and rests: it keeps its rank, nobody waits for it, and it fetches
the updates at its own pace. It is then tried again. See journal/deadlines.md.
"""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from swarmfill.group.context import Context
from swarmfill.group.events import Stage
from swarmfill.group.stops import Running

_MISSES, _DELAYS = 2, 3
"""A member is named once so many steps have gone without it, or so many in a row have waited."""

_CLEARING_SUMS = 4
"""So many on time clear its record."""

_BLOCKING_RESTS, _LEAST_REST_S, _FIRST_REST_S, _LONGEST_REST_S = 100, 20.0, 90.0, 600.0
"""If trainers wait for the sums, a rest is so many times the delay, so trials cost them 1%. The
first is shorter, since the fault may pass."""

_OVERLAPPED_REST_S, _LONGEST_OVERLAPPED_REST_S = 4.0, 60.0
"""Otherwise a trial costs only lag. Each that fails doubles the next rest."""

_BEHIND_S = _NEEDED_S = 5.0
_MOST_DOUBLINGS = 4

_TRAILING_S = 1.6
"""A member that lacks no older record can draw level within a deadline."""

_LEVEL_STEP_S = 0.3
"""Steps of this length leave a learner the time to say that it holds the last."""


class Lateness(NamedTuple):
    """Of one step that has values."""

    missed: Mapping[str, float]
    """Those that it waited for, so many seconds, and then went without."""
    urgent: Collection[str]
    """They get no second chance if they are late."""
    delayed: Mapping[str, float]
    """Those that count, and were waited for too long."""
    kept: Collection[str]
    """They are named if they are late, and never rest."""
    thin: Collection[str]
    """Their uplinks carry only some of their offers. That names them, and holds nobody up."""
    is_overlapped: bool
    went_without: Collection[str]
    parted: Collection[str]
    """The leader does not reach them, though others may."""


@dataclass
class _Record:
    misses: int = 0
    delays: int = 0
    rests: int = 0
    served: int = 0
    """Those of them that were not cut short. The fault has outlasted only these."""
    on_time: int = 0
    rests_until: float = 0.0
    stage: Stage = Stage.NONE
    """When its rest began. A handover's drain is the last chance for its unsent work."""


class Latecomers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._records = defaultdict[str, _Record](_Record)
        self._behind_since: dict[str, float] = {}
        self._is_overlapped, self._unrelayed_at = False, context.clock.now
        self._went_without = {*context.view.slow_links}
        self.unreached: list[str] = []
        """Those that have long been parted from the leader."""

    def absentees(self) -> tuple[list[str], list[str]]:
        """Of those that the last step went without: whom the next waits for, and whom it does not.

        One that trails draws level only if a step waits for it. That is settled before the step's
        first plan, since a second would send the total again.
        """
        context, view = self._context, self._context.view
        names = self._went_without & context.absentees & view.ranked.keys() - {*view.resting}
        names = names - {context.me.name} if self._is_overlapped else set()
        near = {*filter(self._keeps_up, names)}
        return sorted(near), sorted(names - near)

    def most_resting(self) -> int:
        """Two thirds of the members get each update as it is decided.

        Fewer could all leave, and be killed before the rest have the steps that they confirmed.
        """
        return len(self._context.view.ranked) // 3

    def room(self, besides: Collection[str] = ()) -> int:
        """How many more a step may go without."""
        context, view = self._context, self._context.view
        named = (n for n in view.slow_links if n in view.ranked and n != context.me.name)
        return self.most_resting() - len({*besides, *view.resting, *filter(context.lagging, named)})

    def patience(self, name: str) -> int:
        """The factor on its deadline in a blocking step. So a slow link counts in the end."""
        record = self._records.get(name)
        return 1 << min(record.rests, _MOST_DOUBLINGS) if record else 1

    def between_steps(self, missed: Collection[str], is_stuck: bool) -> dict[str, bool]:
        """The view's next `slow_links`. Nobody rests while the step cannot end without them."""
        context = self._context
        view, me = context.view, context.me.name
        has_room = not context.ranked or len(view.resting) < self.most_resting()
        if me in missed and me not in view.slow_links and self.may_rest(me):
            return view.slow_links | {me: has_room}  # That record has another leader.
        is_needed = len(view.resting) > self.most_resting()
        if view.resting and (is_stuck or is_needed or not all(map(self.may_rest, view.resting))):
            return dict.fromkeys(view.slow_links, False)
        return view.slow_links

    def is_stuck(self, waited_s: float, period_s: float = math.inf) -> bool:
        """The last step may itself have been stuck, so a step counts for its period at most."""
        return waited_s > _NEEDED_S + 3 * min(self._context.last_step_s, period_s)

    def after_sum(self, step: Lateness) -> dict[str, bool]:
        """The view's next `slow_links`, after a step that has values."""
        view, behind = self._context.view, self._left_behind(step.parted)
        self.unreached = [name for name in behind if name in step.parted]
        late_s = {**dict.fromkeys(behind, 0.0), **step.delayed, **step.missed}
        kept = {*step.kept, *self.unreached, *{*step.thin} - late_s.keys()}
        late_s = dict.fromkeys(step.thin, 0.0) | late_s
        self._is_overlapped, self._went_without = step.is_overlapped, {*step.went_without}
        links = self.after_step()
        for name in self._records.keys() - view.members.keys():
            del self._records[name]
        for name in sorted(
            {*links, *self._records} & view.members.keys() - {*late_s, *view.resting}
        ):
            if self._clears(name):
                links.pop(name, None)
        for name in sorted(late_s.keys() & view.ranked.keys(), key=lambda n: (-late_s[n], n)):
            if links.get(name) or not (self._is_habitual(name, step) or name in behind):
                continue
            has_room = self.room([name, *step.missed, *filter(links.get, links)]) >= 0
            links[name] = has_room and self.may_rest(name) and name not in kept
            if links[name]:
                self._rest(name, late_s[name], step.is_overlapped)
        return links

    def after_step(self, are_needed: bool = False) -> dict[str, bool]:
        """The view's next `slow_links`, after any step: the rests that are over have ended."""
        view, now = self._context.view, self._context.clock.now
        links, self._unrelayed_at = (
            dict(view.slow_links),
            self._unrelayed_at if view.relays else now,
        )
        least_s = _OVERLAPPED_REST_S if self._is_overlapped else _LEAST_REST_S
        for name in view.resting:
            record = self._records[name]
            record.rests_until = record.rests_until or now + least_s  # Another leader's.
            is_over = are_needed or now >= record.rests_until
            if (is_over or record.stage < view.stage) and self._keeps_up(name):
                links[name], record.rests_until = False, 0.0
                record.served += 1
        return links

    def may_rest(self, name: str) -> bool:
        """A leader may only if it has a voter to hand over to."""
        context, view = self._context, self._context.view
        heirs = (n for n in view.voters if n not in (name, *view.undialable, *view.slow_links))
        return name != context.me.name or any(map(context.confirms, heirs))

    def _clears(self, name: str) -> bool:
        """Notes a sum for which it was not late."""
        record = self._records[name]
        is_ranked = name in self._context.view.ranked
        is_well = name not in self._went_without if is_ranked else self._keeps_up(name)
        record.delays, record.on_time = 0, (record.on_time + 1) * is_well
        if is_clear := record.on_time >= _CLEARING_SUMS:
            del self._records[name]
        return is_clear

    def _is_habitual(self, name: str, step: Lateness) -> bool:
        """Notes one for which it was. One miss may come from a new path, or from a single link."""
        record = self._records[name]
        record.misses += name in step.missed
        record.delays, record.on_time = record.delays + 1, 0
        # If trainers go on meanwhile, a member that has rested may take some steps to draw level.
        is_excused = step.is_overlapped and name not in step.missed
        is_known = name in self._context.view.slow_links and not is_excused
        is_repeated = record.misses >= _MISSES or record.delays >= _DELAYS
        return is_known or is_repeated or name in step.urgent

    def _rest(self, name: str, late_s: float, is_overlapped: bool) -> None:
        record = self._records[name]
        record.misses = record.delays = 0
        record.stage = self._context.view.stage
        factor = 1 << min(record.served, _MOST_DOUBLINGS)
        if is_overlapped:
            rest_s = min(_OVERLAPPED_REST_S * factor, _LONGEST_OVERLAPPED_REST_S)
        else:
            most_s = min(_FIRST_REST_S * factor, _LONGEST_REST_S)
            rest_s = min(max(_BLOCKING_RESTS * late_s, _LEAST_REST_S), most_s)
        record.rests, record.rests_until = record.rests + 1, self._context.clock.now + rest_s

    def _left_behind(self, parted: Collection[str]) -> list[str]:
        """Those that have long been `parted`, or heard and short of updates that they missed."""
        context, now = self._context, self._context.clock.now
        absent = (n for n in context.absentees if n in context.view.ranked and n != context.me.name)
        behind = [n for n in absent if n in parted or (context.confirms(n) and context.lagging(n))]
        behind = [name for name in behind if name not in context.view.resting]
        self._behind_since = {name: self._behind_since.get(name, now) for name in sorted(behind)}
        return [name for name, since in self._behind_since.items() if now - since > _BEHIND_S]

    def _keeps_up(self, name: str) -> bool:
        context = self._context
        if (
            context.running(name) is Running.STARVED
            and self._is_overlapped
            and not context.view.stage
        ):
            return False
        if name == context.me.name:
            return True
        if context.is_relayed(name):  # Only a trial can tell, once it has had the time.
            return context.clock.now - self._unrelayed_at > _TRAILING_S
        state = context.peer(name).state
        if self._is_overlapped and name in context.view.ranked:
            # On a link that is nearly full it draws level only if a step waits for it.
            missed = context.log.after(state.index)
            is_near = missed and context.clock.now - missed.at < _TRAILING_S
            return context.confirms(name) and bool(is_near or state.index >= context.view.index)
        is_level = state.step >= context.view.step or context.last_step_s < _LEVEL_STEP_S
        return context.confirms(name) and is_level and not context.far_behind(state.index)
