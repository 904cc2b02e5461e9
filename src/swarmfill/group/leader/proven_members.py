"""Who the proven members are after a record, and who acts for them while there is none."""

from __future__ import annotations

from collections.abc import Collection
from typing import NamedTuple

from swarmfill.group import bits
from swarmfill.group.allreduce.round import Round
from swarmfill.group.context import Context
from swarmfill.group.leader.root_collector import RootCollector
from swarmfill.group.leader.selecting import Selection
from swarmfill.group.log.records import Member


class ProvenSet(NamedTuple):
    """As `View` has them."""

    unproven: tuple[str, ...]
    acting: bool = False
    stateless: bool = False


class _Flaws(NamedTuple):
    """What speaks against leaving the run to a member, the worst first."""

    stateless: bool
    misfit: bool
    unproven: bool
    unranked: bool
    absent: bool


class ProvenMembers:
    def __init__(self, context: Context, root_collector: RootCollector) -> None:
        self._context, self._root_collector = context, root_collector
        self.busy: Collection[str] = ()
        """Members that stay only to vote. They lose their say in the state, as if dropped."""

    def proven_set(
        self,
        round: Round,
        selection: Selection | None,
        members: Collection[str],
        admitted: tuple[Member, ...],
    ) -> ProvenSet:
        """An acting proven member is chosen anew with each record, until somebody has earned a
        seat."""
        view = self._context.view
        names = dict.fromkeys(
            view.members if view.acting or self._alone_in_repair() else view.unproven
        )
        if selection:
            rank = self._context.topology.rank
            names = {n: None for n in names if n not in rank or not selection.seated >> rank[n] & 1}
            names |= dict.fromkeys(view.slots[rank] for rank in bits.ranks(selection.outvoted))
        names |= dict.fromkeys(self.busy)
        fresh = [member.name for member in admitted]
        unproven = tuple(name for name in names | dict.fromkeys(fresh) if name in members)
        if not unproven or len(unproven) < len(members):
            return ProvenSet(unproven)
        flaws = {name: self._flaws(name, round, selection, name in fresh) for name in unproven}
        heir = min(unproven, key=lambda name: (flaws[name], name in view.unproven))
        return ProvenSet(
            tuple(name for name in unproven if name != heir), True, flaws[heir].stateless
        )

    def outdated(self, round: Round) -> bool:
        """The acting proven member has lost its state, or a member has one again."""
        view = self._context.view
        if not view.acting:
            return self._alone_in_repair()
        holders = [n for n in view.members if not self._flaws(n, round, None, False).stateless]
        return bool(holders) if view.stateless else view.proven_members[0] not in holders

    def _alone_in_repair(self) -> bool:
        """This worker is the only proven member, and has obeyed an audit result that was given
        without it."""
        context = self._context
        return context.root_report is None and context.view.proven_members == [context.me.name]

    def _flaws(self, name: str, round: Round, selection: Selection | None, fresh: bool) -> _Flaws:
        context = self._context
        if fresh or name not in context.view.ranked:
            root_report = self._root_collector.root_reports().get(name)
            audit_result = selection.audit_result if selection else None
            lost = bool(audit_result and name in (*audit_result.against, *audit_result.outvoted))
            lost |= not (fresh or root_report or self._unknown(name))
            lost |= bool(root_report and root_report.disputes)
            return _Flaws(lost, False, not (root_report and root_report.proven), True, False)
        mask, misfit, proven = context.topology.mask(name), name in context.conduct.misfits, 0
        lost = name in context.conduct.dissenters and not round.collection.contributors & mask
        lost |= name == context.me.name and context.root_report is None
        if selection:
            lost |= bool(selection.outvoted & mask)
            misfit = bool(selection.rejected & mask) or (misfit and not selection.used & mask)
            proven = selection.proven & mask
        return _Flaws(lost, misfit, not proven, False, name in context.absentees)

    def _unknown(self, name: str) -> bool:
        """This leader has yet to hear whether it holds a state."""
        context = self._context
        return name != context.me.name and not context.peers.hears(context.peer(name))
