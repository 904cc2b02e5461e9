"""Finds a bit that has flipped while gradients were summed, which no audit can see.

Each member has an entry for what it puts into a sum and takes out of it, and the leader takes out
the total. Unless something has changed on the way, the entries add up to nothing.

Float32 values are added up with random signs, which is linear up to rounding. Quantized rows are
rounded too coarsely for that. Each stripe of them is hashed where it is made and where used.
"""

from __future__ import annotations

import math
from collections.abc import Collection

import xxhash

from swarmfill import _native
from swarmfill.group.events import Contribute
from swarmfill.group.log.records import Payload

Entry = tuple[float, float]
"""An amount, and the Euclidean norm of the values whose rounding may change it."""
_ROUNDING = 8 * 2.0**-24
"""Of the norm, for each rounding. By Hoeffding's bound, under 3e-14 of all signs give more."""
_UNDERFLOW = 1e-30


def digest(payload: Payload) -> bytes:
    hasher = xxhash.xxh3_64()
    hasher.update(payload)  # Unlike the one-shot call, it lets other threads run.
    return hasher.digest()


def vouched(entry: Entry, given: Contribute) -> Entry:
    """The entry that was just made of a gradient. If that had changed, one that nothing cancels."""
    return (math.inf, 0.0) if given.digest and digest(given.payload) != given.digest else entry


def of_values(values: Payload, weight: float = 1.0, start_bytes: int = 0) -> Entry:
    """`start_bytes` is where the values lie in their gradient."""
    amount, squares = _native.project(values, start_bytes // 4)
    return weight * amount, weight * math.sqrt(squares)


def of_rows(rows: Payload, stripe: int) -> int:
    """It is so short that a float adds up millions exactly."""
    hasher = xxhash.xxh3_64(seed=stripe)
    hasher.update(rows)  # Unlike the one-shot call, it lets the event loop run.
    return hasher.intdigest() >> 33


def balance(entries: Collection[Entry]) -> bool:
    roundings = len(entries) + 2  # Each addition, the weight, and the product with it.
    slack = _ROUNDING * roundings * sum(norm for _, norm in entries) + _UNDERFLOW
    return abs(sum(amount for amount, _ in entries)) <= slack
