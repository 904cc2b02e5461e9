"""Has three proven members hash a whole state, and waits until the rule can judge. Pure.

For a checkpoint one of them is the longest-serving. A worker has one vote, however often it is
contacted. If the log comes to hold the step's root first, one ballot that has that root is enough.
"""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import NamedTuple

from swarmfill.roots import Claim, Finding, Lineage, weigh
from swarmfill.transfer import wire
from swarmfill.transfer.division import COMMON, WHOLE, Shape, whole_root
from swarmfill.transfer.fetch.check import LAST_VOTE_S, VOTE_WAIT_S
from swarmfill.transfer.fetch.roster import Member, Roster

PANEL = 3
_SLOWEST_HASH_RATE = 200e6
_SECOND_S = 3.0
"""The least wait for a proven member that is asked through another."""


def may_lead(roster: Roster, member: Member) -> bool:
    """Whether this member may define the step.

    With an authority only that one may, and it is matched by name, since it may have two addresses.
    """
    authority = roster.members.get(address) if (address := roster.terms.authority) else member
    return bool(authority and authority.name == member.name)


def shortage(roster: Roster, now: float) -> str:
    """Why no vote could be held yet."""
    voters, least = _voters(roster), _least(roster)
    count = len(voters) if _is_free(roster) else len(roster.proven_members)
    if count < least:
        return f"{count} of the {least} members needed can vouch for a step"
    return ""


def _is_free(roster: Roster) -> bool:
    """Whether no proven member is needed: there is an authority, or a stopped run is saved."""
    stopped = roster.terms.salvage and all(each.stopped for each in roster.credits.values())
    return bool(roster.terms.authority or stopped)


def _least(roster: Roster) -> int:
    """How many must agree. A member that is cut off knows of the others, and is not enough."""
    return 1 if _is_free(roster) or roster.proven_count <= 1 else 2


def _voters(roster: Roster) -> list[Member]:
    """Those whose word counts. For a checkpoint, others back a lone proven member."""
    members = [each for each in roster.open if each.whole and may_lead(roster, each)]
    if roster.terms.authority or (roster.terms.salvage and _least(roster) == 1):
        return members
    names = roster.proven_members
    return [each for each in members if each.name in names]


class _Ballot(NamedTuple):
    roots: dict[int, bytes]
    counts: bool
    """Whether it is a vote. Otherwise it only shows whether the donor's stripes are sound."""
    credit: wire.Credit
    sealed: bytes
    """What the log would hold for this state, if its parts have seals."""
    changed: bool

    @property
    def root(self) -> bytes:
        return whole_root(self.roots)


