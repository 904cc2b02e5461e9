"""Carries out a life's pulls: in parts if the state has them, and else whole."""

from __future__ import annotations

import logging
from collections.abc import Callable

from swarmfill.state.layout import State
from swarmfill.state.parts import parts_of
from swarmfill.transfer import Progress, Puller
from swarmfill.transfer.fetch.drive import Drive
from swarmfill.transfer.fetch.join import Restart
from swarmfill.transfer.fetch.part import Fetched
from swarmfill.transfer.fetch.puller import OnPinned
from swarmfill.transfer.fetch.rolling import Rolling, Unrollable
from swarmfill.transfer.fetch.setbacks import Setbacks
from swarmfill.transfer.fetch.spare import SpareTarget
from swarmfill.worker import effects
from swarmfill.worker.joining.account import JoinAccount
from swarmfill.worker.joining.versioning import Versioning

log = logging.getLogger(__name__)


class Pulls:
    def __init__(self, unparted: str, account: JoinAccount, versioning: Versioning) -> None:
        self._versioning = versioning
        self.account, self._setbacks = account, Setbacks(unparted)
        self.parts = 1
        """How many parts the last pull had. 1 if it took the state whole."""
        self.hashes: dict[int, bytes] = {}
        """The block hashes that the last pull verified, by part group, for the seals to reuse."""
        self._rolling: Drive[Rolling] | None = None
        self.spares: dict[int, SpareTarget] = {}
        """By part group: the copies that have been fetched to replace damaged ones."""

    @property
    def fallback(self) -> str:
        return self._setbacks.fallback

    def begin(
        self,
        puller: Puller,
        state: State,
        pull: effects.Pull,
        reuse: bool,
        may_roll: bool,
        on_pinned: OnPinned,
        on_progress: Callable[[Progress], None],
    ) -> effects.Loaded:
        def progressed(progress: Progress) -> None:
            if progress.verified_bytes == progress.total_bytes:
                self.account.mark("pull")
            on_progress(progress)

        parts, self.parts, intact = parts_of(state) if may_roll else None, 1, pull.intact
        self.hashes, self.spares = {}, {}
        own = self._versioning.at(pull.min_step)
        while parts and (shunned := self._setbacks.begin()) is not None:
            self._rolling = drive = puller.roll(
                state,
                min_step=pull.min_step,
                shunned=shunned,
                on_pinned=on_pinned,
                on_progress=progressed,
                keeps_seeded=pull.keeps_seeded,
            )
            drive.join.keeps_roots = self._versioning.exact
            drive.join.is_suspected = self._setbacks.suspects_apply
            try:
                run, step = drive.run(drive.join.begin(reuse, intact, own))
            except Restart as restart:
                self._spoiled(restart)
            else:
                self.parts = len(parts.names)
                return effects.Loaded(run, step, None)
        self.account.pulled = pulled = puller.pull(
            state,
            reuse=reuse,
            min_step=pull.min_step,
            on_pinned=on_pinned,
            on_progress=on_progress,
            recheck=False,  # A life compares the state itself, and mends what differs.
            keeps_seeded=pull.keeps_seeded,
        )
        self._versioning.loaded(pulled.step, pulled.versions)
        return effects.Loaded(pulled.run, pulled.step, pulled.root, pulled.witnesses)

    def perform(self, effect: effects.Rolling, touches: frozenset[str] | None = None) -> object:
        """For a `Scope`, `touches` names the parts that the next update writes."""
        if not (drive := self._rolling):
            return effects.Spoiled("the pull has ended")
        try:
            if isinstance(effect, effects.Scope):
                return drive.run(drive.join.advance(touches))
            if isinstance(effect, effects.Fetch):
                drive.run(drive.join.fetch())
            elif passed := drive.run(drive.join.check(effect.table)):
                self.account.pulled, self.hashes = passed.pulled, drive.join.hashes
                self._versioning.loaded(passed.step, passed.pulled.versions)
                self._setbacks.passed()
                self.end()
                witnesses = passed.pulled.witnesses
                return effects.Checked(passed.applied, witnesses, passed.alone, passed.logged)
        except Restart as restart:
            return self._spoiled(restart)
        return None

    def fetch_part(
        self, puller: Puller, state: State, fetch: effects.FetchPart, on_slow: Callable[[], None]
    ) -> Fetched:
        def progressed(progress: Progress) -> None:
            self.account.progressed(progress)
            if progress.verified_bytes < progress.total_bytes:
                on_slow()

        assert self._versioning.division
        self.spares.pop(fetch.part_group, None)
        spare = SpareTarget(state, self._versioning.division, fetch.part_group)
        wanted = fetch.part_group, fetch.version, fetch.avoided
        fetched = puller.fetch_part(spare, *wanted, progressed)
        self.spares[fetch.part_group] = spare
        return fetched

    def replace_part(self, part_group: int) -> None:
        self.spares.pop(part_group).write_back()

    def end(self) -> None:
        """Once this returns, no rolling pull writes to the state."""
        drive, self._rolling = self._rolling, None
        if drive:
            drive.close()

    def give_up_parts(self, error: Exception) -> effects.Spoiled:
        """`apply` has raised on some of the parts, so it may read others than it declares."""
        return self._spoiled(Unrollable(f"`apply` on some of the parts raised {error!r}"))

    def _spoiled(self, restart: Restart) -> effects.Spoiled:
        self.end()
        self._setbacks.failed(restart)
        if self.fallback:
            log.warning("The state is pulled whole, and not in parts: %s.", restart)
        return effects.Spoiled(str(restart))
