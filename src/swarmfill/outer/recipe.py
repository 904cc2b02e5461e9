"""What a DiLoCo run records of its inner training. See journal/recorded-inner-settings.md.

A worker that means to replace the record sends its own in a note, so a recipe holds digests, and
only as many values as an error needs.
"""

from __future__ import annotations

import logging
from collections.abc import Mapping
from typing import NamedTuple

from swarmfill.errors import InnerMismatch

log = logging.getLogger(__name__)

POINTS, SPANS, DIGEST_BYTES = 32, 18, 4
_CURVES = "one curve", "another"


def span(number: int) -> range:
    """The steps at which a schedule is compared. Each span is as long as all before it."""
    end = POINTS << number
    return range(end // 2, end, end // 2 // POINTS) if number else range(end)


class Recipe(NamedTuple):
    """Checkpoints store its fields in this order. Each digest covers every trained parameter."""

    revision: int
    kinds: str
    kinds_digest: bytes
    lowest: float
    highest: float
    """Of the base rates."""
    rates_digest: bytes
    """Empty if they are not known."""
    curve: bytes
    """A digest of the rates in each `span`, as far as they are known."""
    unit: str = "step"
    """What a step of the schedule stands for, such as "256 sample"."""

    def difference(self, run: Recipe) -> tuple[str, str, str] | None:
        """The first setting that differs, with its value here and in the `run`."""
        if self.kinds_digest != run.kinds_digest:
            return "optimizer", *_told_apart(self.kinds, run.kinds)
        if self.unit != run.unit:
            return "schedule", f"by {self.unit}s", f"by {run.unit}s"
        pairs = enumerate(zip(self.curve, run.curve, strict=False))
        parting = next((at // DIGEST_BYTES for at, (own, theirs) in pairs if own != theirs), None)
        if parting is None and self.curve and run.curve:
            return None  # Other base rates may give the same values, by another function.
        if self.rates_digest and run.rates_digest not in (b"", self.rates_digest):
            return "learning rate", *_told_apart(self._rates, run._rates)
        if parting is None:
            return None
        steps = span(parting)
        return f"schedule for steps {steps.start:,} to {steps.stop - 1:,}", *_CURVES

    def replaces(self, run: Recipe | None) -> bool:
        return run is None or self.revision > run.revision

    def require_fit(self, run: Recipe | None) -> None:
        """Raises `InnerMismatch` unless a worker with this recipe may enter that run."""
        if run and not self.replaces(run) and (found := self.difference(run)):
            raise InnerMismatch(*found, str(run.revision))

    @property
    def _rates(self) -> str:
        low, high = f"{self.lowest:g}", f"{self.highest:g}"
        return low if low == high else f"{low} to {high}"


def after(run: Recipe | None, proposed: Mapping[str, Recipe | None]) -> Recipe | None:
    """The run's recipe, once those workers have been heard."""
    new = [(-each.revision, name) for name, each in proposed.items() if each and each.replaces(run)]
    if not new:
        return run
    revision, name = min(new)
    if run:
        log.warning(
            "The inner settings of %s are now the run's, as revision %d. Restart the workers that "
            "have others with these.",
            *(name, -revision),
        )
    return proposed[name]


def _told_apart(own: str, theirs: str) -> tuple[str, str]:
    return own, theirs if own != theirs else "divided otherwise among the parameters"
