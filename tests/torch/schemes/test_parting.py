"""What a worker without a sampler does to the group's weights when it leaves."""

import pytest

from tests.torch.schemes.parting import leavers_row


@pytest.mark.parametrize("scheme", ["diloco", "streaming"])
def test_weights_that_it_has_loaded_since_its_last_commit_stay_out(configs, scheme):
    """Helpers for moving averages write through `data`, which no version counter shows."""
    assert leavers_row(configs, scheme, lambda model: model.weight.data.fill_(-2.0)).min() > -0.01
