"""A lone worker does what the plain `Trainer` does, or refuses by name."""

import os
from pathlib import Path

import pytest
import torch

from swarmfill import ConfigError
from tests.torch import job
from tests.torch.integrations.programs import Unreadable
from tests.torch.integrations.programs import group as group
from tests.torch.integrations.tools import (
    DATA,
    Accelerator,
    Module,
    Trainer,
    alone,  # noqa: F401
    assert_near,
    assert_same,
    fitted,
    trainer_of,
    transformers,
)

pytestmark = pytest.mark.filterwarnings("ignore")


JUDGED = {"eval_strategy": "steps", "eval_steps": 2, "metric_for_best_model": "loss"}


@pytest.mark.parametrize(
    "options",
    [
        {"dataloader_drop_last": True, "dataset": job.dataset[:25]},
        {"dataloader_drop_last": True, "dataset": job.dataset[:23]},
        {"label_smoothing_factor": 0.1, "weight_decay": 0.1, "max_grad_norm": 0},
        {"lr_scheduler_type": "cosine", "optim": "adafactor"},
        {"eval_on_start": True, "logging_first_step": True, "eval_delay": 3, **JUDGED},
        {"save_steps": 2, "save_total_limit": 2, **JUDGED},
        {"save_steps": 3, "save_total_limit": 3, "greater_is_better": True, **JUDGED},
        {"save_strategy": "epoch", "save_only_model": True, "logging_strategy": "epoch"},
        {"auto_find_batch_size": True, "neftune_noise_alpha": 1e-9},
    ],
    ids=lambda options: next(iter(options)),
)
def test_a_trainers_options(group, options):
    options = {"num_train_epochs": 2} | options
    plain, ours = trainer_of(None, "plain", **options), trainer_of(group(), **options)
    theirs, our = plain.train(), ours.train()
    assert (our.global_step, our.training_loss) == pytest.approx(theirs[:2], rel=1e-4)
    assert_near(ours.model, plain.model)
    assert sorted(os.listdir("out")) == sorted(os.listdir("plain"))
    assert [row["step"] for row in ours.state.log_history] == [
        row["step"] for row in plain.state.log_history
    ]
    best = [Path(each.state.best_model_checkpoint or "").name for each in (ours, plain)]
    assert best[0] == best[1]


def test_a_checkpoint_for_a_preemption_resumes(group):
    class Notice(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            manager.is_checkpoint_requested = state.global_step == 2

    whole = trainer_of(group(), "whole", max_steps=5)
    whole.train()
    first = trainer_of(group(), max_steps=5, enable_jit_checkpoint=True)
    (manager,) = (c.jit_manager for c in first.callback_handler.callbacks if "JIT" in repr(c))
    first.add_callback(Notice)
    assert first.train().global_step == 3
    Path("out/checkpoint-4").mkdir()  # As a kill leaves it.
    (resumed := trainer_of(group(), max_steps=5)).train(True)
    assert_same(resumed.model, whole.model)


def ends_an_epoch(trainer, step):
    class Ending(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_epoch_stop |= state.global_step == step

    trainer.add_callback(Ending)
    return trainer.train().global_step


@pytest.mark.parametrize("step", [6, 8], ids=["its last step", "in the last epoch"])
def test_a_callback_ends_an_epoch_as_under_trainer(group, step):
    ours, plain = (trainer_of(each, num_train_epochs=2) for each in (group(), None))
    assert ends_an_epoch(ours, step) == ends_an_epoch(plain, step)
    assert_near(ours.model, plain.model)


def test_a_callback_that_skips_to_the_next_epoch_is_refused(group):
    with pytest.raises(ConfigError, match="should_epoch_stop at step 2"):
        ends_an_epoch(trainer := trainer_of(group(), num_train_epochs=2), 2)
    trainer.save_model("saved")


def test_a_new_runs_checkpoints_outlast_the_later_steps_of_a_former_run(group):
    trainer_of(group(), max_steps=6, save_steps=2).train()
    (second := trainer_of(group(), max_steps=4, save_steps=1, save_total_limit=2)).train()
    assert sorted(os.listdir("out")) == ["checkpoint-3", "checkpoint-4"]
    assert_same(job.LlamaForCausalLM.from_pretrained("out/checkpoint-4"), second.model)


def test_a_step_without_a_batch_is_no_part_of_the_loss(group):
    data = Unreadable([DATA[0]] * 24)
    trainer = trainer_of(group(), dataset=data, max_steps=5, save_steps=1, learning_rate=0.0)
    loss = trainer.train().training_loss
    assert loss == pytest.approx(trainer.evaluate(data[:2])["eval_loss"], rel=1e-4)
    assert {"checkpoint-1", "checkpoint-5"} <= set(os.listdir("out"))


def test_a_share_without_a_label_has_no_weight(group, monkeypatch):
    from swarmfill.torch.member import NO_WEIGHT, Worker

    weights, commit = [], Worker.commit
    monkeypatch.setattr(Worker, "commit", lambda *args: (weights.append(args[2]), commit(*args)))
    unlabelled = [{**row, "labels": torch.full((6,), -100)} for row in DATA[:4]]
    trainer_of(group(), dataset=unlabelled + DATA[:4], max_steps=2).train()
    assert weights == [NO_WEIGHT, 20]


def test_a_lone_trainer_finds_a_batch_size(group):
    def small_device(module, args, kwargs):
        if len(kwargs["input_ids"]) > 1:
            raise torch.OutOfMemoryError("CUDA out of memory.")

    trainers = [
        trainer_of(each, max_steps=3, auto_find_batch_size=True) for each in (None, group())
    ]
    for each in trainers:
        each.model.register_forward_pre_hook(small_device, with_kwargs=True)
        each.train()
    assert_near(*(each.model for each in trainers))


def test_a_model_on_the_meta_device_is_refused_by_name(group):
    with torch.device("meta"):
        module = Module()
    for start in (
        lambda: Trainer(module.model, transformers.TrainingArguments(use_cpu=True), group=group()),
        lambda: Accelerator(cpu=True, group=group()).prepare(module),
        lambda: fitted(group(), "out", module=module),
    ):
        with pytest.raises(ConfigError, match="built on the meta device"):
            start()


def test_a_tool_that_lacks_an_overridden_name_is_refused(monkeypatch):
    import runpy

    monkeypatch.delattr(transformers.Trainer, "_clip_grad_norm")
    with pytest.raises(ConfigError, match="which has no _clip_grad_norm"):
        runpy.run_module("swarmfill.torch.integrations.transformers")
