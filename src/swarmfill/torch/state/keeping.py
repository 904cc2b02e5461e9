"""Puts a model's values back, bit for bit, after the program has tried others."""

from __future__ import annotations

import contextlib
import itertools
from collections.abc import Iterator
from typing import Any

import torch

from swarmfill.torch.memory import assign
from swarmfill.torch.state.sharding import local, note_write
from swarmfill.torch.state.tensors import PLAIN


@contextlib.contextmanager
def values_kept(model: torch.nn.Module) -> Iterator[None]:
    """Of its parameters and buffers. It holds a copy of this rank's in host memory meanwhile."""
    tensors = [*itertools.chain(model.parameters(), model.buffers())]
    homes = [local(each).data for each in tensors]  # Writing these raises no tensor's version.
    kept = [each.to("cpu", copy=True) for each in homes]
    tables: list[dict[str, Any]] = [t for m in model.modules() for t in (m._parameters, m._buffers)]
    entries = [dict(table) for table in tables]
    try:
        yield
    finally:
        for table, before in zip(tables, entries, strict=True):  # It may have replaced some.
            for name in table.keys() & before.keys():
                table[name] = before[name]
        for tensor, home, values in zip(tensors, homes, kept, strict=True):
            assign(home, values)
            note_write(tensor)
            if type(tensor) in PLAIN:  # The program may have assigned to `data`.
                tensor.data = home
