"""Under leases, a worker passes over a file that cannot be read, and trains on the rest."""

import pytest

from swarmfill import Sampler
from swarmfill.data import aside
from swarmfill.data.lending import Borrower, Lender
from swarmfill.torch.data import loader
from tests.data.updates import step_of
from tests.torch.data.storage import Forgiving, Storage, without_nones

FILE = range(800, 1600)


def one_epoch(storage, step_s):
    """Gives the sampler, the samples that were used, and how long it waited before the end."""
    storage.length, used, waited_s = 4000, [], 0.0
    sampler = Sampler(len(storage), 8, shuffle=False)
    lender, borrower = Lender(sampler), Borrower(sampler)
    reader = loader.Loader(sampler, storage, {"collate_fn": without_nones})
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
