"""Keeps a donor from vouching for values that its program has put into the state for a while."""

from __future__ import annotations

from collections.abc import Callable

from swarmfill.state.layout import Capture, watch
from swarmfill.transfer.division import WHOLE, whole_root

Roots = dict[int, bytes]


class Alterations:
    """Of one step. Passing ones show only in a capture that has `watch`.

    `seal` is the root that the worker took after the update, and `tensors` its tensors' share of
    that. Only a step without one costs a hash.
    """

    def __init__(
        self, capture: Capture, seal: bytes, is_lent: Callable[[], bool], tensors: bytes = b""
    ) -> None:
        self._seal = seal if hasattr(capture, "watch") else b""
        self._has_changed: Callable[[], bool] = bool if seal else watch(capture)
        self._is_lent, self._tensors = is_lent, tensors

    def has_changed(self, roots: Roots) -> bool:
        """Whether these are the roots of other tensors than the sealed ones."""
        return bool(self._tensors) and roots.get(WHOLE, self._tensors) != self._tensors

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
