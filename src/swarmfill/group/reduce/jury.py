"""Decides which of a round's contributions make the step.

Only jurors have a say in which root is right and how long a gradient is, so that newcomers with
another `apply` or another model cannot take the run over, however many they are.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import NamedTuple

from swarmfill.group import bits
from swarmfill.group.events import Flaw, Verdict
from swarmfill.group.log.records import View
from swarmfill.group.messages import Kind
from swarmfill.group.reduce.sums import Sum


class Ruling(NamedTuple):
    """Sets of ranks are masks."""

    kind: Kind | None
    """Of the contributions that are used, if any are."""
    used: int
    length: int | None
    verdict: Verdict | None
    """Given once the jurors who were not heard could not overturn it."""
    outvoted: int
    seated: int
    """Those who may be jurors from now on."""
    rejected: int
    nonfinite: int
    declared: int


class Undecided(NamedTuple):
    question: str
    awaited: int
    contested: bool = True
    """Going on without them could choose wrongly, and so they may not resign."""


class _Choice(NamedTuple):
    root: bytes | None
    """None if the jury is tied."""
    final: bool


def rule(view: View, jury: int, total: Sum) -> Ruling | Undecided:
    kinds, unheard = total.kinds(), jury & ~total.contributors
    choice = _Choice(b"", False)
    if view.audited:
        if not (found := _choose_root(kinds, jury | total.proven, unheard)):
            return Undecided("whose state is right", unheard)
        choice = found
        backers = sum(ranks for kind, ranks in kinds.items() if kind.root == choice.root)
        if backers.bit_count() < 2 <= unheard.bit_count():
            return Undecided("whether the one state that they hold is right", unheard, False)
    sound = {kind: ranks for kind, ranks in kinds.items() if kind.root == choice.root}
    differing = total.contributors & ~sum(sound.values())
    length: int | None = 0
    if view.reduction == "mean":
        matched = total.contributors if view.audited else total.proven
        length = _choose_length(sound, view.length, jury & ~differing, matched)
        if length is None and unheard:
            return Undecided("whether the gradients' length has changed", unheard)

    def ranks_with(fits: Callable[[Kind], bool]) -> int:
        return sum(ranks for kind, ranks in sound.items() if fits(kind))

    if view.reduction == "gather":
        rejected = ranks_with(lambda kind: kind.flaw is Flaw.OVERSIZE)
    else:
        rejected = ranks_with(lambda k: not k.flaw and length not in (None, k.length))
    chosen = Kind(choice.root or b"", length, Flaw.NONE)
    used = sound.get(chosen, 0)
    return Ruling(
        kind=chosen if used else None,
        used=used,
        length=view.length if length is None else length,
        verdict=_verdict(view, choice.root, total.contributors, differing)
        if choice.final
        else None,
        outvoted=differing if choice.final else 0,
        seated=used & (total.proven | (total.applied if choice.final else 0)),
        rejected=rejected,
        nonfinite=ranks_with(lambda kind: kind.flaw in (Flaw.NONFINITE, Flaw.DECLARED)),
        declared=ranks_with(lambda kind: kind.flaw is Flaw.DECLARED),
    )


def _verdict(view: View, root: bytes | None, heard: int, differing: int) -> Verdict:
    def names(ranks: int) -> tuple[str, ...]:
        return tuple(view.slots[rank] for rank in bits.ranks(ranks))

    if (backers := heard & ~differing).bit_count() == 1:
        return Verdict(view.step, root, names(backers)[0], names(differing))
    return Verdict(view.step, root)


def _choose_root(kinds: dict[Kind, int], jury: int, unheard: int) -> _Choice | None:
    """The root that most jurors hold. Newcomers only break a tie."""
    holders: dict[bytes, int] = {}
    for kind, ranks in kinds.items():
        holders[kind.root] = holders.get(kind.root, 0) | ranks
    standings = {root: ((r & jury).bit_count(), r.bit_count()) for root, r in holders.items()}
    best = max(standings, key=standings.__getitem__)
    first, second = standings.pop(best), max(standings.values(), default=(0, 0))
    if not unheard:
        return _Choice(best if first > second else None, True)
    lead = first[0] - second[0]
    return _Choice(best, lead > unheard.bit_count()) if lead else None


def _choose_length(kinds: dict[Kind, int], usual: int | None, jury: int, proven: int) -> int | None:
    """The run's length, or a new one that most of the jury has and few oppose. None if unclear.

    Other members whose state is known to be right can oppose a change, but cannot make one.
    """
    votes: dict[int, int] = {}
    for kind, ranks in kinds.items():
        if kind.length is not None and ranks & jury:
            votes[kind.length] = votes.get(kind.length, 0) + (ranks & jury).bit_count()
    cast = sum(votes.values())
    votes = {length: count for length, count in votes.items() if length != usual}
    keeping = (ranks for kind, ranks in kinds.items() if usual is not None and kind.length == usual)
    kept = (sum(keeping) & (jury | proven)).bit_count()
    new = max(votes, key=votes.__getitem__, default=None)
    if new is None:
        heard = any(ranks & jury or kind.length == usual for kind, ranks in kinds.items())
        return usual if heard or not jury else None
    if votes[new] >= 2 * kept and 2 * votes[new] > jury.bit_count():
        return new
    if kept >= votes[new] or cast == jury.bit_count():
        return new if usual is None else usual
    return None
