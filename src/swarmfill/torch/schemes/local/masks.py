"""Refuses a mask that is stored in a trained parameter, where DiLoCo could not train beside it."""

from __future__ import annotations

import bisect
import itertools
import math
from collections.abc import Collection, Mapping, Sequence

import torch

from swarmfill.errors import UnsupportedValue

_LARGE = 5e3
"""The mildest usual mask is -1e4. It must also be so many times the usual weight."""
_SAMPLED = 1024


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
            sample = torch.cat([each[:: len(each) // _SAMPLED + 1] for each in pieces])
            least = _LARGE * max(float(sample.abs().median()), 1.0)
            first = bisect.bisect(edges, start)
            cuts = [edge - start for edge in edges[first:] if edge < start + len(piece)]
            for name, own in zip(names[first:], piece.tensor_split(cuts), strict=False):
                if (own.abs() >= (least if name in decayed else math.inf)).any():
                    raise UnsupportedValue(
                        name,
                        f"it is trained, and holds {float(own[own.abs().argmax()]):.3g}, which "
                        "would spoil every offer. Nothing was started. Keep a mask in a buffer, "
                        "and add it in `forward`",
                    )
        start += len(piece)
