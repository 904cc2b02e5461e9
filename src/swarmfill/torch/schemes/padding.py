"""The rows that embeddings keep for padding, which a few bits a value cannot hold still.

No level of a quantized block is zero. So each worker says whether it has left those rows alone, as
it has unless a tied layer trains them, and if all have, the group's mean is zero there.
"""

from __future__ import annotations

import itertools
from collections.abc import Mapping

import torch

from swarmfill.torch.state.names import modules_of


def padding_in(model: torch.nn.Module) -> dict[str, slice]:
    """Returns each padding row's range of values, by its table's name in the state."""
    return {
        f"model.{prefix}weight": slice(row * width, (row + 1) * width)
        for prefix, module in modules_of(model)
        if isinstance(module, torch.nn.Embedding | torch.nn.EmbeddingBag)
        and (row := module.padding_idx) is not None
        for width in [module.embedding_dim]
    }


def laid_out(rows: Mapping[str, slice], params: Mapping[str, torch.Tensor]) -> list[slice]:
    """Where they are among these parameters' values, laid end to end."""
    starts = itertools.accumulate(map(torch.numel, params.values()), initial=0)
    return [
        slice(start + rows[name].start, start + rows[name].stop)
        for name, start in zip(params, starts, strict=False)
        if name in rows
    ]


def within(rows: list[slice], start: int, stop: int) -> list[slice]:
    """The pieces of them that lie in a range, counted from its start."""
    cut = ((max(each.start, start), min(each.stop, stop)) for each in rows)
    return [slice(low - start, high - start) for low, high in cut if low < high]
