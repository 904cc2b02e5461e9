"""The outer momentum of a program that names none.

The measurements are in journal/bugs/default-outer-settings-lose.md.
"""

from __future__ import annotations

LEAST, MOST = 0.5, 0.9


def for_group(size: int) -> float:
    """Returns the momentum for a group of this size: 0.5 up to four workers, 0.9 from twenty.

    The mean of many offers is shorter than each, and needs the longer stride that momentum gives. A
    small group's mean is not, and would overshoot.
    """
    return min(max(1 - 2 / max(size, 1), LEAST), MOST)
