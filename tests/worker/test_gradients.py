import math

import numpy as np
import pytest

from swarmfill.group.events import Flaw
from swarmfill.updates.gradients import contribution


@pytest.mark.parametrize(("values", "peak"), [([1, -3, 2], 3), ([0.5, 0], 0.5), ([], 0)])
def test_a_means_peak_is_measured_before_its_weight(values, peak):
    assert contribution(np.float32(values), 8, 0, "mean", peak=99).peak == peak


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf, -1e34])
def test_values_that_cannot_be_summed_are_left_out(value):
    assert contribution(np.float32([1, value, -1]), 16, 0, "mean").flaw == Flaw.NONFINITE


def test_a_gathers_peak_is_the_callers():
    assert contribution(b"abc", 1, 0, "gather", peak=2.5).peak == 2.5


@pytest.mark.parametrize("peak", [-1, math.nan, math.inf])
def test_an_impossible_peak_is_refused(peak):
    with pytest.raises(ValueError, match="peak"):
        contribution(b"abc", 1, 0, "gather", peak=peak)


@pytest.mark.parametrize("reduction", ["mean", "gather"])
@pytest.mark.parametrize("count", [4, 2 << 20])
def test_a_contribution_keeps_its_values_when_the_program_reuses_the_array(reduction, count):
    """A commit that has paused may send it again."""
    given = contribution(values := np.ones(count, np.float32), 1.0, 0, reduction)
    values[:] = 2
    assert (np.frombuffer(given.payload, np.float32) == 1).all()
