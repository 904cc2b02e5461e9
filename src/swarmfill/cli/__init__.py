"""The `swarmfill` command."""

from __future__ import annotations

import errno
import logging
import pkgutil
from collections.abc import Mapping
from typing import Any

import click

from swarmfill.errors import ConfigError, SwarmfillError, exit_status

COMMANDS = {
    "cert": "swarmfill.cli.cert:cert",
    "demo": "swarmfill.cli.demo:demo",
    "doctor": "swarmfill.cli.doctor:doctor",
    "export": "swarmfill.cli.export:export",
    "handover": "swarmfill.cli.handover:handover",
    "hold": "swarmfill.cli.hold:hold",
    "lab": "swarmfill.cli.lab:lab",
    "pull": "swarmfill.cli.pull:pull",
    "recover": "swarmfill.cli.recover:recover",
    "revoke": "swarmfill.cli.revoke:revoke",
    "status": "swarmfill.cli.status:status",
    "take-over": "swarmfill.cli.handover:take_over",
    "tune": "swarmfill.cli.tune:tune",
    "wait": "swarmfill.cli.wait:wait",
}
_SUPERVISED = "hold", "wait"


class LazyGroup(click.Group):
    """Imports a command only when it is wanted, and turns an expected error into one line."""

    def __init__(self, *args: Any, table: Mapping[str, str], **options: Any) -> None:
        super().__init__(*args, **options)
        self._table = table

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted({*self._table, *self.commands})

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self._table:
            return super().get_command(ctx, cmd_name)
        command: click.Command = pkgutil.resolve_name(self._table[cmd_name])
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except (SwarmfillError, OSError) as error:
            if isinstance(error, OSError) and error.errno == errno.EPIPE:
                raise  # click ends quietly when its reader has gone.
            click.echo(f"Error: {error}", err=True)
            if ctx.invoked_subcommand in _SUPERVISED:
                ctx.exit(exit_status(error))
            ctx.exit(2 if isinstance(error, ConfigError) else 1)


@click.group(
    "swarmfill",
    cls=LazyGroup,
    table=COMMANDS,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
@click.version_option(package_name="swarmfill", message="%(prog)s %(version)s")
@click.option("-v", "--verbose", count=True, help="Log more: -v for events, -vv for details.")
def main(verbose: int) -> None:
    """Join a running training group from many peers at once, while it keeps training.

    \b
    For shell completion, add this to ~/.bashrc (zsh_source for zsh):
      eval "$(_SWARMFILL_COMPLETE=bash_source swarmfill)"
    """
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    if verbose:
        logging.getLogger("swarmfill").setLevel(logging.INFO if verbose == 1 else logging.DEBUG)
