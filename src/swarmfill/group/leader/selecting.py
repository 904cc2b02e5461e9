"""Decides which of a round's contributions make the step.

A newcomer has no say in which root is right or how long a gradient is, so that those with another
`apply` or another model cannot take the run over, however many they are.
"""

from __future__ import annotations

import math
import statistics
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from swarmfill import roots
from swarmfill.group import bits
from swarmfill.group.allreduce.sums import Sum
from swarmfill.group.events import AuditResult, Flaw
from swarmfill.group.log.records import View
from swarmfill.group.messages import Kind, Remark
from swarmfill.roots import Claim, Finding
from swarmfill.roots.table import MAX_AUTHORS


class Selection(NamedTuple):
    """Sets of ranks are masks."""

    length: int | None
    kind: Kind | None = None
    """Of the contributions that are used, if any are."""
    used: int = 0
    audit_result: AuditResult | None = None
    """Given once the proven members who were not heard could not overturn it."""
    doubtful: bool = False
    """The root of a worker that gives no gradient could still change the audit result, and
    matter."""
    outvoted: int = 0
    seated: int = 0
    """Those who may be proven members from now on."""
    proven: int = 0
    rejected: int = 0
    nonfinite: int = 0
    declared: int = 0
    peak: float | None = None

    @property
    def tied(self) -> bool:
        return self.audit_result is not None and self.audit_result.root is None

    @property
    def unseconded(self) -> bool:
        """It stops somebody, though no two independent votes are against them."""
        audit_result = self.audit_result
        return self.tied or bool(
            audit_result and audit_result.against and (audit_result.sole or audit_result.changed)
        )


class Undecided(NamedTuple):
    question: str
    awaited: int
    contested: bool = True
    """Going on without them could choose wrongly, and so they may not resign at once."""


class _Choice(NamedTuple):
    root: bytes | None = b""
    """None if the proven members are tied."""
    audit_result: AuditResult | None = None
    doubtful: bool = False


def out_of_line(view: View, remarks: Mapping[int, Remark]) -> bool:
    highest = max((each.peak for each in remarks.values()), default=0.0)
    return highest == math.inf or highest > view.peak_limit


def early_audit_result(view: View, claims: Sequence[Claim]) -> AuditResult | None:
    """One that needs no gradients: everybody who is heard agrees, and nobody could overturn it."""
    finding = _weigh(view, claims)
    agreed = finding.firm and len(finding.holders) == len(claims)
    return _audit_result(view.step, finding) if agreed else None


def seconded_result(step: int, claims: Sequence[Claim]) -> AuditResult | None:
    """One that needs no gradients and no senior, since two have each computed its root."""
    finding = roots.weigh(step, claims)
    return _audit_result(step, finding) if len(finding.authors) > 1 else None


def select(
    view: View,
    proven_ranks: int,
    total: Sum,
    remarks: Mapping[int, Remark],
    others: Sequence[Claim] = (),
    skipped: int = 0,
) -> Selection | Undecided:
    """`others` have given their roots of the step, and no gradient.

    The `skipped` ranks are alive, and have said that their trainers are late.
    """
    kinds, unheard = total.kinds(), proven_ranks & ~total.contributors
    hung = {n: r for n, r in remarks.items() if r.root and not total.contributors >> n & 1}
    sealed = [Claim(view.slots[n], r.root, False, r.lineage, r.parts) for n, r in hung.items()]
    claims = [*_claims(view, total, remarks), *sealed, *others]
    silent = unheard & ~sum(1 << rank for rank in hung)
    moved = any(each.lineage.changed or each.lineage.unedited for each in claims)
    suspect = moved or out_of_line(view, remarks)
    finding = _weigh(view, claims)
    choice = _choose_root(view.step, finding, silent, suspect)
    if isinstance(choice, Undecided):
        return choice
    if _unedited(finding) and not choice.audit_result:  # Only that tells the copies of an edit.
        return Undecided("whether a declared edit counts", silent, False)
    if _has_two_seniors(view, silent & skipped):
        return Undecided("whether their program is the run's", silent & skipped, False)
    sound = {kind: ranks for kind, ranks in kinds.items() if kind.root == choice.root}
    differing = total.contributors & ~sum(sound.values())
    length: int | None = 0
    if view.length_is_fixed:
        if unheard and not sound and not view.acting:  # The step would hold nobody's word.
            return Undecided("whose state is right", unheard)
        length = view.length
    elif view.reduction != "gather" and view.acting:
        length = _length_without_proven_members(view, sound)
    elif view.reduction != "gather":
        voting = proven_ranks & ~differing & ~_abstaining(view, sound, proven_ranks)
        length = _choose_length(sound, view.length, voting, total.contributors)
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
    peaks = [remarks.get(rank, Remark()).peak for rank in bits.ranks(used)]
    seatable = total.proven | total.applied if choice.audit_result else 0
    return Selection(
        length=view.length if length is None else length,
        kind=chosen if used else None,
        used=used,
        audit_result=choice.audit_result,
        doubtful=choice.doubtful,
        outvoted=differing if choice.audit_result else 0,
        seated=used & seatable,
        proven=total.proven,
        rejected=rejected,
        nonfinite=ranks_with(lambda kind: kind.flaw in (Flaw.NONFINITE, Flaw.DECLARED)),
        declared=ranks_with(lambda kind: kind.flaw is Flaw.DECLARED),
        peak=max(filter(math.isfinite, peaks), default=None),
    )


