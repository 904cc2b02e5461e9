"""A lone worker does what plain Lightning does, or refuses by name."""

import copy
import functools
import math
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch

from swarmfill import ConfigError
from swarmfill.data import spans
from tests.torch import job
from tests.torch.integrations.programs import (
    Averaged,
    Judged,
    callbacks,
    fit,
    gated,
    lightning_trainer,
)
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import (
    DATA,
    Group,
    Module,
    Strategy,
    alone,  # noqa: F401
    assert_near,
    assert_same,
    loader_of,
)

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize(
    "options",
    [
        {"val_check_interval": 0.25},
        {"val_check_interval": 0.4},
        {"val_check_interval": 5},
        {"val_check_interval": "00:01:00:00"},
        {"val_check_interval": 7, "check_val_every_n_epoch": None},
        {"check_val_every_n_epoch": 2},
        {"max_steps": 8, "gradient_clip_val": 0.1},
        {"loader": loader_of(job.dataset[:25], drop_last=True)},
        {"callback": lambda: callbacks.EarlyStopping("loss", 9.0, 1)},
        {"callback": lambda: callbacks.EarlyStopping("loss", 9.0, 0), "min_epochs": 3},
        {"callback": lambda: callbacks.EMAWeightAveraging(decay=0.8, update_every_n_steps=2)},
        {"precision": "64-true"},
        *(
            {"callback": functools.partial(callbacks.GradientAccumulationScheduler, factors)}
            | {"accumulate_grad_batches": 1}
            for factors in ({0: 1}, {0: 4}, {0: 3, 1: 3, 3: 1})
        ),
    ],
    ids=lambda options: next(iter(options)),
)
def test_lightnings_options(group, options):
    ours, plain = fit(group(), **options), fit(None, **options)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


def test_early_stopping_passes_over_an_epoch_in_which_a_worker_had_no_batch(group):
    """So it is for one that joins just before an epoch's end."""

    def sit_out_the_epoch():
        del own.next_share
        while own.next_share():
            own.commit(None)

    own, stopper = group(), callbacks.EarlyStopping("loss", patience=9)
    own.next_share = sit_out_the_epoch
    assert fit(own, callback=lambda: stopper).trainer.global_step == 18
    assert stopper.strict


def test_early_stopping_does_not_count_an_old_metric_for_an_epoch_without_a_batch(group):
    class Improving(Judged):
        def validation_step(self, batch):
            self.log("loss", -float(self.global_step))

        def on_train_epoch_start(self):
            if self.current_epoch == 1:
                own.next_share = sit_out_the_epoch

    def sit_out_the_epoch():
        del own.next_share
        while own.next_share():
            own.commit(None)

    own, stopper = group(), callbacks.EarlyStopping("loss", patience=1)
    assert fit(own, Improving, callback=lambda: stopper).trainer.global_step == 18


def test_a_worker_that_begins_while_an_epoch_waits_for_a_batch_validates_its_end(group):
    """So it is for the replacement of the worker that died with that batch."""

    def found(*arguments):
        own.replica.sampler.state.update(
            next=32, open=4, returned=[spans.to_text(spans.Span(4, 4))]
        )
        Group._found(own, *arguments)

    own = group()
    own._found = found
    seen = fit(own, callback=lambda: callbacks.EarlyStopping("loss", patience=9)).seen
    assert ("validate", 0, 1) in seen


class RejectsAGradient(Judged):
    def optimizer_step(self, epoch, index, optimizer, closure):
        closure()
        if (epoch, index) != (1, 3):
            optimizer.step()


@pytest.mark.parametrize("frequency", [2, 3, 4, None])
def test_a_lightning_modules_own_choices_are_followed(group, frequency):
    class Seldom(Judged):
        def configure_optimizers(self):
            optimizers, (each_epoch, each_step) = super().configure_optimizers()
            return optimizers, [each_epoch, each_step | {"frequency": frequency}]

    module = Seldom if frequency else RejectsAGradient
    assert_near(fit(group(), module), fit(None, module))


def test_an_average_over_epochs_has_the_one_that_max_steps_cuts_short(group):
    options = {"callback": Averaged, "max_steps": 8}
    assert_near(fit(group(), **options), fit(None, **options))


