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

log = logging.getLogger(__name__)

EVERY_S = 1800
_LOOK_EVERY_S = 0.1
_FIRST_RETRY_S = 5
"""The pause after a failed checkpoint. It doubles each time, up to the usual one."""


@click.command()
@talks_to_group
@click.option(
    "--checkpoint",
    metavar="FILE",
    type=Place(dir_okay=False, readable=False, path_type=Path),
    help="Save the state to this file or bucket's URL at an interval, at a handover, and when "
    "stopped.",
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
        saved_step, due_at, retry_s = None, time.monotonic(), _FIRST_RETRY_S
        while not stops:
            if checkpoint and time.monotonic() >= due_at and (step := holder.step) != saved_step:
                pause_s = every_s or EVERY_S
                try:
                    _save(holder, checkpoint)
                    saved_step, retry_s = step, _FIRST_RETRY_S
                except (SwarmfillError, OSError) as error:  # The copy in memory may be the last.
                    log.error("No checkpoint was saved, and the holder goes on: %s", error)
                    pause_s = min(pause_s, retry_s)
                    retry_s = 2 * pause_s
                due_at = time.monotonic() + pause_s
            holder.wait(_LOOK_EVERY_S)
        if checkpoint:
            _save_last(holder, checkpoint, saved_step)


def _save_last(holder: Holder, checkpoint: Location, saved_step: int | None) -> None:
    """It saves once more if the last trainer goes meanwhile, after steps that the file lacks."""
    holder.catch_up()
    while (step := holder.step) != saved_step:
        _save(holder, checkpoint, is_last=True)
        saved_step = step
        if holder.has_trainers:
            return
        holder.catch_up()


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
