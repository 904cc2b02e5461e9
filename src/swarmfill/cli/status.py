"""`swarmfill status`: how the run is going, and who takes part."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Iterator

import click
import msgspec
from rich.console import Console, RenderableType
from rich.live import Live

from swarmfill.cli import status_page
from swarmfill.cli.options import echo_json, json_option, plain, spelled_out, talks_to_group
from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.net.credentials import Credentials
from swarmfill.ops.overview import Overview, gather, look, overview
from swarmfill.ops.wire import Status

_WATCH_S, _GATHER_S = 1.0, 5.0
_PIPED_WIDTH = 200


@click.command()
@talks_to_group
@click.option("-w", "--watch", is_flag=True, help="Ask again every second, until interrupted.")
@json_option
def status(config: Config, watch: bool, as_json: bool) -> None:
    """Show the loss and the rate, each worker and lab, and who has come or gone.

    The first ADDRESS that answers names the other workers, and each is asked for its own figures.
    The exit status is 3 if the run has stopped, or if that first worker cannot tell.
    """
    credentials = Credentials.load(config.credentials)
    answer = _ask(list(config.neighbors), credentials)
    console = Console()
    if not console.is_terminal:
        console.width = _PIPED_WIDTH
    show = _echo_json if as_json else lambda seen: console.print(_render(seen))
    if not watch:
        show(overview(answer, *asyncio.run(gather(answer, credentials))))
        raise SystemExit(3 if answer.group.stalled or not answer.group.run else 0)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as stack:
        if console.is_terminal and not as_json:
            live = stack.enter_context(Live(console=console, auto_refresh=False))
            show = lambda seen: live.update(_render(seen), refresh=True)  # noqa: E731
        gathered_at = -math.inf
        for seen in _watch(answer, config, credentials):
            if isinstance(seen, Status) and time.monotonic() - gathered_at >= _GATHER_S:
                gathered, gathered_at = asyncio.run(gather(seen, credentials)), time.monotonic()
            show(overview(seen, *gathered) if isinstance(seen, Status) else seen)


class Unreachable(msgspec.Struct, tag=True):
    error: str


def _ask(addresses: list[str], credentials: Credentials) -> Status:
    return asyncio.run(look(addresses, credentials))


def _watch(last: Status, config: Config, creds: Credentials) -> Iterator[Status | Unreachable]:
    """Turns to the other members when the one that it asks goes away."""
    yield last
    while True:
        time.sleep(_WATCH_S)
        members = sorted(last.group.members, key=lambda member: member.name != last.name)
        dialable = [member.address for member in members if not member.undialable]
        undialable = [member.address for member in members if member.undialable]
        try:
            last = _ask(list(dict.fromkeys([*dialable, *config.neighbors, *undialable])), creds)
            yield last
        except SwarmfillError as error:
            yield Unreachable(str(error))


def _echo_json(seen: Overview | Unreachable) -> None:
    echo_json(spelled_out(seen))


def _render(seen: Overview | Unreachable) -> RenderableType:
    return plain(seen.error, "red") if isinstance(seen, Unreachable) else status_page.render(seen)
