"""The calls that make up a start, and how a program's worker comes of what was decided."""

from __future__ import annotations

import contextlib
import dataclasses
import os
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, Self

from swarmfill.checkpoint.ancestry import Ancestor
from swarmfill.checkpoint.locations import Location
from swarmfill.config import Config
from swarmfill.descent import Descent, Origin
from swarmfill.errors import ConfigError, CredentialsError, JoinRefused, LayoutMismatch
from swarmfill.net import files
from swarmfill.net.link import OtherRelease
from swarmfill.start import notes, threads
from swarmfill.start.actions import Found, Join, Start
from swarmfill.start.facts import Asks, Call, Misfit
from swarmfill.start.notes import Note
from swarmfill.start.runner import Means, OwnPort, Runner, StartAgain


class Ways(NamedTuple):
    """How a program's state enters a run."""

    means: Means
    join: Callable[[Config, Start], Any]
    found: Callable[[Config, Start, Note | None], Any] | None = None
    """With a note's step and size, or else with the program's. None for a holder."""
    founds_at: int | None = None
    """The step, if the program has asked to found a run."""
    standby: Callable[[Config, Start], Any] | None = None
    """Given only if the program has asked for a standby."""


class _Declared(NamedTuple):
    """The answer to `should_restore` or `should_found`, of which the program gets one bit."""

    call: Call = Call()
    checkpoint: Location | None = None
    is_over: threading.Event | None = None
    word: Path | None = None

    def end(self) -> None:
        if self.is_over:
            self.is_over.set()


_declared: dict[object, _Declared] = {}
"""Each holds for the next `enter` with these settings."""


def should_restore(
    config: Config, checkpoint: Location | None, can_found: bool, listen: OwnPort
) -> bool:
    call = Call(Asks.SHOULD_RESTORE, can_found=can_found, is_closed=True)
    action = Runner(config, call, Means(listen, checkpoint)).settle()
    choice = action.choice if isinstance(action, Found) else None
    _declare(config, _Declared(Call(is_closed=True, choice=choice), checkpoint))
    return bool(choice and choice.is_own_checkpoint)


def should_found(config: Config, is_closed: bool, word: Path | None = None) -> bool:
    if word and not os.access(word.parent, os.W_OK):
        raise ConfigError(f"Cannot delete {word}, so each restart would found again. Allow that.")
    runner = Runner(config, Call(Asks.SHOULD_FOUND, is_closed=is_closed), Means())
    if isinstance(action := runner.settle(), Join):
        _use_up(word)
        return False
    is_over = threading.Event()
    _declare(config, _Declared(Call(is_told=True, seen=action.start.seen), None, is_over, word))
    threads.alongside(runner.announce(is_over.is_set))
    return True


def name_checkpoint(config: Config, checkpoint: Location) -> None:
    """It may show that a handover's copy, or this worker's own, has been passed."""
    declared = _declared.get(_key(config), _Declared())
    _declared[_key(config)] = declared._replace(checkpoint=checkpoint)


def enter(config: Config, ways: Ways) -> Any:
    """The worker or the standby."""
    declared = _declared.pop(_key(config), _Declared())
    try:
        is_spare = bool(ways.standby and not config.wanted_size)
        listens = bool(ways.means.listen and config.neighbors and not ways.found)
        call = declared.call._replace(
            step=ways.founds_at, can_found=bool(ways.found), is_spare=is_spare, listens=listens
        )
        checkpoint = declared.checkpoint or ways.means.checkpoint
        ways = ways._replace(means=ways.means._replace(checkpoint=checkpoint))
        runner = Runner(config, call, ways.means)
        with runner.returning_votes():
            return _enter(config, ways, runner, declared.word)
    finally:
        declared.end()


def note_founding(config: Config, name: str, start: Start, ancestor: Ancestor | None) -> Descent:
    """The descent of the run that is about to begin. What that gives up is stored first.

    Only then is a person's word used up.
    """
    start.on_founding()
    descent, home = start.descent_from(ancestor), notes.home_of(config, name)
    if ancestor and home and descent.given_up:
        with contextlib.suppress(OSError):  # The sidecar does the same, later, and logs a failure.
            notes.note_run(home, Origin(ancestor.run, descent))
    _use_up(start.word)
    return descent


def _use_up(word: Path | None) -> None:
    if word:
        word.unlink(missing_ok=True)
        files.sync(word.parent)  # Or a power cut could bring it back.


def _enter(config: Config, ways: Ways, runner: Runner, word: Path | None) -> Any:
    """A join that a handover has cut short, or that comes just after one, starts again."""
    action, misfit, has_changed = runner.settle(), None, False
    try:
        while isinstance(action, Join):
            _use_up(word)
            try:
                return _join(config, ways, runner, action)
            except StartAgain:
                misfit = None
            except JoinRefused as refusal:
                if not runner.must_start_again():
                    raise
                misfit, has_changed = None, has_changed or refusal.state_changed
            except (LayoutMismatch, OtherRelease) as error:
                if misfit:
                    raise
                misfit = Misfit(action, error)
            action = runner.settle(misfit)
    except JoinRefused as refusal:
        if has_changed and not refusal.state_changed:
            raise type(refusal)(refusal.reason, True) from refusal
        raise
    start = dataclasses.replace(action.start, word=word, checkpoint=ways.means.checkpoint)
    start = dataclasses.replace(start, votes=runner.votes, on_founding=runner.note_founding)
    return _found(config, ways, runner, dataclasses.replace(action, start=start))


def _found(config: Config, ways: Ways, runner: Runner, action: Found) -> Any:
    """Nothing has started after a `ConfigError`, unless a running worker's twin caused it."""
    assert ways.found
    try:
        worker = ways.found(config, action.start, action.terms)
    except ConfigError as error:
        if action.unused and not isinstance(error, CredentialsError):
            runner.put_back(action.unused)
        raise
    return _Promoted(worker) if ways.standby else worker


def _join(config: Config, ways: Ways, runner: Runner, action: Join) -> Any:
    if members := action.start.members:
        reuses, neighbors = action.reuses or config.reuse_state, config.neighbors or [*members]
        config = dataclasses.replace(config, reuse_state=reuses, neighbors=neighbors)
    way = ways.standby if ways.standby and not action.trained else ways.join
    start = dataclasses.replace(action.start, checkpoint=ways.means.checkpoint)
    entered = way(config, dataclasses.replace(start, on_no_run=runner.on_no_run))
    if action.spends:
        runner.note_joined()
    return _Promoted(entered) if ways.standby and action.trained else entered


def _declare(config: Config, declared: _Declared) -> None:
    _declared.get(_key(config), _Declared()).end()
    _declared[_key(config)] = declared


def _key(config: Config) -> object:
    return str(config.credentials), config.listen


class _Promoted:
    """For a program that starts as a standby, and had been promoted before the handover."""

    def __init__(self, worker: Any) -> None:
        self._worker = worker
        self._then: list[Callable[[], object]] = []

    def promote(self, then: Callable[[], object] | None = None) -> None:
        self._then += filter(None, [then])

    def wait(self) -> Any:
        while self._then:
            self._then.pop(0)()
        return self._worker

    def __getattr__(self, name: str) -> Any:
        return getattr(self._worker, name)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._worker.__exit__(*exception)
