"""`swarmfill tune`: prepare a host for joins that start at full speed.

It saves most of TCP's slow start, which is over a third of a far join of 300 MB. A worker never
does it by itself, since it needs root and adds routes. Run it wherever members are far apart and
links are fast. journal/tuning.md has the gains and the hazards.
"""

from __future__ import annotations

import contextlib
import os
import re
import socket

import click

from swarmfill.net import follower, routes, tuning

_DEFAULT_PORT = 7400


@click.command()
@click.option(
    "--port", type=click.IntRange(1, 65535), help=f"The worker's port.  [default: {_DEFAULT_PORT}]"
)
@click.option("--watch", is_flag=True, help="Stay, follow the host's routes, and undo on exit.")
@click.option("--undo", is_flag=True, help="Restore the host. Without --port, for every port.")
def tune(port: int | None, watch: bool, undo: bool) -> None:
    """Let the connections that the worker's port accepts skip TCP's slow start. Needs root.

    It adds routing rules for that port alone, and a copy of the host's routes. They last until the
    next boot, and a background process keeps the copy current. With --watch this one does.
    """
    if undo and watch:
        raise click.UsageError("Give --undo or --watch, not both.")
    if undo:
        ports = ", ".join(map(str, routes.undo(port)))
        click.echo(f"No longer tuned: port {ports}." if ports else "Nothing was tuned.")
        return
    port = port or _DEFAULT_PORT
    if watch:
        _watch(port)
    else:
        outcome = routes.tune(port)
        follower.start(port, outcome.seen)
        _describe(port, outcome)


def _watch(port: int) -> None:
    follower.exit_on_signals()
    try:
        with contextlib.closing(routes.follow(port)) as outcomes:
            for outcome in filter(None, outcomes):
                _describe(port, outcome)
                _tell_systemd()
    finally:
        routes.undo(port)


def _tell_systemd() -> None:
    """It holds the worker back until then, so that the first join finds the host tuned."""
    if path := os.environ.get("NOTIFY_SOCKET"):
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sock:
            sock.sendto(b"READY=1", re.sub("^@", "\0", path))


def _describe(port: int, outcome: routes.Outcome) -> None:
    if not outcome.copied:
        click.echo(f"Port {port} is not tuned: the host has no route that could be copied.")
    else:
        partly = outcome.left_out or outcome.earlier_tables
        click.echo(f"Port {port} is tuned{' for some traffic only' if partly else ''}.")
    if outcome.left_out:
        click.echo(f"Routes to {', '.join(outcome.left_out)} keep the usual window.")
    if outcome.earlier_tables:
        tables = ", ".join(outcome.earlier_tables)
        click.echo(f"What other rules send to table {tables} keeps the usual window.")
    if not tuning.opens_wide():
        click.echo("This host's own joins still start slowly: they need Linux 6.10 or newer.")
