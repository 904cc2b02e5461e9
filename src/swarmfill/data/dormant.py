"""The owed batches of ended epochs that cannot be tried for now, which no step needs to read."""

from __future__ import annotations

import bisect
from collections.abc import Mapping
from typing import Any

from swarmfill.data import spans
from swarmfill.data.order import SampleOrder
from swarmfill.data.spans import Span


def none() -> dict[str, Any]:
    return {
        "dormant": [],  # Spans, as text and in order.
        "dormant_samples": 0,
        "dormant_while": 0,  # A hash of all that keeps them back.
    }


class Dormant:
    """One step's view of a sampler's."""

    def __init__(self, state: Mapping[str, Any], order: SampleOrder) -> None:
        self.texts: list[str] = list(state["dormant"])
        self.samples: int = state["dormant_samples"]
        self.cause: int = state["dormant_while"]
        self._order = order

    def saved(self) -> dict[str, Any]:
        cause = self.cause if self.texts else 0
        return {"dormant": self.texts, "dormant_samples": self.samples, "dormant_while": cause}

    def add(self, span: Span) -> None:
        bisect.insort(self.texts, spans.to_text(span))
        self.samples += self._order.count(span)

    def take_lap(self, position: int) -> list[Span]:
        if not (self.texts and self._order.phase(position)):
            return []
        first, stop = (
            bisect.bisect(self.texts, spans.key_of(at)) for at in self._order.lap(position)
        )
        found = list(map(spans.from_text, self.texts[first:stop]))
        del self.texts[first:stop]
        self.samples -= sum(map(self._order.count, found))
        return found

    def take_all(self) -> list[Span]:
        texts, self.texts, self.samples = self.texts, [], 0
        return list(map(spans.from_text, texts))
