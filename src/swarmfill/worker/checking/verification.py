"""How far a worker's state and `apply` have been checked, and what it does after an audit."""

from __future__ import annotations

import enum
import logging
from collections.abc import Sequence

from swarmfill.errors import NotReproducible
from swarmfill.group.events import AuditResult, Dissent, Standing
from swarmfill.roots import Lineage
from swarmfill.worker.checking.self_check import SelfCheck
from swarmfill.worker.checking.trials import Trials

log = logging.getLogger(__name__)

MAX_STRIKES = 3
"""One wrong root may be a flipped bit. This many in a row mean that `apply` differs."""
_REPRODUCIBLE = (
    "`apply` must give the same bits on every worker, and nothing else may change the state. "
    "Look for random numbers, threaded sums, and different CPUs, GPUs or library versions."
)
_SOLE_PROVEN_MEMBER = (
    "At step %d, %s held other bytes than %s, the only proven member, and will stop. If their "
    "`apply` is the same as the proven member's, a bit has flipped in one of the states, and it "
    "may be the run's."
)
_OTHER_PROGRAM = "At step %d, %s agreed on other bytes than the run's. They run another program."
_CHANGED = "At step %d, the state of %s changed outside `apply`, which stops it."
_NAMED = 8


class AuditRemedy(enum.Enum):
    REPAIR = enum.auto()
    DISPUTE = enum.auto()
    """Keep following the group, and ask for an audit that includes this copy."""
    WAIT = enum.auto()
    """Keep following. The state has changed since this worker reported its root, and perhaps no
    other holds that root now. The next audit finds the worker a donor, or stops it."""


