"""The blocking calls that pull a state, or a part or a fact of it, over real links."""

from __future__ import annotations

import secrets
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

from swarmfill.bulk import streams
from swarmfill.errors import ConfigError, LayoutMismatch, Misloaded
from swarmfill.net import address as addresses
from swarmfill.net.credentials import Credentials
from swarmfill.state import condition
from swarmfill.state.layout import Description, State
from swarmfill.transfer import wire
from swarmfill.transfer.division import root_of
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.fetch.drive import Drive
from swarmfill.transfer.fetch.join import PATIENCE_S, Calls, Join
from swarmfill.transfer.fetch.part import Fetched, PartPull
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.roster import Line, Terms
from swarmfill.transfer.fetch.spare import SpareTarget
from swarmfill.transfer.fetch.target import StateTarget
from swarmfill.transfer.fetch.wall import Wall
from swarmfill.transfer.fetch.whole import Whole
from swarmfill.transfer.fetch.witness import Describing, Fetching, Witnessing
from swarmfill.transfer.report import Progress, Pulled
from swarmfill.transfer.serve.state_reader import StateReader
from swarmfill.transfer.versions import Versions
from swarmfill.transfer.wire import unpack_description

J = TypeVar("J", bound=Join)
AnyState = State | dict[Any, Any] | list[Any]
AnyCredentials = Credentials | Path | str
OnPinned = Callable[[bytes, int, Sequence[str], int], None]


