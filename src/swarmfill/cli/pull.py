"""`swarmfill pull`: a checkpoint without a pause."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import json
import sys
import time
from pathlib import Path

import click
from rich import progress as bars
from rich.console import Console
from rich.filesize import decimal

from swarmfill import checkpoint
from swarmfill.checkpoint.history import KEEP
from swarmfill.checkpoint.locations import Location
from swarmfill.cli.options import Place, json_option, talks_to_group
from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.net.credentials import Credentials
from swarmfill.ops.overview import announce_checkpoint
from swarmfill.transfer import Progress

SAVED_BESIDE, SEVERAL_RUNS = 4, 5
_IN_A_BUCKET = "delete the present run's manifests and save again"


@click.command()
@click.argument("file", type=Place(dir_okay=False, readable=False, path_type=Path))
@talks_to_group
@click.option(
    "--resume",
    is_flag=True,
    help="Fetch only the blocks that differ from an interrupted pull's, or else from FILE's.",
)
@click.option(
    "--also",
    metavar="ADDRESS",
    multiple=True,
    help="Ask this worker too, besides the settings' neighbors.",
)
@click.option(
    "--keep",
    type=click.IntRange(min=0),
    metavar="N",
    help="Keep this many earlier checkpoints beside FILE, spread over the last days.  "
    f"[default: {KEEP}, or more if more were last given]",
)
@click.option(
    "--from", "wanted", metavar="NAME", help="From a stopped group, save this survivor's state."
)
@json_option
def pull(
    config: Config,
    file: Location,
    resume: bool,
    also: tuple[str, ...],
    keep: int | None,
    wanted: str | None,
    as_json: bool,
) -> None:
    """Write one verified step of a group to FILE, as safetensors.

    It holds the whole state, for `swarmfill.restore`. For `from_pretrained`, `export` it next.
    FILE may be a folder in a bucket, such as s3://bucket/run.

    The group goes on training. If it has stopped, any survivor or standby will do, and their
    states are compared as for `recover`.

    FILE is replaced only once the new one is whole and on disk. If FILE holds a later step, or the
    state has gained NaN or infinity, the new one is saved beside it, and the exit status is 4.

    Every run that trains is saved. FILE stays with its own run, or passes to one that was restored
    or recovered from it. If there is any other run, the exit status is 5.
    """
    config = dataclasses.replace(config, neighbors=(*config.neighbors, *also))
    started = time.monotonic()
    console = Console(stderr=True)
    columns = bars.BarColumn(), bars.DownloadColumn(), bars.TransferSpeedColumn()
    with bars.Progress(
        *columns, console=console, transient=True, disable=not console.is_terminal
    ) as bar:
        task = bar.add_task("", total=None)

        def show(now: Progress) -> None:
            bar.update(task, completed=now.verified_bytes, total=now.total_bytes)

        pulled, placed = checkpoint.pull(
            config, file, resume=resume, keep=keep, wanted=wanted, on_progress=show
        )
    took_s = time.monotonic() - started
    donors = [source.address for source in pulled.sources.values()]
    if not placed.reason:  # Otherwise the checkpoint is as old as before.
        with contextlib.suppress(SwarmfillError):  # The file is safe, whatever has expired since.
            credentials = Credentials.load(config.credentials)
            asyncio.run(announce_checkpoint(pulled.run, donors, credentials))
    if as_json:
        fields = "step", "state_bytes", "wire_bytes", "bytes_by_source", "witnesses"
        rest = {
            "run": pulled.run.hex(),
            "root": pulled.root.hex(),
            "pull_s": took_s,
            "unit": placed.unit,
        }
        paths = {"path": str(placed.path), "kept": placed.kept and str(placed.kept)}
        others = {"others": [str(each) for each in placed.others]}
        # Unlike msgspec, it can escape the bytes of a name that is not UTF-8.
        facts = {name: getattr(pulled, name) for name in fields} | rest | paths | others
        click.echo(json.dumps(facts))
    else:
        click.echo(
            f"Wrote {placed.unit or 'step'} {pulled.step} ({decimal(pulled.state_bytes)}) to "
            f"{click.format_filename(placed.path if placed.reason else file)} in {took_s:.2f} s. "
            f"Fetched {decimal(pulled.wire_bytes)}. {_vouching(pulled.witnesses)}"
        )
        if placed.kept:
            click.echo(f"The earlier file is kept as {click.format_filename(placed.kept)}.")
        for each in placed.others:
            click.echo(f"Another run was saved as {click.format_filename(each)}.")
    on_disk = isinstance(file, Path)
    if placed.disputed:
        unchanged = f"{file} is unchanged: {placed.reason}. " if placed.reason else ""
        how = "move it away, or rename that run's file to it" if on_disk else _IN_A_BUCKET
        click.echo(
            f"{unchanged}There is more than one run. Stop any that you give up. To give {file} to "
            f"another run, {how}.",
            err=True,
        )
        sys.exit(SEVERAL_RUNS)
    if placed.reason:
        how = "rename it" if on_disk else "restore it by its own URL"
        click.echo(f"{file} is unchanged: {placed.reason}. To prefer the new one, {how}.", err=True)
        sys.exit(SAVED_BESIDE)


def _vouching(witnesses: tuple[str, ...]) -> str:
    if len(witnesses) == 1:
        return f"Only 1 worker vouched for it, {witnesses[0]}, so no other has confirmed its bytes."
    return f"{len(witnesses)} workers vouched for it."
