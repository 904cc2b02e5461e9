"""Refuses a mask that is stored in a trained parameter, where DiLoCo could not train beside it."""

from __future__ import annotations

import bisect
import itertools
import math
from collections.abc import Collection, Mapping, Sequence

import torch

from swarmfill.errors import UnsupportedValue
from swarmfill.outer.passes import BLOCK_VALUES

_LARGE = 5e3
"""The mildest usual mask is -1e4. It must also be so many times a value of its block."""


def require_none(
    pieces: Sequence[torch.Tensor], params: Mapping[str, torch.Tensor], decayed: Collection[str]
) -> None:
    """`pieces` are the group's first weights, flat and in the order of `params`.

    An infinite weight makes every offer NaN. A huge one that is `decayed` moves so far that its
    block's quantized levels are far coarser than its neighbors' moves.
    """
    names, edges = list(params), list(itertools.accumulate(map(torch.numel, params.values())))
    start = 0
    for piece in pieces:
        if len(piece) and max(map(abs, map(float, piece.aminmax()))) >= _LARGE:
            first = bisect.bisect(edges, start)
            cuts = [edge - start for edge in edges[first:] if edge < start + len(piece)]
            by_name = (each.tensor_split(cuts) for each in (piece, _towering(piece)))
            for name, own, towers in zip(names[first:], *by_name, strict=False):
                if own.isinf().any() or (name in decayed and towers.any()):
                    raise UnsupportedValue(
                        name,
                        f"it is trained, and holds {float(own[own.abs().argmax()]):.3g}, which "
                        "would spoil every offer. Nothing was started. Keep a mask in a buffer, "
                        "and add it in `forward`. Give any other weight of that size no decay",
                    )
        start += len(piece)


def _towering(piece: torch.Tensor) -> torch.Tensor:
    """Whether each value dwarfs another of its block."""
    sizes = torch.nn.functional.pad(piece, (0, -len(piece) % BLOCK_VALUES), value=math.inf)
    blocks = sizes.abs().view(-1, BLOCK_VALUES)
    return (blocks >= _LARGE * blocks.amin(1, keepdim=True).clamp(min=1)).view(-1)[: len(piece)]
