"""What a machine does before it starts its worker, in a job that may have been restarted whole."""

from __future__ import annotations

import asyncio
import contextlib
from pathlib import Path

from swarmfill.checkpoint import file_format
from swarmfill.checkpoint.locations import Location, Url, locate
from swarmfill.config import Config
from swarmfill.errors import ConfigError
from swarmfill.net import listener
from swarmfill.net.credentials import Credentials
from swarmfill.ops import handover
from swarmfill.ops.restart import Waiter
from swarmfill.ops.wire import Saved
from swarmfill.worker.sidecar import port


def should_restore(config: Config, checkpoint: Path | str) -> bool:
    """Waits until there is a run to join, or this worker must restore `checkpoint` and found.

    Every machine that can hold the state must be in `neighbors`, and must call this or run
    `swarmfill wait` at each start. It is then true on one worker at most, and only once all of them
    have answered that they hold nothing. Call it before `prepare`, since it uses the worker's port.
    """
    return wait(config, checkpoint, can_found=True)


def wait(config: Config, checkpoint: Path | str | None, can_found: bool) -> bool:
    if not config.neighbors:
        raise ConfigError("List every worker and holder in `neighbors`, this one too.")
    credentials = Credentials.load(config.credentials)
    folder = handover.folder_of(config, credentials.name)
    if folder and (note := handover.read_note(folder)) and note.pending:
        return False  # It holds a copy on its disk, and `join` goes on from that.
    place = locate(checkpoint) if checkpoint else None
    waiter = Waiter(config, credentials, lambda: _saved(place) if place else None, can_found)
    with contextlib.closing(port.reserve(config.listen)) as sock:
        listening = listener.Listener(listener.listen(sock, config.listen), credentials)
        return asyncio.run(waiter.run(listening))


def _saved(place: Location) -> Saved | None:
    with contextlib.suppress(OSError, ValueError, file_format.BadCheckpoint):
        if isinstance(place, Url):
            from swarmfill.checkpoint.bucket.download import Download

            with contextlib.closing(Download(place, "restore")) as download:
                contents = download.find()[0]
        else:
            contents = file_format.read(file_format.Stored(place))
        return Saved(contents.run, contents.step, contents.time_ms)
    return None