class Vote:
    """With `everybody`, all who answer hash the step, so that a corrupt stripe is traced."""

    def __init__(
        self, roster: Roster, shape: Shape, step: int, everybody: bool, now: float
    ) -> None:
        self._roster, self._shape, self._step, self._everybody = roster, shape, step, everybody
        self._began, self._least = now, _least(roster)
        self._first_s: float | None = None
        self._asked: dict[Member, bool] = {}
        """The members that were asked, each with whether its vote counts."""
        self._passed: set[Member] = set()
        self._votes: dict[str, _Ballot] = {}
        """The first of each worker."""
        self.root: bytes | None = None
        self.roots: dict[int, bytes] = {}
        self.split = False
        self.insists = True
        """Whether to try a later step if the undialable proven members have left this one."""
        self._seconds: list[str] = []
        self._logged = b""
        self._authors: tuple[str, ...] = ()
        """The step's root in the log, and the workers that the log names for it."""

    @property
    def backers(self) -> list[str]:
        return [name for name, each in self._votes.items() if each.root == self.root]

    @property
    def witnesses(self) -> list[str]:
        """The `backers` that do not merely repeat another, or those that the log names if more."""
        donors = {each.credit.donor for each in self._votes.values() if not each.credit.compared}
        finding = self._weigh(self._votes)
        authors = (finding if finding.root == self.root else self._weigh(self.backers)).authors
        heard = [*authors, *(n for n in self._seconds if n not in donors)]
        is_logged = any(self._is_logged(self._votes[name]) for name in self.backers)
        return max(heard, [*self._authors] * is_logged, key=len)

    @property
    def dissenters(self) -> set[str]:
        return self._votes.keys() - {*self.backers} if self.root else set()

    def hear(self, member: Member, answer: wire.Answer, now: float) -> None:
        if isinstance(answer, wire.Passed) and answer.roots and answer.step == self._step:
            self._passed.add(member)
        elif (
            isinstance(answer, wire.Roots)
            and answer.step == self._step
            and member in self._asked
            and member.opened
            and answer.roots.keys() == {COMMON, WHOLE}
        ):
            checks = member.opened.credit, answer.sealed, answer.changed
            ballot = _Ballot(answer.roots, self._asked[member], *checks)
            self._votes.setdefault(member.name, ballot)
            self._first_s = now - self._began if self._first_s is None else self._first_s

    def poll(self, now: float) -> str:
        """Advances the vote, which sets `root` once decided. Returns the reason if it has
        failed.
        """
        for logged in filter(None, (each.logged for each in self._roster.credits.values())):
            if logged[0] == self._step:
                _, self._logged, self._authors = logged
        if self.root:
            return ""
        roster, pending = self._roster, self._ask(now)
        votes = {name: each.root for name, each in self._votes.items() if each.counts}
        if right := [self._votes[name] for name in votes if self._is_logged(self._votes[name])]:
            self.root, self.roots = right[0].root, right[0].roots
            return ""
        if self._is_binding:
            if votes and not pending:
                self.split = True
                return f"step {self._step} has changed since its root was logged"
            votes = {}
        finding = self._weigh(votes)
        root = finding.root or next(iter(votes.values()), b"")
        lead = [name for name, each in votes.items() if each == root]
        against, senior = len(votes) - len(lead), self._senior
        self.split = against > 0
        unmet = bool(senior and senior not in roster.credits and roster.hopeful(now))
        coming = len(votes) < PANEL and not roster.terms.authority and roster.hopeful(now)
        hashing_s = self._shape.nbytes / _SLOWEST_HASH_RATE * (self._first_s is None)
        over = not (pending or coming or unmet) or self._is_late(now, LAST_VOTE_S + hashing_s)
        # One independent vote is enough only if no second can be expected, and never that of a mere
        # backer.
        due = [each.name for each in pending if self._is_due(each, now)]
        lone = bool(lead) and len(finding.authors) < 2 and (coming or due)
        opposed = senior in votes and senior not in lead
        early = lone or unmet or senior in due or (opposed and due)
        enough = over or (votes and self._is_late(now, VOTE_WAIT_S) and not early)
        unasked = any(each.name not in votes for each in _voters(roster))
        if enough and opposed and unasked and not self._everybody:
            return (
                f"other proven members must say whether {senior} alone differs at step {self._step}"
            )
        juried = (
            _is_free(roster)
            or self._least > 1
            or any(name in roster.proven_members for name in votes)
        )
        if enough and juried and len(lead) >= self._least and finding.root:
            if self._needs_seal and (names := [n for n in lead if self._votes[n].changed]):
                self.split = True
                return f"the state of {names[0]} has changed at step {self._step} with no update"
            if (trouble := self._hear_seconds(root, now)) is not None:
                return trouble
            self.root, self.roots = root, self._votes[lead[0]].roots
        elif over and against:
            return f"members disagree about step {self._step}, {len(lead)} against {against}"
        elif over:
            count = len(lead) * juried
            return f"{count} of the {self._least} members needed vouched for step {self._step}"
        return ""

    @property
    def _senior(self) -> str:
        return next(iter(self._roster.seniors), "")

    def _is_logged(self, ballot: _Ballot) -> bool:
        return bool(self._logged) and self._logged in (ballot.root, ballot.sealed)

    @property
    def _is_binding(self) -> bool:
        """Whether only the logged root is acceptable.

        A program may change a state that has no seals within a step. So for that state it holds
        only for a checkpoint of a step that was logged before it ended, as a recovered one is.
        """
        terms, credits = self._roster.terms, self._roster.credits.values()
        early = terms.salvage and any(
            each.began and each.began[0] == self._step for each in credits
        )
        sealed = any(each.sealed for each in self._votes.values())
        return bool(self._logged and (early or sealed)) and not terms.authority

    @property
    def _needs_seal(self) -> bool:
        """No audit checks a checkpoint. A stopped run's suspect copy is pulled by name."""
        return self._roster.terms.salvage and not self._roster.terms.authority

    @property
    def _undialable(self) -> set[str]:
        """The senior proven members that a checkpoint can ask only through its one witness."""
        return self._roster.seniors.keys() - self._roster.credits if self._least == 1 else set()

    def _hear_seconds(self, root: bytes, now: float) -> str | None:
        """Checks the root against those that undialable proven members have sent.

        Returns None if it stands, "" while they are still due, or else the reason why it fails.
        """
        undialable, credits = self._undialable - self._votes.keys(), self._roster.credits.values()
        said = [each for c in credits for each in c.seconds if each[0] in undialable]
        roots = {name: theirs for name, step, theirs in said if step == self._step and theirs}
        self._seconds = [name for name, theirs in roots.items() if theirs == root]
        if self._seconds and len(undialable) < PANEL:  # Else the senior may yet find a second.
            return None
        answered = {name for name, step, _ in said if step >= self._step}
        if undialable - answered and not self._is_late(now, _SECOND_S):
            return ""
        senior = roots.get(self._senior, root)
        if self._seconds and (senior == root or [*roots.values()].count(senior) < 2):
            return None
        if roots:
            self.split, ayes, noes = True, 1 + len(self._seconds), len(roots) - len(self._seconds)
            return f"members disagree about step {self._step}, {ayes} against {noes}"
        left = self.insists and any(step > self._step for _, step, _ in said)
        return f"the other proven members had left step {self._step}" if left else None

    def _weigh(self, names: Iterable[str]) -> Finding:
        proven_members, senior = self._roster.proven_members, self._senior

        def claim(name: str) -> Claim:
            ballot = self._votes[name]
            credit = ballot.credit
            # A copy of a mere copy has no known source. After a restart, two may name each other.
            source = self._votes.get(credit.donor)
            relayed = source and source.root == ballot.root and not source.credit.compared
            donor = "" if relayed else credit.donor
            lineage = Lineage() if credit.compared else Lineage.of_copy(self._step, donor)
            seniority = 0 if name == senior else math.inf
            # A proven member breaks a tie with those who only back it.
            return Claim(name, ballot.root, True, lineage, {}, seniority, name in proven_members)

        return weigh(self._step, [*map(claim, names)])

    def _ask(self, now: float) -> list[Member]:
        """Has a full panel hash the step, of those who may still have it. Returns the pending."""
        roster, proven_members = self._roster, self._roster.proven_members
        voters = [each for each in _voters(roster) if each not in self._passed]
        voters.sort(
            key=lambda m: (
                m not in self._asked,
                not self._is_due(m, now),
                m.name not in proven_members,
            )
        )
        senior = self._senior
        voters.sort(key=lambda member: member.name != senior)
        size = PANEL + (self.split or bool(self._votes and self._is_late(now, VOTE_WAIT_S)))
        if not any(each.proven_members for each in roster.credits.values()):
            size = len(voters)  # Plain servers have no senior, and no audit will follow.
        seconded = bool(self._undialable)
        for member in [m for m in roster.open if m.whole] if self._everybody else voters[:size]:
            self._asked.setdefault(member, member in voters)
            member.ask(wire.Watch(self._shape.layout, (COMMON, WHOLE), self._step, seconded))
        silent = (m for m in self._asked if m.name not in self._votes and m not in self._passed)
        return [each for each in silent if each in roster.members.values() and not each.failure]

    def _is_due(self, member: Member, now: float) -> bool:
        """Whether the member has reached the step, or is on its way."""
        position = member.position
        return bool(position and (position.step >= self._step or position.is_stepping(now)))

    def _is_late(self, now: float, least_s: float) -> bool:
        """Whether the vote is overdue. The first ballot shows how much time hashing needs."""
        return self._roster.alarm.is_past(self._began + least_s + 3 * (self._first_s or 0.0), now)
