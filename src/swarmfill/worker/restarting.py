"""What a machine does before it starts its worker, in a job that may have been restarted whole."""

from __future__ import annotations

import asyncio
import contextlib
import os
from pathlib import Path

from msgspec.structs import replace

from swarmfill.checkpoint import ancestry, file_format
from swarmfill.checkpoint.locations import Location, Url, locate
from swarmfill.config import Config
from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.net import listener
from swarmfill.net.credentials import Credentials
from swarmfill.ops import handover
from swarmfill.ops.restart import Holdings, Waiter, newest, saved_by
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
    place, copy = locate(checkpoint) if checkpoint else None, None
    if folder and (note := handover.read_note(folder)):
        if note.pending:
            if note.forced or not _is_outdated(note, place, config, credentials):
                return False  # It holds a copy on its disk, and `join` goes on from that.
            handover.write_note(folder, replace(note, pending=False))
        copy = folder / note.file
    waiter = Waiter(config, credentials, lambda: _holdings(place, copy), can_found)
    with contextlib.closing(port.reserve(config.listen)) as sock:
        listening = listener.Listener(listener.listen(sock, config.listen), credentials)
        return asyncio.run(waiter.run(listening))


def _is_outdated(
    note: handover.Note, place: Location | None, config: Config, credentials: Credentials
) -> bool:
    """The next run has gone on without this machine, and has saved a later step."""
    files = asyncio.run(saved_by(config.neighbors, credentials))
    with contextlib.suppress(SwarmfillError):
        files += filter(None, [_saved(place) if place else None])
    return any(x.step > note.step and note.is_continued_by(x.run.hex(), x.step) for x in files)


def _holdings(place: Location | None, copy: Path | None) -> Holdings:
    """`copy` is the last handover's, which is the newest until the next run has saved."""
    saved, handed = (_saved(each) if each else None for each in (place, copy))
    if handed and not (saved and _follows(saved, handed)):
        return Holdings(handed, copy)
    return Holdings(saved)


def _follows(saved: Saved, handed: Saved) -> bool:
    """Within a family of runs, no clock makes an earlier step the newer one."""
    is_behind = saved.step < handed.step and ancestry.are_related(saved.run, handed.run)
    return not is_behind and saved in newest([saved, handed])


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
