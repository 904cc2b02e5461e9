"""`swarmfill lab worker`: the lab's trainer on a real machine."""

from __future__ import annotations

import math
from typing import Any, BinaryIO

import click

from swarmfill.config import Config
from swarmfill.errors import ConfigError
from swarmfill.net.credentials import Credentials

BYTES = click.FloatRange(4, 1 << 44)
TIME = click.FloatRange(0, 1e10)


@click.command(context_settings={"show_default": True})
@click.argument("role", type=click.Choice(["found", "first", "join", "standby"]))
@click.option("--credentials", required=True, metavar="FOLDER", help="They name the worker.")
@click.option("--listen", default=Config.listen, metavar="ADDRESS")
@click.option("--advertise", metavar="ADDRESS", help="The address that others dial.")
@click.option("--neighbor", "neighbors", multiple=True, metavar="ADDRESS", help="Repeatable.")
@click.option("--region", default=Config.region)
@click.option("--discovery", is_flag=True, help="Also take state from unlisted members.")
@click.option("--budget-bytes", type=BYTES, help="The most memory for snapshots.")
@click.option("--shards", type=click.IntRange(1), help="Force the shard count.")
@click.option("--size", default=1, type=click.IntRange(1), help="Members that a founder awaits.")
@click.option("--wanted-size", type=click.IntRange(1), help="A standby fills the group up to this.")
@click.option("--seed", default=0)
@click.option("--state-bytes", default=300e6, type=BYTES)
@click.option("--tensors", default=600, type=click.IntRange(1, 1_000_000))
@click.option("--update-bytes", default=262144, type=BYTES)
@click.option("--workload", type=click.Choice(["streaming"]), help="Each step rewrites one part.")
@click.option("--dense", is_flag=True, help="Each step changes every word.")
@click.option("--parts/--no-parts", default=True, help="Declare each tensor as a part.")
@click.option("--reduction", default="mean", type=click.Choice(["mean", "gather"]))
@click.option("--step-ms", default=400, type=TIME)
@click.option("--compute-ms", type=TIME, help="By default, half a step.")
@click.option("--apply-ms", default=0, type=TIME, help="A sleep in `apply`, within the step.")
@click.option("--start-at", type=TIME, metavar="UNIX_S", help="Allocate now, and call then.")
@click.option("--promote-at", type=TIME, metavar="UNIX_S", help="When a standby becomes a member.")
@click.option("--steps", type=click.IntRange(0), help="Leave when the group is at this step.")
@click.option("--duration-s", type=TIME, help="Leave this long after the call.")
@click.option(
    "--history",
    required=True,
    type=click.File("ab", lazy=False),
    help="Append the history to this file, for `lab check`.",
)
def worker(history: BinaryIO, **given: Any) -> None:
    """Run the lab's synthetic trainer on this machine, and print its join's report.

    One worker is `found`, and waits until the `first` members, which make the same state, bring
    the group to --size. `join` and `standby` start with no state. All need the same seed, sizes
    and reduction. SIGUSR1 promotes a standby, and SIGTERM makes any worker leave.
    """
    from swarmfill.lab import report, solo
    from swarmfill.lab.trainer import Job
    from swarmfill.lab.workload import STREAMING_PARTS, Workload

    if (given["role"] == "found") == bool(given["neighbors"]):
        raise ConfigError("A founder has no --neighbor, and every other role needs one.")
    if given["workload"]:
        if given["dense"]:
            raise ConfigError("--dense changes every part at each step, so it has no --workload.")
        given |= {"tensors": STREAMING_PARTS, "parts": True}
    if not given["state_bytes"] >= 4 * given["tensors"] or math.isnan(given["update_bytes"]):
        raise ConfigError(f"--state-bytes is too small for {given['tensors']} tensors.")
    config = Config(
        **_pick(given, "credentials listen advertise neighbors region discovery shards"),
        wanted_size=given["wanted_size"],
        snapshot_budget_bytes=given["budget_bytes"] and int(given["budget_bytes"]),
        reuse_state=given["role"] == "first",
    )
    job = Job(
        **_pick(given, "role step_ms apply_ms size"),
        host=Credentials.load(config.credentials).name,
        compute_ms=given["step_ms"] / 2 if given["compute_ms"] is None else given["compute_ms"],
        workload=Workload(
            **_pick(given, "seed tensors dense parts reduction"),
            streaming=given["workload"] == "streaming",
            state_bytes=int(given["state_bytes"]),
            update_bytes=int(given["update_bytes"]),
        ),
    )
    solo.work(
        job,
        config,
        history,
        lambda entry: click.echo(report.encode(entry), nl=False),
        solo.Timing(**_pick(given, "start_at promote_at steps duration_s")),
    )


def _pick(given: dict[str, Any], names: str) -> dict[str, Any]:
    return {name: given[name] for name in names.split() if given[name] is not None}
