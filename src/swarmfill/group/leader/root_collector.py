"""The roots that the leader hears from those who give no gradient.

They are standbys, workers that were dropped, and members with no rank yet. Their copies count like
any other, but a step waits for them only when its state is in doubt, and then not for long.
"""

from __future__ import annotations

import math
from collections.abc import Collection

from swarmfill.group.context import Context
from swarmfill.group.events import RootReport
from swarmfill.roots import Claim

_PATIENCE_S = 2.4
_PATIENCE_HASHES = 3
RETURN_S = 60.0
"""How long a tie, which ends the run, waits for those that may come back and break it."""
_FINDING_S = 1.0
"""How long they take to find the leader."""


class RootCollector:
    def __init__(self, context: Context) -> None:
        self._context = context
        first = context.view.index == 0 and not context.view.formers
        self._opened_at = -math.inf if first else context.clock.now
        self._began = (-1, 0.0)
        """The round that waits, and since when."""
        self._lacking_at = -math.inf
        self._late: dict[str, RootReport] = {}
        """Nobody is waited for twice without having moved on."""
        self._dismissed: dict[str, RootReport] = {}

    @property
    def opening(self) -> bool:
        """Some may still be speaking to the last leader."""
        return self._context.clock.now - self._opened_at < _FINDING_S

    def hasty(self) -> bool:
        """The round has only just begun to wait, and a newcomer's first heartbeat may be on its
        way."""
        return self._waited_s() < _FINDING_S

    def root_reports(self, ranked: bool = False) -> dict[str, RootReport]:
        """The last from each worker that holds a verified state, is heard, and has no rank.

        With `ranked`, also from those that have one. Their gradients speak for them otherwise.
        """
        context = self._context
        heard = {
            peer.name: peer.state.root_report
            for peer in context.peers.table.values()
            if peer.state.root_report and context.peers.hears(peer)
        }
        if context.root_report:
            heard[context.me.name] = context.root_report
        return {
            name: each
            for name, each in heard.items()
            if (ranked or name not in context.view.ranked) and each != self._dismissed.get(name)
        }

    def dismiss(self, names: Collection[str]) -> None:
        """They are told to give their copies up, so the roots that they gave no longer count."""
        heard = self.root_reports()
        self._dismissed |= {name: heard[name] for name in names}

    def claims(self, ranked: bool = False) -> list[Claim]:
        return [
            Claim(name, each.root, each.proven, each.lineage, each.parts)
            for name, each in self.root_reports(ranked).items()
            if self._is_current(each)
        ]

    def damaged(self) -> set[str]:
        """Those that were outvoted for a damaged part, and hold the rest of the state."""
        context = self._context
        holders = self.root_reports(ranked=True) if context.view.roots.parts else {}
        return holders.keys() & context.conduct.dissenters

    def unheard(self) -> list[str]:
        return [name for name, each in self.root_reports().items() if not self._is_current(each)]

    def disputed(self) -> bool:
        """Somebody differs from an audit result that was given without it."""
        heard = self.root_reports().items()
        return any(each.disputes and self._late.get(name) != each for name, each in heard)

    def awaited(self, hash_s: float) -> list[str]:
        """Those whose roots are still coming. A copy that is catching up is given the time."""
        heard = self.root_reports()
        self._late = {name: each for name, each in self._late.items() if heard.get(name) == each}
        if min(self._waited_s(), self._still_s()) > _PATIENCE_S + _PATIENCE_HASHES * hash_s:
            self._late = {name: heard[name] for name in self.unheard()}
        return [name for name in self.unheard() if name not in self._late]

    def expected(self) -> list[str]:
        """Those that may yet be heard: the evicted, and learners that are pulling or silent."""
        context, heard = self._context, self.root_reports()
        evicted = [each.name for each in context.view.outcasts if not context.peers.gone(each)]
        learners = [
            peer.name
            for peer in context.peers.table.values()
            if peer.state.watching and not (peer.refused or context.is_member(peer))
        ]
        names = [name for name in dict.fromkeys((*evicted, *learners)) if name not in heard]
        return names if self._waited_s() < RETURN_S else []

    def may_yet_help(self) -> bool:
        """Somebody may bring an undisputed state, or a second vote for a disputed one."""
        context, heard = self._context, self.root_reports()
        is_sound = any(not each.disputes for each in heard.values())
        listed = (each for each in context.view.followers if each.name not in heard)
        is_coming = self.unheard() or self.expected() or not all(map(context.peers.gone, listed))
        return bool(is_sound or is_coming) and self._waited_s() < RETURN_S

    def _waited_s(self) -> float:
        """Starts the wait, if this round has not had one."""
        context = self._context
        if self._began[0] != context.view.round:
            self._began = (context.view.round, context.clock.now)
        return context.clock.now - self._began[1]

    def _still_s(self) -> float:
        """How long ago one of the awaited last lacked a record.

        Such a worker soon either gets the records, or hears that they are gone and pulls.
        """
        context, awaited = self._context, {*self.unheard()} - self._late.keys()
        peers = (peer for peer in context.peers.table.values() if peer.name in awaited)
        if self._waited_s() < RETURN_S and any(p.state.step < context.view.step for p in peers):
            self._lacking_at = context.clock.now
        return context.clock.now - self._lacking_at

    def _is_current(self, root_report: RootReport) -> bool:
        return root_report.step == self._context.view.step and bool(root_report.root)
