"""Checks what an Accelerate loop passes to `scheduler.step`, since the group does not use it."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

from swarmfill.errors import ConfigError


class SchedulerCount:
    """The argument must only count the steps. It may jump where this worker has missed some."""

    def __init__(self) -> None:
        self._last: tuple[int, int, float] | None = None
        """Of the last call: the group's step and `loads`, and the count."""
        self._starts: list[tuple[int, float, float]] = []
        """For a founder's first call: steps, each with the least and the most count at it."""

    def found(self, step: int, saved: Sequence[Any] | None, others: Sequence[int]) -> None:
        """The count goes on from the `saved` one, or from one that the loop could work out.

        Older checkpoints have none, and their count may lack any number of skipped batches.
        """
        self._starts = [(step, each, each) for each in (step, *others)]
        self._starts.append((saved[0], saved[1], saved[1]) if saved else (step, 0, step))
        self._last = (saved[0], 0, saved[1]) if saved else None

    def save(self, loads: int) -> tuple[int, float] | None:
        """None if the program may have been given another worker's count since its last call."""
        return (self._last[0], self._last[2]) if self._last and self._last[1] == loads else None

    def note(self, count: Any, step: int, loads: int) -> None:
        starts, last = self._starts, self._last
        if count is None:
            count = last[2] + 1 if last and last[1] == loads else step
        elif starts and not loads:
            if not any(
                least + (step > at) <= count <= most + step - at for at, least, most in starts
            ):
                raise _refusal(count, step)
        elif last and last[:2] == (step - 1, loads) and count not in (step, last[2] + 1):
            raise _refusal(count, step)
        self._starts, self._last = [], (step, loads, float(count))


def _refusal(count: Any, step: int) -> ConfigError:
    return ConfigError(
        f"The group moves a scheduler by one in each step, and cannot follow "
        f"scheduler.step({count!r}) at step {step}. save_state() still works. Make the "
        "schedule one of steps, and call step() with no argument."
    )
