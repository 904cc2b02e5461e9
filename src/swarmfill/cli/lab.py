"""`swarmfill lab`: scenarios on shaped links, and the checker behind them."""

from __future__ import annotations

import logging
import os
from pathlib import Path
from typing import TYPE_CHECKING

import click

from swarmfill.cli import LazyGroup
from swarmfill.errors import ConfigError

if TYPE_CHECKING:
    from swarmfill.lab.report import Report
    from swarmfill.lab.run import Run

COMMANDS = {
    "generate": "swarmfill.cli.generate:generate",
    "simulate": "swarmfill.cli.simulate:simulate",
    "worker": "swarmfill.cli.lab_worker:worker",
}

FILE = click.Path(dir_okay=False, path_type=Path)


def _writable(ctx: click.Context, param: click.Parameter, path: Path | None) -> Path | None:
    """Checked before the run, so that its result is not lost after it."""
    if path and not os.access(path if path.exists() else path.absolute().parent, os.W_OK):
        raise ConfigError(f"Cannot write {path}: its folder is missing, or it is read-only.")
    return path


json_option = click.option(
    "--json", "json_path", type=FILE, callback=_writable, help="Write the report to this file."
)
strict_option = click.option(
    "--strict", is_flag=True, help="Exit 3 if no promise is broken, but a check could not be made."
)


@click.group(cls=LazyGroup, table=COMMANDS)
def lab() -> None:
    """Run workers behind shaped links, and check the promises."""


@lab.command()
@click.argument("scenario_path", metavar="SCENARIO", type=click.Path(path_type=Path))
@json_option
@strict_option
@click.option(
    "--keep",
    type=click.Path(file_okay=False, path_type=Path),
    help="Leave each process's history and log in this folder.",
)
@click.option(
    "--congestion",
    metavar="NAME",
    help="Give every link this TCP congestion control, such as cubic for a kernel without BBR.",
)
@click.option(
    "--hosts",
    default="stock",
    show_default=True,
    metavar="WHICH",
    help="Where to run `swarmfill tune`: stock for nowhere, tuned for everywhere, mixed for every "
    "second host, or hosts' names with commas between them.",
)
@click.option(
    "--prepare-ms",
    type=click.FloatRange(0, 600_000),
    default=0,
    help="Have each joiner call `prepare` this long before it joins.",
)
def run(
    scenario_path: Path,
    json_path: Path | None,
    strict: bool,
    keep: Path | None,
    congestion: str | None,
    hosts: str,
    prepare_ms: float,
) -> None:
    """Play a scenario, and check the promises on what the workers recorded.

    Exits 0 if none is broken, 1 if one is, and 2 for a scenario that cannot be read.
    """
    from swarmfill.lab import scenario

    loaded = scenario.load(scenario_path)

    from swarmfill.lab.cast import Options
    from swarmfill.lab.director import play

    level = logging.getLogger("swarmfill").getEffectiveLevel()
    if keep:
        keep.mkdir(parents=True, exist_ok=True)
        level = min(level, logging.INFO)
    options = Options(
        log_level=logging.getLevelName(level),
        keep=keep,
        congestion=congestion,
        hosts=hosts,
        prepare_ms=prepare_ms,
    )
    _judge(play(loaded, options), json_path, strict)


@lab.command()
@click.argument("paths", metavar="HISTORY...", nargs=-1, required=True, type=FILE)
@json_option
@strict_option
def check(paths: tuple[Path, ...], json_path: Path | None, strict: bool) -> None:
    """Check the promises on histories that `lab worker` wrote on separate machines.

    Exits 0 if none is broken, 1 if one is, and 2 for a history that cannot be read.
    """
    from swarmfill.lab import history
    from swarmfill.lab.run import Run

    distinct = dict.fromkeys(path.resolve() for path in paths)
    gathered = Run.gathered([each for path in distinct for each in history.read(path)])
    _judge(gathered, json_path, strict)


@lab.command()
@click.argument("report_path", metavar="REPORT", type=FILE)
@click.option(
    "-o",
    "--output",
    "--html",
    type=FILE,
    callback=_writable,
    help="Where to write the page. By default beside the report, as .html.",
)
def report(report_path: Path, output: Path | None) -> None:
    """Turn the report of a run into one self-contained page."""
    from swarmfill.lab.page import render
    from swarmfill.lab.report import read

    page = render(read(report_path))
    output = output or report_path.with_suffix(".html")
    if output.exists() and output.samefile(report_path):
        raise ConfigError(f"The page would overwrite {report_path}. Name another with --output.")
    output.write_text(page, encoding="utf-8")
    click.echo(output)


def conclude(result: Report, json_path: Path | None, strict: bool = False) -> None:
    from swarmfill.lab.report import encode

    if json_path:
        json_path.write_bytes(encode(result))
    raise click.exceptions.Exit(1 if result.violations else 3 if strict and result.unjudged else 0)


def _judge(finished: Run, json_path: Path | None, strict: bool) -> None:
    from swarmfill.lab.report import report_of
    from swarmfill.lab.summary import summary

    result = report_of(finished)
    try:
        conclude(result, json_path, strict)
    finally:  # After the file is written, since whoever reads the output may have gone.
        click.echo(summary(result))
