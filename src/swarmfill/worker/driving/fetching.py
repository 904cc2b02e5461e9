"""Carries out the effects that ask other workers for the state, or for its root."""

from __future__ import annotations

import dataclasses
import logging
import time
from collections.abc import Callable, Sequence

from swarmfill.config import Config
from swarmfill.errors import JoinRefused, NoRunFound
from swarmfill.group import events
from swarmfill.transfer import Progress, Puller
from swarmfill.transfer.fetch.part import Fetched
from swarmfill.worker import effects
from swarmfill.worker.joining.pullers import Pullers
from swarmfill.worker.keeping.arrays import Arrays
from swarmfill.worker.keeping.driver import Driver
from swarmfill.worker.life import Life
from swarmfill.worker.sidecar.launcher import Launcher

log = logging.getLogger(__name__)

MIN_BACKLOG_BYTES = 256 << 20

Fetch = effects.Pull | effects.Rolling | effects.FetchPart | effects.Witness | effects.Rejoin


class _FellBehind(Exception):
    pass


class Fetching:
    def __init__(
        self,
        config: Config,
        life: Life,
        sidecar: Launcher,
        pullers: Pullers,
        arrays: Arrays,
        keeping: Driver,
        on_wait: Callable[[], None],
    ) -> None:
        self._config, self._life, self._sidecar, self._pullers = config, life, sidecar, pullers
        self._arrays, self._keeping, self._on_wait = arrays, keeping, on_wait
        self._keeper, self._pulls = arrays.keeper, arrays.pulls
        self.on_no_run: Callable[[], None] = lambda: None
        self.on_progress: Callable[[Progress], object] | None = None
        self._wire_bytes, self._may_look = 0, False

    def perform(self, effect: Fetch) -> object:
        try:
            match effect:
                case effects.Pull():
                    try:
                        return self._pull(effect)
                    except JoinRefused:
                        self._keeping.run(self._keeper.pull_is_refused())
                        raise
                case effects.FetchPart():
                    return self._fetch_part(effect)
                case effects.Witness():
                    return self._witness(effect)
                case effects.Rejoin(run=run, step=step, sources=sources):
                    self.release()
                    self._follow(run, step, sources, self._arrays.state.capture().describe().nbytes)
                    return None
            return self._roll(effect)
        except _FellBehind as fell:
            return fell.args[0]

    def release(self) -> None:
        """Once this returns, no pull writes to the state."""
        self._pulls.end()
        self._pullers.release()

    def _pull(self, pull: effects.Pull) -> effects.Loaded:
        config, state = self._config, self._arrays.state
        if self._arrays.reseeder.is_chosen:
            pull = dataclasses.replace(pull, keeps_seeded=True)
        reuse = config.reuse_state or self._life.pulls > 0 or pull.run is not None
        self.release()
        self._pulls.account.begin_pull()
        terms = state, pull, reuse, not config.shards, self._pinned, self._progressed
        # A repair tries again by itself, and has to hear meanwhile if the run has stopped.
        waits = self._life.is_joining and not self._life.is_early
        give_up_at = time.monotonic() + (config.founder_wait_s if waits else 0)
        while True:
            donors = self._pullers.donors(pull.run, pull.sources)
            if pull.run and self._life.awaits_members:  # Those that it knows may all be dead.
                donors += config.neighbors
            puller = self._open_puller(pull.run, donors)
            self._may_look = self._life.is_joining and not self._keeper.is_mixed
            try:
                loaded = self._pulls.begin(puller, *terms)
            except NoRunFound as refusal:
                if (left_s := give_up_at - time.monotonic()) <= 0 or self._keeper.is_mixed:
                    raise
                self._sidecar.require_alive()
                log.warning("Waiting %.0f s more for a founder: %s.", left_s, refusal.reason)
                self.release()
                if self._life.is_joining:
                    self.on_no_run()
            else:
                if loaded.root is not None:
                    self._keeper.loaded(loaded.step)
                return loaded

    def _roll(self, effect: effects.Rolling) -> object:
        touches = (
            self._arrays.touched_by(effect.stepped) if isinstance(effect, effects.Scope) else None
        )
        if isinstance(answer := self._pulls.perform(effect, touches), effects.Checked):
            self._keeper.loaded(self._life.step)
        return answer

    def _fetch_part(self, fetch: effects.FetchPart) -> Fetched:
        self.release()
        self._pulls.account.begin_pull()
        try:
            puller = self._open_puller(self._life.run, self._pullers.holders())
            slow = events.Reloading(keeps_state=True)
            return self._pulls.fetch_part(
                puller, self._arrays.state, fetch, lambda: self._sidecar.tell(slow)
            )
        except JoinRefused:
            self._keeping.run(self._keeper.is_stranded())
            raise
        finally:
            self.release()

    def _witness(self, witness: effects.Witness) -> tuple[int, list[bytes]]:
        self._arrays.hasher.start(self._arrays.state.capture())
        run = self._life.run
        puller = self._pullers.current or self._open_puller(
            run, self._pullers.donors(run, witness.sources)
        )
        try:
            return puller.witness(witness.min_step, witness.count)
        except JoinRefused:
            self.release()  # The next try starts from the members of that moment.
            raise

    def _pinned(self, run: bytes, step: int, sources: Sequence[str], state_bytes: int) -> None:
        """The donors have agreed on a step, and its first bytes are about to land."""
        self._pulls.account.mark("pin")
        self._arrays.reseeder.close()
        self._arrays.withdraw()
        self._follow(run, step, sources, state_bytes)
        self._keeping.run(self._keeper.writes())
        self._arrays.unload()

    def _follow(self, run: bytes, step: int, sources: Sequence[str], state_bytes: int) -> None:
        backlog_bytes = max(MIN_BACKLOG_BYTES, state_bytes)
        self._pullers.last_sources = tuple(sources)
        self._sidecar.tell(events.Follow(run, step, tuple(sources), backlog_bytes))

    def _progressed(self, progress: Progress) -> None:
        self._sidecar.require_alive()
        total = self._pulls.account.progressed(progress)
        peers = progress.peers, progress.far_peers
        self._sidecar.tell(events.Pulling(dict(progress.bytes_by_source), *peers))
        moved, self._wire_bytes = total.wire_bytes > self._wire_bytes, total.wire_bytes
        if behind := self._sidecar.make_room(wait=moved):
            raise _FellBehind(behind)
        if self.on_progress:
            self.on_progress(total)

    def _open_puller(self, run: bytes | None, donors: Sequence[str]) -> Puller:
        return self._pullers.open(run, donors, self._arrays.reader, self._waiting)

    def _waiting(self) -> None:
        """A pull that meets waiting holders need not run out of patience before the start hears."""
        self._on_wait()
        if self._may_look and (puller := self._pullers.current) and puller.awaits_founder:
            self._may_look = False
            self.on_no_run()
