"""Finds a bit that has flipped while gradients were summed in stripes, which no audit can see.

Each gradient and each partial sum is marked with a hash where it is made, and again where it is
used. The leader uses the total. A member's checksum is the marks of what it made, less those of
what it used. Unless something has changed on the way, the checksums add up to nothing.

Each addition is done twice, so that the result which is marked is not the one which is used.
"""

from __future__ import annotations

from collections.abc import Iterable


def total(marks: Iterable[int]) -> int:
    """Cut to the bits that a message's count holds."""
    return sum(marks) % (1 << 62)
