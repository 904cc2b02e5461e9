"""Overflows, unreadable samples and dying loaders, under real workers and real `DataLoader`s."""

import collections
import contextlib
import itertools
import math
import random
import re
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
import torch
from torch.utils.data import Subset, get_worker_info

from swarmfill import Commit, Sampler, restore
from swarmfill.group.events import IN_ORDER
from swarmfill.torch import DiLoCo, Replica
from swarmfill.torch.data import loader
from swarmfill.torch.data.loader import Loader, Unreadable
from swarmfill.torch.member import Worker
from tests.data.updates import update
from tests.torch.data.samples import LENGTH, Samples
from tests.torch.support import together

pytestmark = pytest.mark.usefixtures("unhurried")
schemes = pytest.mark.parametrize("inner_steps", [None, 3], ids=["replica", "diloco"])


def job(inner_steps, scaler=None):
    """A sample's gradient touches only its own weight."""
    model = torch.nn.ParameterList([torch.zeros(LENGTH)])
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    options = {"scaler": scaler, "sampler": Sampler(LENGTH, 4, inner_steps=inner_steps or 1)}
    if not inner_steps:
        return model, Replica(model, optimizer, **options), scaler
    return model, DiLoCo(model, optimizer, inner_steps=inner_steps, **options), scaler


def run(configs, members, dataset, factor=lambda batch: 1):
    """Gives the samples that moved no weight, after seeing that none was used twice."""

    def loop(index, worker):
        model, _, scaler = members[index]
        used = []
        for batch in worker.batches(dataset):
            loss = model[0][batch].sum() * factor(batch)
            (scaler.scale(loss) if scaler else loss).backward()
            used += batch.tolist() if worker.commit(weight=len(batch)).used else []
        return used

    counts = collections.Counter(itertools.chain(*together(configs, [m[1] for m in members], loop)))
    missed = (members[0][0][0] == 0).nonzero().flatten().tolist()
    assert set(counts.values()) == {1} and counts.keys() == set(range(LENGTH)) - set(missed)
    assert {each[1].sampler.skipped + each[1].sampler.owed for each in members} == {len(missed)}
    return missed


@schemes
@pytest.mark.parametrize("size", [1, 3])
def test_overflows_of_the_first_scale_cost_no_sample(configs, inner_steps, size):
    members = [job(inner_steps, torch.amp.GradScaler("cpu")) for _ in range(size)]
    for model, _, _ in members:  # As fp16 would, at any scale over 64.
        model[0].register_hook(lambda gradient: (gradient * 1000).half().float() / 1000)
    assert run(configs, members, range(LENGTH)) == []
    assert min(scaler.get_scale() for _, _, scaler in members) == 64


@schemes
def test_an_unreadable_sample_costs_no_worker_and_no_other_sample(configs, inner_steps, caplog):
    members = [job(inner_steps) for _ in range(3)]
    assert run(configs, members, Samples(bad=[7])) == [7]
    assert {(each[1].sampler.skipped, each[1].sampler.owed) for each in members} == {(1, 0)}
    assert "sample 7 cannot be decoded" in caplog.text


@schemes
def test_a_sample_that_is_never_finite_is_skipped_alone_or_owed(configs, inner_steps):
    members = [job(inner_steps) for _ in range(2)]
    missed = run(configs, members, range(LENGTH), lambda batch: math.nan if 7 in batch else 1)
    assert 7 in missed and len(missed) <= 2 and members[0][1].sampler.skipped == (missed == [7])


def test_the_scale_comes_back_once_a_bad_batch_is_given_up(configs):
    members = [job(None, torch.amp.GradScaler("cpu")) for _ in range(2)]
    assert 7 in run(configs, members, range(LENGTH), lambda batch: math.nan if 7 in batch else 1)
    assert members[0][2].get_scale() >= 4096


