"""The outer momentum of a program that names none.

The measurements are in journal/bugs/default-outer-settings-lose.md.
"""

from __future__ import annotations

LEAST, MOST = 0.5, 0.9


def for_group(size: int) -> float:
    """The mean of many offers is shorter than each, and needs the stride that momentum gives.

    A small group's is not, and would overshoot. It is 0.5 up to four workers, and 0.9 from twenty.
    """
    return min(max(1 - 2 / max(size, 1), LEAST), MOST)
