"""Join a running training group from many peers at once, while it keeps training."""

from collections.abc import Generator
from typing import Any

from swarmfill.config import Config
from swarmfill.data.sampler import Sampler
from swarmfill.data.sources import Source
from swarmfill.errors import (
    AddressUnavailable,
    ConfigError,
    CredentialsError,
    HandedOver,
    JoinRefused,
    LayoutMismatch,
    NotReproducible,
    SwarmfillError,
    UnsupportedValue,
    WorkerClosed,
)
from swarmfill.outer.early_state import prepare
from swarmfill.state.layout import State
from swarmfill.state.parts import Parts
from swarmfill.transfer import Progress
from swarmfill.updates.results import Commit, JoinReport, Statistics, Update
from swarmfill.worker.api import Standby, Worker, found, join, restore, standby
from swarmfill.worker.joining.preparation import Preparation
from swarmfill.worker.restarting import should_found, should_restore

__all__ = [
    "AddressUnavailable",
    "Commit",
    "Config",
    "ConfigError",
    "CredentialsError",
    "HandedOver",
    "JoinRefused",
    "JoinReport",
    "LayoutMismatch",
    "NotReproducible",
    "Parts",
    "Preparation",
    "Progress",
    "Sampler",
    "Source",
    "Standby",
    "State",
    "Statistics",
    "SwarmfillError",
    "UnsupportedValue",
    "Update",
    "Worker",
    "WorkerClosed",
    "follow",
    "found",
    "join",
    "prepare",
    "restore",
    "should_found",
    "should_restore",
    "standby",
]


def follow(config: Config) -> Generator[tuple[int, dict[str, Any]], None, None]:
    """Yields the trainers' step and the state dict of a streaming run's model, again and again.

    Each state dict is a copy of one step, and the latest, so a slow reader skips steps.
    """
    from swarmfill.torch import following  # Only this function needs PyTorch.

    return following.follow(config)