def next_length(view: View, proven_ranks: int, total: Sum) -> int | None:
    """The median of the proven members' requests, so that no single worker or newcomer sets it.

    One that gives a gradient and no request wants its length to stay. None unless most ask.
    """
    requests = {
        rank: timing.next_length
        for rank, timing in total.timings.items()
        if proven_ranks >> rank & 1
        and timing.next_length
        and timing.next_length % view.unit_bytes == 0
    }
    kept = [
        kind.length
        for kind, ranks in total.kinds().items()
        for rank in bits.ranks(ranks & proven_ranks)
        if kind.length and rank not in requests
    ]
    if len(requests) > len(kept) and view.reduction != "gather":
        return statistics.median_low([*requests.values(), *kept])
    return None


def _has_two_seniors(view: View, ranks: int) -> bool:
    """Whether they are the longest-serving proven member and another, whose root would beat any
    other."""
    names = [view.slots[rank] for rank in bits.ranks(ranks)]
    return len(names) > 1 and not view.acting and view.proven_members[0] in names


def _claims(view: View, total: Sum, remarks: Mapping[int, Remark]) -> list[Claim]:
    given = {rank: kind.root for kind, ranks in total.kinds().items() for rank in bits.ranks(ranks)}
    said = ((rank, remarks.get(rank, Remark())) for rank in sorted(given))
    return [
        Claim(view.slots[n], given[n], bool(total.proven >> n & 1), r.lineage, r.parts, trains=True)
        for n, r in said
    ]


def _weigh(view: View, claims: Sequence[Claim]) -> Finding:
    """An acting proven member has earned no seat, so it counts as any other member does."""
    places = {} if view.acting else {name: place for place, name in enumerate(view.proven_members)}
    seated = [
        each._replace(
            proven=each.proven or each.name in places,
            seniority=places.get(each.name, math.inf),
            member=each.name in view.members,
        )
        for each in claims
    ]
    return roots.weigh(view.step, seated, view.logged_root)


def _audit_result(step: int, finding: Finding) -> AuditResult:
    if finding.root is None:
        return AuditResult(step, None, changed=finding.undeclared)
    return AuditResult(
        step,
        finding.root,
        sole=finding.authors[0] if len(finding.authors) == 1 else "",
        against=finding.stopped,
        outvoted=finding.repaired,
        seconded=finding.seconded,
        by=finding.authors[:MAX_AUTHORS],
        parts=dict(finding.holders[0].parts),
        changed=finding.undeclared,
        unedited=_unedited(finding),
    )


def _unedited(finding: Finding) -> bytes:
    """An edit counts with its trainer's gradient, so that the same record has the next update."""
    return max((each.lineage.unedited for each in finding.holders if each.trains), default=b"")


