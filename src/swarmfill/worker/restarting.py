"""What a machine does before it starts its worker, in a job that may have been restarted whole."""

from __future__ import annotations

from pathlib import Path

from swarmfill.checkpoint.locations import locate
from swarmfill.config import Config
from swarmfill.errors import ConfigError
from swarmfill.start import calls
from swarmfill.worker.joining.preparation import own_port


def should_restore(config: Config, checkpoint: Path | str) -> bool:
    """Waits until there is a run to join, or this worker must restore `checkpoint` and found.

    Every machine that can hold the state must be in `neighbors`, and must call this or run
    `swarmfill wait` at each start. It is then true on one worker at most, and only once all of them
    have answered that they hold nothing. Call it before `prepare`, since it uses the worker's port.
    """
    return wait(config, checkpoint, can_found=True)


def should_found(config: Config, closed: bool = False, file: Path | str | None = None) -> bool:
    """For a worker that a person has told to found. False if a neighbor is in a live run.

    It waits for each that is alive but cannot be asked, and with `closed` neighbors for each that
    may be paused or cut off. The next `found` then looks once more, and joins any run that has
    begun since. It gives up a pending handover.

    If that word is a `file`, pass it, and do not delete it. It is deleted once this worker joins,
    or has stored its choice and is about to found. So a kill neither loses the word nor repeats it.
    """
    return calls.should_found(config, closed, Path(file).absolute() if file else None)


def wait(config: Config, checkpoint: Path | str | None, can_found: bool) -> bool:
    if not config.neighbors:
        raise ConfigError("List every worker and holder in `neighbors`, this one too.")
    place = locate(checkpoint) if checkpoint else None
    return calls.should_restore(config, place, can_found, own_port)
