"""What each worker says of its own training. Its size does not grow with the group."""

from __future__ import annotations

from typing import Annotated

import msgspec

RELEASE = "0.6.0"
"""That of pyproject.toml. Reading the package's metadata would hold up a sidecar's loop."""


class Learning(msgspec.Struct, frozen=True):
    """One worker's own last step, and the peaks of about a minute. NaN counts as infinite."""

    loss: float | None = None
    peak_loss: float | None = None
    gradient_norm: float | None = None
    peak_gradient_norm: float | None = None
    rate: float | None = None
    """The highest of its groups' learning rates."""


class SourceShare(msgspec.Struct, frozen=True, array_like=True):
    """How far one source of a mixture has come."""

    name: str
    samples: int
    """How many have been handed out or skipped, in all its epochs."""
    epochs: float
    """The same, in epochs."""
    weight: float
    """The share of the samples that it is meant to have now. It is 0 once it is used up."""
    share: float
    """The share that it has lately had."""
    behind: int
    """About how many more it would have given by now, had it always had its weight."""
    labs: tuple[str, ...]
    workers: int | None
    """How many workers may read it and are not held back, if it belongs to some labs."""
    is_open: bool
    """The run cannot end without it."""


class Meters(msgspec.Struct, frozen=True):
    """A trainer's figures. Rates cover about a minute, and totals this worker's whole life."""

    step: int = 0
    """The program's, as `worker.step` gives it."""
    loss: float | None = None
    """The group's mean in the last update."""
    steps_per_s: float = 0.0
    tokens_per_s: float = 0.0
    """Tokens are the sum of the weights given to `commit`, with gradients that counted."""
    training_share: float = 0.0
    """Of the time, what was spent between commits or in the optimizer."""
    steps: int = 0
    tokens: float = 0.0
    training_s: float = 0.0
    expires_at: float = 0.0
    """If there is no commit by then, on the host's monotonic clock, the rates no longer hold."""
    learning: Learning = Learning()
    samples_used: int | None = None
    tokens_used: int | None = None
    """The whole group's, under streaming."""
    late_share: float = 0.0
    """Of the data, what will come after the end of the learning rate's schedule."""
    sources: tuple[SourceShare, ...] = ()
    """A mixture's. Only a few workers report them."""
    samples_dealt: int | None = None

    def at(self, now: float) -> Meters:
        if now < self.expires_at:
            return self
        return msgspec.structs.replace(self, steps_per_s=0.0, tokens_per_s=0.0, training_share=0.0)


class Join(msgspec.Struct, frozen=True):
    ended_at_s: float
    step: int
    join_s: float
    phases_s: dict[str, float]
    """How long each phase took, in order. They add up to `join_s`."""
    state_bytes: int
    donors: dict[str, int]
    """The bytes that came from each."""


class Report(msgspec.Struct, frozen=True):
    name: str
    run: str
    release: str = RELEASE
    started_at_s: float = 0.0
    expires_at_s: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 0.0
    """When its certificate ends."""
    meters: Meters | None = None
    """None until its first commit, and so on a standby."""
    held_back: bool = False
    """Under DiLoCo, its offers are out of line and are left out."""
    up_bytes_per_s: float | None = None
    down_bytes_per_s: float | None = None
    """Its link, in the last sum that was large enough to time."""
    join: Join | None = None
    checkpoint_at_s: float | None = None
    """When it last saved its run, or was told that a `pull` had."""
    observers: tuple[str, ...] = ()
    """Those that follow it, or pull from it."""

    @property
    def lab(self) -> str:
        return lab_of(self.name)


def lab_of(name: str) -> str:
    """Empty for a worker that the run's own authority has signed."""
    return name.rpartition("/")[0]
