"""States and donors for the planner's modelled pulls."""

import random

import pytest

from tests.transfer.links import Donor

STATE_BYTES = 100_000_000
hosts = pytest.mark.parametrize("tuned", [False, True])


def draw(seed, tuned, gbps=0.32, count=None, **more):
    """Donors that together have such a rate."""
    dice = random.Random(seed)
    rates = [dice.uniform(0.04, 1) for _ in range(count or dice.randint(3, 10))]
    return [
        Donor(gbps * rate / sum(rates), dice.uniform(2, 80), tuned=tuned, **more) for rate in rates
    ]
