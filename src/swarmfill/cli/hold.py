"""`swarmfill hold`: keep a live copy of a streaming run's state, with no model and no PyTorch."""

from __future__ import annotations

import functools
import logging
import signal
import time
from pathlib import Path

import click
from rich.filesize import decimal

from swarmfill.checkpoint import destinations
from swarmfill.checkpoint.locations import Location
from swarmfill.cli.options import Place, talks_to_group
from swarmfill.config import Config
from swarmfill.errors import ConfigError, HandedOver, SwarmfillError
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Act
from swarmfill.outer.holder import Holder
from swarmfill.outer.save_times import SaveTimes

log = logging.getLogger(__name__)

EVERY_S = 1800
_LOOK_EVERY_S = 0.1


@click.command()
@talks_to_group
@click.option(
    "--checkpoint",
    metavar="FILE",
    type=Place(dir_okay=False, readable=False, path_type=Path),
    help="Save the state to this file or bucket's URL at an interval, when the data ends or the "
    "last trainer goes, at a handover, and when stopped.",
)
@click.option(
    "--every",
    "every_s",
    metavar="SECONDS",
    type=click.IntRange(min=1),
    help=f"The time between two checkpoints.  [default: {EVERY_S}]",
)
@click.option(
    "--stay",
    is_flag=True,
    help="After a handover, wait to be stopped. No trainer can found the next run until most "
    "holders are started again, so there is time to replace a whole fleet.",
)
def hold(
    config: Config, checkpoint: Location | None, every_s: int | None, stay: bool = False
) -> None:
    """Keep a copy of a streaming run's state up to date, until SIGTERM or SIGINT.

    It serves joiners, and outlives the workers. With `stable = true` in its settings it also votes.
    It needs a certificate and a port of its own, but no model, GPU or PyTorch.
    """
    Credentials.load(config.credentials).require(Act.HOLD)
    if every_s and not checkpoint:
        raise ConfigError("--every needs --checkpoint.")
    if checkpoint:
        destinations.check(checkpoint)
    stops: list[int] = []
    try:
        _hold(config, checkpoint, every_s, stops)
    except HandedOver as error:
        if not stay:
            raise
        click.echo(f"{error} This holder waits to be stopped.")
        while not stops:
            time.sleep(_LOOK_EVERY_S)


def _hold(
    config: Config, checkpoint: Location | None, every_s: int | None, stops: list[int]
) -> None:
    with Holder(config, functools.partial(_save_at_handover, checkpoint), checkpoint) as holder:

        def stop(number: int, _: object) -> None:
            stops.append(number)
            holder.note_leaving()

        for number in signal.SIGTERM, signal.SIGINT:
            signal.signal(number, stop)
        click.echo(f"Holding {decimal(holder.report.state_bytes)} from group step {holder.step}.")
        times = SaveTimes(every_s or EVERY_S)
        while not stops:
            if checkpoint and times.is_due(time.monotonic(), holder.rest):
                try:
                    _save_unless_stored(holder, checkpoint)
                    times.saved(time.monotonic())
                except (SwarmfillError, OSError) as error:  # The copy in memory may be the last.
                    log.error("No checkpoint was saved, and the holder goes on: %s", error)
                    times.failed(time.monotonic())
            holder.wait(_LOOK_EVERY_S)
        if checkpoint:
            _save_last(holder, checkpoint)


def _save_last(holder: Holder, checkpoint: Location) -> None:
    """It saves once more if the last trainer goes meanwhile, after steps that the file lacks."""
    holder.catch_up()
    saved_step = None
    while (step := holder.step) != saved_step:
        _save_unless_stored(holder, checkpoint, is_last=True)
        saved_step = step
        if holder.has_trainers:
            return
        holder.catch_up()


def _save_unless_stored(holder: Holder, checkpoint: Location, is_last: bool = False) -> None:
    if holder.is_stored(checkpoint):
        log.info("%s has this holder's state already.", checkpoint)
    else:
        _save(holder, checkpoint, is_last)


def _save_at_handover(checkpoint: Location | None, holder: Holder) -> None:
    """Machines that are replaced for an upgrade lose their own copies of this step.

    The next run waits for a holder that has saved in its folder, so that one tries only once.
    """
    try:
        if checkpoint:
            _save(holder, checkpoint, is_last=not holder.has_folder)
    except (SwarmfillError, OSError) as error:
        log.error("No checkpoint was saved at the handover: %s", error)


def _save(holder: Holder, checkpoint: Location, is_last: bool = False) -> None:
    click.echo(f"Saved {click.format_filename(holder.save(checkpoint, is_last))}.")
