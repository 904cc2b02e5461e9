"""The arithmetic of one part's sync, on flat tensors. No group, no threads and no clock.

    base = live.to(torch.float32, copy=True)
    offer = rule.offer(synced, base)
    ...  # The training goes on while the group sums the offers.
    rule.apply(synced, momentum, total, weight, turn)
    live += shift(synced, base)

A worker's live weights are always the synced ones plus whatever it has yet to send. That holds its
steps since the offer and the offer's rounding error, so error feedback needs no memory of its own.
"""

from __future__ import annotations

import math
from collections.abc import Iterator

import torch

from swarmfill.errors import ConfigError
from swarmfill.outer.passes import BLOCK_VALUES, blocks_in
from swarmfill.torch.schemes import padding
from swarmfill.torch.schemes.dither import dithered
from swarmfill.torch.schemes.quantizer import Quantizer, pieces, scales

_LARGEST_SCALE = 1e18
"""No run of offers below this can overflow the synced weights."""
_SMALLEST_MOMENTUM = 1e-30
"""Processors treat subnormal numbers differently, so a momentum that decays stops short of them."""

_EXPONENT, _JUST_UNDER = 0x7F800000, 127 / 128
"""The level below a power of two is half the one above."""
_REACH = 0.625
"""A move lies within so many scales of what was offered for it, the scale's rounding included."""


class Rule:
    """The outer optimizer is SGD with Nesterov momentum."""

    def __init__(self, bits: int, rate: float, momentum: float) -> None:
        if not 0 < rate < math.inf:
            raise ConfigError(f"outer_rate must be finite and above 0, not {rate}")
        if not 0 <= momentum < 1:
            raise ConfigError(f"outer_momentum must be at least 0 and under 1, not {momentum}")
        self.quantizer = Quantizer(bits)
        self.rate, self.momentum = float(rate), float(momentum)

    def offer(
        self, synced: torch.Tensor, base: torch.Tensor, rows: int = 0, flipped: bool = False
    ) -> torch.Tensor | None:
        """How far `base`, a float32 copy of the live weights, has moved. None if not finite.

        `base` becomes the weights that the offer stands for. It is padded to so many `rows`. If it
        is `flipped`, each block's ties go the other way.
        """
        quantizer = self.quantizer
        shape = max(rows, blocks_in(len(base))), quantizer.row_bytes
        offer = base.new_zeros(shape, dtype=torch.uint8)
        for values, at in _pieces(base):
            start, piece = synced[values].float(), base[values]
            offer[at] = quantizer.encode(torch.sub(start, piece, out=piece), flipped)
            torch.sub(start, quantizer.decode(offer[at])[: len(piece)], out=piece)
        return offer if bool((scales(offer).abs() < _LARGEST_SCALE).all()) else None

    def apply(
        self,
        synced: torch.Tensor,
        momentum: torch.Tensor,
        total: torch.Tensor,
        weight: float,
        turn: int,
        still: list[slice] | None = None,
    ) -> None:
        """Takes the outer step along the offers' weighted mean, for the `turn`-th time.

        Every offer was meant to be zero in the ranges that are `still`.
        """
        for values, rows in _pieces(synced):
            mean = self.quantizer.decode(total[rows], 1 / weight)
            for each in padding.within(still or [], values.start, values.stop):
                mean[each] = 0
            self.step(synced[values], momentum[values], mean[: len(synced[values])], turn)

    def step(
        self, synced: torch.Tensor, momentum: torch.Tensor, mean: torch.Tensor, turn: int
    ) -> None:
        """It works in float32, and gives the same bits on every machine: see `portable`."""
        work = momentum.to(torch.float32, copy=True).mul_(self.momentum).add_(mean)
        momentum.copy_(torch.nn.functional.hardshrink(work, _SMALLEST_MOMENTUM))
        exact = work.mul_(self.momentum).add_(mean).mul_(-self.rate).add_(synced)
        synced.copy_(dithered(exact, turn) if synced.dtype is torch.bfloat16 else exact)


def keep_unmoved(
    synced: torch.Tensor, base: torch.Tensor, offer: torch.Tensor, epsilons: torch.Tensor
) -> None:
    """Takes the offer's error out of `base` where a model of 16 bits cannot have moved at all.

    Dithered into the model, that error would make whole moves, and the block would never rest.
    `epsilons` has its type's for each block, or 0.
    """
    for values, rows in _pieces(base):
        old, piece = synced[values].float(), base[values]
        scale, epsilon = (
            each[rows].float().repeat_interleave(BLOCK_VALUES)[: len(old)]
            for each in (scales(offer).abs(), epsilons)
        )
        power = (old * _JUST_UNDER).view(torch.int32).bitwise_and_(_EXPONENT).view(torch.float32)
        piece.copy_(torch.where((old - piece).abs() + scale * _REACH < power * epsilon, old, piece))


def shift(synced: torch.Tensor, base: torch.Tensor) -> torch.Tensor:
    """What to add to the live weights once the offer has been applied. It takes `base`'s memory."""
    for values, _ in _pieces(base):
        torch.sub(synced[values], base[values], out=base[values])
    return base


def _pieces(values: torch.Tensor) -> Iterator[tuple[slice, slice]]:
    """Ranges of the values, each with its range of blocks."""
    for rows in pieces(values.device, [range(blocks_in(len(values)))]):
        yield slice(rows.start * BLOCK_VALUES, rows.stop * BLOCK_VALUES), rows
