"""The sizes of stripes, on which donors and joiners must agree."""

from __future__ import annotations

import itertools
from collections.abc import Collection

from swarmfill.transfer.blocks import BLOCK_BYTES, block_count
from swarmfill.transfer.wire import Offered

Offers = Collection[Offered]


def slot_bytes(state_bytes: int, places: int, usual_bytes: int, most_bytes: int) -> int:
    """What one of so many donors makes ready: its share, or its usual slot if that is larger."""
    share = -(-block_count(state_bytes) // max(places, 1)) * BLOCK_BYTES
    return min(max(share, usual_bytes), most_bytes)


def cover(offers: Offers, places: int) -> bool:
    return sum(_slots(offers, places)) >= _state_bytes(offers)


def most_places(offers: Offers) -> int:
    """Fewer than the donors if some must make up for others' budgets, and 0 if they cannot."""
    return next((count for count in range(len(offers), 0, -1) if cover(offers, count)), 0)


def donors_needed(offers: Offers, places: int = 1) -> int:
    """How many donors like these it takes, each with the slot that it makes for so many places."""
    return -(-_state_bytes(offers) * len(offers) // max(sum(_slots(offers, places)), 1))


def starts(offers: Offers, places: int) -> tuple[int, ...]:
    """Each donor's first block. Every stripe overlaps the next by the same share of its size."""
    *edges, total = itertools.accumulate(_slots(offers, places), initial=0)
    return tuple(block_count(_state_bytes(offers)) * edge // max(total, 1) for edge in edges)


def shortage(offers: Offers) -> str:
    state_bytes = _state_bytes(offers)
    whose = "the one donor" if len(offers) == 1 else f"the {len(offers)} donors"
    return (
        f"a pull at one step needs room for all {state_bytes:,} bytes, and {whose} can spare "
        f"{sum(_slots(offers, 1)):,}. It takes {donors_needed(offers)} such donors, or a "
        f"`snapshot_budget_bytes` of {-(-state_bytes // len(offers)):,} on each that there is. "
        "A worker that can roll the state in by `parts` needs neither"
    )


def _state_bytes(offers: Offers) -> int:
    return max(each.state_bytes for each in offers)


def _slots(offers: Offers, places: int) -> list[int]:
    return [slot_bytes(o.state_bytes, places, o.usual_bytes, o.most_bytes) for o in offers]
