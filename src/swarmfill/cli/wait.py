"""`swarmfill wait`: answer for a machine that holds no state, until there is a run to join."""

from __future__ import annotations

import click

from swarmfill.cli.options import talks_to_group
from swarmfill.config import Config
from swarmfill.worker import restarting


@click.command()
@talks_to_group
@click.option("--checkpoint", metavar="FILE", help="This machine's. No older one is restored.")
def wait(config: Config, checkpoint: str | None) -> None:
    """Wait until there is a run to join, and tell the others that no state is held here.

    Run it before `swarmfill hold`, with the same settings, in a job whose workers call
    `swarmfill.should_restore`. They restore only once every machine has answered.
    """
    restarting.wait(config, checkpoint, can_found=False)
