"""Which of a program's own loaders the tools' workers can follow, and which they refuse."""

import functools
import itertools
import queue
import random
import threading
import time
from types import SimpleNamespace

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch.integrations import passing
from tests.torch.integrations.programs import (
    Clocked,
    Loop,
    callbacks,
    fit,
    timed_loader,
)
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import (
    DATA,
    alone,  # noqa: F401
    assert_near,
    assert_same,
    loader_of,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


class Staged(list):
    """Notes the `epoch` and the `stage` under which each sample is read."""

    def __init__(self):
        super().__init__(DATA)
        self.epoch, self.stage, self.reads = None, 0, []

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __getitem__(self, index):
        self.reads.append((self.epoch, self.stage))
        return super().__getitem__(index)


def test_samples_are_read_under_the_groups_epoch_and_after_the_epochs_callbacks(group):
    class Curriculum(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            data.stage = int(state.epoch)

    trainer_of(group(), num_train_epochs=3, save_strategy="epoch").train()
    resumed = trainer_of(group(), "resumed", data := Staged(), num_train_epochs=3)
    resumed.add_callback(Curriculum)
    resumed.train("out/checkpoint-6")
    assert data.reads == [(1, 1)] * 24 + [(2, 2)] * 24


def test_an_outage_between_two_epochs_is_waited_out(group, monkeypatch):
    class Mounted(list):
        away = False

        def __getitem__(self, index):
            if self.away:
                raise FileNotFoundError(index)
            return super().__getitem__(index)

    def turn(loop, batch):
        loop.usual(batch)
        data.away = loop.group.step == 6

    data = Mounted(torch.ones(12, 2))
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: setattr(data, "away", False))
    monkeypatch.setattr("swarmfill.torch.data.loader.time", clock)
    (loop := Loop(group(), data)).run(turn)
    assert (loop.group.step, loop.group.replica.sampler.skipped) == (12, 0)


def subclassed(own, dataset=DATA, **options):
    """A loader whose `__iter__` gives what `own` makes of PyTorch's."""

    class Subclassed(torch.utils.data.DataLoader):
        def __iter__(self):
            return iter(own(super().__iter__()))

    return Subclassed(dataset, 2, **options)


def sampled(kind, own):
    class Ordering(kind):
        def __iter__(self):
            return iter(own(super().__iter__()))

    return loader_of(sampler=Ordering(DATA))


def halved(batch):
    batch["input_ids"] //= 2
    return batch


def prefetched(batches):
    def fetch():
        for batch in itertools.chain(batches, [None]):
            ready.put(batch and {key: each.to("cpu", copy=True) for key, each in batch.items()})

    ready = queue.Queue(3)
    threading.Thread(target=fetch, daemon=True).start()
    return iter(ready.get, None)


RANDOM, SEQUENTIAL = torch.utils.data.RandomSampler, torch.utils.data.SequentialSampler


class Curriculum(torch.utils.data.DataLoader):
    epoch = -1

    def __iter__(self):
        self.epoch += 1
        return map(halved if self.epoch == 2 else dict, super().__iter__())


class SortedAtFirst(SEQUENTIAL):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return iter([*super().__iter__()][:: -1 if self.epoch else 1])


@pytest.mark.parametrize(
    ("loader", "name"),
    [
        (loader_of(sampler=SEQUENTIAL(range(20))), "SequentialSampler"),
        (sampled(RANDOM, lambda order: (index // 2 * 2 for index in order)), "Ordering"),
        (sampled(RANDOM, sorted), "Ordering"),
        (sampled(SEQUENTIAL, lambda order: [*order][::-1]), "Ordering"),
        (subclassed(lambda batches: map(halved, batches)), "Subclassed"),
        (subclassed(lambda batches: itertools.islice(batches, 11)), "Subclassed"),
        (subclassed(itertools.cycle), "Subclassed"),
        (subclassed(lambda batches: [*batches][::-1]), "Subclassed"),
        (Curriculum(DATA, 2), "Curriculum"),
        (loader_of(sampler=SortedAtFirst(DATA)), "SortedAtFirst"),
        (subclassed(lambda _: loader_of(DATA[::-1])), "Subclassed"),
    ],
)
def test_a_loader_that_chooses_or_changes_its_samples_is_refused(group, loader, name):
    with pytest.raises(ConfigError, match=f"{name}.*Nothing was started"):
        fit(group(), loader=loader)


class Collator:
    length = 1

    def __call__(self, samples):
        return torch.utils.data.default_collate(samples)

    def grow(self):
        self.length += 1


def collating(change, collate=lambda loader: loader.collator):
    class Collating(torch.utils.data.DataLoader):
        length = 1

        def __iter__(self):
            change(self)
            return super().__iter__()

        def collate(self, samples):
            return self.collator(samples)

    loader = Collating(DATA, 2)
    loader.collator, loader.length = Collator(), 1
    loader.collate_fn = collate(loader)
    return loader


@pytest.mark.parametrize(
    "loader",
    [
        collating(lambda self: setattr(self.collate_fn, "length", 2)),
        collating(lambda self: setattr(self, "collate_fn", Collator())),
        collating(lambda self: hasattr(self.collate_fn, "grow") and self.collate_fn.grow()),
        collating(lambda self: self.collator.grow(), lambda self: self.collator.__call__),
        collating(lambda self: setattr(self, "length", 2), lambda self: self.collate),
    ],
)
def test_a_loader_that_changes_its_collator_is_refused_and_leaves_it_as_it_was(group, loader):
    with pytest.raises(ConfigError, match=r"Collating.*Nothing was started"):
        fit(group(), loader=loader)
    assert loader.length == loader.collator.length == 1


@pytest.mark.parametrize("collate", ["collator", "collate"])
def test_a_loader_that_only_reads_its_collator_trains(group, collate):
    loader = collating(lambda self: self.collator.length, lambda self: getattr(self, collate))
    assert_near(fit(group(), loader=loader), fit(None, loader=loader))


def test_a_loader_that_keeps_a_clock_in_the_object_that_collates_is_refused_before_the_run(group):
    """Nothing tells the clock from a count that changes later batches. Elsewhere it may be kept."""
    data = Clocked()
    with pytest.raises(ConfigError, match=r"Timed.*Nothing was started"):
        fit(own := group(), loader=timed_loader(data, data))
    assert not own.began
    assert_near(*(fit(g, loader=timed_loader(data, Clocked())) for g in (group(), None)))


def test_a_loader_that_changes_its_collator_from_outside_is_refused(group):
    loader = collating(lambda _: loader.collator.grow())
    with pytest.raises(ConfigError, match=r"Collating.*Nothing was started"):
        fit(group(), loader=loader)


@pytest.mark.parametrize("reader", ["the collator", "the data set"])
@pytest.mark.parametrize("change", [lambda n: n + 1, lambda _: 2], ids=["each epoch", "once"])
def test_a_loader_that_changes_its_batches_through_a_closure_is_refused(group, reader, change):
    def cut(row, by):
        return {
            key: each // settings["scale"] if by == reader else each for key, each in row.items()
        }

    class Rows(list):
        def __getitem__(self, index):
            return cut(super().__getitem__(index), "the data set")

    def collate(rows):
        return cut(torch.utils.data.default_collate(rows), "the collator")

    settings = {"scale": 1}
    kind = type(collating(lambda _: settings.update(scale=change(settings["scale"]))))
    with pytest.raises(ConfigError, match=r"Collating.*Nothing was started"):
        fit(group(), loader=kind(Rows(DATA), 2, collate_fn=collate))


@pytest.mark.parametrize("chance", [0.03, 0.1, 0.5])
def test_a_collator_with_a_generator_of_its_own_is_not_blamed_on_the_loader(chance):
    def collate(rows):
        return torch.tensor(rows) * (dice.random() < chance)

    loader = type(collating(lambda _: None))(range(1, 25), 2, collate_fn=collate)
    for seed in range(40):
        dice = random.Random(seed)
        passing.try_loader(loader, {}, 2)


def test_a_loader_that_leaves_out_a_later_batch_is_refused_before_its_step(group):
    def without_one(batches):
        return (each for each in batches if not each["input_ids"][0].equal(DATA[16]["input_ids"]))

    with pytest.raises(ConfigError, match=r"Subclassed.*Nothing was committed"):
        fit(own := group(), loader=subclassed(without_one))
    assert own.step == 4


@pytest.mark.parametrize(
    "loader", [subclassed(iter), subclassed(prefetched), sampled(SEQUENTIAL, list)]
)
def test_a_loader_that_only_passes_its_batches_on_trains(group, loader):
    ours, plain = fit(group(), loader=loader), fit(None, loader=loader)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


def test_a_sampler_that_only_passes_its_shuffle_on_trains(group):
    usual = fit(group(), loader=loader_of(shuffle=True))
    assert_same(fit(group(), loader=sampled(RANDOM, list)), usual)


def test_a_loaders_own_iter_is_left_out_as_accelerate_leaves_it_out(group, monkeypatch):
    doubling = functools.partial(subclassed, lambda batches: (2 * each for each in batches))
    monkeypatch.setattr("tests.torch.integrations.programs.loader_of", doubling)
    assert_near(Loop(group()).run(), Loop(None).run())


@pytest.mark.parametrize(
    "hook",
    ["on_train_epoch_start", "on_train_epoch_end", "on_train_batch_end", "on_validation_epoch_end"],
)
def test_a_hook_may_look_at_the_loaders_first_batch(group, hook):
    def look(trainer, module, *_):
        if not trainer.sanity_checking:
            next(iter(trainer.train_dataloader))
            module.seen.append(trainer.current_epoch)

    callback = functools.partial(callbacks.LambdaCallback, **{hook: look})
    ours, plain = fit(group(), callback=callback), fit(None, callback=callback)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


@pytest.mark.parametrize("collate", [lambda rows: rows.collate, lambda rows: rows])
def test_a_passing_loader_may_collate_with_a_method_of_its_data_set(group, collate):
    class Rows(list):
        def collate(self, samples):
            return torch.utils.data.default_collate(samples)

        __call__ = collate

    loader = collating(lambda self: None)
    loader = type(loader)(rows := Rows(DATA), 2, collate_fn=collate(rows))
    assert_near(fit(group(), loader=loader), fit(None, loader=loader))
