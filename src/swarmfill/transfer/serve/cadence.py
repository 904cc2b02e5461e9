"""Where the trainer is in its steps, and so which step all members can still hold. Pure."""

from __future__ import annotations

import enum

NEXT_STEP_WAIT_S = 0.5
"""How long a pin waits for a step that seemed imminent, before it takes the published one."""


class Phase(enum.Enum):
    STEADY = enum.auto()
    EXPECTING = enum.auto()
    """The published step is still readable, but others may already have applied the next."""
    CHANGING = enum.auto()


class Cadence:
    def __init__(self) -> None:
        self._step: int | None = None
        self._began = self._step_s = 0.0

    def observe(self, step: int | None, now: float) -> None:
        if step is not None and step != self._step:
            self._step_s = 0.0 if self._step is None else now - self._began
            self._step, self._began = step, now

    def is_ending(self, now: float) -> bool:
        """Whether the next step is near enough to wait for, to have all of its time for a copy."""
        left_s = self._step_s - (now - self._began)
        return -self._step_s < left_s < 0.75 * min(self._step_s, NEXT_STEP_WAIT_S)
