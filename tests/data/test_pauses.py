"""A trainer that pauses keeps its batches, unless an idle worker could take them."""

import pytest

from swarmfill import Sampler, Source
from swarmfill.data.lending import Lender
from tests.outer.lockstep import Lockstep


@pytest.mark.parametrize(("other", "keeps"), [("lima/b", True), ("oslo/b", False)])
def test_under_streaming(other, keeps):
    sampler = Sampler({"web": Source(4), "own": Source(60, labs=["oslo"])})
    group, lender = Lockstep(sampler, ["oslo/a", other]), Lender(sampler)
    for _ in range(10):
        group.sync()
    number = lender.lease("oslo/a").number
    for _ in range(80):
        group.sync(paused=["oslo/a"])
    assert (lender.lease("oslo/a").number == number) == keeps
    assert lender.is_needed("oslo/a", [other]) == keeps
