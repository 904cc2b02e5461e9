"""The life of a worker: pull, replay, verify, be admitted, train, and do it again after a fault.

No I/O and no clock. Each public method is a generator that yields effects and is sent their
results, so the real trainer and the simulator run the same decisions.
"""

from __future__ import annotations

import msgspec

from swarmfill.group import events
from swarmfill.roots import Table
from swarmfill.updates.results import Commit
from swarmfill.worker import effects
from swarmfill.worker.life.auditing import Auditing
from swarmfill.worker.life.early import Early
from swarmfill.worker.life.following import Following
from swarmfill.worker.life.joining import Joining
from swarmfill.worker.life.phases import Phase
from swarmfill.worker.life.repairing import Repairing
from swarmfill.worker.life.state import Flow, LifeState
from swarmfill.worker.life.training import Training
from swarmfill.worker.life.verifying import Verifying
from swarmfill.worker.life.waiting import Waiting

__all__ = ["Flow", "Life"]


class Life(LifeState):
    def __init__(
        self, wanted_size: int | None = None, name: str = "", stable: bool = False
    ) -> None:
        super().__init__(wanted_size, name, stable)
        self._auditing = Auditing(self)
        self._following = Following(self, self._auditing)
        self._verifying = Verifying(self, self._auditing, self._following)
        self._joining = Joining(self, self._following, self._verifying)
        self._early = Early(self, self._following, self._joining)
        self._repairing = Repairing(self, self._auditing, self._joining)
        self._training = Training(self, self._auditing, self._following, self._repairing)
        self._waiting = Waiting(self, self._following, self._joining, self._repairing)

    def found(self, found: events.Found) -> Flow[None]:
        self.enter(Phase.TRAINING)
        self.step, self.is_verified = found.step, True
        yield from self.check.seal(parts_only=True)
        if self.check.parts:
            roots = Table().after(self.step, self.check.root, (), self.check.parts)
            found = msgspec.structs.replace(found, roots=roots)
        else:
            yield from self.check.seal_first()
        yield effects.Tell(msgspec.structs.replace(found, wait_s=self.founding_wait_s))
        yield effects.Publish(self.step)
        if not self.check.parts:  # A joiner asks for that seal.
            yield from self._following.until(lambda: bool(self.standing))
            yield from self._auditing.report_root()
        yield from self._following.until(lambda: bool(self.standing and self.standing.started))
        # While it waits for the others, which may take minutes, no program can change the state.
        if found.size > 1 and not self.check.parts:
            yield from self.check.hash(fresh=True)

    def pull_early(self) -> Flow[None]:
        return self._early.pull()

    def finish_early(self) -> Flow[None]:
        """Follows `pull_early`. The next `join` then needs no pull."""
        return self._early.finish()

    def join(self, standby: bool = False) -> Flow[None]:
        return self._joining.join(standby)

    def stand_by(self) -> Flow[None]:
        return self._waiting.stand_by()

    def commit(self, contribution: events.Contribute) -> Flow[Commit | events.Rejected]:
        return self._training.commit(contribution)

    def poll(self) -> Flow[Commit | None]:
        return self._training.poll()

    def begin_edit(self) -> Flow[None]:
        return self._auditing.begin_edit()

    def end_edit(self) -> Flow[events.Edit | None]:
        return self._auditing.end_edit()

    def await_logged(self, edit: events.Edit, wait_s: float) -> Flow[bool]:
        return self._auditing.await_logged(edit, wait_s)
