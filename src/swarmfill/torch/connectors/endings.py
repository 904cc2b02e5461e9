"""Two ways in which a connector's program ends without its tool's last step."""

from __future__ import annotations

import contextlib
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from types import TracebackType

from swarmfill import checkpoint, shortage
from swarmfill.checkpoint.locations import locate
from swarmfill.errors import SwarmfillError, WorkerClosed, exit_status
from swarmfill.outer.held_state import is_finished
from swarmfill.worker import api

_LOOK_S = 5.0


@contextlib.contextmanager
def once_finished(
    core: api.Worker, place: Path | str, has_finished: Callable[[], bool]
) -> Iterator[None]:
    """Raises in a worker that was out of reach while the others finished the run and left.

    To that worker they seem to have died. Only their last checkpoint tells otherwise.
    """
    is_over, is_outlived = threading.Event(), threading.Event()

    def watch() -> None:
        while not is_over.wait(_LOOK_S):
            with contextlib.suppress(OSError, ValueError, SwarmfillError):
                waits = core.controls.is_stalled and not has_finished()
                last = checkpoint.header(locate(place)) if waits else None
                is_ours = last and last.run == core.controls.run and last.step >= core.step
                if last and is_ours and is_finished(last.description) and not is_over.is_set():
                    is_outlived.set()
                    core.interrupt()
                    return

    shortage.start(threading.Thread(target=watch, name="swarmfill-ending", daemon=True))
    try:
        yield
    except WorkerClosed:
        if not is_outlived.is_set():
            raise
        raise WorkerClosed(
            f"The others have finished the run while this worker was out of reach. Its result is "
            f"in {place}, and this worker's model does not have it."
        ) from None
    finally:
        is_over.set()


def exit_as_supervisors_expect() -> None:
    """A `SwarmfillError` that nothing catches then ends the program with its `exit_status`."""
    if not isinstance(sys.excepthook, _Hook):
        sys.excepthook = _Hook()


class _Hook:
    def __init__(self) -> None:
        self._show = sys.excepthook

    def __call__(
        self, kind: type[BaseException], error: BaseException, trace: TracebackType | None
    ) -> None:
        self._show(kind, error, trace)
        if (status := exit_status(error)) != 1 and not (sys.flags.inspect or hasattr(sys, "ps1")):
            raise SystemExit(status)
