"""Where an outage gives the very reads that bad samples do, for as long as a verdict can wait."""

import pytest

from swarmfill import Sampler
from swarmfill.torch.data import loader
from tests.torch.data.storage import Forgiving, Storage, skipped_in_the_end, train, without_nones


def known(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{entry}")


@known("outage-at-an-epochs-end.md")
def test_a_small_outage_at_the_very_end_of_an_epoch_costs_no_sample(monkeypatch):
    storage, sampler = Storage(monkeypatch), Sampler(200_000, 8, shuffle=False)
    reader = train(sampler, storage, 100)
    storage.go_away(lambda index: index == 199_999)
    assert skipped_in_the_end(sampler, reader) == 0


@known("nones-pass-for-a-filter.md")
def test_a_founder_waits_out_a_small_outage_that_collate_fn_hides(monkeypatch, caplog):
    storage, sampler = Forgiving(monkeypatch), Sampler(200_000, 32)
    storage.go_away(lambda index: index % 16 == 0)
    train(sampler, storage, 30, collate_fn=without_nones)
    assert "gave None for samples" not in caplog.text


@known("corrupt-file-stops-the-run-five-minutes.md")
def test_training_goes_on_beside_a_large_corrupt_file_that_is_read_in_order(monkeypatch):
    storage, sampler = Storage(monkeypatch), Sampler(200_000, 8, shuffle=False)
    storage.ruined = range(800, 20_800)
    train(sampler, storage, 110)
    assert storage.waited_s < loader.OUTAGE_S


@pytest.mark.xfail(strict=True, raises=OSError, reason="journal/bugs/corrupt-share-ends-workers.md")
def test_a_corrupt_file_that_is_in_most_batches_ends_no_worker(monkeypatch):
    storage, sampler = Storage(monkeypatch), Sampler(200_000, 64)
    reader = train(sampler, storage, 200)
    storage.ruined = range(8_000)
    train(sampler, storage, 5, reader)
