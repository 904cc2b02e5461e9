"""Settles the disputes that the last trainers have left behind. See journal/disputed-heirs.md.

A copy is disputed when it differs from a logged root. The next step's audit usually rules on that.
Once the workers that computed the root have gone there may be no next step, and its audit would
lack their votes.
"""

from __future__ import annotations

from collections import Counter

from swarmfill.group.allreduce.round import Round
from swarmfill.group.context import Context
from swarmfill.group.events import AuditResult, RootReport
from swarmfill.group.leader import selecting
from swarmfill.group.leader.root_collector import RootCollector


class Disputes:
    def __init__(self, context: Context, root_collector: RootCollector) -> None:
        self._context, self._hearing = context, root_collector

    def settlement(self, round: Round) -> AuditResult | None:
        """What the log should say next, while a member only acts for the proven ones."""
        view = self._context.view
        reports = self._hearing.root_reports() if view.acting else {}
        disputed = {
            name: each
            for name, each in reports.items()
            if each.disputes and not (each.root and each.root == view.logged_root)
        }
        if not disputed:
            return None
        result = self._overrule_the_log() or self._outvote(disputed, round) or self._stop(disputed)
        if result:
            self._hearing.dismiss((*result.against, *result.outvoted))
        return result

    def _overrule_the_log(self) -> AuditResult | None:
        """Two holders that agree outvote the one worker whose root was logged.

        If they had that root too, they dispute only a witness's word, however many the log names.
        """
        view = self._context.view
        if not view.stateless:
            return None
        proven = [each for each in self._hearing.claims() if each.proven]
        if len(view.roots.by) > 1:
            proven = [
                each for each in proven if each.lineage.matched == view.roots.step < view.step
            ]
        return selecting.seconded_result(view.step, proven)

    def _outvote(self, disputed: dict[str, RootReport], round: Round) -> AuditResult | None:
        """A holder that has computed the logged root for itself seconds it against a lone copy."""
        view, hearing = self._context.view, self._hearing
        lineages = {name: each.lineage for name, each in hearing.root_reports().items()}
        lineages |= {view.slots[n]: each.lineage for n, each in round.collection.remarks.items()}
        seconds = [
            each.since
            for name, each in lineages.items()
            if each.matched == view.roots.step and name not in view.roots.by
        ]
        holders = Counter(each.root for each in disputed.values())
        if not seconds or hearing.unheard():
            return None
        outvoted = tuple(
            name
            for name, each in disputed.items()
            if holders[each.root] == 1 and min(seconds) <= each.lineage.matched < view.roots.step
        )
        return AuditResult(view.step, None, outvoted=outvoted, settles=True) if outvoted else None

    def _stop(self, disputed: dict[str, RootReport]) -> AuditResult | None:
        view = self._context.view
        heirs = tuple(name for name in disputed if name in view.members)
        if not (view.stateless and heirs) or self._hearing.may_yet_help():
            return None
        return AuditResult(view.step, None, against=heirs, settles=True)
