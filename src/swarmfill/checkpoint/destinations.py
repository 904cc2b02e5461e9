"""Tries a checkpoint's place when a worker starts, and not only when it has a state to lose."""

from __future__ import annotations

import contextlib
import logging
import threading
from concurrent.futures import Future
from pathlib import Path

from swarmfill import shortage
from swarmfill.checkpoint import history
from swarmfill.checkpoint.bucket.client import require_obstore
from swarmfill.checkpoint.bucket.draft import require_folder
from swarmfill.checkpoint.copies import named
from swarmfill.checkpoint.draft import draft_at, target_of
from swarmfill.checkpoint.locations import Location, Url
from swarmfill.checkpoint.ranking import ASIDE, EARLIER, SUSPECT
from swarmfill.errors import StorageFailed

log = logging.getLogger(__name__)

_PATIENCE_S = 5.0
_LEAST_FILES = 3
"""The current checkpoint, the last that several workers confirmed, and the next."""
_CRAMPED = (
    "%s has no room for three checkpoints of %s bytes. A worker's own save never replaces the last "
    "one that several workers confirmed, so later saves may fail. Make room on that disk."
)


def check(place: Location) -> None:
    """Raises `ConfigError` if no save to such a place can ever succeed.

    Storage that is away, or refuses, may be back in time. That is only logged, and not waited for.
    """
    outcome: Future[None] = Future()

    def probe() -> None:
        try:
            draft_at(place, own=True).close()
        except (StorageFailed, OSError) as error:
            log.error("No checkpoint can be saved for now, and this worker goes on. %s", error)
        except Exception as error:
            outcome.set_exception(error)
            return
        outcome.set_result(None)

    if isinstance(place, Url):
        require_folder(place)
        require_obstore(place)
    shortage.start(threading.Thread(target=probe, name="swarmfill-probe", daemon=True))
    if not isinstance(place, Url):  # Only the file system can tell what is wrong with a path.
        with contextlib.suppress(TimeoutError):
            outcome.result(_PATIENCE_S)


def warn_if_cramped(path: Path, size_bytes: int) -> None:
    """Call it once a worker has saved a file of that size to `path`, or beside it."""
    target = target_of(path)
    beside = sum(1 for mark in ("", EARLIER, SUSPECT, ASIDE) for _ in named(target, mark))
    missing = _LEAST_FILES - beside - target.exists()
    if missing > 0 and not history.has_room(target.parent, missing * size_bytes):
        log.warning(_CRAMPED, target.parent, f"{size_bytes:,}")
