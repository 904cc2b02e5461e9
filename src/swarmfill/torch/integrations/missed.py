"""What other workers have told of their hooks' states since this worker's last commit."""

from __future__ import annotations

from typing import NamedTuple


class Telling(NamedTuple):
    step: int
    """The group's step in whose commit it was told."""
    seen: int
    """How many steps the states have been through."""
    states: bytes


class Span(NamedTuple):
    """One worker's first and last telling. Its hooks have made the last out of the first."""

    first: Telling
    last: Telling


class Missed:
    """A state from a later epoch has been through hooks that this loop has yet to run.

    So those tellings are held back until the loop has begun that epoch.
    """

    def __init__(self) -> None:
        self._due: dict[str, Span] = {}
        self._held: dict[str, Span] = {}

    def hear(self, teller: str, telling: Telling, later_epoch: bool) -> None:
        _extend(self._held if later_epoch else self._due, teller, Span(telling, telling))

    def begin_epoch(self) -> None:
        for teller, span in self._held.items():
            _extend(self._due, teller, span)
        self._held = {}

    def take(self) -> list[Span]:
        """Those that cover more than one commit, with the one that reaches furthest first."""
        spans, self._due = self._due.values(), {}
        longer = (each for each in spans if each.last.step > each.first.step)
        return sorted(longer, key=lambda each: each.last, reverse=True)


def _extend(spans: dict[str, Span], teller: str, span: Span) -> None:
    spans[teller] = Span(spans.get(teller, span).first, span.last)
