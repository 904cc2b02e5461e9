"""Lets a new adapter go on with the model and the sampler with which a DiLoCo's worker has left."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import torch

from swarmfill.data import parts, resuming
from swarmfill.data.sampler import Sampler
from swarmfill.data.spans import Span
from swarmfill.errors import ConfigError
from swarmfill.torch.schemes.local.checksum import Checksum


class Leftover(NamedTuple):
    """A sampler's state counts what the group's weights hold. This is for the worker's own.

    It refers to no weights, so that a sampler keeps no adapter's memory alive.
    """

    state: dict[str, Any]
    """The sampler's state that goes with those weights."""
    own: Iterable[Checksum]
    given: Iterable[Checksum]
    """Of the group's weights, as `synced()` gave them."""


def take_over(sampler: Sampler | None, params: Iterable[torch.Tensor]) -> None:
    """Before a founding, makes the sampler count what these weights hold.

    Some parameters may be new or changed, as long as the others show whose weights these are.
    """
    if not (sampler and isinstance(left := sampler.leftover, Leftover)):
        return
    sums = Checksum(params).values
    own, given = ({s for each in side for s in each.values} for side in (left.own, left.given))
    is_own, is_given = bool(sums & own - given), bool(sums & given - own)
    if (is_given or (sums & given and own <= given)) and not is_own:
        state = sampler.state
    elif is_own and not is_given:
        state = left.state
    else:
        raise unknown_weights()
    sampler.load_state_dict(state)
    resuming.end_leases(sampler.state).commit()


def unknown_weights() -> ConfigError:
    return ConfigError(
        "Cannot found again: the model has been changed since its worker left, and that "
        "worker had trained on batches that the group has not received. Nothing says "
        "whether these weights hold them. Nothing has changed. Save a checkpoint before "
        "leaving, call swarmfill.restore(), which deals those batches again, and then "
        "change the model."
    )


def reached(
    sampler: Sampler | None, batch: Span | None, params: Mapping[str, torch.Tensor]
) -> list[parts.Range]:
    """The ranges of these parameters' values in which the batch must not count again."""
    if not (sampler and batch and batch.carried):
        return []
    sizes = {name: param.numel() for name, param in params.items()}
    return parts.reached(sampler.state["parts"], batch.mask, sizes)
