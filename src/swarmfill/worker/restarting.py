"""What a machine does before it starts its worker, in a job that may have been restarted whole."""

from __future__ import annotations

import asyncio
import contextlib
import os
from pathlib import Path

from swarmfill.checkpoint import file_format
from swarmfill.checkpoint.locations import Location, Url, locate
from swarmfill.config import Config
from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.net import listener
from swarmfill.net.credentials import Credentials
from swarmfill.ops import handover
from swarmfill.ops.restart import Holdings, Waiter, newest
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
    copy = None
    if folder and (note := handover.read_note(folder)):
        if note.pending:
            return False  # It holds a copy on its disk, and `join` goes on from that.
        copy = folder / note.file
    place = locate(checkpoint) if checkpoint else None
    waiter = Waiter(config, credentials, lambda: _holdings(place, copy), can_found)
    with contextlib.closing(port.reserve(config.listen)) as sock:
        listening = listener.Listener(listener.listen(sock, config.listen), credentials)
        return asyncio.run(waiter.run(listening))


def _holdings(place: Location | None, copy: Path | None) -> Holdings:
    """`copy` is the last handover's, which is the newest until the next run has saved."""
    saved, handed = (_saved(each) if each else None for each in (place, copy))
    if handed and not (saved and saved in newest([saved, handed])):
        return Holdings(handed, copy)
    return Holdings(saved)


def _saved(place: Location) -> Saved | None:
    """None only if there is no checkpoint. One that cannot be read may be the newest."""
    try:
        if isinstance(place, Url):
            from swarmfill.checkpoint.bucket.download import Download

            with contextlib.closing(Download(place, "read")) as download:
                contents = download.find()[0]
        elif (folder := Path(os.path.realpath(place)).parent).is_dir():
            contents = file_format.read(file_format.Stored(place))
        else:
            raise SwarmfillError(f"The folder {folder} is missing. Mount or create it.")
    except (file_format.NoCheckpoint, FileNotFoundError):
        return None
    except (OSError, ValueError) as error:
        reason = error.strerror if isinstance(error, OSError) else error
        raise SwarmfillError(f"{place}: {reason}. Move it away to go on without it.") from None
    return Saved(contents.run, contents.step, contents.time_ms)
