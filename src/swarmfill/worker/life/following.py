"""Takes the group's news in order, and applies each update."""

from __future__ import annotations

import logging
from collections.abc import Callable

from msgspec.structs import replace

from swarmfill.errors import CredentialsError, HandedOver, JoinRefused, WorkerClosed
from swarmfill.group import events
from swarmfill.transfer.fetch.join import NotYet
from swarmfill.worker import effects
from swarmfill.worker.checking import verification
from swarmfill.worker.life.auditing import Auditing
from swarmfill.worker.life.state import HANDED_OVER, PATIENCE_S, Flow, LifeState, Reload
from swarmfill.worker.saving.custody import Copy

log = logging.getLogger(__package__)

_IN_DISPUTE = (
    " This copy differs from the root that they logged, so it is in doubt unless another has "
    "computed the same."
)


class Following:
    def __init__(self, life: LifeState, auditing: Auditing) -> None:
        self._life = life
        self._auditing = auditing

    def until(self, done: Callable[[], bool], patience_s: float | None = None) -> Flow[None]:
        """Takes news until `done()`. A standing for the next step counts once that is applied."""
        life = self._life
        while not done() or (life.standing and life.standing.step > life.step):
            if not life.news:
                yield from self._auditing.answer_audit()
                life.news += yield effects.Receive(patience_s)
            if life.news:
                yield from self.take(life.news.popleft())
            elif patience_s:
                raise NotYet(life.stalled or f"the group was silent for {patience_s:.0f} s")

    def reach(self, step: int) -> Flow[None]:
        """It ends sooner if the run is recovered from this worker, which then has no such step."""
        life, run = self._life, self._life.run
        yield from self.until(lambda: life.step >= step or life.run != run, PATIENCE_S)

    def take_up_to_update(self) -> Flow[None]:
        life = self._life
        life.news += yield effects.Receive(0)
        while life.news and not isinstance(life.news[0], events.Stepped):
            yield from self.take(life.news.popleft())

    def drain(self) -> Flow[None]:
        self._life.news += yield effects.Receive(0)
        yield from self.until(lambda: not self._life.news)

    def take(self, news: object) -> Flow[None]:
        yield from self._take(news)
        if isinstance(news, events.Standing):
            yield from self._auditing.heed_edit()
        yield from self._await_settlement()

    def _take(self, news: object) -> Flow[None]:
        life = self._life
        match news:
            case events.Stepped():
                yield from self.apply(news)
            case events.Standing():
                if life.is_verified and news.run != life.run:  # The run starts from this state.
                    life.verified_step, life.custody.offered = (
                        life.step,
                        Copy(news.run, life.step),
                    )
                    life.verification.founded(life.step)
                    if life.run is not None:  # A founder has taken its root already.
                        life.check.restart(news.logged)
                        # Copies that were frozen for joiners may be older than the chosen state.
                        yield effects.Withdraw()
                        offer = effects.Withhold if life.check.broken else effects.Publish
                        yield offer(life.step)
                if life.standing_by and life.standing and life.standing.needed and not news.needed:
                    # Another standby was quicker, and would be left as the only right member.
                    life.is_promoted |= life.is_verified and not life.stable
                life.standing, life.run = news, news.run
                is_set_aside = news.elders is None and life.verification.proven
                life.elders = life.elders if news.rank is None or is_set_aside else news.elders
                life.verification.note(news)
                if news.split:
                    raise verification.split(news.split)
                if news.handover:
                    yield from self._hand_over(news, news.handover)
            case events.AuditResult(step=step, settles=True):
                if life.verification.disputes and life.name in news.against:
                    raise verification.left_in_dispute(step)
                if life.verification.disputes and life.name in news.outvoted:
                    raise self._auditing.require_repair(step)
            case events.AuditResult(step=step, root=None):
                yield from self._auditing.take_tie(step, news.changed)
            case events.AuditResult(step=step, root=bytes(root)):
                life.table = life.table.after(step, root, news.by, news.parts)
                yield from self._auditing.take_audit_result(news)
            case events.Roots(table=table):
                life.table = table
            case events.Rejected(step=step) if step == life.fate.step and life.rank is not None:
                life.fate.outcome = news
            case events.Behind():
                raise life.fall_behind(news)
            case events.Stalled(cause="ended"):
                yield from self._outlast_the_run()
            case events.Stalled(cause="majority") if life.is_joining:
                # It may well be this worker's own links, and `recover` would then split the run.
                life.stalled = "it reaches too few of the group's members"
                log.warning("This worker's join is held up: %s.", life.stalled)
            case events.Stalled(reason=reason):
                life.stalled = reason
                log.warning(
                    "The group has stopped: %s" if reason else "The group goes on.%s", reason
                )
            case events.Twinned(is_copy=True):
                raise CredentialsError(
                    f"The instance {life.name} is a member already, so this process is a copy of "
                    "it, as from a snapshot of a machine's memory. Start the program afresh."
                )
            case events.Twinned():
                raise CredentialsError(
                    f"Another live worker keeps taking the place of {life.name}. Two workers "
                    "cannot share a certificate: issue one for each."
                )
            case effects.Promoted():
                life.is_promoted = True

    def _await_settlement(self) -> Flow[None]:
        """A member that is left the run with a disputed copy must not be the one to audit that.

        It first catches up, and serves nobody meanwhile. The leader then clears the copy, finds
        another heir, or tells it to stop. One with a rank may have given its root with a gradient.
        """
        life = self._life
        while latest := self._standing_as_disputed_heir:
            if life.backlog:
                yield effects.Withdraw()
                return
            if life.step < latest.step:
                return
            if latest.rank is not None:
                raise verification.left_in_dispute(life.step)
            while not life.news:
                yield from self._auditing.answer_audit()
                life.news += yield effects.Receive(None)
            if not life.backlog:
                yield from self._take(life.news.popleft())

    @property
    def _standing_as_disputed_heir(self) -> events.Standing | None:
        life = self._life
        latest = life.latest_standing if life.is_verified and life.verification.disputes else None
        is_heir = latest and latest.run == life.run and latest.member and latest.needed
        return latest if is_heir else None

    def _hand_over(self, standing: events.Standing, handover: events.Handover) -> Flow[None]:
        life = self._life
        if handover.stage is events.Stage.DRAINING and life.rank is not None and not life.drains:
            yield effects.Tell(replace(handover, stage=events.Stage.DRAINED))
        if handover.stage is not events.Stage.ENDED:
            return
        if life.is_verified and life.step == standing.step and not life.is_joining:
            yield from self._auditing.inspect() if life.check.is_sealed else life.check.hash()
            if life.check.root == handover.root:
                yield effects.HandOver()
                raise HandedOver(HANDED_OVER.format(step=life.step, copy="has saved its copy"))
        life.require_run()

    def _outlast_the_run(self) -> Flow[None]:
        """A standby's copy may be the last, so it is kept until an operator ends the worker."""
        life = self._life
        ended = f"Every member has left the run, whose last step was {life.step}."
        if life.is_joining:
            raise JoinRefused("every member has left the run", state_changed=True)
        if not life.standing_by:
            raise WorkerClosed(ended)
        if not life.is_verified:  # Its repair must give up, so that the old copy is put back.
            raise JoinRefused("every member has left the run")
        if life.verification.disputes:
            ended += _IN_DISPUTE
        log.warning("%s `pull` and `recover` can use this copy until it is stopped.", ended)
        life.stalled, kinds = ended, (events.Standing, events.Behind)
        while not any(isinstance(news, kinds) and news.run != life.run for news in life.news):
            life.news += yield effects.Receive(None)
        life.stalled = ""

    def apply(self, stepped: events.Stepped, scope: tuple[str, ...] | None = None) -> Flow[None]:
        life = self._life
        if stepped.step != life.step + 1:
            raise Reload(f"update {stepped.step} arrived at step {life.step}")
        self._auditing.require_edit_taken()
        yield from self._auditing.limit_dispute(stepped)
        if life.check.is_due:
            yield from self._auditing.inspect()
        yield from self._auditing.keep_if_parting(stepped)
        takes_edit, life.takes_edit = life.takes_edit, False
        trials, roots = life.verification.trials, life.check.parts
        is_newest = life.is_verified and not (life.is_joining or life.backlog)

        def goes_unchecked(part_group: int) -> bool:
            return is_newest and trials.goes_unchecked(stepped, part_group)

        applied = yield effects.Apply(stepped, scope, takes_edit, goes_unchecked)
        if isinstance(applied, effects.Spoiled):
            raise Reload(applied.reason)
        if stepped.contributors:
            life.verification.idle_since = None
            life.trained_step = life.trained_step if applied.skipped else stepped.step
        if life.step == life.fate.step and not life.fate.outcome:
            life.fate.outcome = stepped
        life.step = stepped.step
        skips_check = yield from self._auditing.skips_check()
        yield from life.check.applied(seal=life.is_verified and not skips_check)
        touched = (applied.touched or ()) if life.trained_step == life.step else ()
        # Sealed parts show which of them the update has really written.
        written = [n for n in touched if not roots or roots.get(n) != life.check.parts.get(n)]
        trials.applied(stepped, written)
        life.omissions.name_others(stepped)
        if life.is_verified:
            yield from self._auditing.publish()
        yield effects.Tell(events.Applied(life.step, pulling=scope is not None or life.is_early))
        # A tie waits for a ranked worker's repair, but for any other only until it gives a root.
        repairs_first = life.check.needs_parts and life.rank is None
        if life.is_verified and life.check.is_sealed and not repairs_first:
            yield from self._auditing.report_root()  # Its root then counts even if it hangs.
