"""Keeps a donor from vouching for values that its program has put into the state for a while."""

from __future__ import annotations

from collections.abc import Callable

from swarmfill.state.layout import Capture, watch
from swarmfill.transfer.division import whole_root

Roots = dict[int, bytes]


class Alterations:
    """Of one step, for a capture that has `watch`.

    `seal` is the root that the worker took after the update. Only a step without one costs a hash.
    """

    def __init__(self, capture: Capture, seal: bytes, is_lent: Callable[[], bool]) -> None:
        self._seal = seal if hasattr(capture, "watch") else b""
        self._has_changed: Callable[[], bool] = bool if seal else watch(capture)
        self._is_lent = is_lent

    def unaltered(self, read: Callable[[], Roots]) -> Roots | None:
        """The whole state's roots, or None if they may be those of other values.

        A change that outlasts the program's turn is damage. It is shown, and so outvoted.
        """
        was_lent = self._is_lent()
        had_changed = was_lent and self._has_changed()
        roots = read()
        is_lent = self._is_lent()
        if self._seal and roots and whole_root(roots) != self._seal and (was_lent or is_lent):
            return None
        return None if had_changed or (is_lent and self._has_changed()) else roots
