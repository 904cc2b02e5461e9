"""Hands the log to the trainer, in order and no faster than it applies."""

from __future__ import annotations

import itertools
import math
from collections import deque
from typing import cast

import msgspec

from swarmfill.group import bits
from swarmfill.group.context import Context
from swarmfill.group.events import (
    LATEST,
    MAX_NAMED,
    ROW_VALUES,
    UPDATE_OVERHEAD_BYTES,
    AuditResult,
    Rejected,
    Roots,
    Standing,
    Stepped,
)
from swarmfill.group.log.records import Update, View
from swarmfill.group.log.store import Entry
from swarmfill.net.frames import MAX_PAYLOAD_BYTES

_VOTERS_CAPS = 2
"""A standby gets so many times its cap while it votes, which it stops doing beyond the first."""
_LAG_S = 10.0
_TURN_S = 3.0
_LENGTH_OF_OTHERS = (
    ". This founder had given no gradient, so the run has trained only on other workers'. If their "
    "length is wrong, found the run again from its first state, and give `found` the `length`"
)


class Delivery:
    def __init__(self, context: Context, step: int, backlog_bytes: int) -> None:
        self._context = context
        self.step = self.applied = step
        self.tests_links = step == LATEST
        self._cap_bytes = backlog_bytes
        self._backlog: deque[tuple[int, int, float]] = deque()
        """Each update's step, its size, and when it was delivered."""
        self._backlog_bytes = 0
        self._view: View | None = None
        self._standing: Standing | None = None
        self.member = False
        self._turn, self._passed_over = 0, tuple[str, ...]()
        self._wanted_since: float | None = None

    @property
    def current(self) -> bool:
        return self._view is not None and self._view.index == self._context.view.index

    @property
    def is_overdrawn(self) -> bool:
        """This standby must give up its vote, or it would accept updates that it cannot keep."""
        is_over = len(self._backlog) > 1 and self._backlog_bytes > self._cap_bytes
        return is_over and self._is_voting_standby()

    @property
    def lags(self) -> bool:
        return bool(self._backlog) and self._context.clock.now - self._backlog[0][2] > _LAG_S

    def start_at(self, step: int) -> bool:
        """Whether a first view of this step is the one that the trainer has asked for."""
        if self.step == LATEST:
            self.step = self.applied = step
        return self.step == step

    def acknowledge(self, step: int) -> None:
        self._wanted_since = self._wanted_since and self._context.clock.now  # It does not hang.
        self.applied = step
        while self._backlog and self._backlog[0][0] <= step:
            self._backlog_bytes -= self._backlog.popleft()[1]

    @property
    def misses_turn(self) -> bool:
        """The trainer has long been told of a vacancy that is its to fill."""
        now = self._context.clock.now
        return now - (self._wanted_since or now) > _TURN_S

    def take_turn(self, turn: int, passed_over: tuple[str, ...]) -> None:
        if self._view and (turn, passed_over) != (self._turn, self._passed_over):
            self._turn, self._passed_over = turn, passed_over
            self._announce(self._view)

    def poll(self) -> str | None:
        """Returns why delivery cannot go on, if it cannot."""
        log, me = self._context.log, self._context.me
        if self._view is None:
            self._view = log.view_at(self.step)
            if self._view is None:
                too_old = self.step < log.base.step
                return f"the updates after step {self.step} are no longer kept" if too_old else None
            self.member = self._view.has(me.name, me.incarnation)
            self._announce(self._view)
            if self._view.roots.parts:
                self._context.outputs.append(Roots(self._view.roots))
        while entry := log.after(self._view.index):
            size = len(entry.payload) + UPDATE_OVERHEAD_BYTES
            if entry.record.update:
                cap_bytes = self._cap_bytes * (_VOTERS_CAPS if self._is_voting_standby() else 1)
                if self._backlog and self._backlog_bytes + size > cap_bytes:
                    break
                self._backlog.append((entry.view.step, size, self._context.clock.now))
                self._backlog_bytes += size
            self._deliver(self._view, entry)
            self._view, self.step = entry.view, entry.view.step
        if self._view.index < log.base.index:
            return (
                f"the trainer is at step {self.applied} and the group at {log.view.step}, and the "
                f"updates between are over the backlog's cap of {self._cap_bytes:,} bytes"
            )
        return None

    def _is_voting_standby(self) -> bool:
        """As of the last record that was delivered. One that pulls has no copy to keep up."""
        view, context = self._view, self._context
        if not (view and self.member and context.me.standby and context.root_report):
            return False
        return context.me.name in view.voters and context.me.name not in view.ranked

    def _deliver(self, before: View, entry: Entry) -> None:
        outputs, update = self._context.outputs, entry.record.update
        if update:
            self._check_rejection(before, update)
        self.member = entry.member
        self._announce(entry.view)
        if entry.record.audit_result:
            outputs.append(self._without_namesake(entry.record.audit_result))
        if update:
            outputs.append(_stepped(before, update, entry))

    def _without_namesake(self, audit_result: AuditResult) -> AuditResult:
        """An audit result against an earlier process of this name must not stop this one."""
        me, first = self._context.me, self._context.first_incarnation
        if first <= audit_result.incarnations.get(me.name, first) <= me.incarnation:
            return audit_result
        against = tuple(name for name in audit_result.against if name != me.name)
        return msgspec.structs.replace(audit_result, against=against)

    def _check_rejection(self, before: View, update: Update) -> None:
        rank = self._standing.rank if self._standing else None
        if rank is not None and bits.unpack(update.rejected, len(before.slots)) >> rank & 1:
            per_unit = 1 if before.reduction == "mean" else ROW_VALUES
            values = (update.length or 0) // before.unit_bytes * per_unit
            reason = (
                f"the run's gradients have {values:,} values, and this one does "
                "not. The length changes only when most members change it in the same step"
                if before.reduction != "gather"
                else f"a step gathers at most {MAX_PAYLOAD_BYTES:,} bytes from all members "
                "together, and the longest contributions are left out until the rest fit"
            )
            if before.idle_founder == self._context.me.name and before.made_bytes:
                reason += _LENGTH_OF_OTHERS * (before.reduction != "gather")
            self._context.outputs.append(Rejected(before.step, reason))

    def _announce(self, view: View) -> None:
        name = self._context.me.name
        seated = name in view.members and name not in view.unproven
        standbys, turn = view.standbys, 0 if self.member else self._turn
        if self.member and name in standbys:
            ahead = (view.members[each] for each in standbys[: standbys.index(name)])
            ahead = (each for each in ahead if each.name not in self._passed_over)
            wanted_size = self._context.me.wanted_size
            turn = self._turn + sum(each.wanted_size >= wanted_size for each in ahead)
        is_wanted = self._context.me.wanted_size - view.worker_count > turn
        self._wanted_since = self._wanted_since or self._context.clock.now if is_wanted else None
        standing = Standing(
            run=view.run,
            step=view.step,
            reduction=view.reduction,
            started=view.started,
            member=self.member,
            rank=view.slots.index(name) if self.member and name in view.ranked else None,
            size=len(view.slots),
            members=view.worker_count,
            shortfall_rank=turn,
            logged=view.logged_root,
            length=view.length,
            elders=_elders(view, name) if self.member and seated else None,
            split=view.split,
            handover=view.handover,
            descent=view.descent,
            stable_standbys=len(standbys),
            has_trainers=bool(view.ranked),
            edit=view.edit,
            dropouts=view.dropouts,
            senior_missed=view.senior_missed,
            sole_proven_member=_sole_proven_member(view, name, seated),
            needed=view.stateless or (view.acting and seated and self.member),
        )
        if (
            not self._standing
            or msgspec.structs.replace(self._standing, step=view.step) != standing
        ):
            self._context.outputs.append(standing)
        self._standing = standing


