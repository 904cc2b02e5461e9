"""Logs each gradient that is left out, with its cause."""

from __future__ import annotations

import logging
from dataclasses import dataclass

from swarmfill.group.events import Flaw, Rejected, Stepped

log = logging.getLogger(__name__)

_NAME_AGAIN_STEPS = 100


@dataclass
class Fate:
    """What is known so far of the gradient that is being computed on `step`."""

    step: int | None = None
    ranked: bool = False
    sent: bool = False
    outcome: Stepped | Rejected | None = None
    setback: str = ""
    """What kept the worker from sending it, or made it catch up with the group."""


class Omissions:
    def __init__(self, name: str) -> None:
        self._name = name
        self._named: set[str] = set()

    def report(self, fate: Fate, flaw: Flaw, used: bool | None) -> None:
        """A joiner's first gradient, and one that its trainer withdrew, are no cause for alarm."""
        if not used:
            level = logging.WARNING if fate.ranked else logging.INFO
            log.log(
                logging.DEBUG if flaw is Flaw.DECLARED else level,
                "This worker's gradient on step %s %s left out: %s.",
                fate.step,
                "may have been" if used is None else "was",
                self._cause(fate, flaw),
            )

    def name_others(self, stepped: Stepped) -> None:
        """Once for a spell of such steps. A trainer that declares one expects it, as with fp16."""
        text = "Step %d leaves out the gradient of %s, which is not finite or would overflow."
        if declared := [name for name in stepped.declared if name != self._name]:
            log.debug("Step %d has no values from %s.", stepped.step, ", ".join(declared))
        names = stepped.nonfinite.keys() - {*stepped.declared, self._name}
        if names - self._named or (names and stepped.step % _NAME_AGAIN_STEPS == 0):
            log.warning(text, stepped.step, ", ".join(sorted(names)))
        self._named = names

    def _cause(self, fate: Fate, flaw: Flaw) -> str:
        if isinstance(fate.outcome, Rejected):
            return fate.outcome.reason
        if not fate.ranked:
            return "this worker had no rank yet, and so no share of the data"
        if flaw is Flaw.DECLARED:
            return "its trainer gave no values"
        if flaw is Flaw.NONFINITE:
            return "it is not finite or would overflow"
        if fate.setback:
            return fate.setback
        if fate.sent and fate.outcome and self._name in fate.outcome.unused:
            return "its state or its length is not that of most members, who have yet to rule on it"
        return "it was late, and the group took the step without it"
