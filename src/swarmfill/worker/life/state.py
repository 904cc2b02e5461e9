"""What the parts of a worker's life share: its phase, its state's step, and its unread news."""

from __future__ import annotations

import contextlib
from collections import deque
from collections.abc import Callable, Generator, Iterator
from typing import Any, TypeVar, cast

from swarmfill.errors import HandedOver
from swarmfill.group import events
from swarmfill.roots import Table
from swarmfill.worker import effects
from swarmfill.worker.checking import verification
from swarmfill.worker.checking.part_repair import PartRepair
from swarmfill.worker.checking.self_check import SelfCheck
from swarmfill.worker.life.phases import TRANSITIONS, Phase
from swarmfill.worker.saving.custody import Copy, Custody
from swarmfill.worker.training.omissions import Fate, Omissions

T = TypeVar("T")
Flow = Generator[effects.Effect, Any, T]

PATIENCE_S = 60.0
"""How long a joiner waits for a group that says nothing."""
HANDED_OVER = (
    "An operator has handed the run over at step {step}, and this worker {copy}. Start its program "
    "again, and it enters the next run."
)


class Reload(Exception):
    """The state cannot be brought up to date by replay."""

    def __init__(self, reason: str, behind: events.Behind | None = None) -> None:
        super().__init__(reason)
        self.sources = behind.sources if behind else ()
        self.has_lost_track = bool(behind)
        """No more news comes until it follows the run again."""
        self.replayable = False
        """The run was recovered from this very step, so the state may well be right for it."""
        self.intact = False
        """It was outvoted at its own step, and so may well be right but for one part."""
        self.shared = False
        """Whether the proven member that this worker had copied was outvoted too."""
        self.hopeless = bool(behind and behind.hopeless)
        self.has_slow_links = bool(behind and behind.hopeless and behind.sources)
        self.salvageable = bool(behind and not behind.member)
        """It stays on offer until a pull begins to overwrite it, since it may be the last copy."""


