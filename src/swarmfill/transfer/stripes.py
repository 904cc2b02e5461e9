"""The sizes of stripes, on which donors and joiners must agree."""

from __future__ import annotations

from collections.abc import Collection

from swarmfill.transfer.blocks import BLOCK_BYTES, block_count
from swarmfill.transfer.wire import Offered


def slot_bytes(state_bytes: int, places: int, usual_bytes: int, most_bytes: int) -> int:
    """What one of so many donors makes ready: its share, or its usual slot if that is larger."""
    share = -(-block_count(state_bytes) // max(places, 1)) * BLOCK_BYTES
    return min(max(share, usual_bytes), most_bytes)


def donors_wanted(offers: Collection[Offered]) -> int:
    """With so many, none needs more than its usual slot."""
    return max(-(-each.state_bytes // max(each.usual_bytes, 1)) for each in offers)


def cover(offers: Collection[Offered]) -> bool:
    """Whether their slots, evenly spaced, hold every block."""
    sizes = [slot_bytes(o.state_bytes, o.places, o.usual_bytes, o.most_bytes) for o in offers]
    state_bytes = max(each.state_bytes for each in offers)
    return max(sizes) >= state_bytes or min(sizes) * len(sizes) >= state_bytes
