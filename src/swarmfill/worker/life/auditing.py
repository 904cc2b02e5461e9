"""Publishes a worker's state, reports its root, and acts on the group's audit results about it."""

from __future__ import annotations

import logging

import msgspec

from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.checking import verification
from swarmfill.worker.life.state import PATIENCE_S, Flow, LifeState, Reload
from swarmfill.worker.saving.custody import Copy

log = logging.getLogger(__package__)

CHEAP_HASH_S = 0.02
_CHECKED_STEPS = 10
"""A worker that is behind checks one in so many steps."""
_SUCCESSOR_S = 5.0
UNHEARD_STEPS, _UNHEARD_S = 10, 10.0
"""How long a dispute may go unheard. A leader that hears of one holds an audit within two steps."""
UNHEARD = (
    "its state differs from a proven member's, and the group trains on without hearing of that, "
    "as when the proposer cannot be reached from here"
)
_PARTED = "Step {step} was taken without this worker by {names}, from another state than its own"
_EDITED = "a declared edit has changed the run's state after step {step}"
_UNDONE = (
    "At step %d, this worker's state had changed%s with no update, so it is fetched again. If the "
    "program made the change, %s."
)
_DAMAGED = (
    "At step %d, this worker found that %s had changed with no update: a bit has flipped in its "
    "memory, unless the program has written there. It gives no gradient until another worker's "
    "copy has repaired that."
)


