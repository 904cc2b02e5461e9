"""What a process has found out about its worker's start, between the calls that make it up."""

from __future__ import annotations

import asyncio
import contextlib
import threading
from collections.abc import Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from swarmfill.checkpoint.ancestry import Ancestor
from swarmfill.checkpoint.locations import Location
from swarmfill.config import Config
from swarmfill.descent import Dated, Descent, choosing
from swarmfill.net.credentials import Credentials
from swarmfill.net.listener import Listener
from swarmfill.start import notes
from swarmfill.start.choosing import Decision
from swarmfill.start.holdings import Holdings
from swarmfill.start.restart import ENTER, Waiter
from swarmfill.start.voting import Voter

T = TypeVar("T")

JOINS_INSTEAD = (
    "This worker was to found a run, but %s is in a live one, so it joins that instead. To go "
    "back or to start afresh, stop every worker first."
)

Listen = Callable[[Config], contextlib.AbstractContextManager[Listener]]


class ClosedJob(NamedTuple):
    """Every machine that can hold the state is among the neighbors."""

    checkpoint: Location | None
    can_found: bool
    listen: Listen

    def wait(self, config: Config) -> Decision:
        credentials = Credentials.load(config.credentials)
        folder, voter = notes.folder_of(config, credentials.name), None
        if folder and (note := notes.read(folder)):
            voter = Voter(folder, note, credentials, (folder / note.file).is_file())
        holdings = Holdings(self.checkpoint, folder)
        waiter = Waiter(
            config,
            credentials,
            lambda wanted: in_background(lambda: holdings.read(wanted)),
            self.can_found,
            voter,
            notes.last_run(notes.home_of(config, credentials.name)),
        )
        with self.listen(config) as listening:
            return run(waiter.run(listening))


@dataclass
class Start:
    job: ClosedJob | None = None
    decision: Decision = ENTER
    is_chosen: bool = False
    """A person has told this worker to found."""
    seen: Sequence[Dated] = ()
    """What a person gives up by that."""
    calls_found: bool = False
    descent: Descent | None = None
    """Of the run that it founds, unless that is from a state of its program's choosing."""
    founding_wait_s: float | None = None
    """How long that run waits for latecomers. None if it waits for all."""
    members: Sequence[str] = ()
    """Whom its first pull asks, since a neighbor may still be in the run before a handover."""
    is_over: bool = False

    def descent_from(self, ancestor: Ancestor | None) -> Descent:
        if not ancestor:
            return Descent()
        return self.descent or choosing(ancestor, ancestor.step, (*ancestor.beside, *self.seen))


_declared: dict[object, Start] = {}
_under_way: dict[object, Start] = {}


def declare(config: Config, start: Start) -> None:
    """It holds for the next `found`, `join` or `standby` with these settings."""
    _declared.get(_key(config), Start()).is_over = True
    _declared[_key(config)] = start


def under_way(config: Config) -> Start | None:
    return _under_way.get(_key(config))


@contextlib.contextmanager
def beginning(config: Config) -> Iterator[Start]:
    start = _under_way[_key(config)] = _declared.pop(_key(config), Start())
    try:
        yield start
    finally:
        start.is_over = True
        _under_way.pop(_key(config), None)


def _key(config: Config) -> object:
    return str(config.credentials), config.listen


def run(coroutine: Coroutine[Any, Any, T]) -> T:
    """The caller's own thread may be running an event loop. Ctrl-C there cancels the coroutine."""
    interrupted: Future[None] = Future()

    async def main() -> T:
        task = asyncio.create_task(coroutine)
        asyncio.wrap_future(interrupted).add_done_callback(lambda _: task.cancel())
        return await task

    with ThreadPoolExecutor(1) as thread:
        outcome = thread.submit(asyncio.run, main())
        try:
            return outcome.result()
        finally:
            if not outcome.done():
                interrupted.set_result(None)


def alongside(coroutine: Coroutine[Any, Any, None]) -> None:
    threading.Thread(
        target=asyncio.run, args=[coroutine], name="swarmfill-start", daemon=True
    ).start()


async def in_background(work: Callable[[], T]) -> T:
    """Unlike `asyncio.to_thread`, it lets the loop and the process end while a mount hangs."""
    outcome: Future[T] = Future()
    outcome.set_running_or_notify_cancel()

    def main() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=main, name="swarmfill-storage", daemon=True).start()
    return await asyncio.wrap_future(outcome)
