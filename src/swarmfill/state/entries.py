"""The values at the top of a seeded tree, each of which a promotion loads or keeps as one."""

from __future__ import annotations

import contextlib
from collections.abc import Collection, Hashable, Iterator
from typing import Any

import numpy as np

from swarmfill.state import arrays, codec


def encoded(root: Any) -> dict[Hashable, bytes]:
    return {key: codec.encode(value, _reduce) for key, value in _of(root).items()}


@contextlib.contextmanager
def set_aside(root: Any, keys: Collection[Hashable]) -> Iterator[None]:
    """Hides these entries from a load. One that is missing now is missing afterwards too."""
    own = {key: value for key, value in _of(root).items() if key in keys}
    for key in own:
        root[key] = None
    try:
        yield
    finally:
        found = {k: v for k, v in (_of(root) | own).items() if k in own or k not in keys}
        if isinstance(root, list):
            root[:] = found.values()
        else:
            for key in root.keys() - found.keys():
                del root[key]
            for key, value in own.items():
                root[key] = value


def _of(root: Any) -> dict[Any, Any]:
    return dict(enumerate(root) if isinstance(root, list) else root)


def _reduce(value: Any, path: str) -> Any:
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return arrays.dtype_name(value.dtype), value.shape, bytes(arrays.bytes_of(value))
    return arrays.reduce_scalar(value, path)
