"""The stages of a join: pull, replay, verify and be admitted. A repair goes through them again."""

from __future__ import annotations

import logging
import math
from typing import TypeVar, cast

from swarmfill.errors import JoinRefused
from swarmfill.group import events
from swarmfill.transfer.fetch.join import RunReplaced
from swarmfill.worker import effects
from swarmfill.worker.checking import verification
from swarmfill.worker.life.following import Following
from swarmfill.worker.life.phases import Phase
from swarmfill.worker.life.state import PATIENCE_S, Flow, LifeState, Reload
from swarmfill.worker.life.verifying import Verifying

log = logging.getLogger(__package__)

T = TypeVar("T")

MAX_JOIN_PULLS = 4
_GAIN_STEPS = 80
"""Replay gives up after so many steps with no gain. One that takes 95% of a step gains one in
20."""
_RETRY_S = 1.0


class _NoGain(Reload):
    """The backlog has grown, as it also does while a pause's updates are being delivered. So a join
    pulls again, and is refused only if that happens each time."""


class Joining:
    def __init__(self, life: LifeState, following: Following, verifying: Verifying) -> None:
        self._life = life
        self._following = following
        self._verifying = verifying
        self._is_entering = False
        self._has_asked_early = False
        """It has asked for admission, and has yet to go through `admit`."""
        self.moved: effects.Checked | None = None
        """What has vouched for the early copy that the state now holds."""

    def join(self, standby: bool = False) -> Flow[None]:
        """Makes this worker a verified member, or a verified learner if it is a standby."""
        life = self._life
        trouble: Reload | None = None
        changed, tries, rival = False, 0, None
        life.enter(Phase.JOINING)
        self._is_entering = not standby
        while tries < MAX_JOIN_PULLS:
            try:
                moved, self.moved = self.moved, None
                yield from self._accept(moved) if moved else self._pull_as_joiner(trouble)
                yield from self.catch_up(admit=not standby)
                yield from self._following.until(lambda: life.standing is not None, PATIENCE_S)
                life.enter(Phase.LEARNER if standby else Phase.TRAINING)
                return
            except JoinRefused as refusal:
                changed |= refusal.state_changed or life.pulls > 0
                if (yield from self._verifying.waits_out(refusal)):
                    trouble = Reload(refusal.reason)
                    yield from self.back_off()
                    continue
                if not (rival or isinstance(refusal, RunReplaced)):  # A rival may have died.
                    raise JoinRefused(refusal.reason, changed) from None
                trouble, life.run, life.step = Reload(refusal.reason), None, 0
                rival = refusal.rival if isinstance(refusal, RunReplaced) else None
                if rival:  # Left to choose again, the pull would again begin without it.
                    life.run, trouble.sources = rival[0], rival[1:]
                log.warning("Pulling the state again: %s.", trouble)
            except Reload as reload:
                trouble = reload
                if reload.hopeless and not isinstance(reload, _NoGain):
                    break
                log.warning("Pulling the state again: %s.", reload)
            tries += 1
        raise JoinRefused(str(trouble), state_changed=True)

    def _pull_as_joiner(self, trouble: Reload | None) -> Flow[None]:
        """Pulls the state. If this worker was outvoted together with its donor, it keeps trying
        until that donor is a proven member again."""
        give_up_at = (yield effects.Clock()) + 2 * PATIENCE_S
        while True:
            try:
                return (yield from self.pull(trouble))
            except JoinRefused as refusal:
                waits = trouble and trouble.shared and not isinstance(refusal, RunReplaced)
                if not (trouble and waits) or (yield effects.Clock()) > give_up_at:
                    raise
                trouble.intact = False
                yield from self.back_off()

    def back_off(self, wait_s: float = 0.0) -> Flow[None]:
        """Waits before another try. Any news but a step ends the wait, since it may lift the
        refusal."""
        end = (yield effects.Clock()) + max(wait_s, _RETRY_S)
        while (left_s := end - (yield effects.Clock())) > 0:
            self._life.news += (news := (yield effects.Receive(left_s)))
            self._life.require_run()
            if not news or not all(
                isinstance(n, events.Stepped | events.AuditResult) for n in news
            ):
                return

    def pull(self, trouble: Reload | None) -> Flow[None]:
        if (yield from self.begin_pull(trouble)).root is not None:
            yield effects.Clock("pull")
            return
        while not (checked := (yield from self.roll())):
            pass
        yield from self._accept(checked)

    def begin_pull(self, trouble: Reload | None) -> Flow[effects.Loaded]:
        life = self._life
        life.require_run()
        trouble, standing = life.heed_recovery() or trouble, life.latest_standing
        has_lost_track = any(isinstance(news, events.Behind) for news in life.news)
        has_lost_track |= bool(trouble and trouble.has_lost_track)
        life.is_verified, life.verified_step, life.standing = False, None, None
        life.forget_news()
        life.is_cleared, life.custody.offered = False, None
        if trouble and not trouble.salvageable:
            yield effects.Withdraw()
            yield effects.Tell(events.Reloading())
        if standing and standing.needed and life.verification.strikes and not has_lost_track:
            yield from self._await_donor()
        sources, intact = (trouble.sources, trouble.intact) if trouble else ((), False)
        keeps_seeded = life.phase is Phase.REPAIRING
        # A donor that is stuck would give the same useless step again and again.
        min_step = life.step if intact else max(life.step, life.least_steps.get(life.run, 0))
        loaded: effects.Loaded = yield effects.Pull(
            life.run, sources, min_step, intact, keeps_seeded
        )
        life.pulls += 1
        self._require_going(loaded)
        life.check.loaded()  # No sooner, since a pull that is refused leaves the old state.
        life.loaded, life.run, life.step = loaded, loaded.run, loaded.step
        life.trained_step = 0
        life.verification.copied(life.step, loaded.witnesses)
        life.has_one_witness = len(loaded.witnesses) == 1
        return loaded

    def _await_donor(self) -> Flow[None]:
        """Those that outvoted this worker are not members yet, and so cannot serve it."""
        life = self._life
        log.warning("No member holds the state. Waiting for a standby or a dropped worker.")
        while not any(isinstance(n, events.Standing) and not n.needed for n in life.news):
            if behind := next((n for n in life.news if isinstance(n, events.Behind)), None):
                raise life.fall_behind(behind)
            if life.is_forlorn:
                raise verification.no_donor_left(life.step)
            life.news += yield effects.Receive(None)
            life.require_run()
        if recovered := life.heed_recovery():
            raise recovered
        life.forget_news()

    def roll(self) -> Flow[effects.Checked | None]:
        """One turn of a pull in parts: it checks the whole, or applies an update, or waits."""
        life = self._life
        checked: effects.Checked | None = yield effects.Check(table := life.table)
        if self._require_going(checked):
            return checked
        yield from self._following.take_up_to_update()
        if life.table is not table and life.table.parts:
            return None  # A step's roots are logged just before the update that ends it.
        scope = None
        if life.news:
            stepped = cast(events.Stepped, life.news[0])
            scope = self._require_going((yield effects.Scope(stepped)))
        if scope is None:
            self._require_going((yield effects.Fetch()))
        else:
            yield from self._following.apply(cast(events.Stepped, life.news.popleft()), scope)
        return None

    def _accept(self, checked: effects.Checked) -> Flow[None]:
        life = self._life
        # The last part may have come at this very step, so only a later audit proves `apply`.
        life.loaded, life.is_cleared = effects.Loaded(life.run or b"", life.step, None), True
        witnesses = life.table.by if checked.logged else checked.witnesses
        life.verification.copied(life.step, witnesses, backed=not (checked.alone or checked.logged))
        life.verification.note(life.standing)
        is_proof = checked.applied and life.trained_step == life.step
        life.verification.matched(life.step, is_proof, audit=checked.logged)
        life.has_one_witness = checked.alone and len(witnesses) == 1 and not checked.logged
        life.news += yield effects.Receive(0)  # An unread audit result may contradict the copy.
        is_firm = not (life.has_one_witness or life.member or life.verification.disputes)
        if life.is_joining and self._is_entering and is_firm and not life.news:
            # The witnesses have vouched for this state, so its seal is taken while the group votes.
            yield effects.Tell(events.Applied(life.step))
            yield effects.Tell(events.Admit())
            self._has_asked_early = True
        yield from self._verifying.accept_copy()

    def _require_going(self, answer: T) -> T:
        """Returns `answer`, or raises if the answer says that the pull cannot go on."""
        if isinstance(answer, events.Behind):
            raise self._life.fall_behind(answer)
        if isinstance(answer, effects.Spoiled):
            raise Reload(answer.reason)
        return answer

    @property
    def _is_in(self) -> bool:
        return self._life.member and not self._has_asked_early

    def catch_up(self, admit: bool) -> Flow[None]:
        life = self._life
        if admit and life.is_cleared:  # One last update is applied while the group votes.
            yield from self._following.take_up_to_update()
            if life.backlog <= 1 and not (self._is_in or life.verification.disputes):
                yield effects.Clock("replay")
                yield from self.admit()
        while True:
            life.is_replaying = True
            try:
                yield from self._replay()
            finally:
                life.is_replaying = False
            yield from self._verifying.verify()
            if self._is_in or not admit:
                return
            yield from self.admit()

    def _replay(self) -> Flow[None]:
        """Applies what has arrived, in rounds, for as long as the backlog shrinks at all."""
        life = self._life
        began, first_step = (yield effects.Clock()), life.step
        least, least_at, last, growths = math.inf, life.step, math.inf, 0
        while True:
            life.news += yield effects.Receive(0)
            backlog = life.backlog
            if backlog < least:
                least, least_at = backlog, life.step
            growths, last = growths + 1 if backlog > last else 0, backlog
            if growths >= 3 or (backlog > 1 and life.step - least_at > _GAIN_STEPS):
                each_s = ((yield effects.Clock()) - began) / (life.step - first_step)
                reason = (
                    f"replay does not gain on the group: an update takes {each_s * 1e3:.0f} ms to "
                    f"apply here, and the backlog went from {least} to {backlog} steps"
                )
                raise _NoGain(reason, events.Behind(reason, b"", (), True, life.member))
            while life.news:
                yield from self._following.take(life.news.popleft())
            if backlog <= 1:
                yield effects.Clock("replay")
                return

    def admit(self) -> Flow[None]:
        life, self._has_asked_early = self._life, False
        yield effects.Tell(events.Admit())
        yield from self._following.until(lambda: life.member, PATIENCE_S)
        yield from self._following.until(lambda: bool(life.standing and life.standing.started))
        yield effects.Clock("admit")