class VerificationStatus:
    def __init__(self, name: str, check: SelfCheck) -> None:
        self._name, self._check = name, check
        self.proven = False
        """This worker's own `apply` has given the same bytes as the group's."""
        self.trials = Trials(name)
        self.confirmed = False
        """An audit has found this copy right. Its witnesses may have run another program."""
        self.idle_since: int | None = None
        """The step at which the state was copied. None once an update with a gradient is
        applied."""
        self.strikes = self.mismatches = 0
        """How often the state has been wrong: in a row, and in all."""
        self.disputes = self._lone = False
        self._since, self._matched, self._donor = 0, 0, ""
        self._witnesses: set[str] = set()
        self._overruled = False
        self._parted = False
        """The state has differed from the group's since the two last matched."""
        self.owes_dissent = False
        """The worker has yet to report that difference to the group."""

    @property
    def lineage(self) -> Lineage:
        donor = self._donor if self._since else ""
        compared = self.confirmed or not self._since
        idle = self.idle_since is not None and self._matched > self.idle_since
        known = self._since, self._matched, donor, compared, not self.confirmed
        return self._check.described(Lineage(*known, idle=idle, on_trial=self.trials.open))

    @property
    def is_sure(self) -> bool:
        """Whether audits have confirmed both the copy and `apply`, and nothing has changed."""
        return self.confirmed and self.proven and not (self.disputes or self._check.changed)

    @property
    def is_overruled(self) -> bool:
        """Whether two independent votes were against this state. The worker keeps it only in case
        another turns out to have the same."""
        return self._overruled and self.disputes

    def founded(self, step: int) -> None:
        """Records that a run starts from this state."""
        self.proven = self.confirmed = True
        self.disputes, self._since, self._matched = False, 0, step
        self.trials.founded()

    def copied(self, step: int, witnesses: Sequence[str] = (), backed: bool = False) -> None:
        """Records that the state was pulled at `step`, and that `witnesses` confirmed its root.

        Even a large group may give only one witness, if the rest are behind NAT. `backed` means
        that other donors sent the bytes, which counts as a second confirmation.
        """
        self.disputes = self.confirmed = False
        self.trials.loaded()
        self.idle_since = step if self._matched <= step else None
        self._lone, self._witnesses = len(witnesses) == 1 and not backed, {*witnesses}
        self._since, self._donor = step + 1, witnesses[0] if self._lone else ""

    def seconded(self, step: int, applied: bool) -> None:
        """Records that a second proven member has this root, so the copy inherited no flip."""
        self._lone, self._since = False, 0
        self.matched(step, applied)

    def note(self, standing: Standing | None) -> None:
        """Works out from `standing` whether the copy depends on one donor. A copy that two proven
        members confirmed cannot have inherited a flipped bit."""
        if self._lone:
            return
        if standing and self._since and (standing.step < self._since or not self._donor):
            self._since = self._since if standing.sole_proven_member else 0
            self._donor = self._donor or self._voucher(standing.sole_proven_member)

    def _voucher(self, sole_proven_member: str) -> str:
        """Whom the copy depends on: the only proven member, unless only former ones confirmed the
        copy. Today's member may differ from those, so one of them is named instead."""
        if sole_proven_member and self._witnesses and sole_proven_member not in self._witnesses:
            return min(self._witnesses)
        return sole_proven_member

    def matched(self, step: int, applied: bool, audit: bool = False) -> None:
        """Records that the state had the group's root at `step`.

        That proves `apply` only if `applied`. A mere copy or a skipped step proves nothing of it.
        """
        self.disputes = self._parted = self.owes_dissent = self._overruled = False
        self._matched = step
        if audit:  # Unlike one proven member's word, an audit result is the same for everybody.
            self._since, self.confirmed = min(self._since, step), True
        if applied:
            self.strikes, self.proven = 0, True
            self.trials.matched()

    @property
    def on_last_copy(self) -> bool:
        return self.strikes == MAX_STRIKES - 1

    def heard(self, audit_result: AuditResult) -> None:
        """Forgives the strikes if this copy's witnesses turn out to run another program."""
        if self._witnesses.intersection(audit_result.against):
            self.strikes = min(self.strikes, 1)

    def remedy(
        self, audit_result: AuditResult, ranked: bool, senior_missed: int = 0
    ) -> AuditRemedy:
        """What to do with a state that differs from the audit's root.

        Raises `NotReproducible` if the worker must stop and keep its copy.
        """
        if self._name in audit_result.against:
            raise (
                _one_against_one(audit_result)
                if audit_result.sole
                else _another_program(audit_result.step)
            )
        if self._check.changed and self._name not in audit_result.outvoted:  # It needs no vote.
            # The others may have changed too. If all withdrew, nobody would be left to say so.
            return (
                AuditRemedy.REPAIR
                if {*audit_result.by} - {self._name} and not ranked
                else AuditRemedy.WAIT
            )
        # Two who have each computed the root since this state was last right cannot share a flip.
        seconded = audit_result.seconded is not None and audit_result.seconded <= self._matched
        # But they may run another program than a senior whom the group has dropped since.
        if seconded and self.confirmed and self._matched < senior_missed:
            seconded, self._overruled = False, True
        return (
            AuditRemedy.REPAIR
            if seconded or self._name in audit_result.outvoted
            else AuditRemedy.DISPUTE
        )

    def parts_from(self, root: bytes) -> bool:
        """Whether a state that may be right has just been found not to have the group's `root`."""
        if self._parted or self._check.changed or self._check.matches(root):
            return False
        self._parted = self.owes_dissent = True
        return True

    def strike(self, what: str, inherited: bool = False) -> None:
        """Counts a mismatch. Raises `NotReproducible` if another copy would not help.

        An `inherited` state is still just what its donors gave, so it says nothing about `apply`.
        """
        self.strikes = max(self.strikes, 1) if inherited else self.strikes + 1
        self.mismatches += 1
        self.proven = self.disputes = False
        if self.strikes >= MAX_STRIKES:
            raise NotReproducible(
                f"After {MAX_STRIKES} verified copies in a row, {what}. Do not train on this "
                "state. " + _REPRODUCIBLE
            )


def name_the_stopped(audit_result: AuditResult) -> None:
    step, names = audit_result.step, ", ".join(audit_result.against)
    if audit_result.changed:
        log.error(_CHANGED, step, names)
    elif names and audit_result.sole:
        log.error(_SOLE_PROVEN_MEMBER, step, names, audit_result.sole)
    elif names:
        log.error(_OTHER_PROGRAM, step, names)


