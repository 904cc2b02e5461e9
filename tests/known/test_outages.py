"""Open bugs in telling an outage from bad samples."""

import pytest

from swarmfill import Sampler
from tests.torch.data.storage import Forgiving, Storage, train, without_nones


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/first-failures-of-an-outage.md"
)
def test_an_outage_of_one_small_file_costs_no_sample_at_all(monkeypatch):
    storage = Storage(monkeypatch)
    sampler = Sampler(len(storage), 8, shuffle=False)
    sampler.state["next"] = 80_000
    storage.go_away(lambda index: 80_040 <= index < 80_440)
    train(sampler, storage, 200)
    assert sampler.skipped == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/newcomer-drops-nones-in-an-outage.md"
)
def test_a_joiner_waits_out_a_small_outage_that_collate_fn_hides(monkeypatch):
    storage, sampler = Forgiving(monkeypatch), Sampler(200_000, 32)
    train(sampler, storage, 100, collate_fn=without_nones)
    storage.go_away(lambda index: index % 16 == 0)
    train(sampler, storage, 30, collate_fn=without_nones)
    assert storage.waited_s
