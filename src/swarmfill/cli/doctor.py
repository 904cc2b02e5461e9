"""`swarmfill doctor`: how fast a join and a step from here would be, and why."""

from __future__ import annotations

import math
from dataclasses import asdict, replace

import click
from rich.console import Console
from rich.filesize import decimal
from rich.table import Table

from swarmfill.cli.options import echo_json, json_option, parse_size, plain, talks_to_group
from swarmfill.config import Config
from swarmfill.net import address as addresses
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Act
from swarmfill.ops.diagnosis import GBPS, Diagnosis, Measured, diagnose
from swarmfill.ops.probe import measure


@click.command()
@talks_to_group
@click.option(
    "--state-size",
    type=parse_size,
    metavar="SIZE",
    help="Predict for this size, such as 24GB, instead of the group's own.",
)
@click.option(
    "--update-size",
    type=parse_size,
    metavar="SIZE",
    help="Predict for updates of this size, such as 36MB, instead of the group's own.",
)
@click.option(
    "--step-s",
    type=click.FloatRange(0, min_open=True),
    help="Predict for this many seconds of computing between updates, instead of the group's own.",
)
@click.option(
    "--sample-s",
    type=click.IntRange(1, 600),
    default=2,
    show_default=True,
    help="End each sample after this many seconds.",
)
@click.option(
    "--sample-size",
    type=parse_size,
    metavar="SIZE",
    default="2GB",
    show_default=True,
    help="End each sample after this much, which is also the memory that it needs.",
)
@json_option
def doctor(
    config: Config,
    state_size: int | None,
    update_size: int | None,
    step_s: float | None,
    sample_s: int,
    sample_size: int,
    as_json: bool,
) -> None:
    """Measure the links to the neighbors, predict a join and a step, and name the limit.

    Run it where the worker will run. It pulls a little of the state from each neighbor, then from
    all at once, and keeps nothing. Training goes on, as it does during a join.
    """
    credentials = Credentials.load(config.credentials).require(Act.MEASURE)
    _, port = addresses.parse(config.listen)
    measured = measure(credentials, config.neighbors, sample_s, sample_size, port, config.discovery)
    updates = replace(measured.updates, update_bytes=update_size or measured.updates.update_bytes)
    if step_s:
        updates = replace(updates, period_s=step_s, sync_s=0.0, apply_s=0.0)
    room = replace(measured.room, part_bytes=0) if config.shards else measured.room
    measured = replace(measured, updates=updates, room=room)
    diagnosis = diagnose(measured, state_size or measured.together.state_bytes)
    if not as_json:
        _show(measured, diagnosis)
        return
    neighbors = [
        {"gbps": each.alone.bytes_per_s / GBPS}
        | {key: getattr(each, key) for key in ("name", "address", "rtt_s", "steady", "host")}
        for each in measured.neighbors
    ]
    facts = {"host": measured.host, "neighbors": neighbors, "failures": measured.failures}
    local = {"local": [each.address for each in measured.local]}
    echo_json(asdict(diagnosis) | facts | local)  # A number that is not finite becomes null.


def _show(measured: Measured, diagnosis: Diagnosis) -> None:
    table = Table(box=None, pad_edge=False)
    links = "neighbor", "address", "round trip", "Gbps"
    for heading in (*links, "tuned", "TCP", "send buffer", "OpenSSL"):
        table.add_column(heading, overflow="fold")
    for each in measured.neighbors:
        rate = f"{each.alone.bytes_per_s / GBPS:.2f}{'' if each.steady else '+'}"
        host = each.host
        tuned = "yes" if host.tuned else "no"
        tuning = tuned, host.congestion_control, decimal(host.send_buffer_bytes), host.openssl
        table.add_row(
            *map(plain, [each.name, each.address, f"{each.rtt_s * 1e3:.1f} ms", rate, *tuning])
        )
    table.add_row("together", "", "", f"{diagnosis.gbps:.2f}", style="bold")
    console = Console()
    console.print(table, "")
    for line in [
        _join_line(diagnosis),
        _step_line(diagnosis),
        f"Limit: {diagnosis.limit}. {diagnosis.explanation}",
        f"This machine is {'' if measured.host.tuned else 'not '}tuned. "
        f"Its streams use OpenSSL {measured.host.openssl}.",
        *measured.failures.values(),
        *diagnosis.advice,
    ]:
        console.print(plain(line), soft_wrap=True)


def _join_line(diagnosis: Diagnosis) -> str:
    alone = f"The state alone takes {diagnosis.transfer_s:.2f} s."
    if math.isnan(diagnosis.join_s):
        return f"These samples cannot tell how long a join would take among the updates. {alone}"
    if diagnosis.limit == "budget":
        refused = diagnosis.join_s == math.inf
        fate = "be refused" if refused else f"stop training for about {diagnosis.transfer_s:.2f} s"
        return f"A join of {decimal(diagnosis.state_bytes)} would {fate}. {alone}"
    if diagnosis.join_s == math.inf:
        return (
            f"A join of {decimal(diagnosis.state_bytes)} would never gain on the updates. {alone}"
        )
    return (
        f"A join of {decimal(diagnosis.state_bytes)} would take about {diagnosis.join_s:.2f} s, "
        f"with the updates that pass meanwhile. {alone}"
    )


def _step_line(diagnosis: Diagnosis) -> str:
    if diagnosis.step_s == math.inf:
        return "The group has made too few updates to tell. Give --update-size and --step-s."
    return (
        f"An update of {decimal(diagnosis.update_bytes)} would take {diagnosis.sync_s:.2f} s here. "
        f"A step would then take about {diagnosis.step_s:.2f} s, or "
        f"{diagnosis.overlapped_step_s:.2f} s if it overlaps the update."
    )