def tie(step: int) -> NotReproducible:
    return NotReproducible(
        f"The members' states differ at step {step}, and none has a majority. " + _REPRODUCIBLE
    )


def split(dissents: Sequence[Dissent]) -> NotReproducible:
    first, seniors = dissents[0], " and ".join(each.name for each in dissents)
    return NotReproducible(
        f"At step {first.step}, {', '.join(first.rivals)} ran another program than {seniors}, and "
        "trained on while those were silent. The run has their gradients, so every worker stops "
        f"and keeps its state. To undo them, restore the rescue file of step {first.step} that "
        f"{next(each.name for each in dissents if each.is_senior)} has written. " + _REPRODUCIBLE
    )


def listed(names: Sequence[str]) -> str:
    """Where a change lies. Small tensors are hashed together, so not all of them need have one."""
    more = f", or {len(names) - _NAMED} more" if len(names) > _NAMED else ""
    return f" in {' or '.join(names[:_NAMED])}{more}" if names else ""


def changed_at_rest(step: int, check: SelfCheck) -> NotReproducible:
    return NotReproducible(
        f"This worker's state had changed{listed(check.suspects)} at step {step} with no update, "
        f"and no other holds it as it was. If the program made the change, {check.remedy}. "
        "Otherwise a bit has flipped. The state was left as it is, and its rescue file is marked "
        "as damaged: mend that, or found a new run from a checkpoint."
    )


def one_bit_changed(step: int, names: Sequence[str], check: SelfCheck) -> NotReproducible:
    return NotReproducible(
        f"One bit of this worker's state had changed{listed(names)} at step {step} with no update. "
        f"It was put back, so the state is sound. If the program made the change, {check.remedy}. "
        "Otherwise the bit has flipped: found a new run from this state, or from its rescue file."
    )


def undeclared(step: int, names: Sequence[str], check: SelfCheck) -> NotReproducible:
    return NotReproducible(
        f"The program has changed this worker's state{listed([*map(repr, names)])} at step {step}, "
        f"outside `apply`. The state was left as it is. To make such a change, {check.remedy}."
    )


def edit_left_behind(step: int) -> NotReproducible:
    return NotReproducible(
        f"The group has gone on without this worker, whose declared edit of step {step} has "
        "reached nobody, and a pull would undo it. The state was left as it is. Join again and "
        "repeat the edit, or found a new run from the rescue file."
    )


def left_in_dispute(step: int) -> NotReproducible:
    return NotReproducible(
        f"The other members are gone, and this copy of step {step} differs from the root that they "
        "logged. A bit has flipped here or there, and nobody can say where. Both states were left "
        "as they are. A checkpoint from before they differed is safe."
    )


def no_donor_left(step: int) -> NotReproducible:
    return NotReproducible(
        f"This worker's state was found to be wrong at step {step}, and every worker that could "
        "have repaired it has gone. Do not train on it. Restore a checkpoint, or another worker's "
        "rescue file."
    )


def changed_beside_a_copy(step: int, check: SelfCheck) -> NotReproducible:
    return NotReproducible(
        f"This worker's state changed outside `apply` at step {step}{listed(check.suspects)}, and "
        f"another worker holds it as it was. If the program made the change, {check.remedy}. "
        "Otherwise a bit has flipped here. Both states were left as they are."
    )


def _one_against_one(audit_result: AuditResult) -> NotReproducible:
    return NotReproducible(
        f"This worker differs at step {audit_result.step} from the only proven member, "
        f"{audit_result.sole}, and nobody can say which is right. Its state was left as it is: "
        "save it if the proven member's may be "
        "corrupt. " + _REPRODUCIBLE
    )


def _another_program(step: int) -> NotReproducible:
    return NotReproducible(
        f"At step {step}, this worker and others agree on a state that is not the run's, so they "
        "run another program than its longest-serving members. Its state was left as it is. "
        + _REPRODUCIBLE
    )
