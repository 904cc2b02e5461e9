"""Decides how much of the state the next step checks, and which newcomers need wait no longer.

A state that hashes quickly is audited whole. A larger one is scrubbed: each step checks one range
of it, so that no step is long. A scrub never decides who is right. If the roots of a range differ,
the whole state is audited.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from swarmfill.group.allreduce.sums import Sum
from swarmfill.group.context import Context
from swarmfill.group.events import AUDIT_SHARE, FULL_PASS
from swarmfill.group.leader.selecting import Selection
from swarmfill.group.log.records import Member

_HURRIED_SHARE = 0.2
"""Of a step, what the hashing may take while a newcomer waits. It has to end before the computing
does, which between regions is only half of the step."""
_TRIFLE_S = 0.02
"""A hash that is not worth making a newcomer wait for."""
_LEAST_SCRUB_S = 0.002
"""Less would mostly be spent on waking threads."""


class ScrubPlan(NamedTuple):
    """As `Update` and `Record` have them."""

    audit: bool
    scrub_width: int
    scrub_root: bytes
    peak: float | None
    ranked: tuple[str, ...]


class ScrubPlanner:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._stepped_at = context.clock.now
        # A new proposer may find its first step's gradients waiting, and decide it at once.
        self._checked_at = self._stepped_at - context.last_step_s
        self._goals: dict[Member, int] = {}
        """How far the scrub ranges must get before they have covered each waiting newcomer's
        state."""

    def plan(
        self,
        total: Sum,
        selection: Selection,
        unproven: Collection[str],
        asking: Mapping[str, bool],
        disputed: bool,
    ) -> ScrubPlan:
        """`unproven` will be no proven members. `asking` want a rank, and say if they need no
        check."""
        view, now = self._context.view, self._context.clock.now
        step_s, self._stepped_at = now - self._stepped_at, now
        root = self._agreed_root(total)
        owed = 0 if root else view.scrub_range.width
        reached = view.scrub_range.start + view.scrub_range.width - owed
        strangers = [name for name, proven in asking.items() if name in unproven and not proven]
        goals = {view.members[name]: reached + FULL_PASS for name in strangers}
        if not selection.audit_result:
            goals |= {each: goal for each, goal in self._goals.items() if each in goals}

        earned_s, hurried_s = (now - self._checked_at) * AUDIT_SHARE, step_s * _HURRIED_SHARE
        width = _width(earned_s, total) if earned_s >= max(total.setup_s, _LEAST_SCRUB_S) else 0
        if left := max((goal - reached for goal in goals.values()), default=0):
            width = max(width, min(_width(hurried_s, total), left))
        audit = disputed or earned_s >= total.hash_s or owed + width >= FULL_PASS
        audit |= self._in_doubt(total, selection, unproven)
        # A copy that one proven member vouched for seconds nobody until an audit has compared them
        # all.
        audit |= bool(asking) and len(view.proven_members) <= 2
        audit |= left > 0 and (total.hash_s < _TRIFLE_S or 2 * total.setup_s > hurried_s)

        self._goals = {} if audit else {m: goal for m, goal in goals.items() if goal > reached}
        if audit or width:
            self._checked_at = now
        # One peak for each turn, so a wrong state is found before it can give a second.
        counts = view.audited or reached // FULL_PASS > view.scrub_range.start // FULL_PASS
        ranked = tuple(name for name in asking if view.members[name] not in self._goals)
        return ScrubPlan(
            audit, 0 if audit else owed + width, root, selection.peak if counts else None, ranked
        )

    def _agreed_root(self, total: Sum) -> bytes:
        """Of this step's scrub range, unless the proven members that gave none might be the run's
        program."""
        context, view = self._context, self._context.view
        missing, senior = context.proven_ranks & ~total.contributors, view.proven_members[0]
        if not (view.scrub_range.width and total.contributors):
            return b""
        led = senior not in view.ranked or not missing & context.topology.mask(senior)
        outnumbered = missing.bit_count() == 1 and context.proven_ranks.bit_count() > 2
        return next(iter(total.kinds())).root if led or outnumbered else b""

    def _in_doubt(self, total: Sum, selection: Selection, unproven: Collection[str]) -> bool:
        """An audit gave no audit result, or a member with a rank has yet to prove its `apply`."""
        view, mask = self._context.view, self._context.topology.mask
        # One that was a proven member until now has just been outvoted.
        training = (name for name in unproven if name in view.ranked)
        doubted = any(
            name not in view.unproven or not total.proven & mask(name) for name in training
        )
        return doubted or (view.audited and not selection.audit_result)


def _width(budget_s: float, total: Sum) -> int:
    return math.ceil(FULL_PASS * budget_s / total.hash_s) if budget_s < total.hash_s else FULL_PASS