@schemes
def test_the_batches_of_a_skipped_step_are_handed_out_again(inner_steps):
    _, training, _ = job(inner_steps)
    batch = training.sampler.batch(0, 1)
    overflown = np.full_like(training._vector.whole(), np.inf)
    skipped = update(1, [0])
    vars(skipped).update(step=1, payload=overflown.tobytes())
    training.apply(skipped)
    assert training.sampler.batch(0, 1) == batch


def test_a_batch_that_a_poll_has_made_anothers_is_not_committed():
    model, training, _ = job(None)

    class Core(SimpleNamespace):
        def commit(self, gradient, weight=1.0, note=b"", peak=0.0):
            self.sent = gradient[:LENGTH].any(), note
            return Commit(0, True, (), False)

        __enter__ = __exit__ = poll = bid_farewell = lambda *_: None

    core = Core(step=0, ranked=True, rank=2, size=3, statistics=lambda: SimpleNamespace(reloads=0))
    core.controls = mock.MagicMock(is_rescue_due=False, must_drain=False, mismatches=0)
    with Worker(training, core) as worker:
        model[0][next(worker.batches(range(LENGTH)))].sum().backward()
        core.rank, core.size = 0, 1
        assert worker.commit().used is False
    assert not model[0].any()
    assert core.sent == (False, Sampler.put_back())


def test_a_checkpoint_whose_sampler_counted_shares_finishes_its_pass(configs):
    """It was saved in mid-epoch, with one batch returned."""
    model, replica, _ = job(None)
    step = restore(
        replica.state, Path(__file__).parents[2] / "stored/torch/sampler-of-shares.safetensors"
    )
    assert model[0].sum() == -20
    with replica.found(configs[0], step=step) as worker:
        for batch in worker.batches(range(LENGTH)):
            model[0][batch].sum().backward()
            worker.commit()
    assert model[0].tolist() == [-1] * LENGTH


def loaded(dataset, steps, sampler=None, **options):
    sampler = sampler or Sampler(LENGTH, 4, shuffle=False)
    batches = Loader(sampler, dataset, options)
    for _ in range(steps):
        yield batches.load(0, 1, 0)
        sampler.advance(update(1, [0]))


@pytest.mark.parametrize("num_workers", [0, 2])
def test_only_the_bad_samples_of_a_batch_are_named(num_workers):
    first, second, third = loaded(Samples(bad=[1, 3, 8]), 3, num_workers=num_workers)
    assert (first, second.tolist(), third) == (Unreadable([1, 3]), [4, 5, 6, 7], Unreadable([8]))


def test_a_loader_that_dies_on_a_later_batch_neither_ends_the_worker_nor_blames_this_one():
    found = []
    for batch in loaded(Samples(fatal=[9]), 4, num_workers=2):
        time.sleep(0.2)  # The trainer's own work, in which the signal arrives.
        found.append(batch if isinstance(batch, Unreadable) else int(batch[0]))
    assert found == [0, 4, Unreadable([9]), 12]


def test_a_data_set_that_was_never_readable_raises_its_own_error():
    with pytest.raises(OSError, match="cannot be decoded"):
        next(loaded(Samples(bad=range(LENGTH)), 1))


def test_an_outage_is_waited_out_and_blames_no_sample(monkeypatch):
    dataset = Samples()
    batches = loaded(dataset, 3)
    next(batches)
    dataset.bad = range(LENGTH)
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: setattr(dataset, "bad", ()))
    monkeypatch.setattr(loader, "time", clock)
    assert next(batches).tolist() == [4, 5, 6, 7]
    dataset.bad = range(LENGTH)
    monkeypatch.setattr(loader, "OUTAGE_S", 0)
    with pytest.raises(OSError, match="cannot be decoded"):
        next(batches)


class Augmented(Samples):
    def set_epoch(self, epoch):
        self.epoch = epoch

    def __getitem__(self, index):
        return torch.tensor([self.epoch, random.random(), np.random.rand(), torch.rand(())])


def opens_its_data_set(_):
    assert isinstance(get_worker_info().dataset, Subset)


