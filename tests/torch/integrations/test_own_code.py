"""A program's own subclass, loader or loop gets what the plain tool gives it, or is refused."""

import itertools
from pathlib import Path

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.torch.integrations import passing
from tests.torch.integrations.pairs import together as together
from tests.torch.integrations.programs import Averaged, Loop, Steps, callbacks, fit
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import DATA, assert_near, lightning, loader_of, trainer_of
from tests.torch.integrations.tools import alone as alone

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize(("limit", "due"), [(6, 6), (11, 11), (99, 12)])
def test_a_schedule_ends_where_one_process_would_have_left_it(together, limit, due):
    def work(group, _):
        loop = Loop(group(), [torch.ones(2)] * 8)
        for _ in loop.accelerator.epochs(3, steps=limit):
            for batch in loop.loader:
                loop.usual(batch)
        return loop.scheduler.state_dict()["last_epoch"]

    assert together(work) == [due] * 2


def test_a_subclass_above_the_trainer_gets_real_batches_and_its_loss_is_logged(group):
    def train(own):
        trainer, sizes = trainer_of(own, dataset=DATA[:10], num_train_epochs=1), []

        class Subclass(type(trainer)):
            def get_batch_samples(self, *given):
                batches, items = super().get_batch_samples(*given)
                sizes.extend(len(each["labels"]) for each in batches)
                return batches, items

            def training_step(self, model, inputs, items):
                loss = self.compute_loss(model, inputs, num_items_in_batch=items)
                self.accelerator.backward(loss)
                return loss.detach()

        trainer.__class__ = Subclass
        return trainer.train().training_loss, *sizes

    assert train(group()) == pytest.approx(train(None), rel=1e-4)


@pytest.mark.parametrize(
    ("hook", "saves"),
    [
        ("on_train_epoch_start", {"every_n_train_steps": 4}),
        ("on_train_epoch_start", {"every_n_train_steps": 6}),
        ("on_train_epoch_start", {"save_on_train_epoch_end": False}),
        ("on_train_epoch_end", {"every_n_train_steps": 4}),
        ("on_train_epoch_end", {"save_on_train_epoch_end": False}),
        ("on_train_epoch_end", {}),
    ],
)
def test_a_resume_runs_each_epochs_hooks_once(group, hook, saves):
    def note(self, trainer, _):
        self.count = 10 * self.count + trainer.current_epoch + 1

    kind = type("Epochs", (Steps, lightning.Callback), {hook: note})
    saver = callbacks.ModelCheckpoint("out", "{step:03d}", save_top_k=-1, **saves)
    fit(group(), callback=lambda: [kind(), saver], enable_checkpointing=True)
    resumed = kind()
    fit(group(), resume=min(Path("out").iterdir()), callback=lambda: resumed)
    assert resumed.count == 123


@pytest.mark.parametrize(("changes", "step"), [(False, 1), (True, 7)])
def test_a_loop_that_fetches_a_batch_ahead_is_refused(group, changes, step):
    loop = Loop(own := group())
    with pytest.raises(ConfigError, match="fetches batches ahead"):
        for _ in loop.accelerator.epochs(1):
            for batch, _ in itertools.pairwise(itertools.chain(loop.loader, [None])):
                loop.usual(batch + 0 if changes else batch)
    assert own.step == step


@pytest.mark.parametrize(("tried", "words"), [(1000, "was started"), (1, "of epoch 3")])
def test_a_sampler_with_an_order_of_its_own_in_one_epoch_is_refused(
    group, monkeypatch, tried, words
):
    class Refresher(torch.utils.data.SequentialSampler):
        def set_epoch(self, epoch):
            self.epoch = epoch

        def __iter__(self):
            return (index * (self.epoch != 3) for index in super().__iter__())

    monkeypatch.setattr(passing, "_TRIED_INDICES", tried, raising=False)
    with pytest.raises(ConfigError, match=f"Refresher. Nothing {words}"):
        fit(group(), loader=loader_of(DATA[:4], sampler=Refresher(DATA[:4])), max_epochs=6)


def test_a_stage_after_an_early_stop_trains_on_all_of_its_data(group):
    first, seen = Loop(group()), []
    for _ in first.accelerator.epochs(2):
        for batch in first.loader:
            first.usual(batch)
        break
    first.accelerator.save_state("saved")
    (second := Loop(group(), list(torch.ones(10, 2)))).accelerator.load_state("saved")
    second.run(lambda loop, batch: (loop.usual(batch), seen.append(len(batch))))
    assert sum(seen) == 20


def test_a_checkpoint_has_the_average_with_the_epoch_that_was_stopped(group):
    class Stopping(lightning.Callback):
        def on_train_batch_end(self, trainer, *_):
            trainer.should_stop |= trainer.global_step == 9

    def saved(own, folder):
        saver = callbacks.ModelCheckpoint(folder)
        fit(own, callback=lambda: [Averaged(), Stopping(), saver], enable_checkpointing=True)
        return torch.load(saver.best_model_path)["state_dict"]

    torch.testing.assert_close(saved(group(), "ours"), saved(None, "plain"), atol=1e-4, rtol=0)


def test_a_data_set_may_give_whole_batches(group):
    class Table(list):
        def __getitems__(self, indices):
            return torch.utils.data.default_collate([self[each] for each in indices])

    loader = loader_of(Table(DATA), collate_fn=lambda batch: batch)
    assert_near(*(fit(own, loader=loader, max_epochs=1) for own in (group(), None)))


def test_lightnings_order_follows_the_loaders_seed(group, monkeypatch):
    def order(seed):
        class Noting(list):
            def __getitem__(self, index):
                seen.append(index)
                return super().__getitem__(index)

        seen, generator = [], torch.Generator().manual_seed(seed)
        fit(
            group(), loader=loader_of(Noting(DATA), shuffle=True, generator=generator), max_epochs=1
        )
        return seen

    monkeypatch.delenv("PL_GLOBAL_SEED", raising=False)
    assert order(1) == order(1) != order(2)