class Puller:
    """Pulls a state from donors. Calls block, and callbacks run on the calling thread.

    With an `authority`, one of the neighbors, there is no vote: that one says what the step is, and
    the others' blocks count wherever they match its own. With `salvage`, standbys serve too, one
    copy is enough once the group has stopped, and training waits if nothing else fits. With a
    `state_reader`, other joiners are served at the `address` if the donors are too slow for all.
    One that `trains` refuses the workers of a release whose group it could not join. `on_wait` is
    called several times a second while a pull waits, and may end it by raising.
    """

    def __init__(
        self,
        credentials: AnyCredentials,
        neighbors: Sequence[str],
        *,
        run: bytes | None = None,
        shards: int | None = None,
        discovery: bool = False,
        state_reader: StateReader | None = None,
        address: str | None = None,
        region: str = "",
        authority: str | None = None,
        salvage: bool = False,
        trains: bool = False,
        patience_s: float = PATIENCE_S,
        dialer: Dialer | None = None,
        wall: Wall | None = None,
        on_wait: Callable[[], object] = bool,
    ) -> None:
        credentials = credentials_of(credentials)
        listed = _checked([*([authority] if authority else []), *neighbors])
        if shards is not None and shards < 1:
            raise ConfigError(f"The shard count must be at least 1, not {shards}.")
        options = discovery, salvage, authority, address if state_reader else None
        terms = Terms(credentials.name, listed, secrets.token_bytes(16), run, 0, *options)
        self._terms = terms._replace(wall=wall, trains=trains, region=region)
        self._shards, self._state_reader, self._patience_s = shards, state_reader, patience_s
        self._dialer, self._on_wait = dialer or Dialer(credentials), on_wait
        self._drive: Drive[Any] | None = None
        self._known: dict[str, None] = {}
        """The members that any pull has heard of, since the neighbors may be gone by the next."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Once this returns, nothing writes to the state."""
        if self._dialer.background.owner.is_here:
            self.end()
            self._dialer.close()

    @property
    def awaits_founder(self) -> bool:
        """Whether the pull under way has met no run, but a holder that waits for a founder."""
        roster = drive.join.roster if (drive := self._drive) else None
        return bool(roster and roster.has_met_holder and not roster.found_run)

    def wake(self) -> None:
        """Has a rolling pull's `fetch` return, since its caller has news. Safe on any thread."""
        if drive := self._drive:
            drive.wake()

    def end(self) -> None:
        """Ends the pull under way. The links stay open."""
        drive, self._drive = self._drive, None
        if drive:
            drive.close()

    def pull(
        self,
        state: AnyState,
        *,
        reuse: bool = False,
        min_step: int = 0,
        on_pinned: OnPinned | None = None,
        on_progress: Callable[[Progress], None] | None = None,
        recheck: bool = True,
        keeps_seeded: bool = False,
    ) -> Pulled:
        """Loads one step into `state`. With `reuse`, blocks that it already has are not fetched.

        Raises `JoinRefused`, `LayoutMismatch` or `CredentialsError`. With `recheck` it hashes the
        state once more as the program sees it, and raises `NotReproducible` if that differs.
        `found` refuses a state that was written to and has not passed that check.
        With `keeps_seeded` it loads only the replicated state.
        """
        target = StateTarget(state := state_of(state), keeps_seeded)
        calls = self._calls(on_pinned, on_progress, lambda: target.loading)
        drive = self._start(Whole, target, calls, min_step)
        drive.join.shards = self._shards
        try:
            pulled = drive.run(drive.join.pull(reuse))
        except LayoutMismatch as error:
            error.state_changed = drive.join.changed
            raise
        finally:
            self.end()
            if recheck and drive.join.changed:
                condition.note_failed_join(state)
            if self._state_reader and drive.join.roster.peers:
                self._state_reader.withdraw()
        if recheck:
            if root_of(state.capture()) != pulled.root:
                raise Misloaded(f"it has another hash than step {pulled.step}")
            condition.note_whole(state)
        self._terms = self._terms._replace(run=pulled.run)
        return pulled

    def roll(
        self,
        state: State,
        *,
        min_step: int,
        shunned: frozenset[str],
        on_pinned: OnPinned,
        on_progress: Callable[[Progress], None],
        keeps_seeded: bool = False,
    ) -> Drive[Rolling]:
        """Starts a pull in parts, whose tasks the caller runs between its updates, until `end`."""
        calls = self._calls(on_pinned, on_progress, state.capture)
        return self._start(Rolling, StateTarget(state, keeps_seeded), calls, min_step, shunned)

    def fetch_part(
        self,
        spare: SpareTarget,
        part_group: int,
        version: int,
        shunned: frozenset[str],
        on_progress: Callable[[Progress], object],
    ) -> Fetched:
        """Pulls one part group into spare memory, from any worker that holds it."""
        drive = self._start(PartPull, spare, Calls(progressed=on_progress), version, shunned)
        try:
            return drive.run(drive.join.fetch(part_group, version))
        finally:
            self.end()

    def witness(self, min_step: int, count: int = 1) -> tuple[int, list[bytes]]:
        """A step from `min_step` on, and its root from `count` members, or all that answer."""
        drive = self._start(Witnessing, None, Calls(), min_step)
        try:
            return drive.run(drive.join.roots(count))
        finally:
            self.end()

    def describe(self, min_step: int, describer: str | None = None) -> Describing:
        """Asks for a description without waiting. It arrives in the result's `outline`."""
        asking = self._start(Describing, None, Calls(), min_step).join
        asking.describer = describer
        return asking

    def description(self) -> Description:
        """Waits for a proven member's description of its latest step."""
        return self.run_and_description()[1]

    def run_and_description(self) -> tuple[bytes, Description]:
        """The run is the one that a pull would choose."""
        drive = self._start(Describing, None, Calls(), 0)
        outline = drive.run(drive.join.awaited())
        return outline.run, unpack_description(outline.description)

    def attachment(self, min_step: int) -> Callable[[int], bytes]:
        """Gives each piece, by its number, of what the first neighbor has attached to its state."""
        drive = self._start(Fetching, None, Calls(), min_step)
        return lambda number: drive.run(drive.join.piece(number))

    def _dial(self, address: str) -> Line:
        return self._dialer.dial(address, single=address == self._terms.authority)

    def _calls(
        self,
        on_pinned: OnPinned | None,
        on_progress: Callable[[Progress], None] | None,
        capture: Callable[[], Any],
    ) -> Calls:
        def offer(step: int, lacking: wire.Runs | None, of: Versions, layout: bytes) -> None:
            if self._state_reader and lacking is None:
                self._state_reader.withdraw()
            elif self._state_reader:
                self._state_reader.publish(step, capture(), lacking, of, layout)

        claim = self._state_reader.claim if self._state_reader else Calls().claim
        return Calls(on_pinned or Calls().pinned, on_progress or Calls().progressed, offer, claim)

    def _start(
        self,
        kind: type[J],
        target: Any,
        calls: Calls,
        min_step: int,
        shunned: frozenset[str] = frozenset(),
    ) -> Drive[J]:
        self._dialer.background.owner.require()
        self.end()
        jump_rate = streams.jump_share(len(self._terms.neighbors))
        terms = self._terms._replace(min_step=min_step, jump_rate=jump_rate)
        join = kind(terms, self._dial, target, calls, time.monotonic())
        join.patience_s, join.roster.known = self._patience_s, self._known
        join.roster.shunned |= shunned
        self._drive = drive = Drive(join, self._dialer, self._on_wait)
        return drive


def _checked(neighbors: Sequence[str]) -> tuple[str, ...]:
    unique = tuple(dict.fromkeys(neighbors))
    if not unique:
        raise ConfigError("Give one or more neighbors to pull from.")
    for each in unique:
        addresses.parse(each)
    return unique


def credentials_of(given: AnyCredentials) -> Credentials:
    return given if isinstance(given, Credentials) else Credentials.load(given)


def state_of(given: AnyState) -> State:
    if isinstance(given, State):
        return given
    from swarmfill.state.tree import Tree  # It imports numpy, which a sidecar does without.

    return Tree(given)