class LifeState:
    def __init__(
        self, wanted_size: int | None = None, name: str = "", stable: bool = False
    ) -> None:
        self.step = 0
        self.run: bytes | None = None
        self._former_runs: set[bytes | None] = set()
        self.least_steps: dict[bytes | None, int] = {}
        """By run, the first step from which the updates may still be kept."""
        self.standing: events.Standing | None = None
        self.stalled = ""
        self.waiting_since: float | None = None
        """When its join first had to wait for members that were busy or silent."""
        self.pulls = 0
        self.wanted_size, self.name, self.stable = wanted_size, name, stable
        self.phase = Phase.NEW
        self.is_promoted = self.is_replaying = False
        self.is_called = False
        """The program wants the early copy. Any thread may set it, and then posts `Called`."""
        self.elders: tuple[str, ...] | None = None
        """The standing's `elders`, from when this worker last had a rank."""
        self.repair_step = 0
        """Its step when it last had to catch up."""
        self.trained_step = 0
        """The last step whose update was not skipped here."""
        self.trains = True
        """False for a holder, which is a standby that nothing can promote."""
        self.drains = False
        """Its trainer holds work that it has yet to send, and says when a handover may end."""
        self.founding_wait_s: float | None = None
        self.news: deque[object] = deque()
        """Notices that have been received, and not yet acted on."""
        self.loaded: effects.Loaded | None = None
        self.is_verified = False
        """The state is whole, and has been compared with the group's since it was loaded."""
        self.custody = Custody()
        self.verified_step: int | None = None
        self.is_cleared = False
        """It passed a rolling check or an audit, so that an update needs no check of its own."""
        self.has_one_witness = False
        """Whether only one proven member has confirmed this copy, and no second was asked."""
        self.check = SelfCheck()
        self.part_repair = PartRepair(self.check)
        self.verification = verification.VerificationStatus(name, self.check)
        self.table = Table()
        """The logged roots, as of the last audit result that it has taken."""
        self.dispute: tuple[int, float] | None = None
        """The step and the time at which a standby's open dispute was first seen."""
        self.last_report: events.RootReport | None = None
        self.takes_edit = False
        """The next update follows on a declared edit, which this state has."""
        self.has_lone_edit = False
        """No audit has found a second copy of its last declared edit."""
        self.has_overdue_edit = False
        """It has waited in vain for that, and none has been found since."""
        self.editors = 0
        """The `trainers` of its last declared block."""
        self.unseen_through = -1
        """The last step whose gradient is `unseen`, as `Lineage` has it."""
        self.sources: tuple[str, ...] = ()
        self.omissions = Omissions(name)
        self.fate = Fate()

    def enter(self, phase: Phase) -> None:
        if phase is not self.phase and phase not in TRANSITIONS[self.phase]:
            raise RuntimeError(f"A worker cannot go from {self.phase.name} to {phase.name}.")
        self.phase = phase

    @contextlib.contextmanager
    def repairing(self) -> Iterator[None]:
        before, self.repair_step = self.phase, self.step
        self.enter(Phase.STANDBY_REPAIRING if self.standing_by else Phase.REPAIRING)
        try:
            yield
        finally:
            self.phase = before

    @property
    def awaits_members(self) -> bool:
        return self.is_joining and self.waiting_since is not None

    @property
    def is_joining(self) -> bool:
        return self.phase in (Phase.EARLY, Phase.JOINING)

    @property
    def is_early(self) -> bool:
        return self.phase is Phase.EARLY

    @property
    def is_standby(self) -> bool:
        """Also before it has begun to wait."""
        return self.standing_by or self.phase is Phase.LEARNER

    @property
    def standing_by(self) -> bool:
        return self.phase in (Phase.STANDBY, Phase.STANDBY_REPAIRING)

    @property
    def member(self) -> bool:
        return bool(self.standing and self.standing.member)

    @property
    def rank(self) -> int | None:
        return self.standing.rank if self.standing else None

    @property
    def held(self) -> Copy | None:
        """The last state that was published. It is still whole while a repair only dials."""
        return self.custody.offered or self.custody.kept

    @property
    def has_applied(self) -> bool:
        return not self.loaded or self.loaded.step < self.step

    @property
    def has_trained(self) -> bool:
        """An update since its load has run all of `apply`, so a match now proves that too."""
        return not self.loaded or self.loaded.step < self.trained_step

    @property
    def trainers(self) -> int:
        """How many programs take their turn at this step, or 0 if this worker's is not among them.

        An heir has no rank until its first commit, and cannot know whether there are others.
        """
        standing = self.standing if self.rank is not None else self.latest_standing
        if not (standing and standing.member and standing.run == self.run):
            return 0
        return standing.size if standing.rank is not None else int(not standing.has_trainers)

    @property
    def has_only_edit(self) -> bool:
        """No update has taken its declared edit, and no other worker has made or pulled that."""
        is_only = self.check.parts or (self.editors == 1 and self.has_lone_edit)
        return bool(is_only and self.check.unedited)

    @property
    def was_senior(self) -> bool:
        return self.elders == ()

    @property
    def is_needed(self) -> bool:
        """There is no proven member to compare with, and this copy is all that the group could
        have."""
        return self.is_verified and bool(self.standing and self.standing.needed) and not self.news

    @property
    def latest_standing(self) -> events.Standing | None:
        newest_first = (each for each in reversed(self.news) if isinstance(each, events.Standing))
        return next(newest_first, self.standing)

    @property
    def is_forlorn(self) -> bool:
        """Whether the unread news says that no donor is left."""
        stalls = (each for each in reversed(self.news) if isinstance(each, events.Stalled))
        return next((each.is_forlorn for each in stalls), False)

    @property
    def backlog(self) -> int:
        return sum(isinstance(news, events.Stepped) for news in self.news)

    def discard_old_state(self) -> Flow[None]:
        has_matched = self.verification.lineage.matched > (self.loaded.step if self.loaded else 0)
        if not self.custody.awaits_proof or (has_matched and self.verification.confirmed):
            yield from self.custody.discard()

    def require_run(self) -> None:
        """Raises if the run has split or been handed over.

        A worker under repair acts on no news, and would otherwise wait for donors for ever.
        """
        if (standing := self.latest_standing) and standing.split:
            raise verification.split(standing.split)
        if standing and standing.handover and standing.handover.stage is events.Stage.ENDED:
            raise HandedOver(
                HANDED_OVER.format(step=standing.step, copy="had no copy of that step")
            )

    def listen(self, done: Callable[[], bool], end: float) -> Flow[None]:
        """Queues news until `done()` or the time `end`, without acting on it."""
        while not done() and (left_s := end - (yield effects.Clock())) > 0:
            self.news += yield effects.Receive(left_s)

    def forget_news(self) -> None:
        """Drops the news about a state that is being given up, but remembers a promotion."""
        self.is_promoted |= any(isinstance(news, effects.Promoted) for news in self.news)
        self.news.clear()
        self.dispute, self.table, self.takes_edit = None, Table(), False
        self.part_repair = PartRepair(self.check)

    def count_mismatch(self, what: str, inherited: bool = False) -> Reload:
        self.custody.offered = None
        self.verification.strike(what, inherited)
        return Reload(what)

    def fall_behind(self, behind: events.Behind) -> Reload:
        reload = Reload(behind.reason, behind)
        self.least_steps = {behind.run: max(behind.least_step, self.least_steps.get(behind.run, 0))}
        if self.run != behind.run:
            copy = self.custody.offered
            reload.replayable = bool(copy and behind.recovered_step == copy.step)
            self._move_to(behind.run, copy if reload.replayable else None)
        return reload

    def is_of_a_new_run(self, news: object) -> bool:
        known = self.run, *self._former_runs
        return isinstance(news, events.Standing | events.Behind) and news.run not in known

    def heed_recovery(self) -> Reload | None:
        """Moves to the run that the unread news names, as a pull must before it drops that news.

        Donors refuse a pull of any other run than theirs.
        """
        if not (found := [*filter(self.is_of_a_new_run, self.news)]) or self.run is None:
            return None
        news = cast(events.Standing | events.Behind, found[-1])
        self._move_to(news.run, None)
        return Reload("the run was recovered", news if isinstance(news, events.Behind) else None)

    def _move_to(self, run: bytes, replayed: Copy | None) -> None:
        """A recovered run may be at any step, and its operator has chosen whose state counts."""
        self._former_runs.add(self.run)
        self.run, self.step = run, replayed.step if replayed else 0
        self.verification.proven &= bool(replayed)
        self.verification.trials.forget_others()