class Auditing:
    def __init__(self, life: LifeState) -> None:
        self._life = life
        self._pulled_for: events.Edit | None = None

    def publish(self) -> Flow[None]:
        life = self._life
        if life.check.broken:
            yield from self._withhold()
            return
        life.custody.offered = Copy(life.run or b"", life.step, life.verified_step is not None)
        self.note_check()
        yield effects.Publish(life.step)

    def note_check(self) -> None:
        """Keeps what is known of the offered copy with it, since a repair forgets the rest."""
        life = self._life
        lineage = life.verification.lineage
        disputes = life.verification.disputes or (lineage.changed and lineage.guarded)
        if copy := life.custody.offered:
            is_untried = lineage.is_untried(copy.step, life.verification.proven)
            life.custody.offered = copy._replace(
                disputes=disputes, edits=life.check.edits, is_untried=is_untried
            )

    def _is_dear(self) -> Flow[bool]:
        """Whether a check of the state takes a noticeable time."""
        return not self._life.check.parts and (yield effects.Cost()) > CHEAP_HASH_S

    def skips_check(self) -> Flow[bool]:
        """A worker that is behind checks only some steps, or it might never gain on the members.

        It gives no gradient, and a flipped bit still shows at the next step that it checks.
        """
        life = self._life
        is_new = life.is_joining or not life.verification.confirmed
        is_behind = (life.is_replaying and is_new) or (life.standing_by and life.backlog > 1)
        may_skip = is_behind and life.step % _CHECKED_STEPS > 0
        is_sound = not (life.verification.disputes or life.check.changed)
        return may_skip and is_sound and (yield from self._is_dear())

    def inspect(self) -> Flow[None]:
        life = self._life
        yield from life.check.inspect()
        if life.check.broken and life.custody.offered:
            yield from self._withhold()

    def _withhold(self) -> Flow[None]:
        """A damaged state reaches no checkpoint, and only its sound parts are offered."""
        life = self._life
        if life.custody.offered:
            log.error(_DAMAGED, life.step, ", ".join(life.check.broken))
        life.custody.offered = None
        yield effects.Withhold(life.step)

    def repair_parts(self, may_fetch: bool = True) -> Flow[bool]:
        """Repairs damaged parts, and returns whether any was replaced.

        It runs before the group hears of the damage, since a step at which every worker reports
        damage stops the run.
        """
        life = self._life
        if not (life.is_verified and life.check.needs_parts):
            return False
        if not (yield from life.part_repair.repair(life.step, life.table, may_fetch)):
            return False
        life.pulls += 1
        life.fate.setback = life.fate.setback or "a damaged part of its state was repaired"
        yield from self.publish()
        yield effects.Tell(events.Applied(life.step))
        if not life.check.damage:
            yield from self.report_root()
        return True

    @property
    def _root_report(self) -> events.RootReport:
        """This worker's report.

        It has no root until a standing says whom the state was copied from, or the copy could pass
        for an independent vote.
        """
        life = self._life
        own, root = life.verification, life.check.root if life.standing else b""
        parts = life.check.parts if root else {}
        return events.RootReport(life.step, root, own.proven, own.lineage, own.disputes, parts)

    def report_root(self) -> Flow[None]:
        life = self._life
        life.last_report = self._root_report
        self.note_check()
        yield effects.Tell(life.last_report)

    def answer_audit(self) -> Flow[None]:
        """Reports the root of a worker that has no rank, and so no gradient to send it with.

        A joiner hashes for this only if it must.
        """
        life = self._life
        standing = life.standing
        if not (standing and life.is_verified) or standing.step > life.step:
            return
        is_new = life.is_joining and not life.verification.disputes
        hurried = is_new and not standing.sole_proven_member
        if standing.rank is None and (life.check.root or not hurried):
            # Any news leads here. The state is checked anyway before each update and gradient.
            can_wait = (is_new and not life.check.parts) or (yield from self._is_dear())
            again = life.check.is_sealed and (life.is_needed or not can_wait)
            yield from self.inspect() if again else life.check.hash()
            yield from self.repair_parts()
            if self._root_report != life.last_report:
                yield from self.report_root()
        if standing.rank is None and standing.member and life.is_needed and life.check.changed:
            # No trainer is left, so no audit result will come.
            if not (yield from self._await_successor()):
                life.custody.offered = None
                raise verification.changed_at_rest(life.step, life.check)
            raise self.require_repair(life.step)

    def take_audit_result(self, audit_result: events.AuditResult) -> Flow[None]:
        life = self._life
        step = audit_result.step
        # A joiner has few tries, so misconfigured ones cannot excuse each other for ever.
        if life.is_joining:
            life.verification.heard(audit_result)
        if step == life.step and audit_result.unedited:
            yield from self._require_edit(audit_result.unedited, audit_result.root)
        if step == life.step and not (life.is_verified and life.verification.lineage.compared):
            yield from self._require_sound_donor(audit_result)
        if not life.is_verified or step != life.step:
            return
        if not life.check.root and (yield from self.skips_check()):
            return
        told = life.last_report
        if life.is_joining and not (told and told.root and told.step == step):
            # The audit had no root from this worker, so the name in it is an earlier incarnation's.
            audit_result = msgspec.structs.replace(audit_result, against=(), outvoted=())
        disputed = life.verification.disputes
        yield from self.inspect() if life.check.is_sealed else life.check.hash()
        yield from self.repair_parts(may_fetch=False)
        is_named = life.name in (*audit_result.against, *audit_result.outvoted)
        is_alone = life.standing and life.standing.members == 1 and not is_named
        if is_alone and life.fate.sent and audit_result.root == life.check.sealed_root:
            yield from self.undo_flip(step)  # Its program has not run since it gave that root.
        if life.check.needs_parts:  # The parts are fetched once the worker has caught up.
            return
        is_right = life.check.root == audit_result.root
        if is_right or (life.check.matches(audit_result.root or b"") and not is_named):
            life.check.accepted()
            is_shared = len(audit_result.by) > 1 and audit_result.root != life.check.unedited
            life.has_lone_edit &= not is_shared
            life.verification.matched(step, life.has_trained, audit=True)
            if not life.verification.strikes:
                yield from life.discard_old_state()
            verification.name_the_stopped(audit_result)
        elif audit_result.changed and life.check.changed and life.name in audit_result.against:
            yield from self._await_successor()
            raise verification.changed_beside_a_copy(step, life.check)
        elif (
            remedy := (yield from self._choose_remedy(audit_result))
        ) is verification.AuditRemedy.REPAIR:
            shared = life.verification.lineage.donor in audit_result.outvoted
            reload = self.require_repair(step)
            reload.shared = shared
            raise reload
        elif remedy is verification.AuditRemedy.DISPUTE:
            life.verification.disputes = True
        if life.verification.disputes != disputed:
            yield from self.report_root()

    def _require_edit(self, unedited: bytes, root: bytes | None) -> Flow[None]:
        """The next update follows on a declared edit, so no copy that lacks it may apply that.

        Such a copy is still the right state of its step. So it is kept as one that has fallen
        behind, and can be saved or recovered from if the editors go.
        """
        life, check = self._life, self._life.check
        is_whole = life.is_verified or life.is_cleared or bool(life.loaded and life.loaded.root)
        if root == unedited:  # The state is guarded, and its roots do not show the edit yet.
            has_edit = life.takes_edit = bool(check.unedited)
        else:
            has_edit = is_whole and (yield from check.hash()) != unedited
        if not has_edit:
            raise self._fall_behind_edit(life.step + 1)

    def heed_edit(self) -> Flow[None]:
        """A copy whose program takes no turn at this step must pull an edit that the log holds.

        One that then still differs waits for the next step, whose audit says what counts.
        """
        life = self._life
        edit = life.standing.edit if life.standing else None
        if not (edit and edit.step == life.step and life.is_verified and life.rank is None):
            return
        yield from life.check.hash()
        yield from self._second(edit)
        if life.check.matches(edit.root) or (life.check.edits and life.editors):
            return
        edit, last = msgspec.structs.replace(edit, is_shared=False), self._pulled_for
        self._pulled_for = edit
        raise self._fall_behind_edit(life.step + (edit == last))

    def require_no_edit(self) -> Flow[None]:
        """A replay that differs from witnesses who have edited its step has only fallen behind."""
        life = self._life
        life.news += yield effects.Receive(0)
        known = (each for each in (life.standing, *life.news) if isinstance(each, events.Standing))
        if any(each.edit and each.edit.step == life.step for each in known):
            raise self._fall_behind_edit(life.step)

    def _second(self, edit: events.Edit) -> Flow[None]:
        """Ends another editor's wait for a second copy, if this is one."""
        life = self._life
        if life.check.matches(edit.root) and not (edit.is_shared or edit.editor == life.name):
            yield effects.Tell(msgspec.structs.replace(edit, is_shared=True))

    def _fall_behind_edit(self, least_step: int) -> Reload:
        life = self._life
        life.least_steps = {life.run: max(least_step, life.least_steps.get(life.run, 0))}
        return Reload(_EDITED.format(step=life.step))

    def require_edit_taken(self) -> None:
        """Before an update. If others have taken it without this edit, no audit can bring it in."""
        life, table = self._life, self._life.table
        is_pending = life.has_only_edit and not life.check.parts
        if is_pending and not (table.step == life.step and life.check.matches(table.root)):
            raise verification.edit_left_behind(life.step)

    def _require_sound_donor(self, audit_result: events.AuditResult) -> Flow[None]:
        """Gives up a copy that only repeats its one witness, if that has been outvoted.

        Once that donor is repaired, two such copies would pass for another program's work.
        """
        life = self._life
        is_whole = life.is_verified or life.is_cleared or (life.loaded and life.loaded.root)
        if not (is_whole and life.verification.lineage.donor in audit_result.outvoted):
            return
        yield from life.check.seal(parts_only=True)
        if (yield from life.check.hash()) != audit_result.root:
            what = f"its donor's state differed from the group's at step {life.step}"
            reload = life.count_mismatch(what, inherited=True)
            reload.shared = True
            raise reload

    def require_uncontradicted(self) -> Flow[None]:
        """Gives up a fresh copy if, by an unread audit result, two have computed another root.

        It is then neither offered, nor allowed to replace the state from before a repair.
        """
        life = self._life
        if not (life.loaded and life.loaded.step == life.step):
            return
        for news in [each for each in life.news if isinstance(each, events.AuditResult)]:
            is_firm = news.seconded is not None and news.seconded <= news.step == life.step
            if is_firm and (yield from life.check.hash()) != news.root:
                if life.is_joining:
                    life.verification.heard(news)
                reload = self.require_repair(life.step)
                reload.shared = life.verification.lineage.donor in news.outvoted
                raise reload

    def take_tie(self, step: int, undeclared: bool) -> Flow[None]:
        """Nobody holds the right state of `step`. Only a worker that gets it back can go on.

        A program may change one bit too, as when it halves a rate, and must not train on without.
        """
        life = self._life
        may_be_edit = undeclared and not life.verification.lineage.guarded
        suspects = life.check.suspects
        if not (yield from self.undo_flip(step)):
            changed = life.check.changed
            raise (
                verification.changed_at_rest(step, life.check)
                if changed
                else verification.tie(step)
            )
        if may_be_edit:
            raise verification.one_bit_changed(step, suspects, life.check)

    def undo_flip(self, step: int) -> Flow[bool]:
        """Puts one changed bit back, and returns whether the state is then as it was sealed."""
        life = self._life
        if not (life.is_verified and life.check.changed) or life.check.parts or step != life.step:
            return False
        yield effects.UndoFlip()
        yield from life.check.hash(fresh=True)
        yield from self.publish()
        if not life.check.changed:
            life.verification.mismatches += 1
            log.error("A bit had flipped in this worker's state at step %d, and is put back.", step)
        return not life.check.changed

    def begin_edit(self) -> Flow[None]:
        """Checks the state before a declared block, whose seal would hide an earlier change."""
        life = self._life
        life.editors = yield from self._count_trainers()
        life.has_overdue_edit &= life.has_lone_edit
        life.check.lend()
        yield from self.inspect() if life.check.is_sealed else life.check.hash(fresh=True)

    def end_edit(self) -> Flow[events.Edit | None]:
        """Seals the block's result, unless the state had changed before it. Nothing is on offer.

        Returns what the log must hear at once. A guarded state's roots change only with an update.
        """
        life, check, before = self._life, self._life.check, self._life.check.root
        if check.changed:
            return None
        trainers = yield from self._count_trainers()
        life.editors = life.editors or trainers
        check.edits = max(check.edits, self._logged_edits)
        yield from check.edited()
        life.has_lone_edit |= bool(check.unedited)
        if check.parts or check.root != before:
            yield effects.Withdraw()  # Pulls under way have copies of the old bytes.
            yield from self.report_root()
        is_news = check.root != before and trainers and not check.parts
        return events.Edit(life.step, check.edits, check.root, life.name) if is_news else None

    def _count_trainers(self) -> Flow[int]:
        life = self._life
        if life.rank is None:  # The last one may have gone since this worker came in.
            life.news += yield effects.Receive(0)
        return life.trainers

    @property
    def _logged_edits(self) -> int:
        """How many blocks of this step the present one follows, by the log.

        Trainers that make the same edit side by side each start from the unedited state.
        """
        life = self._life
        edit = latest.edit if (latest := life.latest_standing) else None
        if not (edit and edit.step == life.step):
            return 0
        return edit.count if life.editors == 1 or life.check.matches(edit.root) else 0

    def await_logged(self, edit: events.Edit, wait_s: float) -> Flow[bool]:
        """Whether the log holds that, or never will. It acts on no news."""
        life = self._life

        def is_logged() -> bool:
            standing = life.latest_standing
            return bool(standing and standing.edit and not edit.follows(standing.edit))

        def is_over() -> bool:
            has_lost_track = any(isinstance(news, events.Behind) for news in life.news)
            standing = life.latest_standing
            is_out = not (standing and standing.member) or standing.run != life.run
            return is_logged() or is_out or has_lost_track or life.backlog > 0

        yield from life.listen(is_over, (yield effects.Clock()) + wait_s)
        logged = latest.edit if (latest := life.latest_standing) else None
        if logged and logged.root == edit.root and is_logged():
            life.has_lone_edit &= not edit.is_shared
            if life.editors == 1:  # Two heirs may each take itself for the only one.
                yield from self._second(logged)
        return is_over()

    def _choose_remedy(self, audit_result: events.AuditResult) -> Flow[verification.AuditRemedy]:
        life = self._life
        standing = life.standing
        if standing and standing.needed and life.name in audit_result.against:
            yield from self._await_successor()
        missed = standing.senior_missed if standing else 0
        only_votes = standing and standing.elders is None and life.elders is not None
        if (only_votes or not life.member) and not (life.standing_by or life.is_joining):
            missed = audit_result.step  # The others may have begun to differ after it was dropped.
        return life.verification.remedy(audit_result, life.rank is not None, missed)

    def _await_successor(self) -> Flow[bool]:
        """Waits for another worker to take over, and returns whether one did.

        This worker is the only proven member, and its state has changed.
        """

        def has_successor() -> bool:
            return not (latest := self._life.latest_standing) or not latest.needed

        yield effects.Tell(events.Reloading())
        yield from self._life.listen(has_successor, (yield effects.Clock()) + _SUCCESSOR_S)
        return has_successor()

    def require_repair(self, step: int) -> Reload:
        life = self._life
        life.fate.sent &= step != life.fate.step  # The group has left that gradient out.
        what = f"this worker's state differs from the group's at step {step}"
        if broken := life.check.broken:
            what += f", since {', '.join(broken)} changed with no update"
            life.is_verified = (
                False  # So no copy of the whole state is set aside for one part's sake.
            )
        elif life.check.changed and not life.verification.lineage.guarded:
            log.error(_UNDONE, step, verification.listed(life.check.suspects), life.check.remedy)
        loaded = life.loaded and (life.loaded.step, life.loaded.root)
        reload = life.count_mismatch(what, inherited=loaded == (step, life.check.root))
        reload.intact = True
        return reload

    def keep_if_parting(self, stepped: events.Stepped) -> Flow[None]:
        """Saves a trainer's state before it takes gradients that came from a different one.

        The step was taken without its root. If the others turn out to run another program, the
        file is the last state that they had no part in.
        """
        life = self._life
        own, table = life.verification, life.table
        root = table.root if table.step == life.step else stepped.root
        trains = life.is_verified and not (life.is_joining or life.standing_by)
        if root and trains and own.proven and own.confirmed and not stepped.used:
            yield from life.check.hash()
            if own.parts_from(root):
                yield from self._rescue(stepped)
            if own.owes_dissent and len(stepped.contributors) > 1:
                own.owes_dissent = False
                yield from self._dissent(stepped, life.check.root)

    def _is_senior_to(self, stepped: events.Stepped) -> bool:
        elders = self._life.elders
        return elders is not None and {*elders}.isdisjoint(stepped.contributors)

    def _rescue(self, stepped: events.Stepped) -> Flow[None]:
        names = ", ".join(stepped.contributors[: events.MAX_NAMED]) or "others"
        yield effects.Rescue(_PARTED.format(step=stepped.step, names=names))

    def _dissent(self, stepped: events.Stepped, root: bytes) -> Flow[None]:
        """Reports that several workers trained on another state than this one.

        A single worker that differs is taken for a flipped bit, which an audit repairs.
        """
        life, named = self._life, stepped.contributors[: events.MAX_NAMED]
        is_senior = self._is_senior_to(stepped)
        yield effects.Tell(events.Dissent(life.name, life.step, root, named, is_senior))

    def limit_dispute(self, stepped: events.Stepped) -> Flow[None]:
        """A standby or a dropped worker that no audit hears must not keep a state that differs
        while steps go on.

        It gives way sooner to a root that two have computed than to one worker's.
        """
        life = self._life
        is_outside = life.standing_by or not (life.member or life.is_joining)
        if not (is_outside and life.is_verified and life.verification.disputes):
            life.dispute = None
            return
        now = yield effects.Clock()
        step, since = life.dispute = life.dispute or (life.step, now)
        patience_s = _UNHEARD_S if len(stepped.contributors) > 1 else PATIENCE_S
        if now > since + patience_s and life.step > step + UNHEARD_STEPS:
            life.verification.strike(UNHEARD)  # It was not outvoted, so a failed pull puts it back.
            raise Reload(UNHEARD)
