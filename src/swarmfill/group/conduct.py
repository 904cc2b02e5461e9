"""Tracks whose gradients were left out, since the run must not be left to those members alone."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmfill.group import bits
from swarmfill.group.events import AuditResult
from swarmfill.group.log.records import Update


class Conduct(NamedTuple):
    """As of each member's last gradient."""

    dissenters: frozenset[str] = frozenset()
    """Their root was not the proven members', so they may hold no state until they give another."""
    misfits: frozenset[str] = frozenset()
    """Their length was not the run's."""
    outvoted: Mapping[str, int] = {}
    """The step at which each that has yet to repair itself was found wrong."""

    def after(
        self, slots: Sequence[str], update: Update, audit_result: AuditResult | None
    ) -> Conduct:
        losers = {*audit_result.against, *audit_result.outvoted} if audit_result else set()
        if not (losers or update.unused or self.dissenters or self.misfits):
            return self

        def names(packed: bytes) -> set[str]:
            return {slots[rank] for rank in bits.ranks(bits.unpack(packed, len(slots)))}

        absent = {*slots} - names(update.contributors) - names(update.unused)
        misfits = names(update.rejected)
        dissenters = names(update.unused) - misfits - names(update.nonfinite) | losers
        outvoted = {name: step for name, step in self.outvoted.items() if name in absent}
        if audit_result:
            outvoted |= dict.fromkeys(
                losers if audit_result.changed else audit_result.outvoted, audit_result.step
            )
        dissenters |= self.dissenters & absent
        return Conduct(frozenset(dissenters), self.misfits & absent | misfits, outvoted)

    def without(self, names: set[str]) -> Conduct:
        outvoted = {name: step for name, step in self.outvoted.items() if name not in names}
        return Conduct(self.dissenters - names, self.misfits - names, outvoted)