def _choose_root(step: int, finding: Finding, unheard: int, suspect: bool) -> _Choice | Undecided:
    """Whether the `unheard` proven members can be done without. `suspect`: a bit may have
    flipped."""
    audit_result, missing = _audit_result(step, finding), unheard.bit_count()
    doubtful = not finding.firm and (finding.contested or suspect or not finding.senior)
    if finding.firm or not missing:
        return _Choice(audit_result.root, audit_result, doubtful or finding.undeclared)
    if finding.lead <= 0 or (finding.opposed and not finding.senior):
        return Undecided("whose state is right", unheard, contested=finding.lead <= 0)
    # Whoever contradicts the juniors may have the state of the longest-serving proven member.
    junior = finding.contested and not finding.senior
    if junior or (audit_result.sole and (missing > 1 or suspect or finding.contested)):
        return Undecided("whether the one state that they hold is right", unheard, False)
    # The longest-serving proven member and one more could be the run's program, against any number.
    final = finding.lead > missing and (finding.senior or missing + finding.contested < 2)
    return _Choice(audit_result.root, audit_result if final else None, finding.contested or suspect)


def _length_without_proven_members(view: View, kinds: dict[Kind, int]) -> int | None:
    """An acting proven member may be misbuilt too, so a change takes every member that has a
    gradient.

    None while only those who have yet to give one stand in its way.
    """
    if (commonest := _commonest(kinds)) is None:
        return view.length
    if view.length in (None, commonest):
        return commonest
    others = sum(ranks for kind, ranks in kinds.items() if kind.length != commonest)
    if others & ~_abstaining(view, kinds, sum(kinds.values())):
        return view.length
    heard = (view.slots[rank] for rank in bits.ranks(sum(kinds.values())))  # Some may have left.
    return commonest if {*heard, *view.standbys} >= view.members.keys() else None


def _abstaining(view: View, kinds: dict[Kind, int], voters: int) -> int:
    """Those that gave `None`, if they have no say in the length.

    They keep it against a single independent vote, whose wrong length would reach every `apply`. A
    founder that has never given a gradient has no length to keep.
    """
    idle = sum(ranks for kind, ranks in kinds.items() if kind.length is None)
    voted = {kind: ranks & voters for kind, ranks in kinds.items() if kind.length is not None}
    commonest = _commonest(voted)
    agreeing = sum(ranks for kind, ranks in voted.items() if kind.length == commonest)
    if view.length is None or agreeing.bit_count() > 1:
        return idle
    return sum(1 << rank for rank in bits.ranks(idle) if view.slots[rank] == view.idle_founder)


def _commonest(kinds: dict[Kind, int]) -> int | None:
    givers: dict[int, int] = {}
    for kind, ranks in kinds.items():
        if kind.length is not None and ranks:
            givers[kind.length] = givers.get(kind.length, 0) + ranks.bit_count()
    return max(givers, key=givers.__getitem__, default=None)


def _choose_length(
    kinds: dict[Kind, int], usual: int | None, proven_ranks: int, proven: int
) -> int | None:
    """The run's length, or a new one that most proven members have and few oppose. None if unclear.

    Other members whose state is known to be right can oppose a change, but cannot make one. They
    set the first length if no proven member has a gradient.
    """
    if usual is None and not proven_ranks:
        return _commonest({kind: ranks & proven for kind, ranks in kinds.items()})
    votes: dict[int, int] = {}
    for kind, ranks in kinds.items():
        if kind.length is not None and ranks & proven_ranks:
            votes[kind.length] = votes.get(kind.length, 0) + (ranks & proven_ranks).bit_count()
    cast = sum(votes.values())
    votes = {length: count for length, count in votes.items() if length != usual}
    keeping = (ranks for kind, ranks in kinds.items() if usual is not None and kind.length == usual)
    kept = (sum(keeping) & (proven_ranks | proven)).bit_count()
    new = max(votes, key=votes.__getitem__, default=None)
    if new is None:
        heard = any(ranks & proven_ranks or kind.length == usual for kind, ranks in kinds.items())
        return usual if heard or not proven_ranks else None
    if votes[new] >= 2 * kept and 2 * votes[new] > proven_ranks.bit_count():
        return new
    if kept >= votes[new] or cast == proven_ranks.bit_count():
        return new if usual is None else usual
    return None
