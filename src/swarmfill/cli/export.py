"""`swarmfill export`: a checkpoint's weights, for programs that know nothing of Swarmfill."""

from __future__ import annotations

import importlib.util
from pathlib import Path

import click
from rich.filesize import decimal

from swarmfill.checkpoint.locations import Location
from swarmfill.cli.options import Place
from swarmfill.errors import ConfigError


@click.command()
@click.argument("file", type=Place(dir_okay=False, readable=False, path_type=Path))
@click.argument("folder", type=Place(file_okay=False, path_type=Path))
@click.option("--ema", is_flag=True, help="Take the moving average in place of the last weights.")
@click.option("--force", is_flag=True, help="Replace the model that FOLDER holds.")
def export(file: Location, folder: Location, ema: bool, force: bool) -> None:
    """Write the PyTorch model in the checkpoint FILE to FOLDER.

    FOLDER gets model.safetensors, which `load_state_dict` takes whole. A Hugging Face model also
    gets its configuration, or its PEFT adapter, so that `from_pretrained(FOLDER)` loads it.
    Both may be in a bucket, as in s3://bucket/run.
    """
    if not importlib.util.find_spec("torch"):
        raise ConfigError("Cannot export without PyTorch. Install the `torch` extra.")
    from swarmfill.torch import export as exporting

    written = exporting.export(file, folder, ema=ema, replace=force)
    click.echo("Wrote " + " and ".join(f"{p} ({decimal(n)})" for p, n in written.items()) + ".")
