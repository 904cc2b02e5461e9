"""An offer's weight in the group's mean, under either DiLoCo."""

from __future__ import annotations


def weight_of_offer(total: float, steps: int, inner_steps: int, dealt: bool) -> float:
    """`total` is the sum of its steps' weights, and `dealt` says that there is a sampler.

    An offer grows with its steps already, so by that sum a slow worker's samples would count for
    less than a fast one's. With a sampler, each counts the same. Without one, work that has missed
    a sync weighs no more than a round's, since it is also older.
    """
    to_a_round = inner_steps / steps
    return total * (to_a_round if dealt else min(to_a_round, 1))
