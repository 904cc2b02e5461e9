"""Failures that outlasted a wait count as usual only for as long as they are there."""

import pytest

from swarmfill import Sampler
from swarmfill.data.outages import Usual
from tests.torch.data.storage import Forgiving, Storage, skipped_in_the_end, train, without_nones


@pytest.mark.parametrize("kind", [Storage, Forgiving])
def test_nor_does_it_cost_another_in_a_long_run(monkeypatch, kind):
    storage, sampler = kind(monkeypatch), Sampler(kind.length, 4)
    storage.ruined, storage.read_s = range(0, len(storage), 3), 1.0
    reader = train(sampler, storage, 60, collate_fn=without_nones)
    waited_s = storage.waited_s
    train(sampler, storage, 1000, reader)
    assert storage.waited_s == waited_s and sampler.usual_reads["data"].lasting_share


def test_one_lucky_check_does_not_take_a_small_share_for_mended(monkeypatch):
    storage, sampler = Storage(monkeypatch), Sampler(Storage.length, 4, shuffle=False)
    storage.ruined, storage.read_s = range(100_000, 100_400), 20.0
    sampler.usual_reads = {"data": Usual(2, 1000, 0.002)}
    reader = train(sampler, storage, 50)
    assert sampler.usual_reads["data"].lasting_share
    storage.ruined = ()
    train(sampler, storage, 50, reader)
    assert not sampler.usual_reads["data"].lasting_share


@pytest.mark.parametrize("restarts", [False, True])
def test_once_that_data_is_mended_an_outage_is_waited_out_again(monkeypatch, restarts):
    storage = Storage(monkeypatch)
    sampler, storage.ruined = Sampler(len(storage), 4), range(0, len(storage), 3)
    reader = train(sampler, storage, 60)
    storage.ruined, storage.now_s = (), storage.now_s + 100
    reader = train(sampler, storage, 300, None if restarts else reader)
    failures, waited_s = sampler.failures()[0], storage.waited_s
    storage.go_away(lambda index: index % 3 == 1)
    train(sampler, storage, 300, reader)
    assert storage.waited_s > waited_s and skipped_in_the_end(sampler, reader) <= failures
