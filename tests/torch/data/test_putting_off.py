"""Under leases, a worker passes over a file that cannot be read, and trains on the rest."""

import math

import pytest

from swarmfill import Sampler, Source
from swarmfill.data import aside
from swarmfill.data.lending import Borrower, Lender
from swarmfill.torch.data import loader
from tests.data.updates import step_of
from tests.torch.data.storage import Forgiving, Storage, without_nones

FILE = range(800, 1600)


def one_epoch(storage, step_s, sampler=None, dataset=None):
    """Gives the sampler, the samples that were used, and how long it waited before the end."""
    storage.length, used, waited_s = 4000, [], 0.0
    sampler = sampler or Sampler(len(storage), 8, shuffle=False)
    lender, borrower = Lender(sampler), Borrower(sampler)
    reader = loader.Loader(sampler, dataset or storage, {"collate_fn": without_nones})
    for step in range(1, 10_000):
        lender.settle(update := step_of(step, "a"), {"a": borrower.report()})
        lender.lend(update, "a", 4, 6)
        borrower.take(lender.lease("a"))
        if sampler.done:
            return sampler, used, waited_s
        if borrower.in_hand:
            if isinstance(batch := reader.load(0, 1, borrower.reached), loader.Unreadable):
                borrower.put_back(True, batch.samples)
            else:
                used, storage.now_s = used + batch, storage.now_s + step_s
        borrower.step()
        waited_s = storage.waited_s if sampler.state["next"] < len(storage) else waited_s
    raise AssertionError("it never ends")


@pytest.mark.parametrize("kind", [Storage, Forgiving])
def test_a_ruined_file_that_is_read_in_order_stops_no_training(monkeypatch, kind):
    (storage := kind(monkeypatch)).ruined = FILE
    sampler, used, _ = one_epoch(storage, step_s=1.0)
    assert sorted([*used, *FILE]) == list(range(4000))
    assert sampler.skipped == len(FILE) and not storage.waited_s


def test_if_its_epoch_ends_within_five_minutes_the_rest_of_those_is_waited_there(monkeypatch):
    (storage := Storage(monkeypatch)).ruined = FILE
    sampler, _, waited_s = one_epoch(storage, step_s=0.1)
    assert sampler.skipped == len(FILE) and not waited_s
    assert loader.OUTAGE_S <= storage.now_s < 1.2 * loader.OUTAGE_S


@pytest.mark.parametrize("most", [aside.MOST, 20])
@pytest.mark.parametrize("step_s", [0.001, 1.0])
def test_a_file_that_is_away_for_four_minutes_costs_no_sample(monkeypatch, most, step_s):
    class Away(Storage):
        def __getitem__(self, index):
            self.ruined = FILE if self.now_s < 100 * step_s + 240 else ()
            return super().__getitem__(index)

    monkeypatch.setattr(aside, "MOST", most)
    sampler, used, _ = one_epoch(Away(monkeypatch), step_s)
    assert sorted(used) == list(range(4000)) and not sampler.skipped


@pytest.mark.parametrize("shuffle", [False, True])
@pytest.mark.parametrize("kind", [Storage, Forgiving])
def test_a_second_outage_of_the_same_file_has_five_minutes_of_its_own(monkeypatch, kind, shuffle):
    class Away(kind):
        ends_at_s = math.inf

        def __getitem__(self, index):
            if sampler.state["next"] == len(self):
                self.ends_at_s = min(self.ends_at_s, self.now_s + 30)
            is_away = 110 < self.now_s < 125 or self.now_s < self.ends_at_s < math.inf
            self.ruined = FILE if is_away else ()
            return super().__getitem__(index)

    sampler = Sampler(4000, 8, shuffle=shuffle)
    _, used, _ = one_epoch(storage := Away(monkeypatch), 1.0, sampler)
    assert sorted(used) == list(range(4000)) and not sampler.skipped and storage.waited_s


@pytest.mark.parametrize("gap_s", [3, 20])
def test_so_has_one_that_follows_the_first_within_a_minute(monkeypatch, gap_s):
    class Away(Storage):
        def __getitem__(self, index):
            is_away = 90 < self.now_s < 360 or 360 + gap_s < self.now_s < 600
            self.ruined = FILE if is_away else ()
            return super().__getitem__(index)

    sampler, used, _ = one_epoch(Away(monkeypatch), 1.0)
    assert sorted(used) == list(range(4000)) and not sampler.skipped


@pytest.mark.parametrize("corrupt", ["web", "wiki"])
def test_no_bad_sample_is_waited_for_once_its_batchs_outage_has_ended(monkeypatch, corrupt):
    class Part:
        def __init__(self, name, length):
            self.name, self.length = name, length

        def __len__(self):
            return self.length

        def __getitem__(self, index):
            is_away = self.name == "wiki" and index < 300 and 10 < storage.now_s < 18
            if is_away or (self.name == corrupt and index % 50 == 7):
                raise OSError("it cannot be read")
            return index

    class Watched(Storage):
        def _sleep(self, seconds):
            assert self.now_s < 18, "it waits although the storage is back"
            super()._sleep(seconds)

    storage, parts = Watched(monkeypatch), {"web": Part("web", 3000), "wiki": Part("wiki", 1000)}
    sampler = Sampler({name: Source(len(each)) for name, each in parts.items()}, 16)
    one_epoch(storage, 0.1, sampler, parts)
    assert sampler.skipped == len(parts[corrupt]) // 50
