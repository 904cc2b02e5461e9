"""Samples that batches leave out, because workers died on them.

A `fatal` sample is out for the rest of the run. A `spared` one had too little against it for that,
and only must not cost the last worker. So it is dealt again while that worker has company.
"""

from __future__ import annotations

from collections.abc import Collection
from typing import Any


class Bans:
    """`state` is a sampler's."""

    def __init__(self, state: dict[str, Any]) -> None:
        self._state = state

    def at(self, position: int) -> set[int]:
        """What the batch that starts there leaves out."""
        state = self._state
        return {*state["fatal"], *(() if self._on_trial(position) else state["spared"])}

    def on_trial(self, position: int) -> set[int]:
        """The spared samples that the batch that starts there may hold."""
        return {*self._state["spared"]} if self._on_trial(position) else set()

    def tried(self, position: int) -> set[int]:
        """Like `on_trial`, but also once that trial has ended, as a worker's absence ends it."""
        first = self._state["tried_from"]
        return {*self._state["spared"]} if first is not None and position >= first else set()

    def ban(self, samples: Collection[int]) -> None:
        self._state["fatal"] = sorted({*self._state["fatal"], *samples})
        self.acquit(samples)

    def spare(self, samples: Collection[int]) -> None:
        self._state.update(spared=sorted({*self._state["spared"], *samples}), trial_from=None)

    def acquit(self, samples: Collection[int]) -> None:
        self._state["spared"] = sorted({*self._state["spared"]}.difference(samples))

    def note_company(self, present: int) -> None:
        """A trial begins with the fresh batches, since those that are out may be in use already."""
        state = self._state
        if present <= 1 or not state["spared"]:
            state["trial_from"] = None
        elif state["trial_from"] is None:
            state["trial_from"] = state["tried_from"] = state["next"]

    def _on_trial(self, position: int) -> bool:
        return (first := self._state["trial_from"]) is not None and position >= first