@pytest.mark.parametrize("first", [0, 2])
@pytest.mark.parametrize(
    ("kind", "hook"),
    [(callbacks.EMAWeightAveraging, "on_train_batch_end"), (Averaged, "on_train_epoch_end")],
)
def test_a_lone_workers_hook_may_leave_out_an_update_of_its_average(group, kind, hook, first):
    late = gated(kind, hook, first)
    ours, plain = fit(group(), callback=late), fit(None, callback=late)
    assert ours.seen == plain.seen
    assert_near(ours, plain)


def test_nobody_joins_a_lone_worker_that_keeps_its_average_by_itself(group):
    (joiner := group()).founds = False
    with pytest.raises(ConfigError, match=r"Late has its own on_train_epoch_end.*should_update"):
        fit(joiner, callback=gated(Averaged, "on_train_epoch_end", 2))


@pytest.mark.parametrize("step", [3, 6, 8, 18])
def test_an_average_over_epochs_has_the_one_that_a_request_to_stop_cuts_short(group, step):
    class Stopping(Judged):
        def on_train_batch_end(self, *_):
            self.trainer.should_stop |= self.global_step == step

    assert_near(*(fit(each, Stopping, callback=Averaged) for each in (group(), None)))


def validated_through(group, hold, read):
    class Holding(Module):
        def on_train_start(self):
            self.held = hold(dict(self.named_parameters()))

        def validation_step(self, batch):
            self.seen.append(round(sum(each.sum() for each in read(self.held)).item(), 2))

    module = fit(group, Holding, callback=callbacks.EMAWeightAveraging, num_sanity_val_steps=0)
    return module.seen, [*map(id, read(module.held))] == [*map(id, module.parameters())]


@pytest.mark.parametrize("kind", [list, tuple, dict])
def test_a_parameter_in_a_plain_list_is_validated_with_its_average(group, kind):
    way = (dict, dict.values) if kind is dict else (lambda named: kind(named.values()), iter)
    assert validated_through(group(), *way) == validated_through(None, *way)


def test_a_parameter_in_a_plain_object_is_validated_with_its_average(group):
    way = lambda named: SimpleNamespace(**named), lambda held: vars(held).values()
    assert validated_through(group(), *way) == validated_through(None, *way)


@pytest.mark.parametrize(
    ("options", "hook", "refused"),
    [
        ({}, "on_train_epoch_end", True),
        ({"max_steps": 8}, "on_train_epoch_end", False),
        ({}, "on_train_end", False),
    ],
)
def test_a_limit_that_is_raised_during_the_run_is_refused_if_it_matters(
    group, options, hook, refused
):
    def extend(trainer, _):
        trainer.fit_loop.max_epochs = 5

    callback = functools.partial(callbacks.LambdaCallback, **{hook: extend})
    if refused:
        with pytest.raises(ConfigError, match="max_epochs"):
            fit(group(), callback=callback)
    else:
        assert_near(*(fit(each, callback=callback, **options) for each in (group(), None)))


def test_a_reset_after_resuming_a_finished_round_trains_another(group):
    def rounds(make):
        fit(make()).trainer.save_checkpoint("round.ckpt")
        module = fit(make(), resume="round.ckpt")
        module.trainer.fit_loop.epoch_progress.reset()
        module.trainer.fit(module, loader_of(), loader_of(DATA[:2]))
        return module

    ours, plain = rounds(group), rounds(lambda: None)
    assert ours.global_step == plain.global_step == 36
    assert_near(ours, plain)


def test_an_average_over_epochs_ends_as_lightnings(group):
    assert_near(fit(group(), callback=Averaged), fit(None, callback=Averaged))


class SkipsAnEpoch(Judged):
    def on_train_batch_start(self, batch, index):
        assert len(self.seen) < 100
        return -1 if index == 4 else None


class ChangesAccumulation(Judged):
    def on_train_epoch_start(self):
        self.trainer.accumulate_grad_batches = 2 - self.current_epoch % 2


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"callback": lambda: callbacks.StochasticWeightAveraging(0.1, 2)}, "WeightAveraging"),
        (
            {"callback": lambda: callbacks.GradientAccumulationScheduler({0: 4, 1: 2})}
            | {"accumulate_grad_batches": 1},
            "GradientAccumulationScheduler",
        ),
        ({"callback": callbacks.LearningRateFinder}, "LearningRateFinder"),
        ({"module": SkipsAnEpoch}, "skips the rest of an epoch"),
        ({"module": SkipsAnEpoch, "max_epochs": 1}, "skips the rest of an epoch"),
        ({"module": ChangesAccumulation}, "accumulate_grad_batches"),
    ],
)
def test_what_lightning_does_and_the_group_cannot_follow(group, options, message):
    with pytest.raises(ConfigError, match=message):
        fit(group(), **options)


