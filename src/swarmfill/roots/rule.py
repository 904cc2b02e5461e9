"""The one rule that says which root of a step is right, and what becomes of the others. Pure.

The leader, joins, repairs, `pull`, `recover` and torchft all ask it. See journal/logged-roots.md.

1. Tensors change only in `apply` or in a declared block. A worker that finds any other change knows
   that itself, and that state never wins. It votes with the root that it computed, and is repaired
   from any other holder of that root.
2. Only a computed root votes. A copy adds nothing to its donor, and a worker whose `apply` has
   never matched has no say against one whose has. That holds for each part by itself.
3. Two independent votes outvote one, since separate flips do not agree. Two roots with two
   independent votes each come from different programs, and the run's is that of its longest-serving
   proven member.
4. In any other doubt nobody is overwritten.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.roots.claims import Claim


class Finding(NamedTuple):
    root: bytes | None
    """The right root. None if that cannot be told or nobody holds it, and everybody then stops."""
    holders: tuple[Claim, ...] = ()
    """The claims of the workers whose states have that root now."""
    authors: tuple[str, ...] = ()
    """One name for each independent vote for that root, the holders first."""
    repaired: tuple[str, ...] = ()
    stopped: tuple[str, ...] = ()
    """The workers that differ, and must stop and keep their copies."""
    seconded: int | None = None
    """The step from which two workers have each computed the root independently."""
    lead: int = 0
    """By how many independent votes the root leads the next, counting only those with a say."""
    senior: bool = False
    """The longest-serving proven member has computed the root."""
    contested: bool = False
    """Another root has been computed, or may have been."""
    opposed: bool = False
    """Another root has been computed by a worker who has a say."""
    undeclared: bool = False
    """Some trainers must stop because their programs may have changed their states."""

    @property
    def firm(self) -> bool:
        """Whether the finding stands, whatever those who are yet to be heard may say."""
        return self.senior and len(self.authors) > 1


class _Candidate(NamedTuple):
    """The claims of one root."""

    claims: list[Claim]
    authors: tuple[str, ...]
    say: int
    """How many of its independent votes have a say. See `_has_say`."""
    trains: bool
    """It has a member with a proven `apply`. A standby alone does not stop the run with a tie."""
    seniority: float

    @property
    def strength(self) -> tuple[int, int, bool]:
        return self.say, len(self.authors), self.trains


def weigh(step: int, claims: Sequence[Claim], logged: bytes = b"") -> Finding:
    """`logged` is the root that the log holds for this very step, if it holds one."""
    if logged:
        claims = [each if each.root == logged else _left(each, logged) for each in claims]
    claims = _without_passed_edits(claims)
    outdated = _outdated(claims)
    claims = _with_stray_values([each for each in claims if each.name not in outdated])
    changed = [each for each in claims if each.lineage.changed and not _has_healed(each, claims)]
    stale = [each for each in claims if _copied_a_change(step, each, claims)]
    damaged = {each.root for each in (*changed, *stale)}
    sound = [each for each in claims if each.root not in damaged]
    seals = [each._replace(root=each.lineage.seal) for each in changed if each.lineage.seal]
    finding = _count(step, [*sound, *seals])
    holders = tuple(each for each in sound if each.root == finding.root)
    editors = _editors(claims, holders)
    if changed and not holders:
        return Finding(None, contested=True, undeclared=bool(editors))
    # Such a copy shows that its donor has changed since it gave its root.
    finding = finding._replace(contested=finding.contested or bool(stale))
    if finding.root is None:
        return finding
    lost = [each.name for each in claims if each.root in damaged]
    stopped = (*(name for name in finding.stopped if name not in lost), *editors)
    wrong = dict.fromkeys((*finding.repaired, *lost, *outdated))
    repaired = tuple(name for name in wrong if name not in stopped)
    return finding._replace(
        holders=holders, repaired=repaired, stopped=stopped, undeclared=bool(editors)
    )


def _left(claim: Claim, logged: bytes) -> Claim:
    return claim._replace(lineage=replace(claim.lineage, changed=True, seal=logged, guarded=True))


def _without_passed_edits(claims: Sequence[Claim]) -> list[Claim]:
    """An editor that was dropped has no say against those who train on without its edit."""
    trained = {each.root for each in claims if each.trains} - {b""}
    return [
        each
        for each in claims
        if each.member or each.root in trained or each.lineage.unedited not in trained
    ]


def _outdated(claims: Sequence[Claim]) -> list[str]:
    """The copies of a state that all of its trainers have edited in a declared block.

    One whose program has missed its turn gives way, as a standby does.
    """
    edits = [each.lineage for each in claims if each.trains and not each.lineage.changed]
    kept = {each.root for each in claims if each.trains and not each.lineage.unseen}
    kept |= {each.root for each in claims if each.lineage.unedited}
    left = {each.unedited for each in edits} - kept - {b""}
    return [each.name for each in claims if each.root in left]


def _with_stray_values(claims: Sequence[Claim]) -> list[Claim]:
    """Plain values that one trainer alone has changed, and another has not, count as a change."""
    holders = Counter(each.root for each in claims)
    trained = {each.root for each in claims if each.trains} - {b""}
    return [
        each._replace(lineage=replace(each.lineage, changed=True, seal=each.lineage.revalued))
        if holders[each.root] == 1 and each.lineage.revalued in trained
        else each
        for each in claims
    ]


def _has_healed(claim: Claim, claims: Sequence[Claim]) -> bool:
    """Whether an update has left no trace of its change, as when it rounds a low bit away."""
    sound = (each for each in claims if each.lineage.compared and not each.lineage.changed)
    return not claim.lineage.seal and any(each.root == claim.root for each in sound)


def _copied_a_change(step: int, claim: Claim, claims: Sequence[Claim]) -> bool:
    """Whether a copy differs from what its donor sealed. The donor may not have noticed yet."""
    if claim.lineage.since <= step:
        return False
    donors = (each for each in claims if each.name == claim.lineage.donor and each.lineage.sealed)
    return any(claim.root != (each.lineage.seal or each.root) for each in donors)


def _editors(claims: Sequence[Claim], holders: Sequence[Claim]) -> list[str]:
    """The changed trainers that must stop, since a repair might undo what their program meant.

    Separate flips do not agree, and one idle copy cannot speak for the only trainer's program.
    """
    trainers = [each for each in claims if each.trains]
    lent = [each for each in trainers if each.lineage.seal and not each.lineage.guarded]
    alike = Counter(each.root for each in lent)
    is_alone = len(trainers) == 1 >= len(holders)
    return [each.name for each in lent if is_alone or alike[each.root] > 1]


def _count(step: int, votes: Sequence[Claim]) -> Finding:
    candidates = [
        _candidate(step, root, votes) for root in dict.fromkeys(each.root for each in votes)
    ]
    if not candidates:
        return Finding(None)
    candidates.sort(key=lambda candidate: candidate.strength, reverse=True)
    programs = [candidate for candidate in candidates if len(candidate.authors) > 1]
    by_seniority = (
        len(programs) > 1 and min(candidate.seniority for candidate in programs) < math.inf
    )
    best = (
        min(programs, key=lambda candidate: candidate.seniority) if by_seniority else candidates[0]
    )
    rivals = [candidate for candidate in candidates if candidate is not best]
    finding = Finding(
        None,
        lead=best.say - (rivals[0].say if rivals else 0),
        senior=best.seniority <= 0,
        contested=bool(rivals),
        opposed=any(candidate.say for candidate in rivals),
    )
    if rivals and not by_seniority and rivals[0].strength == best.strength:
        return finding
    # Only a lone copy is taken for a flipped bit, and only against two independent votes.
    seconded = len(best.authors) > 1
    outvoted = [candidate for candidate in rivals if seconded and len(candidate.authors) == 1]
    against = [each for candidate in rivals for each in candidate.claims]
    repaired = [each for candidate in outvoted for each in candidate.claims]
    repaired += [c for c in against if seconded and c not in repaired and _is_mere_copy(step, c)]
    return finding._replace(
        root=best.claims[0].root,
        holders=tuple(best.claims),
        authors=best.authors,
        repaired=tuple(each.name for each in repaired),
        stopped=tuple(each.name for each in against if each not in repaired),
        seconded=sorted(each.lineage.since for each in best.claims)[1] if seconded else None,
    )


def _is_mere_copy(step: int, claim: Claim) -> bool:
    """Whether it pulled this very step, so that its own program has had no part in the root."""
    return claim.lineage.borrowed and claim.lineage.matched == step and not claim.proven


def _candidate(step: int, root: bytes, votes: Sequence[Claim]) -> _Candidate:
    agreeing = [each for each in votes if each.root == root]
    rivals = [each for each in votes if each.root != root]
    direct = {each.name: _source(each, agreeing, rivals) for each in agreeing}
    sources = [(each, first_source(each.name, direct)) for each in agreeing]
    own = [each.seniority for each in agreeing if not each.lineage.borrowed]
    have_say = [pair for pair in sources if _has_say(step, pair[0])]
    if _is_outranked(step, agreeing, rivals):
        have_say, own = [], []
    return _Candidate(
        agreeing,
        _authors(sources),
        say=len(_authors(have_say)),
        trains=any(each.proven and each.member for each in agreeing),
        seniority=min(own, default=math.inf),
    )


def first_source(name: str, sources: Mapping[str, str]) -> str:
    """Follows a chain of copies, since a copy of a copy repeats the first donor too."""
    chain = [name]
    while (name := sources.get(name, name)) not in chain:
        chain.append(name)
    return min(chain[chain.index(name) :])


def _has_say(step: int, claim: Claim) -> bool:
    """Whether no untried part of the worker's `apply` has run since its state was verified."""
    return claim.proven or claim.lineage.idle or claim.lineage.matched == step


