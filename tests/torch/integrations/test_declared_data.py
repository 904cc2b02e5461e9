"""What a `Group` is told of its data reaches the sampler and the loader."""

import pytest
import torch

from tests.torch.integrations.programs import Loop
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


def stacked(samples):
    return torch.stack([each for each in samples if each is not None])


@pytest.mark.parametrize(("filters", "skipped"), [(True, 0), (False, 1)])
def test_a_none_counts_as_skipped_unless_the_group_filters(group, filters, skipped):
    data = [torch.ones(2)] * 20 + [None] + [torch.ones(2)] * 19
    Loop(own := group(filters=filters), data, {"collate_fn": stacked}).run(epochs=1)
    assert own.replica.sampler.done and own.replica.sampler.skipped == skipped


def test_the_groups_fingerprint_is_its_samplers(group):
    Loop(own := group(fingerprint="v2")).run(epochs=1)
    assert own.replica.sampler.state["fingerprint"] == "v2"
