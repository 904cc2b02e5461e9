"""Asks members about a step and takes none of its tensors: its roots, or its description. Pure."""

from __future__ import annotations

import math
from collections.abc import Callable

from swarmfill.transfer import wire
from swarmfill.transfer.division import COMMON, WHOLE, whole_root
from swarmfill.transfer.fetch.check import LAST_VOTE_S, VOTE_WAIT_S
from swarmfill.transfer.fetch.join import (
    FIRST_ANSWER_S,
    Calls,
    Join,
    Outline,
    Target,
    Task,
)
from swarmfill.transfer.fetch.roster import NEIGHBOR_WAIT_S, Line, Member, Terms

_KEPT_STEPS = 64


class Witnessing(Join):
    def __init__(
        self, terms: Terms, dial: Callable[[str], Line], target: Target, calls: Calls, now: float
    ) -> None:
        super().__init__(terms, dial, target, calls, now)
        self.roster.wanted_donors = -1
        self._roots: dict[int, dict[str, bytes]] = {}
        self._changed: set[str] = set()
        """Those whose states are not what they had sealed, and so say nothing of another's."""

    def roots(self, count: int) -> Task[tuple[int, list[bytes]]]:
        """Returns a step from `min_step` on, and its root from up to `count` proven members."""
        roster, began, first_at = self.roster, self.now, None
        while True:
            yield from self._wait()
            # Every witness hashes the whole state, so no more are asked than needed.
            waited_s, names = self.now - began, {*roster.proven_members} - self._changed
            proven_members = [each for each in roster.open if each.whole and each.name in names]
            for member in proven_members[
                : count + int(waited_s / VOTE_WAIT_S) * (first_at is None)
            ]:
                if member.opened:
                    member.ask(wire.Watch(member.opened.layout, (COMMON, WHOLE)))
            if self._roots:
                step = max(sorted(self._roots), key=lambda each: len(self._roots[each]))
                roots = list(self._roots[step].values())
                first_at = self.now if first_at is None else first_at
                patience_s = VOTE_WAIT_S + 3 * (first_at - began)
                wanted = min(count, max(roster.proven_count, len(proven_members)))
                if len(roots) >= wanted or self._alarm.is_past(first_at + patience_s, self.now):
                    return step, roots[:count]
            elif waited_s > FIRST_ANSWER_S or (
                waited_s > self._patience_s() and not proven_members
            ):
                least = roster.terms.min_step
                raise self._refusal(f"no proven member vouched for step {least} or a later one")

    def _patience_s(self) -> float:
        """How long to wait. It is short unless an answer is near, as audits go unheard
        meanwhile.
        """
        silent = (m for m in self.roster.members.values() if m.promising and not m.opened)
        return LAST_VOTE_S if any(m.line.rtt_s < math.inf for m in silent) else NEIGHBOR_WAIT_S

    def _hear(self, member: Member, answer: wire.Answer, payload: bytes) -> None:
        if not isinstance(answer, wire.Roots) or answer.step < self.roster.terms.min_step:
            return
        if answer.changed:
            self._changed.add(member.name)
        elif answer.roots.keys() == {COMMON, WHOLE} and len(self._roots) < _KEPT_STEPS:
            self._roots.setdefault(answer.step, {})[member.name] = whole_root(answer.roots)


class Describing(Join):
    """Asks a proven member for its description. It runs on ticks alone, so nobody waits for it."""

    describer: str | None = None
    """The name of the only member to ask, if a proven member will not do."""

    def __init__(
        self, terms: Terms, dial: Callable[[str], Line], target: Target, calls: Calls, now: float
    ) -> None:
        super().__init__(terms, dial, target, calls, now)
        self.roster.wanted_donors = -1
        self._want_outline(wire.Describe(terms.min_step, True, later=True))

    @property
    def outline(self) -> Outline | None:
        return self._outline

    def awaited(self) -> Task[Outline]:
        while not self._outline:
            yield from self._wait()
        return self._outline

    def tick(self, now: float) -> None:
        if self._outline:
            self.close()
        else:
            super().tick(now)

    def _may_describe(self, member: Member) -> bool:
        return member.name in ((self.describer,) if self.describer else self.roster.proven_members)


class Fetching(Join):
    """Asks the first neighbor for the pieces that its trainer has attached to its state."""

    def piece(self, number: int) -> Task[bytes]:
        self.roster.wanted_donors, self._describe, began = -1, None, self.now
        terms = self.roster.terms
        self._want_outline(wire.Describe(terms.min_step, True, later=True, piece=number))
        while not self._outline:
            yield from self._wait()
            member = self.roster.members.get(terms.neighbors[0])
            if (member and member.failure) or self.now - began > FIRST_ANSWER_S:
                raise self._refusal(f"{terms.neighbors[0]} did not answer")
        return bytes(self._outline.description)

    def _may_describe(self, member: Member) -> bool:
        return member is self.roster.members.get(self.roster.terms.neighbors[0])