def _is_outranked(step: int, agreeing: Sequence[Claim], rivals: Sequence[Claim]) -> bool:
    """Whether they have just written a part for the first time, and a rival has done so before."""

    def is_tried(claim: Claim) -> bool:
        has_pulled = claim.lineage.borrowed and claim.lineage.matched == step
        return claim.proven and not (claim.lineage.on_trial or has_pulled)

    def explains(claim: Claim, rival: Claim) -> bool:
        """As far as the parts' roots are known, no part that it has passed differs."""
        differing = {n for n, root in claim.parts.items() if rival.parts.get(n, root) != root}
        return differing.issubset(claim.lineage.on_trial)

    on_trial = [each for each in agreeing if each.lineage.on_trial]
    if not on_trial or any(map(is_tried, agreeing)):
        return False
    return any(all(explains(c, rival) for c in on_trial) for rival in filter(is_tried, rivals))


def _authors(sources: Sequence[tuple[Claim, str]]) -> tuple[str, ...]:
    """One name for each source. A copy of an unknown source may repeat any other."""
    names: dict[str, str] = {}
    for claim, source in sorted(sources, key=lambda pair: (not pair[1], pair[0].name != pair[1])):
        if source or not names:
            names.setdefault(source, claim.name)
    return tuple(names.values())


def _source(claim: Claim, agreeing: Sequence[Claim], rivals: Sequence[Claim]) -> str:
    """Who computed this claim's root: the worker itself, or the donor that it may only repeat.

    A copy cannot have inherited a flip if a rival has held its donor's state since it was taken. A
    sealed state is compared at every step, so this matters for long only where the state is large.
    """
    lineage, donor = claim.lineage, claim.lineage.donor
    if not lineage.since or any(each.name == donor for each in rivals):
        return claim.name
    parted_after = max((each.lineage.matched for each in rivals), default=math.inf)
    if not lineage.compared:
        # A rival may have matched other proven members than that donor. So the donor must have
        # matched the group too, or the rival must have had no other.
        both = (min(parted_after, each.lineage.matched) for each in agreeing if each.name == donor)
        alike = (each.lineage for each in rivals if each.lineage.donor == donor)
        sole = {each.name for each in (*agreeing, *rivals) if each.seniority < math.inf} == {donor}
        matched = (each.matched for each in alike if sole or not each.compared)
        parted_after = max((*both, *matched), default=-1)
    return donor if lineage.since > parted_after else claim.name
