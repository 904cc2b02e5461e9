"""An outage of some of the storage costs no sound sample, and bad data costs no needless wait."""

import random

import pytest

from swarmfill import Sampler
from swarmfill.torch.data import loader
from tests.torch.data.storage import Forgiving, Storage, train, without_nones


@pytest.fixture
def storage(monkeypatch):
    return Storage(monkeypatch)


@pytest.mark.parametrize("before", [0, 100], ids=["a founder", "a joiner"])
def test_a_worker_that_starts_in_an_outage_waits(storage, before):
    sampler = Sampler(len(storage), 32)
    train(sampler, storage, before)
    storage.go_away(lambda index: index % 2)
    train(sampler, storage, 30)
    assert sampler.skipped == 0 and sampler.first_open() > 32 * (before + 20)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    ("servers", "batch_size", "read_s"), [(32, 32, 0.0), (5, 2, 0.05)], ids=["small", "slow"]
)
def test_an_outage_of_one_server_costs_no_sample(storage, seed, servers, batch_size, read_s):
    sampler, storage.read_s = Sampler(len(storage), batch_size, seed=seed), read_s
    reader = train(sampler, storage, 100)
    storage.go_away(lambda index: index % servers == seed % servers)
    train(sampler, storage, 50, reader)
    assert sampler.skipped == 0 and storage.waited_s


def test_an_outage_of_one_small_file_that_is_read_in_order_is_waited_out(storage):
    sampler = Sampler(len(storage), 8, shuffle=False)
    sampler.state["next"] = 80_000
    storage.go_away(lambda index: 80_040 <= index < 80_440)
    train(sampler, storage, 200)
    assert sampler.skipped <= 3 * 8 and storage.waited_s


@pytest.mark.parametrize("share", [0.002, 0.02, 0.05])
def test_a_steady_share_of_bad_samples_costs_no_wait_not_even_a_joiners(storage, share):
    sampler, dice = Sampler(len(storage), 16), random.Random(0)
    storage.ruined = {*dice.sample(range(len(storage)), int(share * len(storage)))}
    for _ in range(2):
        train(sampler, storage, 100)
    assert sampler.skipped and not storage.waited_s


def test_a_large_share_of_bad_samples_costs_one_wait(storage):
    sampler, storage.ruined = Sampler(len(storage), 4), range(0, len(storage), 3)
    train(sampler, storage, 60)
    assert sampler.skipped and loader.OUTAGE_S <= storage.waited_s < 1.1 * loader.OUTAGE_S


@pytest.mark.parametrize("before", [0, 100])
def test_a_collate_fn_that_drops_nones_hides_no_partial_outage(monkeypatch, caplog, before):
    storage, sampler = Forgiving(monkeypatch), Sampler(200_000, 32)
    reader = train(sampler, storage, before, collate_fn=without_nones)
    storage.go_away(lambda index: index % 2)
    train(sampler, storage, 30, reader)
    assert storage.waited_s >= 20 and "gave None for samples" not in caplog.text


def test_a_steady_share_of_nones_is_logged_and_costs_no_step_and_no_wait(monkeypatch, caplog):
    storage, sampler = Forgiving(monkeypatch), Sampler(200_000, 32)
    storage.ruined = range(0, len(storage), 25)
    for _ in range(2):
        train(sampler, storage, 100, collate_fn=without_nones)
    assert (sampler.first_open(), storage.waited_s) == (200 * 32, 0)
    assert "gave None for samples" in caplog.text


def test_a_bad_sample_does_not_prolong_an_outage_or_hide_the_next(storage):
    sampler = Sampler(len(storage), 32)
    reader = train(sampler, storage, 100)
    storage.ruined = sampler.batch(0, 1)[:1]
    for _ in range(2):
        storage.go_away(lambda index: index % 2)
        train(sampler, storage, 30, reader)
    assert sampler.skipped == 1 and storage.waited_s < 2 * 30