def test_each_batch_is_loaded_with_its_epoch_and_its_own_random_numbers():
    def draws(**options):
        dataset, sampler = Subset(Augmented(), range(8)), Sampler(8, 4, epochs=3, shuffle=False)
        return torch.cat(list(loaded(dataset, 6, sampler, **options)))

    before = random.getstate()
    here = draws()
    assert random.getstate() == before
    assert here[:, 0].tolist() == [0] * 8 + [1] * 8 + [2] * 8
    assert len(here[:, 1:].unique()) == 3 * 24
    assert torch.equal(draws(num_workers=2, worker_init_fn=opens_its_data_set), here)


def in_pairs(samples):
    return torch.tensor(samples).view(-1, 2).flatten()


def test_a_collate_fn_that_needs_pairs_does_not_make_one_bad_sample_an_outage(monkeypatch):
    class Truncated(list):
        def __getitem__(self, index):
            if index == 403:
                raise OSError("the file is truncated")
            return index

    sampler = Sampler(1600, 8, shuffle=False)
    reader = Loader(sampler, Truncated(range(1600)), {"collate_fn": in_pairs})
    monkeypatch.setattr(loader.time, "sleep", lambda _: pytest.fail("It waits for the storage."))
    while sampler.state["next"] < 400:
        reader.load(0, 1, 0)
        sampler.state["next"] += 8
    assert 403 in reader.load(0, 1, 0).samples


@pytest.mark.parametrize("collate", [None, in_pairs])
def test_an_outage_that_a_cache_hides_in_part_blames_no_sample(monkeypatch, collate):
    class Cached:
        away = False

        def __len__(self):
            return 4000

        def __getitem__(self, index):
            if self.away and index not in cached:
                raise OSError("the storage is away")
            return index

    cached, dataset, sampler = range(2000), Cached(), Sampler(4000, 8, shuffle=False)
    reader = Loader(sampler, dataset, {"collate_fn": collate})
    while sampler.state["next"] < 2000:
        reader.load(0, 1, 0)
        sampler.state["next"] += 8
    dataset.away = True
    monkeypatch.setattr(loader.time, "sleep", lambda _: setattr(dataset, "away", False))
    assert reader.load(0, 1, 0).tolist() == list(range(2000, 2008))


def test_a_collate_fn_that_drops_unreadable_samples_hides_no_outage(monkeypatch):
    class Cached(list):
        away = False

        def __getitem__(self, index):
            return None if self.away and index % 20 != 19 else torch.tensor(index)

    def collate(samples):
        return torch.stack([each for each in samples if each is not None])

    dataset, sampler = Cached(range(4000)), Sampler(4000, 8, shuffle=False)
    reader = Loader(sampler, dataset, {"collate_fn": collate})
    while sampler.state["next"] < 2000:
        reader.load(0, 1, 0)
        sampler.state["next"] += 8
    dataset.away = True
    monkeypatch.setattr(loader.time, "sleep", lambda _: setattr(dataset, "away", False))
    assert reader.load(0, 1, 0).tolist() == list(range(2000, 2008))


def test_an_exception_on_a_batch_is_logged_and_spares_the_last_worker(configs, caplog):
    members = [job(None) for _ in range(2)]

    def loop(index, worker):
        with contextlib.suppress(IndexError), worker:
            for batch in worker.batches(Samples()):
                if 17 in batch:
                    raise IndexError("a label is out of range")
                members[index][0][0][batch].sum().backward()
                worker.commit()
            return members[index][1].sampler.skipped, members[index][1].sampler.owed

    assert {*together(configs, [each[1] for each in members], loop)} == {None, (0, 4)}
    assert re.search(r"IndexError ends this worker on the samples .*17", caplog.text)


def in_a_generator(worker, body):
    def epochs():
        with worker:
            yield

    next(each := epochs())
    body()
    each.close()  # As when an exception has left the loop over it.


def by_an_exit(worker, body):
    with contextlib.suppress(SystemExit), worker:
        body()
        raise SystemExit(1)


def quietly(worker, body):
    with worker:
        body()


