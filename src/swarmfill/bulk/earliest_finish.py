"""The earliest-finish rule: a shard goes to the least `delay + cost x (queue + 1)`."""

from __future__ import annotations

import heapq
import math
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeVar

Key = TypeVar("Key")


class ArrivalLine(NamedTuple):
    """A donor's nth shard arrives at `delay_s + n * cost_s`."""

    delay_s: float
    cost_s: float
    room: float = math.inf


def deal(count: int, lines: Mapping[Key, ArrivalLine]) -> tuple[Counter[Key], float]:
    """How many shards each gets, and when the last arrives. With too little room, never."""
    shares, keys, end_s = Counter[Key](), [key for key in lines if lines[key].room > 0], 0.0
    if sum(lines[key].room for key in keys) < count:
        return shares, math.inf
    turns = sorted((lines[key].delay_s + lines[key].cost_s, at) for at, key in enumerate(keys))
    for _ in range(count):
        end_s, at = heapq.heappop(turns)
        shares[key := keys[at]] += 1
        if shares[key] < lines[key].room:
            heapq.heappush(turns, (end_s + lines[key].cost_s, at))
    return shares, end_s


def level_s(amount: float, lines: Iterable[ArrivalLine]) -> float:
    """When all would end if shards could be split at will, and room were no limit."""
    level = speed = weighted = 0.0
    for delay_s, cost_s, _ in sorted(lines):
        if speed and delay_s >= level:
            break
        speed, weighted = speed + 1 / cost_s, weighted + delay_s / cost_s
        level = (amount + weighted) / speed
    return level