def _elders(view: View, name: str) -> tuple[str, ...] | None:
    proven_members = (each for each in view.members if each not in view.unproven)
    first = tuple(itertools.islice(proven_members, MAX_NAMED))
    return first[: first.index(name)] if name in first else None


def _sole_proven_member(view: View, name: str, seated: bool) -> str:
    if len(view.members) - len(view.unproven) - seated > 1:
        return ""
    return next((each for each in view.proven_members if each != name), name)


def _stepped(before: View, update: Update, entry: Entry) -> Stepped:
    slots, staying = before.slots, entry.view.ranked.keys() - entry.record.ranked

    def ranks(packed: bytes) -> tuple[int, ...]:
        mask = bits.unpack(packed, len(slots))
        return tuple(range(len(slots)) if mask.bit_count() == len(slots) else bits.ranks(mask))

    used = ranks(update.contributors)
    departed = (*before.departed, *(name for name in slots if name not in staying))
    return Stepped(
        step=entry.view.step,
        contributors=slots if len(used) == len(slots) else tuple(slots[rank] for rank in used),
        used=entry.used,
        weight=math.ldexp(update.weight, -before.lift),
        lift=before.lift,
        payload=cast(bytes, entry.payload),  # It is only ever read as a buffer.
        sizes=update.sizes,
        ranks=used,
        size=len(slots),
        length=update.length or 0,
        nonfinite={slots[rank]: rank for rank in ranks(update.nonfinite)},
        declared=tuple(slots[rank] for rank in ranks(update.declared)),
        unused=tuple(slots[rank] for rank in ranks(update.unused)),
        notes=update.notes,
        reduction=before.reduction,
        absent={slots[rank]: rank for rank in bits.ranks(update.absent(len(slots)))},
        departed=tuple(dict.fromkeys(departed)),
        arrived=tuple(entry.record.ranked),
        farewells=before.farewells | entry.record.farewells,
        root=update.root,
    )
