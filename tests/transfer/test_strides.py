"""A server's steps need not follow one another."""

import pytest

from swarmfill.transfer import wire
from swarmfill.transfer.fetch.steps import Position
from swarmfill.transfer.serve.server import _Cadence


@pytest.mark.parametrize(
    ("steps", "chosen"),
    [((1, 2, 3), 5), ((5, 10, 15), 25), ((1, 2, 3, 5, 6), 8), ((3, 4, 9, 11, 18), 18)],
)
def test_a_pull_names_a_step_that_will_be_published(steps, chosen):
    cadence = _Cadence()
    for now, step in enumerate(steps):
        cadence.observe(step, now)
    position = Position.of(
        wire.Reached(1, steps[-1], 0.0, 1.0, 1, stride=cadence.stride), 0, 0, None
    )
    assert position.first_safe(0, margin_s=2.5) == chosen
    assert position.wait_s(0, chosen) == 2 * (chosen > steps[-1])
