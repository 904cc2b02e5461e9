"""How the synthetic state divides into the parts that its trainer declares."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from swarmfill.lab.origin import Place

Scope = NDArray[np.bool_]
"""For each part, whether a step advances it."""


class Division:
    """Each tensor is a part. Tensors that share a word form one, since a step maps words."""

    def __init__(self, places: Sequence[Place]) -> None:
        self.declared: dict[str, list[str]] = {}
        starts: list[int] = []
        for place in places:
            if not starts or (place.start % 4 == 0 and starts[-1] < place.start < place.end):
                starts.append(place.start)
                paths = self.declared[place.name] = []
            paths.append(f"tensors.{place.name}")
        self.edges = np.array([*starts, places[-1].end])
        """Where each part begins among the state's bytes, and where the last ends."""
        self._indices = {name: index for index, name in enumerate(self.declared)}

    def scope(self, names: Iterable[str]) -> Scope:
        scope = np.zeros(len(self.declared), np.bool_)
        scope[list(map(self._indices.__getitem__, names))] = True
        return scope

    def share(self, scope: Scope) -> float:
        """The fraction of the state's bytes that is in scope."""
        return float(np.diff(self.edges)[scope].sum() / self.edges[-1])

    def spans(self, scope: Scope) -> list[tuple[int, int]]:
        """The bytes in scope, with neighbors merged."""
        bounds = self.edges[np.flatnonzero(np.diff(scope, prepend=False, append=False))].tolist()
        return list(zip(bounds[::2], bounds[1::2], strict=True))
