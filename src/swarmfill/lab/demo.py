"""The demo's scenario: one join over uneven links, sized to fit the machine."""

from __future__ import annotations

from typing import NamedTuple

from swarmfill.errors import ConfigError
from swarmfill.lab.history import Ended
from swarmfill.lab.run import Run
from swarmfill.lab.scenario import Host, Join, Link, Scenario

JOINER = "newcomer"
DONORS = {
    "paris": ("eu", 0.28, 4),
    "london": ("eu", 0.24, 12),
    "oslo": ("eu", 0.18, 28),
    "boston": ("us", 0.14, 70),
    "toronto": ("us", 0.10, 76),
    "virginia": ("us", 0.06, 80),
}
"""Each donor's region, its share of the joiner's bandwidth, and its round trip in ms."""
FEWEST_DONORS = 3
STATE_BYTES = 300_000_000
STATE_PER_UPDATE = 730
"""As in a 7B model under streaming DiLoCo: 27 GB of state, and 37 MB in each sync."""
TRANSFER_S = 1.2
"""The links are set so that the transfer takes about this long: enough to watch."""
GBPS_PER_CORE = 0.25
WORKER_BYTES = 120_000_000
"""What a trainer and its sidecar need besides the state and two snapshots of it."""


class Demo(NamedTuple):
    scenario: Scenario
    scaled_down: bool


def is_over(run: Run) -> bool:
    """The joiner has trained for a few steps, or has failed."""
    histories = (each for each in run.histories if each.host == JOINER)
    return any(len(each.steps_as_member()) > 3 or each.first(Ended) for each in histories)


def plan(cores: int, free_bytes: int, file_size: tuple[int, int] | None = None) -> Demo:
    """`file_size` is the bytes and tensors of a real model, which cannot be made smaller."""
    most_gbps = GBPS_PER_CORE * cores
    full_bytes, tensors = file_size or (STATE_BYTES, None)
    state_bytes, count = full_bytes, min(len(DONORS), max(4, cores))
    if not file_size:
        room_bytes = (0.8 * free_bytes / (count + 1) - WORKER_BYTES) / 3
        fitting_bytes = min(full_bytes, most_gbps * 1e9 / 8 * TRANSFER_S, room_bytes)
        state_bytes = max(1, int(fitting_bytes / 1e6)) * 1_000_000
    count = min(count, int(0.8 * free_bytes / (3 * state_bytes + WORKER_BYTES)) - 1)
    if count < FEWEST_DONORS:
        needed = (FEWEST_DONORS + 1) * (3 * state_bytes + WORKER_BYTES) / 0.8
        raise ConfigError(
            f"The demo needs {needed / 1e9:.1f} GB of memory for a state of "
            f"{state_bytes / 1e6:,.0f} MB, and {free_bytes / 1e9:.1f} GB is free."
        )
    wanted_gbps = max(0.05, 8e-9 * state_bytes / TRANSFER_S)
    gbps = min(wanted_gbps, most_gbps)
    donors = dict(list(DONORS.items())[:count])
    shares = sum(share for _, share, _ in donors.values())
    scenario = Scenario(
        name="demo",
        seed=1,
        state_bytes=state_bytes,
        workload=None if file_size else "streaming",
        tensors=tensors,
        update_bytes=16384 if file_size else state_bytes // STATE_PER_UPDATE,
        step_ms=400,
        duration_ms=30_000 + 3 * 8e-6 * state_bytes / gbps,
        hosts=(
            *(Host(name, region, 25, member=True) for name, (region, _, _) in donors.items()),
            Host(JOINER, "eu", 25),
        ),
        regions=(Link("eu", "eu", 10, 15), Link("us", "us", 10, 15), Link("eu", "us", 2, 75)),
        links=tuple(
            Link(JOINER, name, round(gbps * share / shares, 4), rtt_ms)
            for name, (_, share, rtt_ms) in donors.items()
        ),
        events=(Join(JOINER, tuple(donors), at_ms=1500),),
    )
    return Demo(scenario, count < len(DONORS) or state_bytes < full_bytes or gbps < wanted_gbps)
