"""Whether `apply` replaces a tree's arrays by new ones.

A tree's last walk is kept, which spares the next most of its work. But it holds every array, so
under an `apply` that replaces them it would double the state's memory.
"""

from __future__ import annotations

import weakref
from collections.abc import Mapping

from swarmfill.state.arrays import Array

SLIGHT_BYTES = 32 << 20
"""So much may be held twice."""
_QUICK_BYTES = 4 << 20
"""Arrays of this mean size are walked in far less time than `apply` takes to read them."""
_TRIALS = 4
"""A step or two may be skipped, and so replace nothing."""


class Turnover:
    def __init__(self) -> None:
        self._named: Mapping[str, Array] | None = None
        """The arrays of the walk that is kept."""
        self._size_bytes = self._count = 0
        self._before: list[tuple[weakref.ref[Array], int]] = []
        """Those of the last walk that was let go, each with its size."""
        self._stepped = False
        self._trials = self._replacements = 0

    def walked(self, named: Mapping[str, Array]) -> None:
        if named is self._named:
            return
        if self._size_bytes > SLIGHT_BYTES:
            self._let_go()
            ids = set(map(id, named.values()))
            gone_bytes = sum(size for ref, size in self._before if id(ref()) not in ids)
            self._trials, self._stepped = self._trials + self._stepped, False
            if gone_bytes > SLIGHT_BYTES:
                self._trials, self._replacements = 0, self._replacements + 1
        self._named, self._before = named, []
        self._size_bytes = sum(each.nbytes for each in named.values())
        self._count = len(named)

    def may_keep(self, whole: bool) -> bool:
        """Asked before `apply`. A large state's walk is kept once a few whole steps have been seen
        to leave the arrays in place, and until two have not: one may only set the state up.
        It is never kept if the next is quick."""
        in_place = self._trials >= _TRIALS and self._replacements < 2
        quick = self._size_bytes >= _QUICK_BYTES * self._count
        if self._size_bytes <= SLIGHT_BYTES or (in_place and not quick):
            return True
        self._let_go()
        self._stepped |= whole
        return False

    def _let_go(self) -> None:
        if self._named is not None:
            self._before = [(weakref.ref(each), each.nbytes) for each in self._named.values()]
            self._named = None
