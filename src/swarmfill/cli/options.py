"""What the commands that talk to a group share."""

from __future__ import annotations

import functools
import math
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec
from rich.text import Text

from swarmfill.checkpoint.locations import Url, locate
from swarmfill.config import Config
from swarmfill.errors import ConfigError

_UNITS = {
    **{prefix: 1000**power for power, prefix in enumerate(["", "k", "m", "g", "t"])},
    **{prefix: 1024**power for power, prefix in enumerate(["ki", "mi", "gi", "ti"], 1)},
}


def talks_to_group(command: Callable[..., None]) -> Callable[..., None]:
    """Gives the command a `Config` whose neighbors are the addresses to ask."""

    @click.argument("addresses", metavar="[ADDRESS]...", nargs=-1)
    @click.option(
        "--config",
        "path",
        type=click.Path(dir_okay=False),
        help="The settings file. Its neighbors are the default addresses.  [env: SWARMFILL_CONFIG]",
    )
    @click.option(
        "--credentials",
        type=click.Path(file_okay=False, path_type=Path),
        help="The folder with a certificate of the run.  [env: SWARMFILL_CREDENTIALS]",
    )
    @functools.wraps(command)
    def run(
        addresses: tuple[str, ...], path: str | None, credentials: Path | None, **rest: Any
    ) -> None:
        given = {"neighbors": addresses, "credentials": credentials}
        config = Config.load(path, **{name: value for name, value in given.items() if value})
        if not config.neighbors:
            raise ConfigError("Give a member's ADDRESS, or list `neighbors` in the settings.")
        command(config, **rest)

    return run


class Place(click.Path):
    """A path, or a bucket's URL."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        place = locate(value)
        return place if isinstance(place, Url) else super().convert(value, param, ctx)


json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def echo_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))


def spelled_out(value: Any) -> Any:
    """JSON has no number that is not finite, and its null would pass for an unknown figure."""
    value = msgspec.to_builtins(value)
    if isinstance(value, dict):
        return {key: spelled_out(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return [*map(spelled_out, value)]
    return str(value) if isinstance(value, float) and not math.isfinite(value) else value


def plain(text: str, style: str = "") -> Text:
    """Other labs chose these words, so neither markup nor control codes take effect."""
    return Text("".join(each if each.isprintable() else "?" for each in text), style)


def parse_size(text: str) -> int:
    match = re.fullmatch(r"(\d{1,18}(?:\.\d+)?(?:e\d\d?)?) ?([kmgt]i?)?b?", str(text).lower())
    if not match or not 1 <= (size := float(match[1]) * _UNITS[match[2] or ""]) < 2**63:
        raise ValueError(f"{text!r} is not a size such as 300MB, 24GB or 1.5GiB")
    return int(round(size, 0))
