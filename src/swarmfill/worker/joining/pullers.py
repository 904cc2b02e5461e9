"""Chooses whom a worker's pulls dial, and owns the puller that is in use."""

from __future__ import annotations

from collections.abc import Callable, Sequence

from swarmfill.config import Config
from swarmfill.errors import JoinRefused
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Role
from swarmfill.transfer import Puller, StateReader
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.fetch.wall import Wall
from swarmfill.worker.joining import preparation
from swarmfill.worker.sidecar.launcher import Launcher

_REPAIR_DONORS = 8


class Pullers:
    """Opens pullers. The first one takes over `dialer`, whose links were opened early."""

    def __init__(
        self, config: Config, credentials: Credentials, sidecar: Launcher, dialer: Dialer | None
    ) -> None:
        self._config, self._credentials, self._sidecar = config, credentials, sidecar
        self._dialer, self._wall = dialer, Wall()
        self.current: Puller | None = None
        self.last_sources: tuple[str, ...] = ()
        """Whom to ask while the sidecar knows of no member."""
        self.first_donors: Sequence[str] = ()
        """Whom the first pull asks in place of the neighbors."""

    def donors(self, run: bytes | None, sources: tuple[str, ...]) -> list[str]:
        """The first pull asks the neighbors. Later they may be gone, and any member will do."""
        neighbors = list((run is None and self.first_donors) or self._config.neighbors)
        if run is not None:
            known = dict.fromkeys([*sources, *(self._sidecar.members() or self.last_sources)])
            known.pop(self._sidecar.address, None)
            best = sorted(known, key=lambda each: (each not in sources[:1], each not in neighbors))
            # A founder may know nobody. It is then refused in the usual way, and keeps its state.
            neighbors = best[:_REPAIR_DONORS] or neighbors or [self._sidecar.address]
        return neighbors

    def holders(self) -> Sequence[str]:
        """Returns the workers to ask for a single part. They need not be members."""
        if not (holders := self._sidecar.members(learners=True)):
            raise JoinRefused("there is no other worker")
        return holders[:_REPAIR_DONORS]

    def open(
        self,
        run: bytes | None,
        donors: Sequence[str],
        state_reader: StateReader,
        on_wait: Callable[[], None],
    ) -> Puller:
        dialer, self._dialer = self._dialer, None
        dialer = dialer or preparation.dialer_for(self._config, self._credentials)
        if run is not None:  # No member has dialled a newcomer.
            dialer.find_way_back = self._sidecar.find_way_back
        self.current = Puller(
            self._credentials,
            list(donors),
            run=run,
            shards=self._config.shards,
            discovery=self._config.discovery,
            state_reader=state_reader,
            address=None if self._credentials.role is Role.OBSERVER else self._sidecar.address,
            region=self._config.region,
            dialer=dialer,
            trains=True,
            wall=self._wall,
            on_wait=on_wait,
        )
        self._sidecar.on_news = self.current.wake
        return self.current

    def open_asker(self, run: bytes | None) -> Puller:
        """Opens a puller that only asks for descriptions, on any thread. The caller closes it."""
        self._credentials.renew()
        return Puller(self._credentials, self.donors(run, ())[:2], run=run)

    def release(self) -> None:
        puller, self.current = self.current, None
        if puller:
            self._sidecar.on_news = bool
            puller.close()

    def drop_dialer(self) -> None:
        dialer, self._dialer = self._dialer, None
        if dialer:
            dialer.close()