def test_the_other_package_of_lightning_is_refused_by_name(group):
    other = pytest.importorskip("pytorch_lightning")
    with pytest.raises(ConfigError, match=r"import lightning\.pytorch as pl"):
        trainer = other.Trainer(strategy=Strategy(group()), devices=1, logger=False)
        trainer.fit(other.LightningModule(), loader_of())


@pytest.mark.parametrize("by", ["the loader", "a hook"])
def test_a_batch_that_is_none_is_skipped(group, by):
    calls = iter(range(40))

    def unless_damaged(batch):
        next(calls)  # It ends a worker that spins.
        return None if 2 <= batch["input_ids"][0, 0] < 20 else batch

    def collate(rows):
        return unless_damaged(torch.utils.data.default_collate(rows))

    module, loader = Module(), loader_of(collate_fn=collate if by == "the loader" else None)
    if by == "a hook":
        module.on_before_batch_transfer = lambda batch, _: unless_damaged(batch)
    lightning_trainer(own := group(), max_epochs=1, limit_val_batches=0).fit(module, loader)
    assert (len(module.seen), own.step) == (3, 6)


@pytest.mark.parametrize("options", [{"val_check_interval": 0.5}, {"max_steps": 16}])
def test_every_checkpoint_of_lightning_resumes_to_the_same_end(group, options):
    options = {"enable_checkpointing": True, **options}
    saver = functools.partial(callbacks.ModelCheckpoint, "out", save_top_k=-1)
    whole = fit(group(), callback=saver, **options)
    for file in sorted(Path("out").iterdir())[-4:]:
        resumed = fit(group(), resume=file, **options)
        assert resumed.trainer.global_step == whole.trainer.global_step, file
        assert_same(resumed, whole)


@pytest.mark.parametrize("samples", [24, 12])
def test_a_second_fit_trains_on(group, samples):
    def twice(group):
        trainer, module = lightning_trainer(group, max_epochs=2, limit_val_batches=0), Module()
        trainer.fit(module, loader_of())
        trainer.fit_loop.max_epochs = 3
        trainer.fit(module, loader_of(DATA[:samples]))
        return module

    ours, plain = twice(group()), twice(None)
    assert ours.seen == plain.seen
    assert ours.trainer.global_step == 12 + math.ceil(samples / 4)
    assert_near(ours, plain)


@pytest.mark.parametrize("samples", [24, 16])
@pytest.mark.parametrize("epoch", [0, 1])
def test_a_second_fit_begins_at_the_epoch_that_the_program_has_set(group, samples, epoch):
    def twice(group):
        trainer, module = lightning_trainer(group, max_epochs=2), Module()
        trainer.fit(module, loader_of())
        progress = trainer.fit_loop.epoch_progress
        progress.reset()
        progress.current.processed = progress.current.completed = epoch
        trainer.validate(module, loader_of(DATA[:2]), verbose=False)
        trainer.fit(module, loader_of(DATA[:samples]))
        return module

    ours, plain = twice(group()), twice(None)
    assert ours.trainer.global_step == plain.trainer.global_step == 12 + (2 - epoch) * samples // 4
    assert_near(ours, plain)


def test_an_error_in_a_validation_leaves_the_trained_weights_in_the_model(group):
    class Failing(Judged):
        def on_train_batch_end(self, *_):
            self.trained = copy.deepcopy(self.state_dict())

        def validation_step(self, batch):
            raise ZeroDivisionError

    module, options = Failing(), {"callback": callbacks.EMAWeightAveraging}
    with pytest.raises(ZeroDivisionError):
        fit(group(), lambda: module, num_sanity_val_steps=0, **options)
    torch.testing.assert_close(module.state_dict(), module.trained, rtol=0, atol=0)


def test_a_step_without_a_batch_leaves_lightnings_average_alone(group):
    own, counts = group(), []
    averaging = callbacks.EMAWeightAveraging(decay=0.5)

    class Waiting(Module):
        def on_train_batch_end(self, *_):
            if self.global_step == 2 and not counts:
                for _ in range(2):
                    counts.append(int(averaging._average_model.n_averaged))
                    own.replica.discard(own.worker.core)

    fit(own, Waiting, callback=lambda: averaging)
    assert counts[0] == counts[1] > 0
