"""What a machine does before it starts its worker, in a job that may have been restarted whole."""

from __future__ import annotations

import asyncio
import logging
from pathlib import Path

from swarmfill.checkpoint.locations import locate
from swarmfill.config import Config
from swarmfill.descent import Dated
from swarmfill.errors import ConfigError
from swarmfill.net.credentials import Credentials
from swarmfill.ops import looking, wire
from swarmfill.worker.joining.preparation import own_port
from swarmfill.worker.saving import starts

log = logging.getLogger(__name__)

_LOOK_S = 1.0


def should_restore(config: Config, checkpoint: Path | str) -> bool:
    """Waits until there is a run to join, or this worker must restore `checkpoint` and found.

    Every machine that can hold the state must be in `neighbors`, and must call this or run
    `swarmfill wait` at each start. It is then true on one worker at most, and only once all of them
    have answered that they hold nothing. Call it before `prepare`, since it uses the worker's port.
    """
    return wait(config, checkpoint, can_found=True)


def should_found(config: Config, closed: bool = False) -> bool:
    """For a worker that a person has told to found. False if a neighbor is in a live run.

    It waits for each that is alive but cannot be asked, and with `closed` neighbors for each that
    may be paused or cut off. The next `found` then looks once more, and joins any run that has
    begun since. It gives up a pending handover.
    """
    credentials = Credentials.load(config.credentials)
    seen = starts.run(_seen_by_founder(config, credentials, closed))
    if seen is not None:
        starts.declare(config, start := starts.Start(is_chosen=True, seen=seen))
        starts.alongside(_announce(config, credentials, start))
    return seen is not None


def wait(config: Config, checkpoint: Path | str | None, can_found: bool) -> bool:
    if not config.neighbors:
        raise ConfigError("List every worker and holder in `neighbors`, this one too.")
    job = starts.ClosedJob(locate(checkpoint) if checkpoint else None, can_found, own_port)
    decision = job.wait(config)
    starts.declare(config, starts.Start(job, decision))
    return bool(decision.chosen and decision.chosen.state.role == "current")


async def _announce(config: Config, credentials: Credentials, start: starts.Start) -> None:
    """Nothing listens here during a restore, so a handover's founder would go on without it."""
    word = wire.AskEmpty(founds=True)
    while not start.is_over:
        await wire.ask_all(config.neighbors, credentials, word, wire.Message, looking.PATIENCE_S)
        await asyncio.sleep(_LOOK_S)


async def _seen_by_founder(
    config: Config, credentials: Credentials, closed: bool
) -> list[Dated] | None:
    """The runs that the waiting machines know of, or None if one is live."""
    said = None
    while True:
        question = wire.AskEmpty(), wire.Message, looking.PATIENCE_S
        answers, errors = await wire.ask_all(config.neighbors, credentials, *question)
        looking.require_accepted(credentials, {**answers, **errors})
        for address, group in looking.groups_in(answers).items():
            if looking.can_be_joined(group):
                log.warning(starts.JOINS_INSTEAD, address)
                return None
        silent = sorted(at for at, x in errors.items() if not isinstance(x, wire.NobodyListens))
        if not (silent := silent if closed else sorted(wire.refusals(errors))):
            return looking.runs_in(answers)
        if silent != said:
            log.warning(
                "This machine waits to found, since %s may still hold a run. If one is gone for "
                "good, take it off every list of neighbors. %s",
                ", ".join(said := silent),
                errors[silent[0]],
            )
        await asyncio.sleep(_LOOK_S)
