"""A streaming trainer's unsent work. Every step adds to every part's, so it is one array."""

from __future__ import annotations

import copy

import numpy as np

from swarmfill.outer.excuses import SUMMED, Excuse
from swarmfill.outer.offers import Work

_SUMS = 4 + SUMMED
"""So many rows are added up, as in `Work.plus`. The others hold the largest values."""


class Unsent:
    """By part, the steps that are in the model and in no copy."""

    def __init__(self, parts: int) -> None:
        self._table = np.zeros((len(_column(Work())), parts))

    def __bool__(self) -> bool:
        return bool(self._table[0].any())

    def __getitem__(self, part: int) -> Work:
        steps, weight, moves, tokens, *excuse = self._table[:, part].tolist()
        return Work(int(steps), weight, int(moves), Excuse(*excuse), tokens)

    def __setitem__(self, part: int, work: Work) -> None:
        self._table[:, part] = _column(work)

    def copy(self) -> Unsent:
        other = copy.copy(self)
        other._table = self._table.copy()
        return other

    def add(self, work: Work, carried: int = 0) -> None:
        """To all parts but those whose bits are set in `carried`."""
        column, lacks = np.array(_column(work))[:, None], np.True_
        if carried:
            parts = self._table.shape[1]
            bits = np.frombuffer((carried % (1 << parts)).to_bytes(parts // 8 + 1, "little"), "u1")
            lacks = np.unpackbits(bits, count=parts, bitorder="little") == 0
        sums, excuses = self._table[:_SUMS], self._table[_SUMS:]
        np.add(sums, column[:_SUMS], out=sums, where=lacks)
        np.fmax(excuses, column[_SUMS:], out=excuses, where=lacks)


def _column(work: Work) -> tuple[float, ...]:
    return work.steps, work.weight, work.moves, work.tokens, *work.excuse