def farewells(config, monkeypatch, leave, committed):
    model, replica, _ = job(None)
    worker, said = replica.found(config), []
    monkeypatch.setattr(worker.core._engine.sidecar, "bid_farewell", said.append)

    def body():
        model[0][next(worker.batches(range(LENGTH)))].sum().backward()
        if committed:
            worker.commit()

    leave(worker, body)
    return said


@pytest.mark.parametrize("leave", [in_a_generator, by_an_exit, quietly])
@pytest.mark.parametrize("committed", [False, True])
def test_only_a_worker_with_no_batch_in_hand_leaves_in_good_order(
    configs, monkeypatch, leave, committed
):
    assert farewells(configs[0], monkeypatch, leave, committed) == [IN_ORDER] * committed


def by_an_error(worker, body):
    with contextlib.suppress(IndexError), worker:
        body()
        raise IndexError


@pytest.mark.parametrize("leave", [by_an_exit, quietly, by_an_error])
@pytest.mark.parametrize("committed", [False, True])
def test_an_exception_that_was_handled_before_the_worker_began_is_not_why_it_leaves(
    configs, monkeypatch, leave, committed
):
    usual = farewells(configs[0], monkeypatch, leave, committed)
    try:
        raise FileNotFoundError("There is no checkpoint yet.")
    except FileNotFoundError:
        assert farewells(configs[0], monkeypatch, leave, committed) == usual


def test_a_slow_data_set_is_not_probed_for_so_long_that_the_worker_is_dropped(monkeypatch):
    class Clips:
        loads = 0

        def __len__(self):
            return 4000

        def __getitem__(self, index):
            self.loads += 1
            if index == 5:
                raise OSError("it cannot be decoded")
            return index

    dataset, sampler = Clips(), Sampler(4000, 4, shuffle=False)
    monkeypatch.setattr(loader, "time", SimpleNamespace(monotonic=lambda: 0.1 * dataset.loads))
    reader = Loader(sampler, dataset, {})
    reader.load(0, 1, 0)
    sampler.state["next"] += 4
    assert reader.load(0, 1, 0) == loader.Unreadable([5])
    assert dataset.loads < 25


@pytest.mark.parametrize("cached", [0.6, 0.75])
def test_an_outage_whose_reads_time_out_is_not_hidden_by_a_few_cached_samples(monkeypatch, cached):
    class Cached:
        away, clock_s = False, 0.0

        def __len__(self):
            return 4000

        def __getitem__(self, index):
            if self.away and index >= 4000 * cached:
                self.clock_s += 0.3
                raise TimeoutError("the storage is away")
            return index

    dataset, sampler = Cached(), Sampler(4000, 4, shuffle=False)
    clock = SimpleNamespace(
        monotonic=lambda: dataset.clock_s, sleep=lambda _: setattr(dataset, "away", False)
    )
    monkeypatch.setattr(loader, "time", clock)
    reader = Loader(sampler, dataset, {})
    for start in range(0, 4000, 4):
        sampler.state["next"], dataset.away = start, True
        assert not isinstance(reader.load(0, 1, 0), Unreadable), start


def test_a_usual_share_of_reads_that_time_out_is_not_probed_at_length(monkeypatch):
    class Remote:
        timeouts = 0

        def __len__(self):
            return 4000

        def __getitem__(self, index):
            if index % 20 == 19:
                self.timeouts += 1
                raise TimeoutError("its link is dead")
            return index

    dataset, sampler = Remote(), Sampler(4000, 4, shuffle=False)
    monkeypatch.setattr(loader, "time", SimpleNamespace(monotonic=lambda: dataset.timeouts))
    reader, probe, probed = Loader(sampler, dataset, {}), Loader._probe, []
    monkeypatch.setattr(Loader, "_probe", lambda *a: probed.append(probe(*a)) or probed[-1])
    for start in range(0, 2000, 4):
        sampler.state["next"] = start
        reader.load(0, 1, 0)
    assert sum(sum(each.values()) for each in probed) < 2 * len(probed)


