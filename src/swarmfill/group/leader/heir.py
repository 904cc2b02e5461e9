"""Who the jurors are after a record, and who acts for them while there is none."""

from __future__ import annotations

from collections.abc import Collection
from typing import NamedTuple

from swarmfill.group import bits
from swarmfill.group.allreduce.round import Round
from swarmfill.group.context import Context
from swarmfill.group.leader.hearing import Hearing
from swarmfill.group.leader.jury import Ruling
from swarmfill.group.log.records import Member


class Bench(NamedTuple):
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


class Seating:
    def __init__(self, context: Context, hearing: Hearing) -> None:
        self._context, self._hearing = context, hearing

    def bench(
        self,
        round: Round,
        ruling: Ruling | None,
        members: Collection[str],
        admitted: tuple[Member, ...],
    ) -> Bench:
        """An acting juror is chosen anew with each record, until somebody has earned a seat."""
        view = self._context.view
        names = dict.fromkeys(
            view.members if view.acting or self._alone_in_repair() else view.unproven
        )
        if ruling:
            rank = self._context.topology.rank
            names = {n: None for n in names if n not in rank or not ruling.seated >> rank[n] & 1}
            names |= dict.fromkeys(view.slots[rank] for rank in bits.ranks(ruling.outvoted))
        fresh = [member.name for member in admitted]
        unproven = tuple(name for name in names | dict.fromkeys(fresh) if name in members)
        if not unproven or len(unproven) < len(members):
            return Bench(unproven)
        flaws = {name: self._flaws(name, round, ruling, name in fresh) for name in unproven}
        heir = min(unproven, key=lambda name: (flaws[name], name in view.unproven))
        return Bench(tuple(name for name in unproven if name != heir), True, flaws[heir].stateless)

    def outdated(self, round: Round) -> bool:
        """The acting juror has lost its state, or a member has one again."""
        view = self._context.view
        if not view.acting:
            return self._alone_in_repair()
        holders = [n for n in view.members if not self._flaws(n, round, None, False).stateless]
        return bool(holders) if view.stateless else view.jurors[0] not in holders

    def _alone_in_repair(self) -> bool:
        """This worker is the only juror, and has obeyed a verdict that was given without it."""
        context = self._context
        return context.testimony is None and context.view.jurors == [context.me.name]

    def _flaws(self, name: str, round: Round, ruling: Ruling | None, fresh: bool) -> _Flaws:
        context = self._context
        if fresh or name not in context.view.ranked:
            testimony = self._hearing.testimonies().get(name)
            verdict = ruling.verdict if ruling else None
            lost = bool(verdict and name in (*verdict.against, *verdict.outvoted))
            lost |= not (fresh or testimony or self._unknown(name))
            return _Flaws(lost, False, not (testimony and testimony.proven), True, False)
        mask, misfit, proven = context.topology.mask(name), name in context.conduct.misfits, 0
        lost = name in context.conduct.dissenters and not round.collection.contributors & mask
        lost |= name == context.me.name and context.testimony is None
        if ruling:
            lost |= bool(ruling.outvoted & mask)
            misfit = bool(ruling.rejected & mask) or (misfit and not ruling.used & mask)
            proven = ruling.proven & mask
        return _Flaws(lost, misfit, not proven, False, name in context.absentees)

    def _unknown(self, name: str) -> bool:
        """This leader has yet to hear whether it holds a state."""
        context = self._context
        return name != context.me.name and not context.peers.hears(context.peer(name))
