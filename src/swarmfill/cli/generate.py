"""`swarmfill lab generate`: draws a scenario from a seed."""

from pathlib import Path
from typing import Any

import click

from swarmfill.errors import ConfigError
from swarmfill.lab import generate as drawing
from swarmfill.lab.scenario import dump

_DEFAULT = drawing.Recipe()
_COUNT, _CHANCE = click.IntRange(min=1), click.FloatRange(0, 1)
_TIME, _SCALE = click.FloatRange(0, 1e6), click.FloatRange(1e-6, 1000)


@click.command(context_settings={"show_default": True})
@click.option("--seed", type=click.IntRange(0, 2**63 - 1), default=0, help="Fixes every draw.")
@click.option("--name", help="The scenario's name.")
@click.option("--members", type=_COUNT, default=_DEFAULT.members, help="Workers at the start.")
@click.option("--joins", type=click.IntRange(min=0), default=_DEFAULT.joins, help="New workers.")
@click.option("--state-bytes", type=_COUNT, default=_DEFAULT.state_bytes)
@click.option("--update-bytes", type=_COUNT, default=_DEFAULT.update_bytes)
@click.option("--step-ms", type=_TIME, default=_DEFAULT.step_ms)
@click.option("--apply-ms", type=_TIME, default=_DEFAULT.apply_ms, help="A sleep in `apply`.")
@click.option("--budget-bytes", type=_COUNT, help="Each worker's most memory for serving.")
@click.option("--parts/--no-parts", default=True, help="Declare each tensor as a part.")
@click.option("--burst", type=_COUNT, default=_DEFAULT.burst, help="Joins that start together.")
@click.option("--stagger-ms", type=_TIME, help="The time between the joins of a burst.")
@click.option("--wave-ms", type=_TIME, help="The time for each join or burst, if not an estimate.")
@click.option("--joiners-leave", is_flag=True, help="Each leaves when that time is over.")
@click.option(
    "--churn",
    type=_CHANCE,
    default=_DEFAULT.churn,
    help="The chance, for each join, that a member leaves meanwhile.",
)
@click.option(
    "--faults",
    type=_CHANCE,
    default=_DEFAULT.faults,
    help="The chance, for each join or burst, that a fault hits one of its donors.",
)
@click.option(
    "--rate-scale",
    type=_SCALE,
    default=_DEFAULT.rate_scale,
    help="Multiplies every rate, to go with a smaller state.",
)
@click.option(
    "--link-scale",
    type=_SCALE,
    default=_DEFAULT.link_scale,
    help="Multiplies only the rates between a joiner and its neighbors.",
)
@click.option("--joiner-gbps", type=_SCALE, default=_DEFAULT.joiner_gbps, help="A joiner's NIC.")
@click.option("--workload", type=click.Choice(["streaming"]), help="Each step rewrites one part.")
@click.option("--dense", is_flag=True, help="Change every word of the state at each step.")
@click.option(
    "-o",
    "--output",
    "--json",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write the scenario to this file instead of printing it.",
)
def generate(seed: int, output: Path | None, **recipe: Any) -> None:
    """Draw a scenario with four regions and a few very popular donors."""
    text = dump(drawing.generate(seed, drawing.Recipe(**recipe)))
    if output is None:
        click.echo(text, nl=False)
        return
    try:
        output.write_bytes(text)
    except OSError as error:
        raise ConfigError(f"Cannot write {output}: {error.strerror}.") from None