class Slow(list):
    """A batch of 32 takes a second by its own clock."""

    clock_s, bad = 0.0, (37,)

    def __getitem__(self, index):
        self.clock_s += 1 / 32
        if index in self.bad:
            raise OSError("it cannot be read")
        return index


def second_batch_in_pairs(monkeypatch, dataset, collate=in_pairs):
    clock = SimpleNamespace(
        monotonic=lambda: dataset.clock_s, sleep=lambda _: setattr(dataset, "bad", ())
    )
    monkeypatch.setattr(loader, "time", clock)
    batches = loaded(dataset, 2, Sampler(len(dataset), 32, shuffle=False), collate_fn=collate)
    next(batches)
    dataset.clock_s = 0.0
    return next(batches)


def test_slow_data_in_pairs_is_probed_within_six_loads(monkeypatch):
    dataset = Slow(range(4000))
    assert 37 in second_batch_in_pairs(monkeypatch, dataset).samples
    assert dataset.clock_s < 6


def test_slow_data_in_pairs_hides_no_outage(monkeypatch):
    dataset = Slow(range(4000))
    dataset.bad = {*range(32, 64), *range(2000, 4000)}
    assert second_batch_in_pairs(monkeypatch, dataset).tolist() == list(range(32, 64))


def test_one_bad_sample_in_slow_pairs_does_not_make_a_worker_miss_its_deadline(monkeypatch):
    dataset = Slow(range(4000))
    second_batch_in_pairs(monkeypatch, dataset)
    assert dataset.clock_s < 3


class Forgiving(Slow):
    def __getitem__(self, index):
        try:
            return super().__getitem__(index)
        except OSError:
            return None


def second_batch_in_an_outage(monkeypatch, collate):
    """None if it is blamed. A cache has the first, and the outage ends when the loader waits."""
    dataset = Forgiving(range(4000))
    dataset.bad = range(32, 4000)
    loaded = second_batch_in_pairs(monkeypatch, dataset, collate)
    return loaded.tolist() if torch.is_tensor(loaded) else None


def readable_in_pairs(samples):
    return in_pairs([each for each in samples if each is not None] or None)


def test_a_collate_fn_that_drops_samples_and_needs_pairs_hides_no_outage(monkeypatch):
    assert second_batch_in_an_outage(monkeypatch, readable_in_pairs) == list(range(32, 64))


def at_least_two(samples):
    samples = [each for each in samples if each is not None]
    if len(samples) < 2:
        raise ValueError("a contrastive loss needs two samples")
    return torch.tensor(samples)


def test_a_collate_fn_that_drops_samples_and_needs_two_hides_no_outage(monkeypatch):
    assert second_batch_in_an_outage(monkeypatch, at_least_two) == list(range(32, 64))


def test_an_outage_is_seen_where_collate_fn_opens_the_files(monkeypatch):
    def read(indices):
        return torch.tensor([files[index] for index in indices])

    files = Slow(range(4000))
    files.bad = range(32, 4000)
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: setattr(files, "bad", ()))
    monkeypatch.setattr(loader, "time", clock)
    _, second = loaded(range(4000), 2, Sampler(4000, 32, shuffle=False), collate_fn=read)
    assert second.tolist() == list(range(32, 64))


def test_a_ruined_file_that_is_read_in_order_costs_one_wait_and_no_sound_sample(monkeypatch):
    """Until the wait has ended, it gives the same failures as a server that is away."""
    dataset, sampler, waits, given_up = Slow(range(2400)), Sampler(2400, 8, shuffle=False), [], []
    dataset.bad = range(1200, 1800)
    clock = SimpleNamespace(monotonic=lambda: sum(waits), sleep=waits.append)
    monkeypatch.setattr(loader, "time", clock)
    reader = Loader(sampler, dataset, {})
    for start in range(0, 2400, 8):
        sampler.state["next"] = start
        if isinstance(batch := reader.load(0, 1, 0), Unreadable):
            given_up += batch.samples
    assert given_up == list(dataset.bad)
    assert loader.OUTAGE_S <= sum(waits) < 1.1 * loader.OUTAGE_S
