"""What a trainer waits for after a declared edit, which no other copy can replay."""

from __future__ import annotations

import logging
import time
from collections.abc import Iterator

from msgspec.structs import replace

from swarmfill.group import events
from swarmfill.worker.engine import Engine
from swarmfill.worker.notice import LOOK_EVERY_S

log = logging.getLogger(__name__)

WAIT_S = 60.0
_UNSHARED = (
    "No standby has pulled this worker's declared edit in %.0f s, and it trains on. If it is lost "
    "before one has, the run stops."
)


def spread(engine: Engine, edit: events.Edit) -> None:
    """The log hears of it, and the only trainer then waits for a second copy."""
    life, began = engine.life, time.monotonic()
    engine.sidecar.tell(edit)
    while not engine.run(life.await_logged(edit, LOOK_EVERY_S)):
        if _is_noticed(engine, began) or time.monotonic() > began + WAIT_S:
            return
    for _ in awaiting_second_copy(engine):
        if engine.run(life.await_logged(replace(edit, is_shared=True), LOOK_EVERY_S)):
            return


def awaiting_second_copy(engine: Engine) -> Iterator[None]:
    """Yields for as long as the only trainer should wait for a standby to pull its edit.

    Standbys that have once been too slow are not waited for until one has caught up.
    """
    life, began = engine.life, time.monotonic()
    while life.editors == 1 and is_owed(engine) and not life.has_overdue_edit:
        if _is_noticed(engine, began):
            return
        if time.monotonic() > began + WAIT_S:
            life.has_overdue_edit = True
            log.warning(_UNSHARED, WAIT_S)
            return
        yield


def is_owed(engine: Engine) -> bool:
    """Whether others must pull a declared edit that only this trainer is known to have.

    Until the next step, any other trainer is taken to have made it too.
    """
    life = engine.life
    if engine.closed or not (life.has_lone_edit and life.trainers):
        return False
    copies, is_unaudited = engine.sidecar.copies(), life.check.unedited and life.trainers > 1
    return bool(copies and copies.idlers) and not is_unaudited


def _is_noticed(engine: Engine, waiting_since: float) -> bool:
    return engine.notice.listen() and engine.notice.is_overdue(waiting_since)
